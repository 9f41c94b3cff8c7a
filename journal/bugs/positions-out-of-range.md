# Positions that a partition does not have

`trim` with a time in the future emptied the topic, and `consume -o 50` printed a shorter partition from its start. Each command clamped a position in its own way, in silence.
`group seek` had both slips too. And a time before 1970 reached ListOffsets as a negative number, where -1 means the end.

`position` now says whether it is reached and retained. `trim` and `seek` refuse one that is not reached. Kafka's tool for groups clamps and warns, but it also needs `--execute`, which ours does not.
`consume` cannot refuse, since one offset serves for all partitions: it warns, starts at the end and skips events until the position. Numbers that can only be seconds or microseconds are refused when parsed.

`consume` also ignored every error of a group's session, so GROUP_MAX_SIZE_REACHED looked like a quiet topic. Errors that last now end it. Since franz-go reports nothing
while it retries, the command also asks for its partitions' offsets every five seconds, and warns if that fails.
