# Connections have tabs, and a full node makes room

## Memory

**Problem.** Only requests and replies were charged. Without TLS nothing but the open-file limit bounded connections, and with TLS the limit allowed for idle ones alone.
On a node of 256 MiB with a full tail, crowds passed the limit by holding connections in their costliest states:

| crowd | before | now |
|---|---|---|
| 15,000 that have sent 8 KB of a request | 256 MiB | 204 MiB |
| 15,000 that wait for room, and never read | 293 MiB | 215 MiB |
| 4,000 that send nearly all of a TLS hello of 64 KB | 273 MiB | 211 MiB |

**Options.**
- *A limit that allows for the worst.* That is 26 KB without TLS, and over 200 KB with it. A node of 256 MiB would take 2,300 plain connections where it holds 15,000 idle ones
  in 87 MiB, and one of 2 GiB about 2,700 with TLS.
- *Read a connection only when there is memory for its reader.* The poller cannot know whether a request needs a goroutine before it has read some, and clients that stall would sit on that memory too.
- **Charge what each holds now.** Chosen. The charges are off the poller's path, so a small append pays nothing for them.

All tabs share 30% of the heap, which the tail gives up. Idle connections may fill two thirds of that, which sets the limit on their number, and for TLS is the limit that there was.

**A wrong turn.** At first the check reset whoever had held most for longest while the tabs were over. An independent review showed that healthy clients get there too, at 256 MiB:

| clients | resetting | waiting |
|---|---|---|
| 1,900 TLS producers of 100 KB every 4 s | 13,400 resets, and one event stored twice | none, 221 MiB |
| 8,000 consumers that poll | 6,355 resets or more | none, 148 MiB |
| 17,000 of them | not tried | none, 163 MiB |

A reset is never a safe way to get memory back, since a producer without idempotence sends again what it had in flight. So the second option above came back, with its two faults mended:

- While the tabs are over, a connection that has something to read joins a queue, without a goroutine or an inbox. The queue's ends are served in turn.
  Producers may go a quarter over, and others that have no heavy request an eighth. Of connections that have yet to ask anything, 20 a second may too.
  Without that, a new client waited over 20 s behind the crowd that never reads; with it, 0.7 s.
  A connection keeps that leeway while it waits, in a queue for its rank. With one queue and none, those that had not waited could pass it for ever.
- Clients that stall are the only ones that are reset.

What TLS keeps cannot be given back. To allow for it in the limit would cut that from 1,990 to about 750, though 1,900 fit. So the tabs may be over for good, and a quarter of the share can always be
borrowed for reading. Nobody is admitted while connections keep twice the share. The three crowds above now peak at 213, 211 and 221 MiB.

TLS does not say how large its buffers are. They follow from what it asks to read, and from how much it has read without giving any of a request.

## At the limit

**Problem.** A node at its limit closed new connections in good order. franz-go takes that for a mistake about TLS, and fails its buffered appends if it happens while it asks for Metadata or a producer id.
A reset is retried, but every node's Metadata still names the full one, so the client would retry for ever.

**Options.**
- *Leave newcomers in the listen backlog.* A client that only wants Metadata would wait out its timeout, where a reset takes it to its next seed.
- *Let a full member give up its seat.* All its clients would go to its mates, which are nearly as full, and come back when it sat down again.
- *Serve a few beyond the limit, only to refuse their batches with a hint.* The next Metadata from any other node would send them back.
- **Make room, and state a share.** Chosen. The quietest connection gives way, as on the HTTP port, if it has been out of use for 10 s. Clients keep many that they no longer use, so that is often all it takes.
  If clients are locked out, the node's statement says what share of clients is too many, and every node's maps leave it out for those. Only what it is
  more crowded than its mates counts, so a crew that is full throughout is not stirred up as well.

The share rises by 4/64 a second while clients are locked out.
In `test/e2e/crowding_test.go`, with every connection of a member in use, a stock franz-go with TLS had its appends acknowledged by the other node after about 7 and 15 s in two runs.

**Not done.** An owner with no members cannot send clients away, and groups are still sent to a full coordinator. The share has not been tried in a large cluster.
