# One node reads a cold lane

## The problem

A lane is *cold* if it has thousands of slots past its newest checkpoint, and no living node has followed it. That takes a store that refuses checkpoints, and then the loss of all nodes.
A fault run met it, and [a group member took 14 s to rejoin](bugs/slow-start-without-deletes.md). We had inferred that reading those slots filled the cores. A count in virtual time showed who read them:
five nodes made 21,964 gets of one lane's 3,000 slots.

- The successor reads them, and needs to.
- After 0.9 s without an owner, every node of a small cluster reads them for its replica.
- After 2 s two rescuers begin, and then one more every 2 s. Each slows the others, so that more join.

## The decision

A follower that finds a lane cold asks the likely readers before each page of a thousand slots, and waits if one comes before it and has got further in the last 3 s
(`internal/serve/replica/turns.go`). A takeover comes before any replica, and then whoever is further on. The successor gives its state to its own replica as soon as it reaches the end,
before it seals, and the other replicas borrow that. So readers are served even if the store takes no puts. A successor now also leaps, a thousand slots a round trip where it read 256.

A replica finds a lane cold when a listing fills a page, and a successor when 480 slots in a row are full. A lane with a recent checkpoint has 430 at most, so its takeover asks nobody.
The turns are a hint. A peer that does not answer, such as an older release, counts as not reading.

| option | |
|---|---|
| A semaphore in each node, with takeovers first. | Not built. Nodes would still read each lane five times between them, and share the store's 5,500 gets a second. |
| Replicas wait for a fixed time, or until the lane has an owner. | Not built. A store that takes no puts would leave readers waiting, and a fixed time is wrong for any other length of lane. |
| The successor states its progress. | Not built. It needs a new field in every statement, and the rescuers exist for when nodes disagree about the successor. |
| Use the existing question, "how far have you seen it?" | Not built. A live owner also gets further for ever, and a watcher would wait for it. |
| **Ask before each page.** | Chosen. Each question is a TLS handshake, so a node that waits asks only the one that it waits for, five times a second. |

## Figures

Five nodes with five busy lanes and the 30-150 ms store shared eight cores. The store refused checkpoints for 68 s of load. Then all nodes were killed and started again, six times,
with the old and the new build in turn, and checkpoints still refused. Times are from the start of the processes, of which 1.3 to 1.6 s go to getting ready (4.2 s in the first old run).

| | an ack in every partition, s | three readers have every partition's last event, s | core-seconds of the nodes | of the store |
|---|---|---|---|---|
| before | 13.6, 16.6, 15.0 | 10.4, 14.2, 15.0 | 79, 97, 84 | 18, 21, 19 |
| after | 5.2, 4.9, 4.9 | 5.7, 5.8, 5.7 | 21, 20, 20 | 4.5, 4.3, 4.5 |

In virtual time, where computing is free, `TestOneNodeReadsAColdLane` went from 21,964 gets and 4.9 s to 3,776 and 4.1 s, in one run of each. The successor's leap was not timed apart from the turns.

## What remains

One reader still needs a get for each slot, so `cold-lane` stays open for [the reason that it always had](bugs/p-promises-of-time.md#cold-lane).
The new owner's standby reads the slots once more if checkpoints still fail, some 8 s later. The simulator has no lane that is long enough, and runs none of this.

`driftlog-chaos --seed 275936127 --duration 110s --only "no checkpoints,replace all,kill the successor,kill the instant after an ack"` then passed on eight cores, with three losses of all nodes.
Two events of 848,161 were late, by `held-for-an-owner`. That is not the schedule that had failed, whose whole run was not repeated.
