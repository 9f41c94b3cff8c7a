# L15: a wrong `Date` expired events and commits

**How it showed.** The store's clock was a month behind for 40 s, or one front end refused requests with a date a month ahead. Events with 14 days
of retention were gone within two minutes, and so were a group's commits.

**The cause.** Any answer below 500 set the clock, and two in a row were believed whatever they said. A pack or a group that was stamped in the
past expired once the clock was right again, and a clock that was ahead expired everything at once.

**The fix.** Only an answer that says what the store holds sets the clock. Each is checked against the machine's monotonic clock, and the first against
its wall clock, to within a day (`internal/storeio/clockcheck.go`). While they disagree, `Client.Time` is zero, which groups, transactions, retention
and compaction already took for unknown. Packs and spills cannot wait, so they are stamped with the latest time that it may be. The node logs an error, an alert fires,
and `verify` has a note. Holding the clock at its highest reading lost: it does nothing for one that is ahead.

**The tests.** `TestTheStoresClockIsBelievedOnlyWhileThisMachinesBearItOut`, `TestTheTimeIsUnknownWhileTheStoresClockHasJumped`, `TestARefusalDoesNotSetTheClock`
and `TestAPackThatIsWrittenWhileTheTimeIsInDoubtHasTheLatestStamp`.

**The cost.** Nothing expires or is compacted by a node in doubt, and that includes one whose machine is over a day wrong. A transaction that changes
coordinator meanwhile starts its timeout again. The local store's `clock-skew` no longer hastens retention.

**What is left.** A node that starts while the store is wrong by less than a day takes that for its own machine's error, so things may go that much early.
A `file://` store's clock is the machine's, and is not checked.
