# What it added to older entries

Each part is what [the work that was set aside](README.md) added to the entry of that name. Changes of a line or two are left out.

## To applications

### Quix Streams ends in a rebalance

CI once failed with an instance's `PartitionAssignmentError`, 204 s into the test. The cause above it in the traceback was cut off, so we cannot say which of the two below it was. A failure's message now ends with its exceptions.

Quix wraps any exception of its rebalance callbacks in that one. On assignment it calls `committed` once, and `get_watermark_offsets` once for each partition, and retries neither.
librdkafka sends the second to the leader in its cache, and never to another node. Here those calls take about a second in all, since each waits for the store. On Kafka they take milliseconds.

**A node fails in that second.** The test makes this likelier than it looks. Quix commits every 5 s and when its partitions are revoked, so "it has caught up" can be a revocation's commit, and the next fault follows at once.
One of 12 runs that killed a node after the start ended so, with the same last lines as CI's. We then aimed faults at the end of a rebalance. The table counts runs in which an instance ended.

| fault | Driftlog | Apache Kafka 4.4.0 |
|---|--:|--:|
| a node is killed | 10 of 13 | 3 of 3 |
| it stays frozen | 25 of 25 | 3 of 3 |
| it is frozen for 4 s | 8 of 9 | 0 of 2 |

Earlier freezes that missed that moment, ten here and nine on Kafka, ended no instance so. The last row differs because Driftlog takes clients off a frozen node within about a second, which fails the requests that they have there.
The errors were librdkafka's own: `_DESTROY_BROKER`, `_TRANSPORT` and `_TIMED_OUT` for watermarks, and `_TIMED_OUT` for commits. In 11 more runs on Kafka we held Quix just before one of those calls, and failed the group's coordinator.
That showed the last too, in three runs, but never `_TRANSPORT`. Here Quix got that only in freezes, probably because the frozen node's alias is given and then dropped. An independent review had us stop excusing it.
The long freeze begins with a transaction open, and so seldom in an assignment: it did in none of 18 runs. Keeping aliases in a consumer's Metadata might cure it, and was not tried.

The test now takes exactly the three endings that Kafka showed for the known issue `quix-ends-in-a-rebalance`: once for an instance that was running as a node was killed or frozen for long, and only until the application has caught up.
The counts must still be exact. The short freeze excuses nothing. After such an ending the test waits for the group to be stable. It does not before every fault, which would have taken faults in rebalances out of it.

**A living node refuses.** Beside each cluster, a bare client asked for watermarks without a pause. It got NOT_LEADER_OR_FOLLOWER in 7 of 10 clusters as their lanes merged, two minutes after the start.
Kafka refuses too when a leader moves, but Driftlog moves partitions unasked, and any node can answer. So a lookup now waits up to 2 s for the move.

| a lookup waits for | clusters | refusals |
|---|--:|---|
| nothing | 21, of which 12 ran for two minutes | 7, all at the merge |
| a move | 24 | 4, all within seconds of a kill. The one that we traced was at a hand-over. |
| a move or a hand-over | 12 | 0 |

`TestEveryNodeTellsAPartitionsEndWhileLanesMerge` and `...WhileItsLaneIsHandedOver` each failed 10 of 10 runs without their part of that, and passed 90 of 90 with it.
We did not answer by tracing the partition through the store, as for one that has no owner: every node that is asked would load replicas of two lanes.

**A wrong guess** was that the survivor's `committed` runs out its 30 s behind a frozen instance's pending offsets. We froze an instance between its offsets and its commit, and 8 runs of 8 passed.
We never saw the whole test fail as CI did: only its steps, run apart. By a later run's times, CI's failure came as the frozen instance's partitions were taken over, or as the long freeze began.

## To bugs/behind-a-heartbeat

**This bug is open, as `behind-a-heartbeat`, and [much narrower](additions.md#making-way).** It was hidden for as long as `late-delivery` excused every delay: see [closing three gaps](../gaps-in-the-checks.md).
| Refuse a held heartbeat or commit once a later request is waiting behind it. | Built later: see below. It needs care, since a refusal sends franz-go looking for its coordinator, which is how it loses sessions in `refused-twice`. |

### Making way

It shows in virtual time: five nodes with a lane each, nine franz-go groups with short timeouts, and a kill whose takeover the store holds up for 4 s, with a second kill 1.2 to 1.7 s later.
The group whose shard is on the ownerless lane read the *other* lanes' events up to 4.4 s late. One kill alone made nothing late.

A heartbeat or commit that has waited 0.5 s now gets COORDINATOR_NOT_AVAILABLE as soon as an OffsetForLeaderEpoch is behind it. It would have got that at 3.5 s.
No other request has that effect: some libraries send Metadata there often, and on a slow store their commits would never be answered.

| 320 runs: that fault or two kills within a second, with one lane or five | groups with an event over 2 s late, of 2,880 | worst | sessions lost |
|---|--:|--:|--:|
| before | 43 | 4.36 s | 12 |
| with this and [the shorter wait for a failed owner](additions.md#a-shorter-wait-for-a-failed-owner) | 6 | 2.21 s | 1 |

In 120 runs each, this change alone took the late groups from 14 to 9, and the worst from 4.14 to 2.28 s. We had feared more lost sessions, and saw no sign of that.

Giving franz-go no leader epochs, as librdkafka gets, would end the question altogether. It was not built: every batch of every fetch would be sent in more pieces, and programs would see an epoch of -1.

The excuse stays, since a heartbeat can still hold the question for 0.5 s, and a Metadata request until its timeout.

## To bugs/held-for-an-owner

### A shorter wait for a failed owner

Those 0.75 s were not a hold. A member gave the owner 600 ms to confirm its lane, if the feed was on time when the question came, and only then asked the store, which takes two round trips or more.
An owner that has just failed was always on time. Now it has until its feed is 300 ms late, and no time if the view has no owner.

In [the runs in virtual time](additions.md#making-way), 120 of each, that took the late groups from 9 to 3, and the OffsetForLeaderEpoch requests that timed out from 46 to 1.
A longer series had 56 such timeouts in 320 runs, against 85 before both changes. They come in clumps, nine groups at a time, so that count says little.

**What is left.** franz-go's first Metadata request after a failure is held for up to 0.85 s: 150 ms for the news, and 700 ms for an owner. A client with short timeouts gives up at 0.75 s, and asks again.
The hold was not shortened, since a stock franz-go that is told of no leader waits 5 s. The excuse stays.

## To ci

Now they run side by side, try the mutated package first and then the quickest, and stop at the first failure. The table in testing.md
It happened again at 372be1713. The wall clock stepped 11 s, and both runs broke "nothing expires early" at that moment. It stepped 77 s two minutes later, inside `TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging`, which goes by its clients' wall clocks.


#### Where the time went

Nothing hung. `make race-units` alone took 320 s and 3,170 core-seconds, from an empty cache on a machine that others shared, and the other targets began only after it. A minute went on compiling.
Then five packages ran their tests one after another, while most cores stood idle.

| package, under the race detector | s | what was done |
|---|--:|---|
| `test/history` | 265 | Its eight longest tests, 149 s of that, run side by side. |
| `kafka/api` | 202 | Nothing: some tests measure the heap, and many have real timers. It is now the longest. |
| `test/sim` | 172 | Nothing. Each of its tests already uses every core. |
| `log/archive` | 165 | Its three longest, 90 s, run side by side. |
| `tools/bench` | 157 | Its three longest, 138 s, run side by side. |

The targets that have no deadlines now run beside the unit tests at the lowest priority, and the packages that all of them need are compiled once beforehand.
By these figures the whole should take about 270 s. That is an estimate: the machine was never free to time it.

#### Mutants try their last catcher first

A mutant with no `caughtBy` built and ran up to ten packages' tests until one failed. It now first runs the one test that its row in testing.md names, and searches as before if that passes.
Five mutants, chosen because their catchers come late in that search, took 154 core-seconds and 82 s before, and 81 and 11 s after, in one run each on a crowded machine. All of `make mutants` was not timed.

### Two stock clients that a rehearsal left stranded

Both connect to the nodes directly, and both are known issues reached by a way that the tests did not recognise.

- **Connect, exactly once.** Its coordinator froze. The worker sent FindCoordinator to the frozen node too, and found the new one after 24 s, when its 10 s session was over. It then waited 35 s on a status write there,
  joined as a new member, and held its tasks back for five minutes. The test knew that outcome only after a poll timeout. It now knows this way too.
- **A librdkafka scanner in `chaos-all-features`.** After all nodes were replaced it dialled the five dead addresses for 230 s, and never its seed. Its rebootstrap timer starts only with a Metadata request, which needs a living node.
  Why its count of brokers that are down did not send it back, we did not find. The other librdkafka clients of that run came back at once. No node can reach such a client.
  The rig now starts it anew after a minute, as an expected failure, and the new client must finish a scan. An independent review found our first version too wide, so the client must be a direct one, and its own log must show only refused dials. Listing `--bootstrap` as a broker for librdkafka too might be a real cure, and was not tried.

### Three tests that failed by chance

CI refused a commit whose rehearsal had passed, and the part of its output that was kept named two tests and no reason. Each was run again on crowded cores until it failed. `.ci/run` now repeats a failed test's own words at its end.

| test | failed | cause | change |
|---|---|---|---|
| `TestUpgradeLeavesAnOldNodeThatSleptThroughItNothingToServe` | 5 of 96 | It killed the nodes of release 0.1 while its producer's first request was on its way. That release closes such a connection in good order, which franz-go takes for a missing password. In such a run the old nodes had acknowledged nothing, so the test proved little. | The load has had an ack on each partition before any node fails. |
| `TestKcatProducesAndResumesAcrossANodesDeath` | 2 of 60 | librdkafka dials its first seed while it adds the others. That was the dead node, so "1/1 brokers are down", and kcat exits without having reached a node. | The dead node is still a seed, but the last. |
| `TestAGroupFollowsTheAuditLogThroughAKillAndNoClientChangesIt` | 6 of 888 | The known issue `refused-twice`: the test kills three nodes in a row, and its member is a direct one. | The member has the dialer that the manual recommends. 800 runs then passed. |

Since CI's own reasons were lost, these are the only causes that we found, and may not be those that it met.

All of `make test-clients` then ran once at a load of up to 380, to draw out other races. Two tests failed, both of starvation. A node counted itself unfit and hung up, so producers without idempotence sent 20 events twice.
A Sarama group, which starts its 512 partitions one by one, was still starting them after four minutes.

### Seed 7063

Changes to the cluster gave every seed a new schedule, and one missed the 10 s in which a node that clients cannot reach leaves the maps. That node had had one stray client, so it expected none.
A group asked for it once, 1.6 s after the cut, and then moved to another lane. The next client was sent there at 4.5 s, and was given 5.5 s to come, as if it were the first.
Two of those seconds now count from the first client that sought the node in vain. A node that is wrongly left out of the maps costs only a hop.

### Two late reads in `make chaos`

At faff5291d the fault run broke two promises of time, for direct clients. Both causes are inferred from its history, logs and code, and each fix has a test of its rule alone.

- **Three franz-go members got events 4.4 s late.** An owner had stuttered, so they read its partitions at an alias. That node lost the store 0.4 s after the owner woke, and refused them 700 times a second each.
  franz-go heeds a hint only if its leader epoch is new, and it had just asked for Metadata. Owners raised epochs when a node fell silent or left, and a storeless one does neither. For 14 s after such a raise they now do for that too. An owner that never saw the silence, as after a takeover, still does not.
- **A probe read after 2.26 s.** A node had just restarted, with 200 to 600 ms added to its store requests. It was handed a lane, into which the probe's partition then moved.
  An owner now waits up to 10 s to hand a lane, for the sake of balance, to a neighbour whose store latency is over twice its own and 300 ms more. With no such limit, an independent review found, one such node could keep a lane from splitting. Partitions can still move to a lane that such a node has already.

### A timeout under another name

`chaos-all-features` failed at d2891e7d7 on "applications see no errors". While a node was frozen, librdkafka's request for a commit timed out before it had been sent, which it calls `_TIMED_OUT_QUEUE`.
Its next request got an answer. The driver knew only `_TIMED_OUT` for a timeout, and now knows both.

### An abort that was taken for a reversal

`chaos-all-features` failed at af4be142b on "no fault aborts a transaction": librdkafka's abort got a fatal INVALID_TXN_STATE. The history has this, all at one node:

| time | |
|--:|---|
| 180.532 s | A commit is answered. |
| 180.536 s | The node freezes, for 1.03 s. |
| 180.542 s | The next transaction's AddPartitionsToTxn is sent. |
| 180.565 s | The application aborts. librdkafka 2.16 sends EndTxn without waiting for that answer. |
| 181.569 s | Both time out. Only EndTxn is sent again, on a new connection, and is refused. |

We infer from the code that the node kept the shard, and dropped the first request as one from before its pause. So it had seen nothing since the commit, and took the abort for an attempt to reverse that.
A successor would have accepted the abort, since it cannot know what its predecessor was sent. Now an owner that has been paused does the same. The fix has a test of its rule alone.

| option | |
|---|---|
| Accept every abort of librdkafka's. | It would cure all such failures. But some local errors make its commit abortable, and the application would then be told that a committed transaction had aborted. |
| **Accept it after a pause, as after a takeover.** | Chosen. It has that risk too, but only after a freeze, most of which end in a takeover anyway. A producer whose commit is still waiting at the coordinator is refused. An independent review showed that this leaves a gap: the freeze may fall between the answer and its write. |

A request that is lost on its way to an owner that is well still ends so: `abort-after-a-lost-add`.

### How near a passing fault run came

`make chaos` passed at af4be142b. We went through its history for the margins, and changed nothing.

| promise | the worst | limit |
|---|--:|--:|
| SIGTERM ends a node | **2.01 s,** and next 1.79 | 2 s, and up to 0.25 s of starvation |
| memory | 219 MiB | 256 |
| a probe reads its event | 1.35 s | 2 s |
| of the deliveries to live groups that took over a second, the part that no known cause explains | 0.99 s | 2 s |
| served again after a cut from clients | 3.7 s | 10 s |

That node logged "stopped" at its deadline of 1.7 s. Its exit was seen 0.3 s later, while all the nodes were short of processor. The worst delivery in all took 93 s: Java's, during the long freeze, and within `late-delivery`.

`make chaos-doors` passed too, since only safety decides it, but reported 1,657 late deliveries with no known cause. Every delivery of over 2 s fell in the ten seconds in which the two doors froze, for 1.2 and 3.0 s.
A frozen door stops its clients, and the checker does not count that as a cause.

### Deleted events at a replica

`chaos-all-features` failed at 03752959d on "no deleted event is served". A node that was out for being slow served an event 5.4 s after its deletion, in 13 ms, so without asking the store.
A replica of an ordinary topic served its events at any age, and only a read made it look. The [independent check](reviews/check-of-0.2.md) had met the same at new nodes, and our first fix covered only those.
That fix also kept an owner that had lost the store from serving what it has, which `race-e2e` caught in the same run.

Now a replica that is over 3 s old looks before it serves, and one that has never reached its lane's end or had an owner's state serves nothing. Three unit tests had pinned the old rule, and follow the new one.
If the store does not answer within a second it still serves what it has: `deleted-while-cut-off`.

## To commits

As for [pairs](../pairs.md#not-known), this rests on puts to one key having independent latencies, which has not been measured on S3.

### Since then

A hurry now triples the node's budget, and [the rule for copies](copies-of-puts.md) spends that: four copies with one share of the bill, and six with two.
A commit also says whether its connection was waiting, so a member whose commits go through a [deputy](../deputies.md) hurries the owner. Behind doors that is the usual way.

With 48 members that commit after each poll, beside 30,000 events/s on four nodes, the median commit went from 94 to 81 ms, and p99 from 161 to 141, at the same 533 puts a second. That is one run of each, by an outside rig on a separate 32-core machine.
**The target was 60, and is missed.** With so many members each flush has a commit, so a commit takes what any append does. The rule's model gives 57 ms for that, and this rig adds about 20 to every ack.
Less would need commits in a chain of their own, with no megabytes of events ahead of them, and that is another lane to pay for.

## To console

### What the figures mean

- **Lag** counts the retained events past a group's commits, in the partitions where it has any.
- **The bill** is for 30 days like the minutes in the plots, at S3 Standard's list prices, with the storage that retention would keep by then.
  Appends and feeds that pass between nodes with different `--zone` count at $0.02 a GB. The bill leaves out the machines, and clients
  that connect to a node in another zone.
- **Events** are sought by offset (a negative one counts from the end) or by time. The first 6 KiB of a value are shown, always as text or hex.
- **The audit log** is read when you press Newest, 25 records at a time.

With authentication on, it takes the same users. The page needs Describe on the cluster, lists only the topics and groups that you may
describe, and shows events only with Read on the topic. It can change nothing. The page's JSON is at `/api/overview` and
`/api/events?topic=T&partition=P&offset=N` (or `&time=MILLIS`), and may change between versions.

`driftlog_group_lag_events` comes from each group's coordinator, which reports up to 800 pairs of a group and a topic: the 200 with the most lag,
then 200 of groups that have members, 200 of groups that stopped in the last day, and the 200 without members that committed last. So abandoned groups do not hide a live one.
`driftlog_group_lag_omitted_series` counts the rest, and the pairs that are missing because one of their partitions has no owner.
`driftlog_group_lag_omitted_max_events` is the most that a live group among the rest lags, and has an alert of its own.

#### What the commands report

`driftlog status` lists nodes, how many partitions each owns, and lag, and exits with 1 if a partition or a lane has had no owner for two seconds, or no node is ready.
It shows the view of the node that answers, and warns of nodes that advertise the same address.

`driftlog produce` stops at the first line that it cannot store, and exits with 1. It then lists the lines that are stored, those that are not, and any that got no answer.
It does the same if the cluster acknowledges nothing for 30 s, or if it is interrupted before the end of a file or pipe.
It drops a byte order mark at the start of its input, and turns UTF-16 after one into UTF-8, or fails where that is malformed. So do the commands that read passwords, certificates and workloads.
For input that is not text, pass `--binary`, which also keeps a CR at the end of a line.

`driftlog topic trim` and `driftlog group seek` refuse an offset past the end of a partition, and a time in the future. `driftlog consume` warns of those, and prints nothing until
the position is reached. It also warns when it cannot read, and names any offsets that retention or a trim deletes before it has read them. It exits with 1 if its topic is deleted or its group is refused.

## To credentials-and-checksums

### The rules as built

*DriftlogCredentialsNotRenewed.* Credentials that expire, such as a pod's or an instance's role, are renewed in the background from half
of their life on, and no request waits for that. With an hour's credentials this alert leaves you about 25 minutes:
`driftlog_store_credentials_left_seconds` says how many, and the log has the error. If the store refuses a node's credentials, the node
looks for new ones at once, so a key in `~/.aws/credentials` can be rotated without a restart.
A node does not start if its source of credentials fails. It sends unsigned requests only to an `--s3-endpoint`, and only if no source is set up.

Expiry and signatures go by the store's clock, so a machine's own may be hours off. A node that starts with the two over a minute apart cannot tell which is wrong.
It logs a warning, and lets a thing expire only when both clocks agree, which is late by their difference. That ends when the wrong clock is set, or within seconds if other nodes have clocks that bear the store's out.
One of the two clocks must be right: a `file://` store has only the machine's.

*DriftlogStoreClockDoubted.* A node does not believe the store's `Date` if there is none, if it jumps by over a minute, or if it is more than a day
from the machine's clock when the node starts. Appends and reads go on. Retention by time, compaction, and the expiry of commits and
transactional ids stop, and the log has both times. Set the wrong clock right. A `Date` that returns to where it was is believed at once, and
one that has jumped to the machine's own time or along with it, as after a suspend, after an hour. A virtual machine that was stopped for over a minute
doubts until its own clock is set.

## To fitness

A node that misses its clients only leaves the maps. Deputies serve its groups, and its lane's clients too if it has no members. So the rules for when a guess

### The rules as built

| condition | what the node saw | what to check | it comes back when |
|---|---|---|---|
| `stuck` | A lane committed nothing for 3 s (`driftlog_undecided_slot_seconds`), or the node's reads hung, or it was refused a pack, while the store served its neighbours. `/readyz` fails. | Its path to the store: the MTU, a proxy, a policy on `segments/` or `packs/`. The log names such a pack. At most a quarter of the nodes, or one, leave for that. | A put of that size and a get, under `segments/trials/`, go through, and it gets that pack or its peers no longer do. |
| `slow` | For four seconds, one of its delays (`driftlog_delay_seconds`, and the log line) was twice its neighbours' and more, or its puts took as long as the silence before them, and half of its neighbours showed that they could do the work. It gives up its lane and its seat, resets its clients' connections, and fails `/readyz`. | `stalled`: what else uses its CPU, or a quota of far less than a quarter of a core. `link` or `append`: its network. `put`: its path to the store. | After 10 s at least, it has moved a burst of bytes to the store and back, and computed for a moment, in good time. |
| `small` | The cluster's groups take over twice its room for them, or the catalog twice its share, and half of the nodes at work can hold them. It gives up its lanes and its seat, shows as `yielding`, and fails `/readyz`. | Its `--memory`, against the others'. | The groups and the catalog fit, or no node that can hold them is at work and visited. One that it cannot reach counts while that lives, commits and has a neighbour. |
| `deserted` | Its clients stopped coming, and its own `--advertise` address has stopped answering. It is unvisited (see below), and Metadata no longer lists it. | That address, from where the clients are. | The address answers again. |

Each relapse doubles the wait, up to 10 minutes. At most a quarter of the nodes are `slow`; one always may be. **Overload is not illness:** a node that is late because it is full keeps its work,
and so do its members. Nodes should be alike: one that is much smaller than the rest, or 50 ms further away, is `slow`.

**A node whose clients stop coming** for 3.5 s, while its neighbours' do not, is *unvisited*, and `driftlog_unvisited` is 1. They may only have finished, so it logs nothing and no lane moves. Other nodes
send its clients and groups elsewhere, at the price of a hop. It stays among the brokers, serves whoever comes, and keeps `/readyz` at 200, so that a load balancer can bring it a client.
It returns to the maps as soon as one comes, or else after a minute.
A node that has had no client for a minute is unvisited too, if its neighbours name it twice within a minute to clients that they serve, and none comes.
If it has just closed its last client's connection after an aborted transaction, it waits 10 s longer, unless its call to its own address fails.

If its own call fails too, it leaves the maps within a second, and is `deserted`.
A node calls its own `--advertise` address as soon as it has had no client for 200 ms, once a second at most, and `driftlog_advertised_address_answers` says whether it got through. Allow that call
if your network can, by the same path as clients take: the node then notices a cut even while it is idle, and knows when one has ended.

## To flushing

### The bill and the acks

Each busy lane costs at least one share, whatever it carries. While there are shares to spare, and nodes have two cores or more, a lane spends two: it puts about three copies of each flush, and acks come 30 ms sooner.
Copies add to the bytes sent to the store, up to 160 MB/s a node. They stop by themselves if the store answers them no sooner than one put, and `--twins late` turns them off.

[One rule](one-sizing-rule.md) gives the number of lanes, and a restart of all nodes keeps it.
Lanes open within about two seconds, and begin to merge two minutes after the load last needed them. Each partition that moves pauses for about a second at most, or a little more if its owner is overloaded.
An idle lane with members makes 10 to 14 gets a second, which is up to $15 a month. So a quiet cluster of four nodes [needs about 30 requests a second](../reviews/idle-checks.md#what-the-checks-cost) from a store that limits them, or its acks can take many seconds.
`driftlog_lanes_busy` has the number of busy lanes, and the console projects the bill.

`--flush-interval` is the one knob: a longer one buys a smaller bill with slower acks. Give every node the same. For three nodes and a steady load that fits one lane,
with puts, lists and gets at S3's prices and a store that takes 30 to 150 ms:

| `--flush-interval` | requests a month | ack p50 | ack p99 |
|---|---|---|---|
| 23 ms, the default | $580 | 130 ms | 180 ms |
| 100 ms | $146 | 160 ms | 260 ms |
| 500 ms | $41 | 470 ms | 780 ms |

The last two were measured before lanes with members made gets between their puts. Those add up to $5 and $12 a month.

**A group member that commits after each poll costs more.** While one does, its coordinator may spend three times its shares on copies, which [halves the commit's wait](../commits.md). That is
up to 147 puts a second for each share, or $1,900 a month. `driftlog_store_hurried_puts_total` counts those copies, and `--twins late` turns them off. Members that commit by a timer of 400 ms or more cause none.

## To habits-of-real-stores

### Testing put-if-absent while running

A store may not be atomic at all, or only within each gateway.

Nodes test for both. Each races its own puts when it starts, and another node's before it takes work, and races again after 15 s and then less and less often, down to every ten minutes. A fault that seldom shows can pass a race. It also watches the answers to its real puts.
A node that finds the store unsafe acknowledges nothing more, fails `/readyz`, and writes its evidence to `unsafe/store` in the bucket. Every other node stops when it next reads that key,
which it does every 2 s, and no node starts while it is there. A node that fails its own test at the start bars only later starts with the same `--s3-endpoint`.
Running nodes with that endpoint then repeat the test every 15 s, until one fails it or you remove the record.

One race can miss a store that checks a key only after it has the whole body, if it then writes within a millisecond or so. A store that throttles most requests decides no race, so new nodes wait until it has room.

A node does not wait to race peers that are dead, frozen or of a build from before this test. Nodes of such a build also ignore `unsafe/store`, so stop them yourself.
Nodes that cannot reach each other's peer ports race through the bucket, as soon as each sees the other's heartbeats.

### Names and keys, as built

A node remembers the addresses of the store and of its peers, and keeps using them for as long as lookups fail. So only a node that
is starting needs DNS. Connections are spread over all of a name's addresses, and one that is silent for 250 ms is passed over.
When a name moves, new connections follow it within about a second.

A cluster that was founded by this version ends most of its keys in a dot and 16 hex digits, its *mark*, so that an earlier cluster's late requests cannot touch them. A node's log and `driftlog verify` give whole keys; the errors of other commands leave the mark out.
Such a cluster also has an `s` before the slot in the keys of its segments and checkpoints, and keeps `catalog-checkpoints/` under the name `marked-catalog-checkpoints/`, so that an earlier version's sweeps pass them over.
The mark is in both `cluster` and `catalog/000000000000`, and nodes need only one of them. No earlier version can read such a bucket. `driftlog verify` notes keys that lack the mark, which nodes neither read nor delete.

## To lasting-store-errors

### What stops, and what goes on

A node gives a failing request up after ten errors or 15 s, and tries again later.

| the store fails | what stops | what goes on |
|---|---|---|
| deletes | Those objects stay in the bucket. | Everything else. |
| listings | What crashes and earlier owners left stays in the bucket. A node cannot take over a lane without listing its checkpoints, and takes up to 15 s longer if it cannot list its segments. | A running owner deletes its own segments and packs. |
| gets of a pack | Its readers get `KAFKA_STORAGE_ERROR`. If other nodes can get it, this one is `stuck` within about 10 s, and its readers go to them. It is not deleted, even once it has expired. | Retention, for that topic too. If the pack has a page of the index, the 128 packs below the page expire together. |
| gets of a segment | Its readers get an error that they retry. A new owner sets it aside. | Packing and appends. |
| gets of the newest checkpoint | Nothing. | A new owner starts from the one before. |
| gets of a spill | An idle producer's next append waits a few seconds. If retention or compaction has removed its last batches, it gets a retriable error until the spill is served. | Other producers' appends, and those of an idle one whose last batches are found in the log. |
| puts of checkpoints | Segments pile up, and a node that was not following the lane takes longer to take it over. Up to eight nodes read the header of each new segment, to be ready for its readers. | Appends, reads, packing and retention. |
| puts of packs | Retention of new events, moves, and appends once memory is full. Those then get a retriable error. | Reads, checkpoints and the retention of older events. |

In a whole outage a node keeps its lanes through the first 10 s. One that starts meanwhile hangs up on clients after 3.5 s, so that they try another.

If the store throttles, catch-up reads and collection are slowed first. They also slow down when a full network makes flushes late, which
`driftlog_store_catchup_window_bytes` shows by falling. There is nothing to do unless acks suffer.

## To lost-segments

### What cannot be mended

A lost spill, under `producers/`, costs no events: the log is searched instead. As on a Kafka broker that has lost its producer snapshot, a retry is then stored again if retention has removed its original.
On a compacted topic, an idempotent producer whose last batch may have been cleaned gets timeouts instead, since a second copy could bring a deleted key back. The log names the producer: restart it.

Only a recovery, which makes a new cluster, mends a lane whose newest checkpoint, one of the parts that it names, or a segment after it, is gone for good while no standby has what it said. Its partitions stay
unavailable rather than give an offset out twice. A new owner knows such a segment for lost if a later one says that it was committed, if it or
any node that answers it has followed or served it (it asks the likeliest 64), or if the last owner stopped in good order. Otherwise it cannot tell the loss from a crash before the segment landed, and its offsets are given out again.

A lane that has lost all its checkpoints is in that state too, and keeps its packs until one is put back.

While a lane is in that state, topics can still be created, and the partitions that fall to that lane are unavailable. The first creation through
each node takes 10 s. Only the name of a deleted topic may be refused, because that lane cannot say that it has dropped the topic.

## To retention-and-collection

### A backlog

Kestrel writes 4.7 packs a second, or 0.6 on each of eight lanes. To bury a pack takes one get, and a node has four requests for collection, which is 44 a second.
So the steady rate is no trouble. Cutting 14 days to one leaves 630,000 packs on each lane, and reading the code for that found two faults.

- **A round's 256 packs were the first partition's.** If that was missing from some packs, the others stopped at the first of those, while it ran ahead and had heads read that could not be buried yet.
  With 16 uneven partitions, 2,048 packs took 17,545 gets. A round now takes the oldest 256 of all partitions, and they take 2,180 (`TestABacklogOfUnevenPartitionsIsDeletedWithAboutOneGetAPack`).
- **Rounds freed 51 packs a second, whatever was buried.** Past 1,024 they were left to a sweep. Now a round frees none while the last one's are waiting. It still moves the starts.

On one node with real processes, 900 topics had 3,500 small packs, and their retention was cut to 10 s. 2,800 packs went in 101 s. Another topic took 1,000 events/s meanwhile, and its
ack p99 went from 190 to 197 ms, in the median second. That is one run. 28 a second is 47 times a lane's rate, and would clear the 630,000 in six hours.
A purged topic's packs go by the sweep, through the same four requests. We did not time that.

We could bury a pack unread if every root has passed it. It would save hours and $2, and a mistake would delete live data. Not built.

## To security

### The rules as built

| a node that has | |
|---|---|
| no security flags | does not start, and says why |
| no TLS, where the cluster has it | does not start |
| a way to log in that the cluster lacks: passwords, certificates or tokens | does not start |
| other `--super-users` | starts, warns, and uses the cluster's |
| stricter flags, other mechanisms for passwords, or no `--http-tls` | starts |
| **another client CA or OIDC provider** | starts, and trusts it. They are not recorded, so that you can replace them |

After `off`, nodes without flags may start again. Nodes that have the flags go on enforcing them, and the next of those to start secures
the cluster anew. So take the flags out of your deployment first.

**Securing a running cluster stops its open nodes.** Each closes its clients' connections, hands its lanes over, and then fails `/readyz`
until you restart it. So start enough secured nodes at once to carry the load. An open node hears from its peers at once, or from the bucket
within five seconds, and until then serves events as before. One that can do neither is in doubt within 17 s. One that was paused reads the catalog first, if it can.
It can change no user, ACL or topic from the moment that the cluster is secured.

What a client may not describe is left out of listings and of pattern subscriptions. Asking for it by name gets the same
answer whether or not it exists. HTTP takes the same users, by Basic authentication, a bearer token or a certificate. `/healthz` and `/readyz` are open.
A node that has not yet read the cluster's security, or does not meet it, shows one metric to anyone, `driftlog_not_serving_seconds`, and no other.

**Changes reach open connections.** A request to a node returns once every node that is ready has the change, or after ten seconds at most if
one cannot be told. A node that was frozen meanwhile serves nothing until it has read the catalog.
A change made with `--store` takes about two seconds. The next request is then judged anew, and so is a fetch
that was already waiting. A second later, connections whose password was deleted or replaced are closed, as are those whose
certificate has expired. So to rotate a password with no gap, move to a second user.

Earlier builds put the parts in an order of their own, with the common name first. A denial in that spelling still holds, in any cluster.
In a cluster that an earlier build secured, so do grants and super users, unless that spelling left out a second common name or serial number.
There, two subjects that differ only in their order share such rights, and nodes warn of it. Write the grants and super users as above, and then run
`driftlog security set --exact-subjects`.

With both `--sasl` and `--tls-client-ca`, either will do, and a password counts over a certificate. SASL must then come before any request but ApiVersions. A denial that could match nobody is refused.

#### A node in doubt

A node looks for the end of the catalog every two seconds. When the store is late with that, the node also has its peers look. If it has found the end neither way
for 17 s, it cannot know who has been shut out, or whether the cluster has been secured. Until it finds the end again:

- It fails `/readyz`, and the console shows no events.
- Appends, fetches, commits and other changes to partitions, groups and transactions get errors that clients retry.
- If it authenticates clients, it resets the connection of any other request, and of a login that fails. The console answers 503, and `/metrics` leaves out lag.
- It still takes logins by the passwords that it knows, and answers heartbeats, Metadata and FindCoordinator, so that clients find other nodes.

An outage of the store puts all nodes in doubt. A store whose reads take 12 s puts none there, except that a new slot in the catalog takes two reads, and so may if they take over 7 s.
A change that is still waiting for the store when its client loses a right is refused, and judged anew when the client tries again.

#### Passwords

`driftlog user set` gives a user a credential for each SCRAM mechanism. Kafka's tools replace or delete one, and leave the other as it was.
So for PLAIN and HTTP a password must fit the user's credential of every SCRAM mechanism in `--sasl`. If `--sasl` has only `plain`, it must fit all that the user has.

If nodes offer one SCRAM mechanism, change that one. Otherwise change both, or use `driftlog user set` and `driftlog user delete`, which do.
While the two differ, each password logs in by its own mechanism, as in Kafka, and neither by PLAIN or HTTP. A user exists until its last credential in force is deleted.

#### Strangers

Until it has logged in, a connection may send frames of 4 KiB or a token of 16, has ten seconds, and gets one guess. Hashing for PLAIN and Basic
takes at most a quarter of the cores, and a password that was right once is not hashed again. An unknown user gets a made-up salt
and the same error as a wrong password. Failed logins are in the audit log. They are also logged with the address and never the name, and counted in
`driftlog_kafka_dropped_connections_total` if they were at the Kafka port.

After 100 wrong passwords for one user from one address, a node checks ten a second for that pair, right or wrong. A login that would wait over 5 s has its connection closed,
or gets a 503, so clients try again. Behind a proxy all clients have one address, and a guesser can keep that user from logging in for as long as it guesses, and up to 45 s more.
Open Kafka connections are not affected, but each request over HTTP is a login.

Whoever can reach `--door-listen` may watch it as a door does, with no login or TLS. That tells the cluster's id, and nodes' ids, zones, door addresses and crews, but nothing of topics or users. A watcher can also list itself in `driftlog status`.
A node answers 1,024 watches. Past that it ends one of the address that has the most, and a door in `--door-trusted` always gets in. A silent connection there has 2 s, or 25 ms once 256 others have come after it.

Without authentication, a console on loopback answers only to `localhost`, an IP address or the node's own name, so that another site's page cannot read it by DNS rebinding.

Nodes always talk to each other over TLS 1.3, with a key that comes from a secret in the bucket. A caller at the peer port has one second and 8 KiB to prove that it has the key.
A node keeps 512 such callers, and then hangs up on the oldest, so a crowd there does not keep peers waiting.

#### Smaller limits

- Use an ECDSA certificate (P-256). A handshake with an RSA-2048 one costs a node several times as much, which shows when thousands of clients connect at once.
  Handshakes take turns on half of a node's cores, so such a crowd waits, and the clients that are already there keep the other half.
- A client can resume its TLS session at the node that began it, until that node restarts. Its certificate is checked again then, against the CAs that are trusted by that time.
- Salts made by Kafka's tools are printable and made-up ones are not, so a prober can tell that such a user exists.
- TLS costs 20 KB a connection, and a node takes only as many as fit a fifth of its heap: 18,000 at `--memory 2GiB`.
  With requests of one event it about doubles a node's CPU.
