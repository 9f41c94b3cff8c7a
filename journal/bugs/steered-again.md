# A consumer is steered again to a node that it cannot reach

**This bug is open,** as `steered-again`. It is what is left of [H8](h8-steered-for-ever.md), and breaks promise 123.

**How it showed.** In a trial, clients were cut off from the one node of a zone. A stock franz-go consumer of one partition, which named that zone, had read nothing after 120 s.

| served again after | 35 to 55 s | 75 s | 116 s | not within 120 s |
|---|--:|--:|--:|--:|
| c439419 | 8 | 2 | 4 | 2 |
| 8396291 | 9 | 4 | 2 | 1 |
| 8396291, with `kgo.ConnIdleTimeout` at ten minutes | 16 | 0 | 0 | 0 |

**The cause.** Only its connection remembers that a reader was sent away. The client spends up to 40 s on the node that it cannot reach, and meanwhile may close its idle connection to the leader.
On a new one it is taken for a new reader, and steered again. In the four slow runs whose dials we read, it dialled the leader anew before each further round.

**The test** is `TestAReaderThatGotNothingWhereItWasSteeredIsServedOnANewConnection`, in virtual time.

**Left to try.** The node could remember the read by the client's address, `client.id` and rack. No fix has been tried.
