# Stalled clients queue behind each other, not in front of working ones

**Problem.** One budget for requests in flight gives back-pressure: when it is spent, nothing more is read. But a frame's
memory is taken before its bytes arrive, so a client that stalls sits on it, and thousands of them sit on all of it.

**Rejected on paper.**
- *Charge bytes as they arrive.* Honest overload then deadlocks: everyone holds half a frame and waits for the other half.
- *Serve the smallest frame first.* Large honest frames starve under overload, and a staller need only announce the usual size.

**First version.** A frame gets nothing until it has filled an 8 KB inbox, so an announcement is free. Half-read frames share
half of the budget. While anyone waits, a client that moves less than 32 KB in 400 ms is dropped. Waiters are served from the
two ends of the queue in turn, so a newcomer does not sit out the crowd.

That passed a test of how long *one* request waits, and the test was too kind. With 2,000 clients that each send 16 KB of a
large frame, every large honest request waited for a staller to be dropped: twenty requests, ten of them large, took 4.7 s of
virtual time (`go test -run Thousands ./internal/kafka/api`, which now asks for all twenty within 2 s). That is starvation in all
but name.

**Now.** A connection that has delivered a frame reads later ones, up to eight times as large, *on trust*, from a share
that strangers cannot enter. Others are *on trial*. The ends of the queue take turns by bytes, so one staller of 50 MB is
followed by 50 MB of newcomers, not by one. An honest producer is on trial once or twice in its life. A hostile one can earn
trust with one real frame, which brings back the first version's slowness, though memory stays bounded; quotas per user are the
answer to that.

On a real node (`driftlog dev --nodes 1 -- --memory 1GiB`, and `driftlog bench` at 10,000 events/s from 8 producers), we opened
2,600 connections that sent 64 KB of a 40 MB frame, half of a 1 MB one, half of a small one, only the size of a 90 MB one, or
fetched megabytes and never read. The bench, started a second later, had an ack p99 of 282 ms; without them, 281 ms. Resident
memory peaked at 738 MiB.

**Other ways to take memory.**
- kmsg allocates up to 96 bytes for one byte of a request (a map for each tagged field; `TestDecodingTakesNoMoreThanIsCharged`).
  Such requests are charged 128 times their size until they are decoded, and so can be at most 1/128 of the budget.
- franz-go builds requests of up to 100 MB from a backlog, and a closed connection does not tell it to send less. So a frame
  that is larger than a share is read alone and overdraws the budget. Only one that is larger than the whole budget is refused.
- A fetch reply points into the lanes' segments. A connection has one at a time, of 16 MiB at most; after a second the rest is
  copied, on trial, or the client is dropped.
- Fetch sessions belong to their connection and have a sixteenth of the budget. Without room, a fetch goes without one.
- Decompression has its own bound: a turn for each core, up to 8 MiB a batch, and one more turn, up to 64 MiB, in which bombs
  wait for each other.

## Who has stalled

**Problem.** On a busy machine, eight clients that each asked forty times for every topic were disconnected as stalled. They were reading, but took over a second
to decode the first answer. Any client that paused for a second was dropped as soon as anyone waited for its room, even if the wait was for other calls' work.
Three more rules blamed clients wrongly. The clock ran while the node itself had no processor. Progress was seen only when a write went through, and Linux
wakes a writer when a third of its socket has drained, which is up to 1.3 MB. And a queue for any share of memory cut the time of clients that held another.

**Options.** More time for everyone starves newcomers for as long behind clients that never read. `TCP_NOTSENT_LOWAT` shows progress in small steps, but wakes
the writer of every large fetch that much more often.

**Now.** A client gets less than 30 s only if what it holds is what someone waits for. In a room, that means that the untaken replies alone keep the next call out.
Even then only a newcomer cuts a pause short: clients that ask again and again wait up to 10 s for each other. Before the check blames a client it asks the kernel
how much has been delivered, and whether the bytes are waiting for the node instead. A heavy reply's shared bytes are charged to its room, and are no longer copied.
