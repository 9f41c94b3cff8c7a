# Crews under faults

## The problem

The fault run took Metadata's leader for the owner, and an ack from a node for that node's own. With crews neither holds. Worse, its load is worth one lane,
so left alone it would have had one owner, no moves, and faults that mostly struck members.

## What changed in the rig

| it used to | now |
|---|---|
| aim at a partition's leader | It aims at the first replica. The instant before, it appends only to what that node owns, so that no other lane holds the ack back. |
| time the first ack of six partitions | It also appends to one partition alone, and times whichever ack comes first. A reader keeps one client id while it retries, and so one map. |
| call any ack false that a node without the store gave | It is false if the owner was without the store, whoever passed it on, or if the node names no owner. After 5 s a node without the store may not even pass one on. |
| count a node's partitions as served elsewhere once it was no leader | It must be in none of eight clients' maps, and coordinate none of nine groups. If its segments never land, it must own nothing either. |
| play one deck | The old deck is as it was, in the same order for a seed. A second is dealt between, and its time comes on top. |

Two promises are new: a producer without idempotence gets no duplicate or disorder from us, and no copy passes for current 2 s behind.

## Making lanes come and go

The seconds for which so many nodes owned lanes, with five nodes:

| option | 1 | 2 | 3 to 5 | partitions moved | in |
|---|--:|--:|--:|--:|--:|
| `--lane-load 1MiB`, and a surge of recorded events | 8 | 195 | 51 | 68 | 4.8 min |
| the same, with lanes that merge after 10 s and not 2 min | 32 | 331 | 26 | 121 | 7.3 min |
| **`--lane-load 3MiB`, and a tide of unrecorded batches** | 115 | 219 | 304 | 1,024 | 16 min |

Recorded events are read by eight groups, so a surge of them that is worth five lanes costs too much. The ballast has no readers.

A run now has about 230 takeovers where it had 330 to 410, since a failed member has no lane to lose, and none is handed to a node that returns. It moves ten times as many partitions, or more.
`--lane-load 0` still gives the old shape.

## Wrong guesses

- **The first ballast opened no lane.** It had no producer id, and only an idempotent batch counts for 1 KiB. So a flood of small batches without idempotence is weighed by its bytes alone.
- **"The first replica is the owner" fails while there is none:** each member then stands in. The rig counted four owners at every takeover, until it waited for two answers that agree.
- **A leader epoch cannot tell a copy from an owner,** since a crew serves older epochs. An owner's high watermark is not promised, so a reader is taken off a node once any node names that one as the owner.
- **Reads took 2.2 s after a member's SIGTERM.** The new episode had waited for the process to exit before it sent its readers.

## What it found

- Before there was forwarding, the producer that sends each batch to another node got OUT_OF_ORDER_SEQUENCE_NUMBER within 5 s. It has not since.
- A stopping node went on refusing appends for as long as they came. The probes never stop, so most stops took 1.8 s of the 2 s allowed. It now refuses for 0.9 s at most.
- A member that was cut off from clients by resets stayed in maps for 10.8 s. The rig's proxy let about one request in 170 through such a cut, and we infer that those passed for clients.
  A node whose address is shut now counts only clients that stay connected. Later the proxy was mended too.

## The runs

All were on a shared 32-core machine, at a load average of 50 to 320. **None lost, repeated, reordered or altered an event,** and no group rebalanced without an excuse.
Bounds of time cannot be judged well there: the checker excuses 250 ms at most, and the nodes often waited half of the time for a core.

| commit | seed, `--duration`, options | takeovers | partitions moved | acknowledged | verdict on 36 promises |
|---|---|--:|--:|--:|---|
| dfb2a31 | 11, 10m | 230 | 1,024 | 1,654,796 | **the cut from clients above** |
| dfb2a31 | 12, 10m, `--secure --zones 2` | 233 | 1,203 | 1,496,341 | **one read took 2.5 s,** while its nodes waited two thirds of the time for a core |
| after the first two fixes | 13, 150s, only members' faults | 41 | 431 | 301,285 | all kept |
| the same | 2001, 10m, `--secure --zones 2` | 208 | 1,320 | 1,333,258 | **73 reads were late,** about half while another test hogged every core, and the rest while nodes waited over half of the time for one |
| 4ecf1d9 | 14, 150s, only overloads, zombies and splits | 103 | 576 | 452,898 | all kept |

All had Java and librdkafka. Shorter runs while the rig was being built kept every promise of safety too, once there was forwarding. Two things could have failed a run on a quiet machine, and [both have since been fixed](recent-packs.md):

- **A partition that moves just after the store has throttled.** In another run, events that were acknowledged 0.4 s after a throttle and 1.1 s before their move took up to 2.5 s to be served. We infer that the new owner
  read them from the release's pack as old data, which is paced for a while after a throttle.
- **Memory under overload** reached 231, 236 and 242 MiB of 256 in three overloads, and stayed under 220 in the others.

## librdkafka and two faults in a row

In [seed 2001](release-check.md#what-failed) a node froze, the coordinator was killed 6 s later, and stock librdkafka lost its session. By its source it asks the node that it last sent to, in whole seconds,
and waits 60 s for the answer to FindCoordinator unless Metadata drops that node first. So it is lost only if the frozen node is the last that it has a connection to.
A map now gives it about four. In a throw-away test we froze a member under 24 stock consumers, each in its own group, and killed the owner 0.3, 1, 3 and 6 s later, with racks in the last three.
All 96 committed again within 20 s. That does not show that the case is gone: a consumer that is steered to one node in its zone has fewer connections.
