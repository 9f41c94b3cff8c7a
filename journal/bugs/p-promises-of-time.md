# P1 to P3 and H22: promises of time that are still broken

**These bugs are open, and no fix was tried unless it says so.** Each heading is a name in [the list](../../test/known/bugs), which has its test. The fixes are untested ideas.
Where a make target outside CI is the only witness, it prints the name beside the miss, and passes or fails as it did. The name says what the miss resembles, and does not prove its cause.

## overload

[overload.md](../overload.md#where-it-stands) has the figures. A window that is wide open lets a node read all that its memory holds before any ack is late. Readers that fall out of the tail then take the processor from appends,
and clients with short timeouts send everything again. Those are the causes that were seen. They were not measured again on the present code. The simulator's floods only check that no lane or client moves.

**Next:** begin each window at a few round trips of the recent rate, and open it wide only after a takeover. Then give readers of packs a bounded share of the processor while appends wait.

## late-under-load

In [the full run](../kestrel-runs.md#the-full-run), 220 of 268 late probes came from three overloaded load machines. The other 48 are not explained. With TLS the fault run [keeps the promise on five cores and misses it on three](../late-readers.md#with-tls-on-five-cores),
where the rig takes half of them. `make chaos-features` had [one late read of unknown cause](../judging-transactions.md#the-late-reads). No deterministic test shows any of these.
The `kestrel` scenarios printed their late probes but did not judge them, and now do. They are a model, and none has been run with that target.

**Next:** have each late probe log which node Metadata named and what that answered, and repeat the full run with more load machines.

## named-while-cut

A node that clients cannot reach looks idle to itself. If its call to its own address gets through, only 3.5 s of silence takes it out of the maps (`missedAfter`), because a group member's heartbeats are 3 s apart.
An independent check had 77 late probes in one such cut, and consumers that were 4.6 to 10.7 s late.

**Tried:** a node whose requests had come with no gap of 200 ms, as a live reader's do, left after 1.8 s if its neighbours had clients throughout. That ends the symptom for such a node.
But a sound node then left the maps when its client paused for 2 s, and when a job stopped there half a second before it did elsewhere. Each such guess moves the clients of that node's partitions, and may last a minute. We did not keep it.
`TestClientsThatComeAndGoMoveNothing` now has both cases.

Going by requests alone, no rule can keep both. At first a cut shows the nodes exactly what a pause does: no request, no closed connection, and no client that has timed out and asked elsewhere.

**Since then** a node [asks the kernel](named-while-cut.md). That does not see past a proxy that ends the connection itself.

## named-while-slow

A slow node is judged over four seconds, so that one which is only full [keeps its work](../fitness.md). Metadata names it meanwhile. The fault run used to count such an event as readable if the healthy node served it
when it was asked directly, which no stock client does. It now reports that as this bug, or as `named-while-cut`. One full run of seed 3001 was judged so, and had neither in its 7,639 reads.

**Next:** name a healthy node for readers as soon as a node is suspected, without moving its lanes.

## stays-at-frozen

A living node gets a producer off a frozen one by [refusing one of its batches](../one-nudge.md). The test has the two cases in which that fails. A producer that sends nothing to another node cannot be told.
One that connects just after the freeze waits for ApiVersions, whatever a hint says. They wait 40 s and 10 s. The first is twice its request timeout, and we did not trace the second half. In the same rig, a producer that was already busy at both nodes left in time.
An independent check saw 20.4 s and 50.2 s. It kept no record of the wire, so we do not know which case those were. Its longest waits were of producers that seldom send.
Most of that check's waits had [another cause](forgotten-after-a-ping.md), which is fixed.
A third case is a release before 1.22.2, or one that does not give its own. It is [put in doubt first](l1-false-acks.md), which makes it ask some broker for Metadata before it has an alias. If that is the silent one, it waited 32 s in virtual time.
Retention runs meanwhile, so [an event can expire before its ack](../check-of-promises.md#n9-an-ack-after-the-event-had-expired).

**Next:** no node can reach the first kind, since it has no request there. For the second, franz-go would have to drop a connection that is still being set up when the broker's address changes. Propose that to its authors.

## cold-lane

A node with no peer to borrow from reads every slot since the lane's last checkpoint, a thousand in a round trip ([figures](../stale-lanes.md#a-long-leap)). The test counts those round trips, and not the processor's time.

Reading faster cannot keep the promise. Any slot may hold events, so all must be read, and ten minutes are 25,800 gets: nearly 5 s at the 5,500 a second that S3 gives a prefix. A fix must store a summary, which is a new format.

**Next:** while checkpoints fail, have the owner put a readers' image of the lane into a segment every few seconds. Segments still land, and a leap could start from the newest image.

## librdkafka-stalls

librdkafka sends one partition in a request, and five requests at a time, so it [catches up slowly](../earlier-figures/failover.md#the-longest-gap) at the new owner. The figures are older than wide maps, and `make failover` was not run again.

**Next:** run it. If it still misses, widen the map of a producer at once when a node in it fails.

## reset-coordinator

franz-go asks for a coordinator again only when a dial fails, or the broker is no longer listed. A proxy that accepts and then resets does neither, and the node stays listed because its own calls get through.

**Tried:** to leave an unvisited node out of the Metadata that names topics, for franz-go, unless the client's map leads there. The member stayed. Before it gives up a coordinator that is not listed,
it asks any broker or seed for Metadata with no topics (`waitCoordinatorLoad`), and found the node again. With the node left out of that too, a member that had asked for Metadata left it.
But that request is the one by which franz-go's tools list the brokers, so a mere guess would hide a sound node from them. And only a nudge makes the member ask, which one that is blocked in a commit does not fetch. We did not keep it.

**Next:** have franz-go drop its cached coordinator after a reset, as it does after a refused dial. Propose that to its authors.

## old-transactions-fail

Both symptoms are [franz-go's own](../judging-transactions.md#what-it-found-in-driftlog), before KIP-890. Only "unknown broker" is named in a run: a client that stops sending shows as one that did not finish.

**Tried:** [an alias for a killed node](old-clients-and-dead-coordinators.md#old-transactions-fail), which cost group members their sessions.

**Next:** report both to franz-go.

## stalled-seeds

An independent review had three runs of 6,600 end for lack of progress, on an older commit. [An earlier range](../ci.md) had three in 10,000, all of garbage that was not collected in a minute. Any change to a core deals the seeds anew, so none can be kept as a test.
`make sim-fresh` reports such a seed, and fails only on safety.

On 5a71fb2 with two fixes for small nodes, none of seeds 500,000 to 505,999 stalled in `TestPromisesHoldThroughFaults`. One found [another bug](l14-woken-owners-echo.md).
The earlier three have been traced on 145381b, where they still stall. The review's have not.

| seeds | cause | |
|---|---|---|
| 501683, 506843 | A segment was set aside and later deleted, and a late seal then took its slot. The sweep could not read that as a segment, and kept it for ever. | Already fixed. Both seeds pass there with just that fix (`TestALateSealInTheSlotOfASegmentThatWasSetAsideIsCollected`). |
| 502824 | Retention passed all of a merge's sources while its pack was being put. That freed only the sources, so the new pack waited for a sweep, which took 69 s. | [Fixed](merged-pack-after-trim.md). |

**Next:** trace each seed that `make sim-fresh` reports, and turn its cause into a scripted test.

## Known misses that have no line

- A slow node that may only be full, a retry with nothing left to compare with, and a `read_committed` reader behind an open transaction are conditions of their promises.
- librdkafka's lost session after two faults in a row has not been seen since crews, and fails a fault run if it comes back.
- A librdkafka scan that never ended has since been traced, and has a line: [`stale-watermarks`](stale-watermarks.md).
