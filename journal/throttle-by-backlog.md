# The backlog sets the throttle, and the pace of flushes

This follows [one-queue.md](one-queue.md), and uses its outside rig: three nodes of a quarter core, 1,000 franz-go producers over 512 partitions, four groups, and 100,000 events/s for 20 s.
**A flooded node now does about a third more. The targets for the worst five seconds are still missed on that rig, and on narrow links.**

## Checks that had been dropped

When the queue was built, the tests of the throttle and the simulator's `Rush` were rewritten, and lost checks. They are back. The code as it stood could not have met the first two, and the simulator found the third.

| check | what was wrong |
|---|---|
| A pause of the node brings no throttle. | The level followed the oldest request's wait, which a pause makes long. |
| A few clients are paused for 10 ms at most. | Nothing counted them. Now 16 or fewer get none. |
| What is admitted is answered within three targets. | In seed 183 the window took a lull of paused clients for a calm, opened wide, and let them all in when they came back. |

Our first cure for the third had the gate keep the window's last size. On reading it again we saw that such a window could never grow, and that the queue behind it could keep clients paused for good. Now the window is only told that the lull is no calm.

Two old checks changed with the rule. A patient client was paused after 3 s of any queue, and now only once the backlog is half of its patience. So `Rush` demands a throttle only of a flood that outlasts or times out a client.

## The throttle

The queue serves stale requests last, so its oldest is one that all others have passed. A level that followed that was at its 10 s from the flood's 18th second until the backlog's end, and the nodes then had time to spare for 10 s while paused clients came back.

Now the gate divides the work in the queue by the pace at which the queue has moved in the last second. That *backlog* is known before anyone is late, and is 0 when the queue is empty. A gap of over 200 ms between turns is left out, so no pause or takeover counts.
For a stock client the pause comes to the backlog less 5 s at most, so it ends before the queue does.

The first version gave clients with short timeouts up to 10 s for a backlog of 0.75 s. In one run they got a mean of 58,000 acks a second, against 25,000 before and 37,000 with what we kept, on a machine whose load varied. But a takeover leaves such a backlog too. So a pause is now at most the backlog, and twice the time for which clients have been paused.

An independent review saw that we had loosened the test of patient clients: a queue of 10 s paused them for 2.5 s where the bound was 1 s. The pause now rises with the square of the lateness. The figures below are from before that.

## Where a flooded node's processor went

The profile was flat, but at 2,000 events/s the same nodes already used 65% of their share. Much of that goes by flushes and not by events: a signed put, a header for the standby, and a reply to each reader's fetch of 170 partitions.
A third of the flood's puts were second copies, which gain 30 ms for appends that had queued for 5 s. Acks were still spaced, each a write of its own.

With a backlog, a lane now puts one copy, and waits half of the backlog between flushes, up to 100 ms. Acks are not spaced. A group's commit still flushes at once, and a node whose window has shrunk keeps its pace, since a longer wait would shrink that further.

| one run each, stock clients | mean acks | best 5 s | worst 5 s | flush puts a second | nodes not full, before p99 was normal |
|---|--:|--:|--:|--:|--:|
| before | 37,600 | 61,900 | 30,200 | 135 | 10 s |
| this, and the new throttle | 56,700 | 75,300 | 41,900 | 30 | 3 s |

We made those changes together, and do not know each one's part. What is left goes by events: system calls 22 to 31%, producers' tables 15%, copying 4 to 9%, and checksums 4%.

## Narrow links

    go run ./test/scale overload-stock --role links --best 50000 --times 2 --set duration=45s --set max_drain=1s

This had fallen from about 90%. The cause is that a new cluster of five nodes [begins with three lanes](copies-of-puts.md). Each byte leaves an owner in a segment and again in a pack, so three links of 30 MB/s carry 45,000 events/s even if nobody reads.

| | the worst 5 s kept, % |
|---|---|
| 5b3c11be, which begins with five lanes | 91 |
| the later build with a lane for each node (`DRIFTLOG_LANE_LOAD=11MiB`) | 97 |
| that build as it was | 15 |
| now, but packing ahead of each move | 9, 10, 19 |
| **now** | **42, 48, 45** |

The first three are single runs of 30 s, and the last two ran side by side. The lanes did split, but took 5.6 s to decide and 10 s more to pack ahead, twice, while the lane filled as fast. An overrun lane now freezes its cargo at once, for 2 to 3 s on such a link.
Clients then send to the old owner for 5 s or more. **Only a cluster that has its lanes before the flood keeps 80%,** and a quiet one merged them in the old build too. We thought of having nodes measure their links at the start, but chance would then decide how many lanes a cluster has.

**The old 90% counted acks alone.** Readers got 24,000 events/s of 58,000 in that run, since a link is shared by connections, and a lane puts on dozens. The scenarios now judge readers too. We have no cure yet: a node cannot tell a reply that its own link holds up from one whose reader is slow.

## The ledger

Clients' requests and connections are now charged to the ledger ten times a second, so the tail and the accounts give way to them without waiting for a collection. Only a unit test shows the gain.

**We did not delete their tabs, shares, rooms and bets.** Those say who goes next while memory is short, and each keeps a stalled or slow crowd from shutting others out. An account that serves in order would fail their tests. The window bounds time and not memory, so no ledger can replace it.

## Where it stands

The outside rig on a separate 32-core machine, three runs each in turn with 87378a1c. Five loads ran side by side, and its cores waited for their host for 1 to 11% of the time. Rates are in thousands of events a second.

| | the flood's mean acks | of those, read | best 5 s | worst 5 s | kept, % | after 3 s, % |
|---|---|---|---|---|---|---|
| stock clients, before | 15, 28, 28 | 15, 28, 28 | 56, 61, 57 | 1, 19, 20 | 1, 31, 35 | 1, 37, 38 |
| now | 38, 38, 37 | 38, 38, 37 | 52, 63, 70 | 26, 25, 22 | **51, 40, 32** | **65, 40, 44** |
| timeouts of 1.25 s, before | 8, 17, 23 | 2, 12, 14 | 28, 35, 43 | 2, 7, 8 | 5, 21, 18 | the same |
| now | 27, 26, 25 | 18, 18, 18 | 41, 51, 82 | 7, 9, 9 | **18, 18, 11** | the same |

One later run had the squared pause, on a crowded machine: a mean of 41,000, with 42% of the best acknowledged in its worst 5 s. **But readers stalled for 4 s after the flood, so it kept 15%.** The store and the generator had filled their four cores just then, which we take for the cause and have not proved.

What makes a node quicker raises its best too, which comes when a long backlog has made batches large. With short timeouts the generator fills its four cores with sending again, and its own readers starve.
Its backlog is over 25 s, so pauses of 10 s cannot keep it out of the queue. Longer ones would leave the nodes idle afterwards.

The project's own scenarios, one run each, with `--best 40000 --role requests` unless it says otherwise. That is the figure of earlier runs, and nodes now carry more once batches have grown, so these shares flatter them. A door has 2,000 producers and not 4,000, for want of open files.

| | kept, % | readers behind | p99 was back, after the backlog |
|---|---|--:|--:|
| `overload-stock --times 2` | 93; 43 before | 0.2 s | 3 s |
| the same with `--role bytes --best 150000` | 84 | 1.1 s | **6 s**: 2 s, but for one later second |
| `overload-tenfold` | 100; 100 before | 0.6 s | cut off |
| `overload-kill` | 90; 47 before | 0.1 s | **16 s** |
| `overload-kill --door` | 92 | 0.2 s | 3 s |
| `overload-outage` | 92 | 0.0 s | **23 s** |
| `overload-outage --door` | 96 | | **never for good**: 5 s, but single seconds had up to 540 ms later |

`logins` let 4,000 in within 6.2 s, and other clients' longest ack took 413 ms. Through a door it was 2.7 s and 494 ms.

Not run: `sudden-quiet`, and a plain flood of requests or bytes through a door. `overload-tenfold --door` ran only with more connections than its door could hold.
