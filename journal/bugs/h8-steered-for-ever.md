# H8: a consumer was steered for ever to a node that no client can reach

**How it showed.** A consumer that names a rack timed out at its zone's node, came back to its leader, and was sent straight there again. It read nothing, with no error.

**The cause.** A reader that came back was served only within 3 s of being sent away, and a client's timeout is longer. The zone's node looked well to its peers.

**The fix.** A connection remembers the last read that it sent away. If that comes back at the same offset, though there is something to read, the reader
is served here for eight times as long as it was away, and five minutes at most. The row's other half, a slow consumer that never read some lanes, had been fixed
with [one replica](../one-replica.md).

**The test.** `TestAReaderThatGotNothingWhereItWasSteeredIsServedHere`.

**The cost.** Such a reader crosses zones meanwhile, and loses a ninth of its time to trying its zone again.

A reader that comes back on a new connection is [still steered again](steered-again.md).
