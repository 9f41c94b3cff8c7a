# Links between nodes never came back

**Found by** an independent review of fixed deadlines, and then shown on real processes. An earlier fault run had seen six starved nodes lose each other for 86 s.

**How it showed.** Nodes 550 ms apart worked together until one stall of 4 s, and never linked again. At 330 ms a stall of a second ended forwarding for good. All nodes said that they were ready.

**Cause.** A link that is up needs one round trip within its limit, but making one needs four: TCP, TLS, the ids and a hello. The mesh gave TLS and the ids 1 s together, and forwarding gave all four 0.9 s.
A missed limit threw the work away, and the next try was the same.

| option | |
|---|---|
| Double the limit after each timeout. | A long cut would double it too. The attempt that is under way when the cut heals then waits for the kernel's next retransmission, or for ever behind a relay, so every heal would be seconds slower. |
| Double it only if the peer was heard. | A starved peer is late with its very first byte. |
| **The caller gives up as before, and the handshake goes on for the next caller.** | Chosen. Each caller also begins a new one, and takes whichever ends first. So a dead peer is noticed, and a healed one reached, as soon as before. |

**Fix.** `mesh/handshake.go` does that for every service. A caller's second now counts from the last bytes that it got. One late handshake is kept for each peer and service, for 15 s at most.
A forwarding link's 0.9 s, and a deputy's limit, count from the end of the handshake. If an owner finishes handshakes and is late with the hello, its time for that doubles.

**Tests.** In virtual time, `TestAFarPeerIsReachedByCallersThatEachGiveUpSooner` (round trips of up to 4 s), `TestASilentPeerIsGivenUpAsSoonAsEverAndReachedAtOnceWhenItIsBack`,
`TestALateHandshakeThatNobodyWantsIsClosed` and `TestAFarOwnerIsLinkedToInTheEnd`.

**Cost.** One more socket for each silent peer and service. A stranger may hold one of the 512 places at the peer port for 15 s, and not 1 s; the oldest still makes way.

**What is left.** A link whose round trip is over 1.5 s is ended as stale, by design. Transactions' messages have 1 s for each exchange, and a feed 5 s for a whole message.
A question that is asked once with a short limit, such as a witness's, still fails on such a link.
