# A second reading of the tests that changed for release 0.2

A model that wrote none of them asked of each whether it is as strict as before. The verdicts are model-labelled.

## Changes that had had no reader

Their own commits are gone from the history, so each test was read against 5d572859 where it existed then, and otherwise against the journal.
Then 38 faults were planted in the code that they test, one at a time. **The tests caught 31.**

| change | verdict | why |
|---|---|---|
| The crowd's commit is sent once before the crowd, in `TestMemoryHoldsWhenCrowdsAskAboutLargeGroups` | as strict | The crowd, the limit and the demand for no error are the same. All 40 now take the audited way, which holds more memory. No crowd makes a group's first commit any more. |
| The tests of waking librdkafka | stricter | An expected failure after 4 lost searches became a demand for 40. The test of the rule about nodes that had just gone left with that rule. They caught 7 of 8 faults. |
| The tests of nudges | as strict | `Absences() > 0` is what `LastDeparture` reported. Those behind a door are new, and caught 5 of 6. |
| The keeper's tests | **one did not test its name** | `TestABusyNodeThatFreezesIsLeftAsSoonWheneverItWasLastAsked` froze a node that gives views, which never rests. It passed with a door that asks a frozen busy node nothing until its rest is over. It now freezes one that rests too, and the door was right. They had caught 5 of 8. |
| Placement: ranges of lanes | **looser** | Two tests take 13 to 15 and 14 to 15 lanes, and get 13 and 14. The test of a sale takes 4 to 7 of 8 and gets 7, so it shows only that one lane merges. `TestTheSizesThatTheDocumentsGive` is exact. |
| Placement: a lighter load in one merge | **looser**, as far as can be told | The earlier test is gone. Loaded lanes now merge by [another rule](../steady-lanes.md#what-changed), whose two tests caught all four faults that were planted in it. No race build runs them. |
| Placement: an heir is outgrown after 60 s, not 15 | **looser**, as the product is | An heir that is really overrun now keeps its rating for a minute. The test holds it to both sides of that time. Placement's tests caught 9 of 11 in all. |
| The bench's light client | stricter | Two stories were added, and each compares it with the real franz-go. Undoing either mend fails its story. But figures from before and after the mend [are not comparable](../calmer-doors.md#why-connections-ended). |
| `taken-while-subscribing` is narrowed | stricter for safety, **looser for time** | The bug's test is unchanged, and has a takeover. The random orders gained a stall of 45 s. Their limit for settling does not run while a client that acknowledges nothing is waited for, which can take nearly all of `max.poll.interval.ms`. They caught 3 of 3. |

None of the looser ones is about a loss or a wrong answer. These faults still pass:

| where | fault |
|---|---|
| `noteLookup` | A producer is not taken for asleep when its transaction's shard does not answer. |
| `nudgesProducer` | A producer's first batch is refused too. |
| the keeper's `needsPing` | A ping that is owed an answer is no reason for the next. |
| the keeper's `excess` | A crew of seven or more is never evened out. |
| `Capacity.outgrown` | An heir can be outgrown in its first 15 s. |
| `followLoad` | A round of splits may add over half as many lanes again. |

## Changes of the release's last day

| change | verdict | why |
|---|---|---|
| The scripted coordinator holds Java's heartbeats until its seed answers | as strict | The assertions are the same. The test only has to show that the client can rejoin by itself. |
| The mesh's test waits for its writes | as strict | The same counts, read later. |
| A test of recovery merges outside its bubble | as strict | The same batches. |
| The browser's test appends at a member | stricter | A member's card must say that it forwards, where any card would do. That the demo's own producer is forwarded was never promised. |
| A node that is stopped while it waits for credentials exits with 0, and `dev` kills one that it is still starting | right | Both have a new test. A node still dies of a SIGTERM in its first 30 ms. |
| The array for huge pages is not zeroed | right | Its test gained a limit on page faults, and passed six runs under the race detector. |
| The demo's test waits for its killed node, and a port is matched whole | as strict | The first is one more demand. The second only stops taking the broker id 1000000 for the port 10000. |
| A test of export sets its step, and the door's tests dial only their own door | as strict | The assertions are the same. Other tests of export still draw their steps. |
| `TestAnOwnerThatNoLongerNamesItselfDoesNotSayThatThereIsNothingMore` has three nodes | as strict | The assertions are the same. With two, a node without the store need not serve at all. |
| `TestUnusedNamesAreFreeWhileALaneIsDamagedForGood` deletes its topics after the damage | as strict, **with less reach** | The assertions are the same, but no node now starts after the deletions. |

Two changes to the product were read for ways to break them. Neither was run by this reader, except in [the release's workloads](../release-check.md#release-020).

**A door's new connection is held at a node with no way to the owner, and then reset.** Only idempotent batches outside transactions are held, so no order is at stake, and the usual 3 s end the hold.
But a connection that never had an ack can now be reset every 3 s. librdkafka doubles its back-off each time, and behind HAProxy franz-go needs `AlwaysRetryEOF`.

**A replica spares a store that is slow for it and its owner.** When it may say "nothing more" is unchanged, and its feed still brings all that the owner has acknowledged. It has two costs:

- A store counts as slow if a tenth of its small reads take 500 ms, and for six answers after that. A member whose owner answers pings, but has been replaced, then looks in the store after 4.4 s or more, and not 0.3 s.
- One late echo turns on a minute of bodies across zones, on an owner's link that may be full.

## After the first rehearsal

| change | verdict | why |
|---|---|---|
| A JVM's own warnings go to standard error | as strict | Only its flags changed. |
| The unsafe store of `TestAStoreThatIsNotAtomicIsRefusedEveryTime` keeps its queue in order | **looser, and taken back** | Its reordering had shown a real gap, in which an unsafe store passes the proof. `seldom-unsafe-store` now names that case. So the test can still [fail on a starved machine](../units-by-chance.md#a-store-that-takes-requests-out-of-order). |
| A member borrows a body that it has no room to load | right, by reading | Only committed slots are asked for, the length is checked, and keeping a body evicts others. It also asks for a body whose get is under way, which then comes twice. |
| A member that is cut off from its owner soon names it as coordinator | right, **with a new risk** | It only chooses when to answer. But a member also counts as cut off from a frozen owner if its peers' word is 1.2 s late. It then names that owner after 1.2 s and not 2.5, and a stock consumer can lose its session there. That was not tried. |
