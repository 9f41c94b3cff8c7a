# Checking histories

`driftlog chaos` was written from the promises and not from the code, by someone who wrote none of the node.

## Decisions

**A fold, not a linearizability search.** Every event has an id that determines its bytes, and every offset is claimed in an ack or
a read. So a log is checked by filling in one array for each partition, and a commit by finding its one write. That needs no
search, holds a few words an event, and can name the two witnesses that disagree.

**A tap on the wire.** Clients repair OUT_OF_ORDER_SEQUENCE_NUMBER in silence and retry commits by themselves. A commit that
timed out may land after its successor, in Kafka too, so each *attempt* has to be in the history or the checker cries wolf.

**Probes that are not clients.** A client leaves a zombie as soon as it can. Probes keep asking it while it is frozen, and it
answers on waking.

**Proxies rather than network namespaces,** so that CI needs no privileges. Links between nodes are TLS, so a proxy asks the
kernel which process holds the other end.

**Lateness is excused only by a measurement.** The first version let a slow canary put excuse a late refusal during an outage,
which is exactly when the canary is slow. That was found by reading, and has a doctored history now.

## Can it fail?

Besides the doctored histories, `driftlog chaos --seed 1 --duration 40s --binary BROKEN` on two broken nodes:

| broken in the real code | reported |
|---|---|
| a retry is stored again | 4,001 duplicate sightings, the first after 3.5 s; 151 reordered; 9 forbidden errors |
| `Owner.Confirm` answers from memory | 812 stale ends and epochs, 13 stale commits |

## What it found

Nothing lost, duplicated, reordered or stale, in runs that make about 2,000 takeovers an hour.

**A bad link alone could cause OUT_OF_ORDER_SEQUENCE_NUMBER** (seed 335, once in five minutes). A link broke with a batch on its way,
and franz-go sent the next one, already queued, on a new connection. The lane thought that only a change of owner could lose a
batch. Never giving that error would hide real gaps from clients, so a gap is now final only on a connection that has had an ack.

**An isolated writer's last events took over 2 s to be readable** (seed 3: 2.25 s, and 2.45 s once an episode aimed at it). From
the cut to the takeover, by `driftlog chaos failover --only isolation` and the nodes' logs:

| | seconds |
|---|---|
| at first: three heartbeats, 500 ms apart, to prove the others alive | 1.52 to 2.64 |
| 200 ms apart | 1.20 to 1.94; a run still saw 2.16 |
| and one heartbeat is proof enough if it says that its writer has lost us | 0.89 to 2.03 |
| and the owner keeps its standby | 0.84 to 1.08 |

The third step made the worst case no better, which gave the real cause away. As its links timed out, the isolated owner named
another standby, or none, and said so in its heartbeat. The lane then went to a node that had to read it from the checkpoint.

**The recommended franz-go settings caused rebalances** (seed 3: five in six minutes). A short backoff uses up the stock 20
retries in 4 s; the heartbeat then gives up, and the member joins anew. With no limit on retries the same seed had none.

**Two rebalances are the clients' own,** and the first checker was wrong to count them. franz-go joins anew when every node refuses
it. Java, once every node that it knew is gone, forgets the topic's partitions and takes that for a change. A rebalance is now
set aside only soon after such evidence (10 s; for Java 40 s, since its seed may be frozen), and is still counted in the report.
They were the only complaint of the first full `make chaos` (seed 11: 966,486 events acknowledged, 466 takeovers, a 66 MB history).

## Client settings

franz-go after a pause, four instances of each variant through the same nine trials:

| produce timeout + overhead, metadata age | gap |
|---|---|
| 500 + 750 ms, 5 min | 2.3 s or less as a rule; 3.0 to 3.8 s in 8 of 36 |
| **500 + 750 ms, 500 ms** | **1.5 to 2.3 s** |
| 250 + 750 ms, 500 ms | 2.0 to 2.1 s; not chosen, to leave appends more time on a slow store |
| 700 + 300 ms, either age | about 1.9 s, but about 5 s in 22 of 72 |

The wrong guess was that shorter timeouts would cut the tail. They lengthen it. A node holds Metadata for up to 700 ms while a
lane changes hands; a client that gives up sooner tries the next node, which may be the frozen one, and there its question queues
behind the retries of its appends.

librdkafka on SIGTERM, median of five, by `linger.ms`: 1.75 s at 5, 1.76 at 100, 1.20 at 250, 0.86 at 400. It is queueing in the
client, and no setting that we tried reaches 0.75 s.
