# What the catalog's past costs a node

## The problem

The catalog is a chain whose slots are kept for ever, because that is what makes an empty slot its end. Every node also kept all of
them in memory, and read all of them when it started. In the soak, where a topic comes and goes every 10 s, the heap objects of
the two long-lived nodes rose from 57,003 to 62,365 ([release-check](release-check.md)).

We compared heap profiles of those two nodes (`GODEBUG=memprofilerate=512`, 27 of each from minutes 12 to 19 and as many from 28 to 35).
Of 3,150 more objects, about 1,300 were the catalog's. We had blamed it for nearly all. Going through the long-lived maps found three more things:

| what grew | why | now |
|---|---|---|
| commits in deleted topics | A shard took a topic for deleted only once a sweep had seen a later one alive. Topics that live for seconds are seldom seen. | It asks the catalog. |
| an owner's set of dropped topics | It was never emptied during a term. | An entry goes when its drop is committed. |
| a relay's note of who steered a partition to it | It has to outlast the copy, and so outlasted the topic. | It goes once no lane holds the partition. |

Members, links, wires, fetch sessions and metrics' labels were bounded already. The index cache still keeps the heads of packs that a later owner
deletes, until it is full.

## Forgetting deleted topics

Two things used the past. A lane that was behind needed **the topics deleted since**, to drop them.

| option | |
|---|---|
| Keep the deletions until every lane has passed them. | The chain would have to record that point, which is a new stored format, and one lane without an owner lets the list grow. |
| Keep the last so many. | A lane further behind needs a second way, which would hardly ever be tested. |
| **The lane asks about each topic that it has.** | Ids only rise, so an id that is not above the last and not alive is deleted. Nothing is kept. |

"Has" must take in what has left the lane and still has packs there, and placements and adoptions that are not committed yet: otherwise a
lane could say that it is past a deletion, and hold the topic a moment later. `TestADeletedTopicIsDroppedHoweverFarItHasComeOrGone` has each case.

And **a name is free only once every lane has its deletion** ([moves](moves.md)), which took an entry for each name ever deleted.
Now names hash into 1,024 classes, and the catalog keeps the last deletion in each. That can only make a new topic wait more, never less.
It costs nothing while lanes have owners, since a creation waits for them all anyway. The price: while some lane has never been heard from, or is
stuck behind a deletion, a fresh name in a class that has seen one waits too. Before, it was made after 10 s, with that lane's partitions unavailable. [That price is gone now](names-and-a-damaged-lane.md).

## Checkpoints

Whoever wins every 32nd slot puts the fold under `catalog-checkpoints/`, and deletes all but the two newest. A new node lists them, reads one,
and asks for the next 32 slots at once. If it had to read further, it writes the checkpoint that was missing, which also mends older buckets.

Deleting the slots behind a checkpoint would bound the bucket too. It would also reopen them to a node that was paused, and so need the lanes'
rules 3 and 4 all over again, for two small objects a topic. As it is, a checkpoint needs no fence and no nonce: it is a function of
the slots that its key names. `driftlog verify` compares its bytes with its own fold, and simulated nodes write them and start from them.

## Figures

One node made and deleted 2,000 topics of four partitions, one after another, which is 4,000 slots. Its heap was read from `/metrics` after a collection.

| heap objects after | 100 topics | 500 | 1,000 | 1,500 | 2,000 |
|---|--:|--:|--:|--:|--:|
| before | 13,806 | 19,462 | 21,057 | 28,799 | 33,199 |
| after | 13,298 | 13,548 | 14,331 | 15,096 | 15,267 |

In a profile of every allocation, what still rose from topic 300 to 600 was mostly the runtime's records of waiting goroutines, and none of it was a topic's.

Then a second node was started nine times on that bucket, with the local store at 30 to 150 ms, on a busy machine. The checkpoint is 2 KB.

| from exec to `/readyz`: median (range) | a new bucket | after 2,000 topics |
|---|--:|--:|
| before | 0.90 s (0.73 to 1.05) | 4.30 s (4.07 to 4.40) |
| after | 0.92 s (0.83 to 1.07) | 0.99 s (0.91 to 1.09) |

With a topic every second, ten times the soak's rate, the two nodes had 61,953 heap objects at minute 15 and 62,490 at minute 24, some 540 topics later.
That run of 27 minutes failed on heap bytes, because the cache of old data, which is bounded, did not fill until minute 18. It also made no move at all:
each change of the catalog restarts a lane's meter, which needs 3 s, so at that rate lanes are handed over but partitions are not balanced.

## A share of memory

The catalog had fixed bounds only: 100,000 partitions, 64 MiB of settings, and 200,000 ACLs and credentials of up to 3 KB each. Together those allow over 1 GB, on a node of any size.

| option | |
|---|---|
| Charge it, and let other things give way. | The tail already gives way to whatever is live. But nothing can be dropped from a catalog, so it needs a bound as well. |
| A bound in the cluster's settings. | All nodes would agree on it. But it is one more setting, and its default would have to suit the smallest node. |
| **The node that makes a change refuses it past a quarter of its own heap.** | Chosen. It changes no format. A node with less memory than the others is [protected only in part](bugs/catalog-on-a-smaller-node.md). |

The weights come from filling a node of 256 MiB, whose share is 51 MB, until it refused.

| filled with | live heap afterwards | most resident memory |
|---|--:|--:|
| 36,000 topics | 31 MB | 132 MiB |
| 27,000 topics with names of 240 bytes | 41 MB | 134 MiB |
| 22,200 topics with nine settings each | 36 MB | 142 MiB |
| 100,000 partitions, which weigh 40 MB | 32 MB | 185 MiB |
| 25 MB of settings | 28 MB, and 67 during a checkpoint | 214 MiB |

Text counted twice in those runs. After the last, it counts four times.
