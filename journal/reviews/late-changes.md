# An independent review of late changes

It covered the fault run's newest expected failures, and nine fixes that nobody had tried to break. It was short, so the fixes were read, and not attacked with new tests.

## Changes to tests

| change | verdict |
|---|---|
| The expected failure `refused-then-silent` | **Weaker, and mended.** Its symptom is a classic member's, but it excused a member under KIP-848 too, which is promised not to give up. Otherwise it is narrow: one complaint, just after a death, beside a frozen node, and one assignment for each member. |
| The expected failure `librdkafka-aborts` | As strict. It excuses two exact reports, once each, for the producer that logged the one assertion. The rest of such a run has no librdkafka producer. |
| `TestAFranzGoMemberGivesUpIfTwoBrokersRefuseIt` | As strict. Only its name changed. |
| `TestTheTimeIsUnknownWhileTheStoresClockHasJumped` | **Weaker, and mended.** It had lost the case of a store that is a month ahead. That is back, and the time must be unknown as before. The stamp must now be the store's date, since a machine that has stood still for a month sees the same readings. |
| Open bugs' names beside the misses of `make scale`, `make failover`, the fault run and the simulator | As strict. Only text is added, and the kestrel scenarios gain a target. |
| `TestJavaIsToldOfNoCoordinatorWhileItsGroupHasNoOwner` | As strict. Each assertion stays, and one for a classic member is new. It now refuses an OffsetFetch first, as happens in the bug. |
| The mutant "time out at a takeover" | As strict. Both forms make a loaded part due at once. |
| `TestANodeThatHasLostTheStoreAndItsPeersListsThemAndHangsUp` | As strict. Each case stays, now at a node in doubt, and two states in which it must not hang up are new. |

## The fixes

No lost data, wrong answer or hang was found in these:

- a classic Java member's coordinator, franz-go's lookup after a death, and FindCoordinator's looks at the catalog;
- the stamps of a machine that has stood still;
- the sizes of shares, and the bar behind a batch that was left out or unread;
- the console's word for a hand-over, and a marooned node's wait for doubt;
- the dates of a transaction's deadline and of its connection.

Three things were suspected, and not proved:

- Each node remembers only the OffsetFetch requests that it has refused itself. A Java member under KIP-848 that first meets some node after a minute without an owner is refused there once, and `poll` may throw.
- Slow clients that fill both shares leave three sixteenths of the memory for requests. A small frame that costs more than that waits for them.
- A store's date that is wrongly up to a year ahead now stamps packs, and holds up their retention for as long. Only doubt of the clock warns of that.
