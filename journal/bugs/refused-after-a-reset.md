# A door's producer was reset, came back, and was refused

**How it showed.** `make chaos-doors` fails if a stock franz-go waits 10 s. In three of four runs on free cores a producer waited 7.6 to 8.2 s, near the run's end, where the cluster is split for about 3.7 s.

**The cause,** from one of those histories. A node with no way to the owner held the appends for 3 s, and reset the connection. franz-go dialled again 250 ms later, and asked for Metadata meanwhile.
The door had lost the owner too, and led it to the same side. That node refused the batch at once, since a connection that has had no ack is never reset. franz-go sends a refused batch again only after its next Metadata, 5 s after the last.

A member that is cut off from its owner was worse. It resets its clients after 1.2 s, and stays in the crew [for 2.9 s](named-while-apart.md). So the door often leads them back to it, and they waited there for 6, 11 or 16 s.
The fault run has such a cut, of 6.5 s, and would have failed if a stock producer had been at that member.

**The fix.** Such a node holds a new connection's idempotent appends for the usual 3 s, and then resets it. So a client goes on as soon as the cut ends, or else the door chooses again. A connection that has had an ack is reset as early as before.
Direct clients, transactions and producers with short timeouts are treated as they were.

In virtual time, with five nodes, one lane, eight producers and two seeds, the longest waits were:

| cut | for | before, s | after, s |
|---|--:|--:|--:|
| the owner and a member from the other three | 4 s | 8.1 | 4.8 |
| | 6.5 s | 8.1 | 6.8 |
| | 15 s | 18.1 | 15.9 |
| one member from the owner | 4 s | 6.3 | 5.1 |
| | 6.5 s | 11.3 | 5.1 |
| | 15 s | 16.1 | 4.9 |
| two members from the other three | any of those | 3.4 | 3.4 |

| not chosen | |
|---|---|
| Reset the new connection at once. | Clients double their waits to dial, and a crowd would make a storm of handshakes. |
| Hold all of a door's appends. | That [was taken back](../calmer-doors.md#the-hold-was-taken-back). It delays the first reset, which helps most clients. |

**The cost.** While a split lasts, a producer on the wrong side is reset every 3 s, where it kept one connection. After many of those, librdkafka may wait up to 10 s to dial. We did not measure that.
A door that believes the larger side still leads nobody to an owner on the smaller one.

**The tests** are `TestANewConnectionsAppendIsHeldAtANodeWithNoWayToTheOwner` and `TestProducersBehindADoorWaitForNoMetadataInACutBetweenNodes`.
The second at first passed without the fix too, because with one partition no producer waited at all. With four it fails in four seeds of four without the fix, and passes in 60 with it.
