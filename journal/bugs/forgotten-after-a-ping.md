# franz-go lost its workarounds by opening a connection early

**This bug is fixed.** No loss was seen.

**How it showed.** In an independent check, stock franz-go's acks took as long as a cut from clients lasted, and up to 56 s at a frozen node. That had been put down to `queued-dials` and `stays-at-frozen`.
It went on after [the node left the maps within a second](named-while-cut.md), though the same client in virtual time was free in 2.6 s. Its debug log in the check had no nudge at all.

**The cause.** The check calls `EnsureProduceConnectionIsOpen`. On each connection that sends a second ApiVersions request, of version 0, which has no name. A node went by the last such request, so it no longer knew the client.
The connection got no nudge and no alias, nor any other workaround that goes by the name alone.

**The fix.** A request with no name changes nothing on a connection that has given one.

**The test** is `TestFranzGoThatOpenedItsConnectionsEarlyLeavesAFrozenNodeWithinThreeSeconds`. **The cost** is none.

| stock franz-go's slowest ack, in one run each | before | after |
|---|--:|--:|
| `client-cuts`, with four cuts of 10 s | 24.2 s | 2.4 s |
| `freeze`, producers that seldom send | 65.9 s | 12.9 s |
| `freeze`, short-lived producers | 50.3 s | 45.4 s |

The last were not traced. They keep starting from a bootstrap name that still leads to the frozen node.
