# Words

A review of 0.1 found that lane, slot, seal, pack and twin help a reader, and that other words got in the way. Four had to be
learnt before `cluster` could be read at all, and five each named several things. The glossary had 25 rows, in two tables.

| was | named | now |
|---|---|---|
| heir | what follows a lane and takes it over | successor, which the documents already used |
| term | what runs a lane that a node owns; also an epoch | ownership; epoch |
| duty, and the role in it | what a view asks of a node on one lane | role, and the action in it |
| tender | the goroutine for one lane | a loop |
| budget | a node's puts; memory for requests; credit for twins | only the first. The others are an allowance and a credit. |
| flight | a slot that is not committed; a store request with its twins | a pending slot; a job. "In flight" keeps its usual sense. |
| nudge | making a client ask for Metadata; waking a chore | only the first |
| sweep | listing the bucket for garbage; checking connections' deadlines; expiring groups | only the first |
| release | the first record of a move; giving a lane up; the offset from which packs are kept; freeing memory | only the first. The others are a hand-over, `KeptFrom` and `free`. |

We looked for plain words before new ones, since a plain word needs no row in the glossary. It now has 21 rows, two of them new with
this release's fixes (spill and mirror). A word that belongs to one package, such as a trial in `cluster`, is explained in that package.

The renaming went by type information and changed no logic. No stored byte, flag or metric changed, and nor did a node's log lines, which
operators may match on: a hand-over is still logged as "lane released". Earlier entries of this journal keep the words of their time.

## Member and stand-in

"Member" came to mean a node, a node's statement, a node of a crew and a consumer. It is now a node of a crew, and a consumer is a *group member* wherever the two could be confused, as in Kafka. `format.Member` is `format.Statement`,
a view has `Nodes`, and a node logs "node in reach". Its chores for heartbeats are `list-heartbeats` and the like. The keys under `members/` and the metric `driftlog_members` keep their names, since both builds use them during an upgrade,
and the fault rig still has a type `member` for its nodes. A stand-in is only what a pack has for a lost segment.

Others still have several meanings, told apart only by their package: a *probe* (of fitness, of a chain's next slot, of a link), a *window* (of admission, of gets, of a client's requests) and a *link*.
