# librdkafka loses its session at a frozen coordinator (open)

**Found by** the fault runs.

**How it shows.** A stock consumer joins under a new id after a takeover, and its group rebalances.

**The cause.** It leaves a frozen node only when another node gives it an error, and gives its session up after 45 s without a coordinator, whatever kept it from one.

**Tried.** [Nudges](../failing-by-chance.md#librdkafka-and-a-frozen-coordinator) and [a lifeline](../a-lifeline.md) narrowed it to a client that is talking to no living node, is older than 2.10, or meets two faults in a row.
Keeping its member for longer would not help, since the client ends the session by its own clock.

**The test.** `TestAMemberThatWaitsAtAFrozenCoordinatorKeepsItsSession` plays the client's part, and is expected to fail. The fault runs do not excuse this bug, so it can still fail one.
