# Wrong answers that a reading found

Someone who had not written them read the deputies, the replica, the permits, the digests and the transport, looking for wrong answers. Each suspicion was first shown with real processes, by the test that is named.

## A digest that was a CRC

An event was acknowledged and never stored. A CRC is the same for all messages of one length that end in their own CRC, and some formats end each message so. Two such events had one digest, whatever they said.
So after a client had given up on the first, the second was [taken for its retry](answers-to-appends.md#the-same-events) every time, and not once in four billion (`TestAnEventThatEndsInItsOwnChecksumIsNotTakenForARetryOfAnother`).

| option | |
|---|---|
| Another polynomial, or a seed | A seed changes nothing, and another polynomial only moves the weakness to other applications. |
| A CRC of each block, mixed in between | It still fails for an event that lies within one block. |
| **XXH64 of each field** | Chosen. `BenchmarkValidate` took 183 ns for each plain event of 1 KB, and 187 ns before. With gzip and snappy it took 130 to 170 ns more. That is one run each, on a busy machine. |

No release has stored the old digest. In a bucket that an earlier unreleased build wrote, a retry across the change of builds is told that it is out of order.

## A client that has gone, with no pause

[Permits](waking.md) ran out only with a pause. A node that could not read the catalog for two seconds kept a DeleteTopics and a change of `retention.ms`, whose clients hung up and went on through another node.
When it could read again, it deleted the topic that had been made again, and put the short retention back (`TestANodeThatGetsTheStoreBackUndoesNothingForClientsThatHaveGone`).

A permit now also runs out when its connection has ended and its request is a second old. The second is for clients that send and do not wait, as some do to leave a group.
Cancelling the request's context was the other way, but a node that is stopping would then have reported a timeout for changes that it had made.
A round of the catalog can also outlast a request's answer by 30 s, and it planned the change again whenever it lost a slot. It now leaves out those that have been answered.

## Answers for a deputy

The crowds that [test the memory](heavy-requests.md) all came to a group's owner. Through a deputy, with `--memory 256MiB`:

| request | peak before | after |
|---|---|---|
| One OffsetFetch of 160 KB, which names one partition 40,000 times | 420 MiB at the owner, and 382 at the deputy | 136 and 95 |
| 3,000 SyncGroups for an assignment of 1 MB | 278 and 368 MiB at the owner, in two runs | 149 |
| The leader of 8,000 members repeats its JoinGroup | 302 MiB at the deputy | 89 |
| The same at the owner, with no deputy | 325 MiB | 88 |

An owner built its answer first and charged for it afterwards, and it took every join and sync for one that comes once in a rebalance. It now charges before the shard sees the request, for all that can be asked again at will.
What does not fit gets NOT_COORDINATOR, which sends the client to the owner, where it waits its turn.

## Members that take more than they keep

Two more ways past `--memory 256MiB` needed no deputy.

**Joins that wait for the store.** A shard's room bounds each key's newest value, and a join is charged no more once the shard has it. So twelve clients that kept rejoining with 900 KB, on a store that took 1.5 s, had the node hold every version: 581 and 677 MiB in two runs.
Now, while a quarter of the groups' memory is uncommitted, joins and changes of subscription get COORDINATOR_LOAD_IN_PROGRESS, which clients retry. The peak is 141 MiB (`TestMemoryHoldsWhenMembersChangeFasterThanTheStoreTakesIt`).
Charging those records to the memory for requests would have needed no refusal, but one large rebalance could then stop a small node from reading heartbeats and appends.

**Commits that have timed out.** A commit is charged until it is answered, but after a timeout its records still wait for the store. An owner keeps its lane for as long as the store answers every node with 503.
So in 45 s of that, 100 clients with commits of 60 KB took a node with `--memory 128MiB` to 244 MiB. Commits now get the same refusal once as much as the groups' whole memory is uncommitted, and the peak is 90 MiB (`TestCommitsThatTheStoreDoesNotTakeAreBounded`).
Answers to questions that have timed out are kept as long, and have no such bound: 100 clients that kept asking for 4,000 commits added 0.4 MiB a second.

**One pattern.** A subscription of 3 KB compiled to three million steps before its size was checked, and took 338 MiB. The size is now worked out from the parsed pattern (`TestMemoryHoldsWhenAPatternWouldCompileToMillionsOfSteps`).
A pattern within that bound is matched against every topic under its shard's lock, and again whenever a topic is made. With 10,000 topics, package `regexp` took 8.7 s for `(.*){1000}x`, and all of a node's groups share one ticker.
`regexp` cannot be stopped, so the compiled program is now run by a loop of our own that counts its steps. That pattern is refused after 0.2 s. Ordinary ones take two to three times as long as they did: 6 to 19 ms for those topics.
A bound on the pattern's size alone would refuse a long list of names, which is cheap. Matching in the background, as Kafka does, would refuse nothing, but a new owner would have to assign before it knew what its members had subscribed to.
The bound is for one pattern. A client that may join groups can still make many members, each with a pattern just within it.

## A login behind other requests

A client with a certificate crashed a deputy by sending a SASL handshake behind a DescribeGroups (`TestALoginBehindOtherRequestsCrashesNoDeputy`). The handshake took the connection's session away while the earlier request was using it.
A check for no session would have mended one place. Instead SASL is out of turn once a certificate has let a request in, so no request sees its caller change.

## What showed nothing

Three nodes took 95,000 requests of every API and version, filled with values at their limits, from 300 clients and through a pause. None exited, and each request that does not wait by design was answered or had its connection closed.
Reading found no fault in the replica's confirmations, in the order of a deputy's commits, or in resumed TLS sessions.
