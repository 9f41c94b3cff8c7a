# What a failure costs

A failure should cost only that node's clients. We traced every batch that took over a second in [two models of Kestrel](kestrel-model.md), `kestrel-eased` with 96 nodes and `kestrel-crew`, with each broker that it went to,
and each hint and Metadata request of its client. These are the causes that we found. Each figure is from one run.

## A pause that was longer than the queue

This was the largest, and only busy nodes show it. After a failure the rest of a crew is full for a few seconds, with handshakes and a backlog. That counted as a flood, and stock producers were asked to pause for
1.5 s after each ack (KIP-219). So every event was late, and their bursts kept the node full. It also fired once before any fault, on nodes that were half idle, and made the quiet p99 1,274 ms. It may well be why
[runs on separate machines](kestrel-runs.md) ranged from 87 to 97%.

    go run ./test/scale kestrel-crew --verbose --set rate=45000 --set ramp=10s --set warmup=25s --set quiet=10s --set duration=75s --set max_drain=15s

That has nine failures in 75 s, which is three times as many as a crew of Kestrel's has. On 13 cores the bench itself was late by 26 to 49 ms at p99.

| how long stock producers pause | within 1 s | within 2 s | ack p99 |
|---|---|---|---|
| 1.5 s, once trouble has lasted for 2.5 s: as it was | 84.8% | 94.9% | 3.3 s |
| that, with the other changes here but that to handshakes | 84.6% | 95.5% | 3.7 s |
| that, with all of them, while the simulator ran on other cores | 67.4% | 85.2% | 4.9 s |
| only if requests also wait at the gate | 78.9% | 90.6% | 4.6 s |
| never | 92.5% | 97.3% | 2.8 s |
| **no longer than requests wait** | 90.9% | 98.0% | 2.3 s |

The last two cannot be told apart. We kept the last because a real flood still gets its pause. At first it replaced the wait of 2.5 s that tells a flood from a takeover.
A review showed that a backlog of one second then paused stock clients for 1.4 s, so both now apply. That gives fewer pauses than either alone, and was not measured again.
`overload-stock --role requests --best 40000 --times 2` kept 99% in its worst 5 s with it and without it, and cleared its backlog after 23 and 24 s.
The middle four rows also had [an heir that sheds at once](#not-done), and the last is of a later build.

## A node that had started again was taken for frozen

Only a killed node's neighbours saw it hang up. The others remembered it as silent for 30 s, by its broker id, which its successor has too. So they sent its clients to an alias, and its neighbours sent them back.
Each turn broke a connection. A node whose broker id another process has taken is no longer silent. With 48 nodes, aliases changed 24,583 times where they had 76,768, and producers dialled 6,474 times where they had 10,625.

Neighbours now also state that a node has hung up, and one that has hung up on most of them counts as killed everywhere. franz-go then hears of an alias half a second sooner, which is more often before it has failed to dial.

## A slow witness

A node is lost once all its neighbours have dropped it. If the slow node was one of them, that took 1.0 to 1.5 s in place of 0.5, as it did for four of 21 silent failures.
A path of links no longer leads through a node that is out for being slow. In the next run none took over 0.71 s. A node that only a slow one hears now counts as cut off.

## Handshakes got what was left

Each TLS handshake first gave way to all other work. A busy node always has some, so handshakes got 5 to 25% of it, and a failed node's clients were still connecting 5 s later.
They now get half. Metadata on a new connection took 2.2 to 3.1 s at p99 in three runs, against 4.0 in one before, and its median rose from 0.32 s to between 0.38 and 0.45. That is weak evidence, and it is of nodes with one core.

## Smaller ones

| | what changed | |
|---|---|---|
| Stragglers. TCP delivers what clients had sent to a node that was cut off, long after they have sent it again elsewhere. The owner must search its log for each. | A node that has lost most of its peers and hears no client resets the connections of producers that take aliases. | In seven cuts a crew made about 160 searches, and now makes 0 to 33. |
| A hint cost the square of the nodes. | It is linear. | 38 µs became 6, with 96 nodes. Working out clients' maps now costs more than that. |
| Each node on alert read the heartbeats of all that were lost in the last 30 s, five times a second. | It reads only those that have shown some sign within an alert's length. | With 96 nodes under faults, 1,700 gets a second where there were 2,300, which one run cannot tell from chance. |
| A franz-go producer that strayed was refused with no hint, and that batch waited up to 5 s for Metadata. | The first refusal has a hint that is out of date. franz-go then asks for Metadata if it may, and sends the batch again after 250 ms. | It was 4 to 6% of the acks over 2 s. |

## Not done

- **An heir that sheds its producers at once** ([patch](../test/scale/variants/heir-sheds-at-once.patch)). Producers at other nodes are to see no error when an owner goes, and a test holds us to that.
  Nearly all of the heir's work in the first seconds is the lane's backlog, and no run showed a gain.
- **Every connection of a client tells it of a failure,** and about twice as many clients are told as need it. With 16 lanes and a failure every 2 s, one append in five is refused once. Most lose a round trip to
  their node, and some 250 ms. Fewer tellers would leave a client that writes few partitions untold.
- **A frozen member costs its clients 1.4 s at the least:** 0.45 to lose it, 0.5 of doubt, the client's 0.25 of back-off, and the put. With an owner's 1.1 s, about 0.3% of acks take over a second however large the machines are.
- **Constant failure costs store requests.** With 96 nodes, alerts added about 150 puts and 35 lists a second, and gets rose by 1,700. That is $4,000 a month.
- **franz-go waits 10 s** on a connection that it opened just after the node froze.
