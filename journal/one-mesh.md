# One implementation under the peer protocols

## The problem

Links, feeds, forwarding, deputies and the courier each had their own code to read a frame, to run a reader beside a writer,
to close when either failed, and to wait before dialling again. That was four frame readers, nine connection lifetimes and four
copies of "ring this channel". They differed in small ways that nobody had chosen. A feed's writer outlived its reader, and three
protocols reported a connection's end while its writer could still be running. Doors would have needed another copy.

## Options

| option | why not, or why |
|---|---|
| One multiplexed connection for each pair of nodes | A 16 MiB segment would sit in front of a ping, and the bytes would differ from those of 7108f58. Not built. |
| One header for all protocols | It needs a new protocol version, and both headers during an upgrade. It gains nothing that a user sees. Not built. |
| **Shared code, with each protocol's own connection and header** | Chosen. `mesh.Framing` describes a header, `mesh.Converse` runs a connection's halves, and `Caller.Connect` dials, converses and rests. |

## What is still apart

- Forwarding decides when to dial again in its pure core, since the simulator must run that rule. A deputy dials again only when a request needs
  the link, so it compares times and has nothing to wait for. Both call `Connect` with no rest.
- Each protocol keeps its own deadlines, because silence means something else in each.

## What changed in behaviour

- The rest before a redial counts from the last dial. Feeds and the courier counted from the failure, so they now redial a connection that had lasted 100 or 200 ms sooner.
- A connection's end is reported once both halves have returned.
- Each connection has one more goroutine, which waits to close it.

The source is not shorter: the shared code is about as long as what it replaced.

A first draft of the courier rang for a dial before it read whether the line was down. A dial that failed at once then left its
outcome unread, and every later frame would have got the outcome of the one before. That was found by reading, before any run.
