# L15: a wrong `Date` expired events and commits

**How it showed.** The store's clock was a month behind for 40 s, or one front end refused requests with a date a month ahead. Events with 14 days
of retention were gone within two minutes, and so were a group's commits.

**The cause.** Any answer below 500 set the clock, and two in a row were believed whatever they said. A pack or a group that was stamped in the
past expired once the clock was right again, and a clock that was ahead expired everything at once.

**The fix.** Only an answer that says what the store holds sets the clock. Each is checked against the machine's monotonic clock, and the first against
its wall clock, to within a day (`internal/store/driver/clockcheck.go`). While they disagree, `Client.Time` is zero, which groups, transactions, retention
and compaction already took for unknown. Packs and spills cannot wait, so they are stamped with the latest time that it may be. The node logs an error, an alert fires,
and `verify` has a note. Holding the clock at its highest reading lost: it does nothing for one that is ahead.

**The tests.** `TestTheStoresClockIsBelievedOnlyWhileThisMachinesBearItOut`, `TestTheTimeIsUnknownWhileTheStoresClockHasJumped`, `TestARefusalDoesNotSetTheClock`
and `TestAPackThatIsWrittenWhileTheTimeIsInDoubtHasTheLatestStamp`.

**What an independent review found.** A stamp left out any date over a day ahead of the machine's clocks. Neither of those need show that a virtual machine was stopped, so
after three days of that its packs were stamped three days early, on a sound store. Now only a date over a year ahead is left out (`TestAMachineThatHasStoodStillStampsNothingEarly`).
And a machine whose clock was hours off doubted for good after a suspend. A jump that its wall clock has made too is now believed after an hour.

**The cost.** A pack that is stamped by a clock which is ahead holds up its partitions' retention and compaction for that long. Nothing expires or is compacted by a node in doubt, and that includes one whose machine is over a day wrong. A transaction that changes
coordinator meanwhile starts its timeout again. The local store's `clock-skew` no longer hastens retention.

## A node that starts while the store is hours wrong

It took that for its own machine's error, so things went that much early. The two cases give one node the same readings, so alone it cannot be both never early and never late. It is now never early.

**The fix.** A difference of over a minute at the start is kept as a `store.Skew`. Packs, spills, tombstones, groups and transactional ids are stamped by the later clock and expire by the earlier.
Transactions' timeouts are [counted by their owners](t3-undated-deadline.md). The skew ends when the two clocks agree, or when a peer that has none tells the same time as the store
(`internal/cluster/storecheck/clock.go`), so one machine that is hours off delays nothing. The bucket's own dates lost: they are by the same clock, and an old one may only mean an idle cluster.

**The tests.** `TestANodeThatStartsWhileTheStoreIsHoursBehindStampsNothingEarly`, `TestANodeThatStartsWithTwoTimesGoesByBothUntilOneIsBorneOut`, `TestEventsExpireByTheEarliestTimeThatItMayBe`,
`TestCommitsExpireOnlyWhenBothClocksAgree` and `TestIDsAndTransactionsExpireOnlyWhenBothClocksAgree`.

An independent review found that under a skew, which may last for good, an open transaction had no start and no age, so ListTransactions with a duration left it out.
Its age now comes from the owners' count (`TestAnOpenTransactionHasAnAgeWhileTheClocksDisagree`).

**The cost.** If no node's clock is within a minute of the store's, things expire and are compacted late by the difference. A pack that was stamped ahead before a peer answered keeps its stamp.
There is a new service, `driftlog-time`, which only a node with a skew calls. It is assumed that one of the two clocks is right. A `file://` store's clock is the machine's, and is not checked.
