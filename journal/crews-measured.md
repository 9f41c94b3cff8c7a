# Measuring crews

## The problem

The bench's light producers shared one copy of Metadata and their connections, and all its clients had one `client.id`. Under crews that is
one map, so 40,000 producers would have gone to the same few nodes. Now each has its own id, Metadata (8 bytes a partition) and connections.
[earlier-figures/scenarios.md](earlier-figures/scenarios.md) has the figures that stood then. This is how they came about.

## Producers never heard of a new map

Any node takes any append, so a producer had no reason to ask for Metadata, and kept its first map for five minutes. After a split, each
of its requests held batches for every lane, and waited for the slowest. The sign was an ack's median that was 30 to 40 ms above a read's.

| ack p99 in short runs, ms | 0.1 | old maps | nudged |
|---|---|---|---|
| `fan-out` | 223 | 267 | 227 |
| `heavy-tail` | 202 to 205 | 229 | 223 |

| to tell a producer | |
|---|---|
| close its connection | franz-go dials again and asks nothing, unless requests were in flight; then all of those are sent again |
| refuse with a hint | moves that one partition, and only with a new leader epoch |
| **refuse one idempotent batch, with no hint** | it asks for its whole map; one batch is late by a back-off |

The refusal waits until the connection has strayed for 5 s, because a stock franz-go asks only once in 5 s and would hold the batch until then. In the
right crew it waits 30 s, so that a takeover costs clients nothing. Producers without idempotence are never nudged. The first version looked only at a request's
first batch, and was slow to find a few partitions that had moved.

## What is left against 0.1

`heavy-tail`, 40 s each, at the commit that looks at whole requests:

| lanes | 0.1 | with no members | with a member each |
|---|---|---|---|
| 4 | 204 ms | 207 | |
| 2 | 235 | 234 | 224 |

So the 6 to 7% that five-minute runs lose goes with half as many lanes, and a member wins some of it back. We did not find why a lane
of 25 MB/s has a longer tail than one of 12. A smaller lane load would meet the target, and give up the saving.

## Wrong guesses

- **Pack pacing broke `hundredfold`.** It collapsed twice, and pacing had just landed. But runs before and after that commit were alike, and both collapses were a new machine's
  first run, when each page of memory is slow to touch. The benchmarks now touch their memory first. The collapse is real all the same: an owner that cannot
  carry its load gets retries on top of it, and the meter counts only what commits.
- **Clients lost connections when an owner was killed.** Thirty to fifty did in each trial. They were the bench's own first connections, which it had not closed.
- **228 wrong answers**, in a run from many machines whose drain was cut short. A block that holds n events that were stored and not acknowledged, and
  whose last n acknowledged ones were not read, has the right count and the wrong sum. The merge now tells that case apart. That run's files were lost, so this is
  the likely cause and not a proven one.

## Room for a run at full size

Ten minutes leave 450 GB of packs, which is 34 machines of 16 GiB that would do little else. Nothing waits for a pack, so the store's router keeps them
apart, in the reading machines' spare memory. Segments keep stores of their own, where a reader's garbage collection cannot delay an ack.
