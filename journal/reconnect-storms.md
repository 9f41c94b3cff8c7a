# Reconnect storms, and six wrong answers

## The problem

The [ten-minute fault run](a-run-from-many-machines.md), and four of seven runs with
[15,000 direct producers](forwarding.md), fell into storms of timeouts and reconnections that kept
themselves going. We had put that down to a lack of room. There were two more particular causes.

## A small copy

One node on one core, the store on another, and the bench on four, in a network namespace with
`tcp_tw_reuse=0`, as it is in effect between machines. Other work shared the machine.

    driftlog bench -w swarm --set producers=8000 --set light.producers=8000 \
        --set light.per_connection=1 --set rate=25000 --set event_bytes=100 --set warmup=2s --set duration=14s

The load takes 60 to 85% of the node's core. After three seconds the node gets SIGSTOP for 2 s. A run has
collapsed if its backlog is still growing 10 s later. The others cleared theirs in 2 to 3 s.

| who closes with a reset | collapsed, before the fix | after |
|---|---|---|
| nobody | 3 of 4 | 0 of 4, and 0 of 2 with a pause of 5 s |
| the node, at the end of a stream | 1 of 2 | 0 of 1, and 0 of 2 with a pause of 5 s |
| the light producers | 1 of 2, and 1 of 1 at 30,000/s | 0 of 1 at 30,000/s, and 0 of 1 with a pause of 5 s |

That is 6 of 9 against 0 of 11. Each cell is too small to mean much alone.

## In the node: a reader that spun

In a collapsed run at 30,000/s, 29% of the node's CPU was in `read`, and parking and the buffer pool
showed too, while hardly anything was acknowledged. The poller takes up to 512 events and then works through them. If a connection
closed meanwhile and a new one got its descriptor, the new one got the old one's event. A comment
said that a false alarm does no harm. That is true of "readable", but a hang-up is remembered, since
it brings no second edge. The live connection could then never be parked, and its reader called
`read` in a loop for as long as the connection lasted. It takes many closes and accepts at once, which is what a storm is.

Events now carry their socket's serial number. Forgetting the hang-up when a read finds nothing
looked simpler, but can forget a real one that arrives between the two.

## In the load machines: no ports left

A client that gives up closes first, so its port stays in TIME_WAIT for a minute. One address has 28,232
ports towards a node, and `connect` searches them one by one as they run out. In the first collapsed run the node was
a third busy, TIME_WAIT sockets rose to 22,800, and the bench's four cores were 90% in the kernel:
`perf` put half of all samples in `__inet_hash_connect`, `__inet_check_established` and `tcp_twsk_unique`.

The ten-minute run has the same marks. In its storms two load machines went from about 21% system time to 60 to 80%,
while their time in network interrupts *fell*, and clients reported "cannot assign requested address".
Nobody profiled them, so this is an inference. Thousands of producers behind one address are the
bench's doing, though a NAT gateway could do the same to real ones.

## Tried, suspected, and left

- **Resets from the node** left no TIME_WAIT sockets (8, against 6,000 to 10,000), but recovery was no faster:
  p99 7.4 and 10.8 s after a 5 s pause, against 7.3 and 7.7. Not kept.
- **Resets from the light producers** free the ports too. Not kept: real clients do not send them, and
  it would make the fault run easier.
- **Accepting** was 10% of the collapsed node's CPU. The listen queue did fill, at 4,096, but in the runs that
  recovered and were looked at, it was empty two seconds later.
- **Metadata** was not tested. Light producers share theirs, so a run makes a few dozen requests.
- **Dead connections** are still read to their end and served. The node held 14,278 for 8,000 clients in a
  collapse, and the copy never reached the limit on files.

The 15,000 direct producers were [run again](forwarding.md) after the fix, and none of six runs collapsed.

## The six wrong answers

The ten-minute run had 72 wrong answers and 33 skips behind retention. We took each skip to be reported
twice, which left six. In fact a skip was reported once, and once more for each block of 16,384 offsets that it left
short. Seven skips crossed into a second block, and two shared one: 33 + 33 + 7 - 1.

Every short block was short by exactly the offsets skipped, 121,041 in all, and all were the late group's. The skips
ended on the shares that had seen a jump to a partition's first offset, 8 on one and 25 on another. The other eleven groups
matched the acks in count and sum in every block, so the skipped events had been there.

`bench merge` now counts a skip once, and reports its block only if more is missing than was skipped.
A skip still fails a run. What the late group did read of those 39 blocks is checked by count alone, as it was before.
