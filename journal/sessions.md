# Sessions that outlast a takeover

## The problem

Each new owner started every session afresh. An independent review killed one member of a group with the stock 45 s session, and replaced its
coordinator every 20 s. The group read nothing for the remaining 110 s. `TestADeadMembersPartitionsAreReadAgainWhileItsCoordinatorKeepsChanging`
shows the same: with Java, librdkafka and franz-go, under both protocols, all twelve runs (kills and pauses) gave up after four minutes.

The times to join, to sync and to revoke, offered member ids, and the sweep that forgets unused groups had the same defect. The sweep came
a minute after a takeover, so with one every 20 s it never came.

Two demands pull against each other. A dead member must go within its session and a few seconds. A live one must not be dropped for a takeover,
though stock Java waits 30 s on a frozen coordinator. **No coordinator can tell those two members apart.** So the rule is to wait as long as the first
demand allows, to wait longer whenever nobody could notice, and to get clients to the new coordinator sooner.

## What is stored

| option | |
|---|---|
| Store every heartbeat. | Not built. An idle group would cost a put for each heartbeat, for ever. |
| Store the store's date at which a silence began. | Not built. It needs no refreshing, but an outage would count in full, and one wrong date would end the session. |
| Count only the time in which the shard has an owner. | Built. With short terms much of the time has none: see the table. |
| **A clock for each shard, which also runs through up to 4 s between owners** | Chosen. It is stored once a second while any deadline is. |

A member's deadline is stored once it has been silent for 4 s, and cleared before its next heartbeat is answered. A healthy group writes nothing
(`TestAHealthyGroupWritesNothing`). A takeover costs two small records a member. While any member is silent, a quiet lane makes about a put a second.
A member whose heartbeats are more than 4 s apart pays that too, and one round trip for each heartbeat. We chose that over learning each member's
interval, which would have added the interval to its session.

`go test ./internal/coordinator/group -bench TimeUntilGone -benchtime 200x` runs the real coordinator in virtual time. Heartbeats are 3 s apart, each change leaves
no owner for up to 2.5 s, and an owner's last writes are lost. Seconds from the last heartbeat of a 45 s session until the member is gone, least / median / most:

| a new owner every | 1 s | 3 s | 7 s | 20 s |
|---|--:|--:|--:|--:|
| **chosen** | 44.8 / 47.2 / 49.7 | 46.0 / 48.6 / 52.3 | 44.6 / 49.8 / 55.9 | 44.5 / 47.1 / 54.2 |
| gaps do not count | 886 / 893 / 902 | 79 / 99 / 121 | 55 / 65 / 76 | 46 / 52 / 58 |
| members that a new owner has yet to hear are not stored at once (20 seeds) | over an hour | over an hour | 44.6 / 49.8 / 52.9 | 44.9 / 47.3 / 51.3 |
| the clock takes each of the store's dates as it comes | 43.8 / 47.1 / 54.1 | 45.6 / 48.6 / 52.3 | 44.6 / 49.5 / 55.9 | 44.5 / 47.0 / 54.2 |
| no rule 2 (below) | 44.5 / 45.9 / 47.4 | 44.8 / 47.8 / 49.6 | 44.4 / 48.5 / 52.7 | 44.2 / 45.3 / 52.5 |

The worst case is a takeover just before the silence would have been stored: 5 s, a failover of 2.5 s, and a second for the rounding of dates.
The table's times also include the wait for another member's heartbeat.

We first cleared short silences lazily, to save puts after a takeover. A live member could then lose 5 s of its session, which is most of a 6 s one.

## Waiting when nobody could notice

Members that were stuck on a frozen coordinator are usually all stuck, and come back within a heartbeat of each other. Two rules in
`internal/coordinator/group/watch.go` use that. They apply only to a member that the present owner has never heard, or [whose deputy has fallen silent](bugs/member-at-a-frozen-deputy.md), so while no node fails sessions end as in Kafka.

- Past its deadline, such a member stays until someone reaches this owner and asks about the group: another member, a newcomer or an operator.
  To all of them it is gone on time. An owner that clients cannot reach therefore drops nobody whom it inherited. After two minutes it goes anyway.
- If the one who asks has itself been away for half its session, the others get 4 s to follow, once.

Without either, `TestAGroupThatWaitedOnTwoFrozenOwnersInARowLosesNobody` and `TestATakeoverCausesNoRebalance` fail. The first rule costs the group nothing,
since the heartbeat that removes the member is the one that would have brought the news.

A node that is cut off from clients while it has members that it has heard does run their sessions down, until it yields its lanes.

We considered taking a member's fetches as signs of life. A fetch names only a host and a client id, which a dead member may share with a live process.

## Stock clients

Three nodes on the 30-150 ms store, and three members with stock settings on 12 partitions. One is killed just after the first change of coordinator.
Seconds until the others have read every partition; one run each, on a shared 32-core machine at a load of 30 to 100.

```
go test -tags clients ./test/clients -run DeadMembers -v -churn-fault pause -churn-every 20s
```

| | classic: Java 4.4 | librdkafka | franz-go | KIP-848: Java 4.4 | librdkafka | franz-go |
|---|--:|--:|--:|--:|--:|--:|
| before: SIGKILL, or a pause, every 20 s | never | never | never | never | never | never |
| SIGKILL every 20 s | 49.1 | 49.6 | 47.5 | 46.8 | 46.7 | 46.8 |
| SIGKILL every 3 s | 51.4 | [see below](#librdkafka-asks-for-its-commits-once) | 50.5 | 48.7 | 47.2 | 47.2 |
| SIGTERM every 20 s | 47.9 | 48.3 | 46.9 | 46.1 | 46.0 | 46.0 |
| SIGTERM every 3 s | 49.6 | 48.7 | 53.7 | 45.8 | 48.6 | 49.1 |
| a pause every 20 s | 49.8 | 49.2 | 54.2 | 203.5 | 46.6 | 64.2 |
| a pause every 3 s | 68.5 | 57.5 | 50.7 | 154.4 | 47.5 | 47.6 |

No live member was dropped in these runs. The pauses are as cruel as we could make them: one node of three is always frozen, and the next freezes
in the instant that the last wakes.

**The test now holds these figures to the promised 53.5 s,** where it used to print them. With a kill every 20 s, twelve runs took 46.3 to 49.6 s. With a pause every 20 s, librdkafka
and franz-go kept to it in eight runs of eight, and of four runs Java took 63.3 s in one and 82.5 s in another, and lost a live member in a third. That pause begins 40 s after the death and ends at 60 s. A Java member
that is in touch when it begins waits on that connection for up to 30 s, whatever other nodes tell it, so it cannot take the partitions. We found nothing that a node could do about it short of
making the member start again from its seeds, which rebalances its group. So that, and the others' lateness under pauses, are the expected failure `dead-member-under-pauses`.
librdkafka was held to the bound at first. Then its classic group took 103.9 s in a run of CI, the first such miss on record, though [it had been late](deputies.md) under KIP-848.
We do not know the cause, but it is not new. Of ten more runs, nine took 48 to 49 s and one 144.6 s. At 145381b nine took 49 s, and one had not ended in four minutes.

## Calling a coordinator before naming it

With only the rules above, Java never finished under those pauses. The node that woke told it to look again, and the others named the one that had
just frozen, since they need about a second to notice. It went from one frozen node to the next, and reached no coordinator at all.

| FindCoordinator, with a pause every 20 s | Java, classic | Java, KIP-848 |
|---|---|---|
| answers from the view (two runs) | never; 51.5 s and a live member dropped | never; never |
| calls the coordinator first, and says "try again" if it is silent | 223 s and a live member dropped | 67 s and a live member dropped |
| **calls first, and holds the answer until there is a successor** | 49.8 s | 203.5 s |

The second looked like the obvious fix. But Java asks again every 100 ms, and sooner or later asks the frozen node. A call was a TLS handshake on the peer
port, and is now [a ping](deputies.md#what-went). It serves for 100 ms. A node that stays in the view after 2.5 s of silence is named anyway, since the cut may be between the two nodes alone.

**What is left.** Java may still put its first question to the frozen node. In one run its log showed that twice in a row, and a member out of touch for
62 s. It survived by the two rules, but would not have if another member had been in touch at its deadline. This is also where the slow runs above
lose their time, as far as that log shows: the dead member's partitions are waiting for a live one that has not come. And a classic Java member whose JoinGroup is
waiting on a node that never wakes waits for its whole rebalance timeout, by its source. It is then dropped, as it was before.

## Staying at a node that answers

Java's logs under those pauses showed a pattern. A member waited 20 s on the frozen coordinator. When that woke it said NOT_COORDINATOR, the member went to the
next, and the next was frozen in turn just before the dead member's deadline. On the way it could ask a frozen node, and two such waits in a row cost it its session.

The node that woke can serve the group as a [deputy](deputies.md). So while some node is frozen, and for 5 s after that or after its own pause, a node sends no member home. It also answers a Java member's
failed heartbeat or commit with COORDINATOR_LOAD_IN_PROGRESS, which Java repeats where it is. After 5 s of failures on one connection the member is sent away, since this node may be the one at fault.

| with a pause every 20 s, on five busy cores | Java's runs within 53.5 s | the others took |
|---|--:|---|
| the member stays for 5 s after the node wakes | 3 of 12 | 63 to 102 s |
| and a node that wakes does not take the frozen one for killed, though their connection has closed | 4 of 8 | 61 to 62 s |
| **and the member stays through the moment between one freeze and the news of the next** | 6 of 6 | |

In the last row librdkafka and franz-go kept to the bound in twelve runs of twelve. In six later runs one classic librdkafka group took 104.5 s, and we still do not know why. No run lost a live member, so the test fails on that again, and no longer ends the pauses at 107 s.

Lateness is still excused. In the second row's logs a Java member had asked the frozen node for Metadata, on a connection with nothing in flight, and then fetched its new partitions there until it woke.
A node cannot end that wait. A member of any client that reads only from the frozen node hears nothing either. Neither cause is pinned in a test of its own yet.

## librdkafka asks for its commits once

With a kill every 3 s, two of eight runs of classic librdkafka did not finish. The debug log of one showed that the rebalance had ended on time. A member's OffsetFetch
was then told NOT_COORDINATOR. It found the new coordinator and sent heartbeats, but never asked again, so it held six partitions and read none. That is
[a known bug](https://github.com/confluentinc/librdkafka/issues/5586), which any takeover just after a rebalance could set off.

By its source, KAFKA_STORAGE_ERROR is the one code after which it both looks for the coordinator and repeats the request, so librdkafka now gets that. With a
throw-away change that refused a node's first two such requests, a consumer read nothing in 40 s under either protocol, and with the new code the same tests passed in 3.4 and 4.1 s.
After the fix, 18 runs of 18 with a kill every 3 s finished, in 46.6 to 61.9 s.
It still does not ask again if its assignment changed while the request was out.

The same logs show that librdkafka does not repeat a refused heartbeat until its next is due. The restarted node was given its lane back within 2 s of
each start, so the coordinator changed twice in every 3 s, and several heartbeats in a row were refused. No session ran out.

## In the fault run

`driftlog chaos` opens with a member that dies while its coordinator is killed, terminated or paused every few seconds, and has the same for KIP-848 in its deck.
The checker allows the session and 15 s, a figure that was set before the first run. In ten such episodes (seeds 1201 and 1202, 188 takeovers) the slowest
took its session and 8.6 s, and no live member was dropped.
