# An independent review of the keys that earlier builds pass over, and of aiokafka's stop

It is of [a marked cluster's new keys](../bugs/l18-emptied-bucket.md#an-old-node-of-an-earlier-build), [the proof for a lane's last segments](../bugs/l17-lost-segments.md#what-is-left-and-why-no-fix-is-possible),
and [the expected failure of aiokafka](../bugs/c-aiokafka-never-stops.md). It found nothing to fix.

**The keys.** Nothing in the tests, the fault rig, the local store or `deploy/` reads a slot out of a stored key. Each fault rule names a folder or a lane, and those for `checkpoints/` and `catalog`
match by substring, so they still strike `marked-catalog-checkpoints/`. The rig's record of landings decodes objects, not keys. The IAM policy covers the whole prefix.
Every listing that a node starts in the middle of a lane keeps its order. The tests of zombies, versitygw, deployment and upgrades passed, and so did the end-to-end tests of `verify`, formats and history.

**The proof** is for a store that loses all that was put after some instant. A receipt before each ack would expose a loss of segments alone, at the cost of a second put, and leave that case.

**aiokafka.** The new test showed its symptom in 40 of 40 runs on busy cores. With a heartbeat every 30 ms, which lets the client find its new coordinator first, 51 of 84 runs stopped cleanly and the rest showed the symptom. None ended otherwise.
The other tests that stop this client after a node's death first wait for its commits.

| Test | Verdict |
|---|---|
| `TestAnEarlierBuildsSweepLeavesANewClustersObjectsAlone` | Stricter: no excuse, and seven kinds of object. |
| `TestAMessageNamesObjectsAsTheyAreStored` | As strict: every key that it had, and each in both forms. |
| `TestAConsumerReadsInItsRackAndFindsItsWayBack` | As strict, but for one listed symptom of one client, whose errors and resets still fail it. The node that it failed to reach need not have been its coordinator. |
| `TestAiokafkaStopsJustAfterItsCoordinatorHasDied` | A new expected failure, with one symptom. |
