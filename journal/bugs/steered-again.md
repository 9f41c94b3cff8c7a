# A consumer is steered again to a node that it cannot reach

**This bug is narrowed,** and open as `steered-again`. It is what is left of [H8](h8-steered-for-ever.md), and breaks promise 123.

**How it showed.** In a trial, clients were cut off from the one node of a zone. A stock franz-go consumer of one partition, which named that zone, had read nothing after 120 s.

| served again after | 35 to 55 s | 75 s | 116 s | not within 120 s |
|---|--:|--:|--:|--:|
| c439419 | 8 | 2 | 4 | 2 |
| 8396291 | 9 | 4 | 2 | 1 |
| 8396291, with `kgo.ConnIdleTimeout` at ten minutes | 16 | 0 | 0 | 0 |

**The cause.** Only its connection remembers that a reader was sent away. The client spends up to 40 s on the node that it cannot reach, and meanwhile may close its idle connection to the leader.
On a new one it is taken for a new reader, and steered again. In the four slow runs whose dials we read, it dialled the leader anew before each further round.

**The test** is `TestAReaderThatGotNothingWhereItWasSteeredIsServedOnANewConnection`, in virtual time.

**The fix.** When a franz-go connection closes with a read still sent away, the node remembers that read by the client's address, `client.id`, rack and partition, in a table of 1,024.
A new connection that asks for that partition 10 to 90 s after it was sent away takes the memory over, and H8's rule applies.

**The cost.** A second run of one consumer, from the same offset and within those times, is taken for the first. It reads across zones for up to five minutes.

## The first fix missed readers of several partitions

An independent test of nodes cut such readers off for 150 s. All eight readers of one partition read again after 35 to 55 s, and six that shared a name within 95 s.
Of eight readers of eight partitions, seven of them idle, four read nothing. The others read once, after about 120 s.

The node remembered only the last partition that it had sent away, and an idle one proves nothing. Now it remembers all those of that fetch, and judges each as it comes back.
That costs an offset for each, and one partition that made no progress keeps the whole connection at its leader.
`TestAReaderThatGotNothingWhereItWasSteeredIsServedThoughMostOfItsPartitionsAreIdle` fails without that.

**What is left.** In the same trial all 22 readers then read again within 55 s. But five of the eight with idle partitions stalled again, and had been silent for 34 to 43 s at its end. That was not traced.
One gap is certain, and `TestAReaderThatComesBackWithOnlySomeOfItsPartitionsIsServed` shows it: a new connection finds the memory only if its first fetch has the last partition that was sent away.
Also, the rest that a reader has earned ends with its connection. Try those next.
