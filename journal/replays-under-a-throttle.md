# Many replays under a throttle

## The problem

In an outside rig, five groups return to a backlog while the store takes 120 requests a second. Through doors, two groups once read nothing of the last partition for 35 s. Direct clients passed.

We suspected a fetch's limits, its order, or a workaround that is off behind a door. It was none of them. A second run passed, but some partitions of every group were a minute late. A dump of the archive's cursors showed this:

- One node had 18 replays in 64 MiB. Behind a door a member has two connections for each of two lanes, so there are more replays, and each has scattered partitions.
- A share was about 4 MiB, and a get at most a third of that, so that three could be under way. But gets queued for 1 to 4 s. Each cost one of the scarce requests, and brought about a megabyte.
- A round of a replay's partitions took over 2 s. So all of them counted as unfed and went out of turn, and neighbours drifted into different packs.
- Then each replay was behind another in some partition, and waited for its fellow. That wait grows with the queue, and began again with each pack. Replays stood for 16 s with an empty share.

So the door only exposed it. More members, or less memory, would do the same to direct clients.

## What was tried

`TestScatteredReplaysUnderAThrottleStarveNoPartition` has 28 such replays in virtual time. A cell is the mean time until all were done, and the longest that a partition had nothing, in seconds over four seeds.

| | 33 gets a second | 10 gets a second | |
|---|---|---|---|
| before | 71 / 34 | 172 / 69 | |
| runs of eight partitions for each virtual broker | 74 / 40 | 184 / 55 | We had expected most of this. Sections are nearly as large as a get. |
| never wait for a fellow | 71 / 16 | 157 / 50 | Interleaved members then fail their test. |
| a get bridges any unwanted chunks | 69 / 15 | 140 / 46 | Two members under a throttle then fail theirs. |
| a starving partition does not wait for a fellow | 76 / 21 | 159 / 57 | |
| a partition goes out of turn later while gets queue | 53 / 20 | 128 / 40 | |
| while gets queue, one get of the whole share | 29 / 9 | 78 / 34 | |
| the last three | 28 / 8 | 64 / 24 | |
| **the same, as built** | 33 / 10 | 59 / 26 | |

With no throttle nothing changed. The trials took any slow get for a queued one. But on a store whose connections are slow, three small gets beat one large one. So only the time beyond 10 MB/s counts.

The rig itself, through doors on twelve cores, once each way:

| | all groups had caught up after the load by | gets a second | the first group's median read |
|---|--:|--:|--:|
| before | 23.7 s | 41.5 | 30.0 s |
| after | 10.0 s | 31.5 | 8.4 s |
