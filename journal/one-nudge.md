# One nudge

## The problem

A node had five reasons to refuse a good request, each with its own schedule. For a silent node it told every client, a second late and at most once in 5 s.
With a failure every 2 s most went untold, and after a single freeze a few of sixty franz-go producers waited out their timeouts.

`driftlog-chaos crowd` runs sixty stock franz-go producers, six of Java and six of librdkafka, and reports each one's longest ack. Its `--logs` showed each cause below.

## The rule

Each connection is asked whether its client's map leads only to living nodes, and here (`internal/kafka/steer/nudge.go`). Producers and readers differ only in what they answer to a few questions.

A node cannot see a client's map, and a client may keep an old one. But maps are a function of the crews. So a node keeps the crews of the last two minutes, and a client is told of an absent
node if any of those would have sent it there. An alias is a node of the client's own map, so the client is told again if the alias fails.

| option | |
|---|---|
| Tell everyone, more often. | Every failure costs every Java producer all its connections. |
| Go by the map as it was just before. | It misses a client that is still at a node which has left its map, as many are for 30 s. |
| Each connection notes its client's maps. | It costs a map a second for each connection, and a new connection knows nothing. |
| **The crews of the last two minutes** | Chosen. Under constant failure it also tells clients that have moved on, which costs franz-go one retry and Java a rebootstrap. |

Consumers are told more widely. A fetch does not show its group, so any owner may be its coordinator, and franz-go asks any node for that.

A silent node has half a second to come back, so that a stall does not move its clients. franz-go is refused only once the leader epoch has risen, since it would ignore the hint.
Owners now raise for a kill too. An alias that comes before franz-go has failed to dial spares it the 5 s between two requests for Metadata.

## What the logs showed

Ten nodes and one lane, with a node frozen or cut off for 6 s every 2 s, and the owner in two failures of three. Twenty failures, on five busy cores.

| | franz-go producers with an ack over 3 s |
|---|--:|
| before | 60 of 60 |
| the rule | 20 of 60 |
| and the first two causes below | 8 of 60 |

- **A node that woke** was in the maps at once, but refused appends for half a second with no hint. franz-go then waited 5 s for Metadata. Now the node stays out for that long, and its refusals have a hint.
- **Metadata dropped an alias** that had a request in flight. franz-go then asks again 5 s later, of any node. If that has just frozen, no hint works until the question times out. Its Metadata now keeps an alias for 13 s.
- **An alias refused an id** that had come back, or that it never knew, and franz-go would have started again from a seed that might be frozen. We found that in the source. Any node now answers for any id in its cluster.

A wrong guess: in our first runs an isolated node seemed to go unnoticed for 5 s. The rig had mended its path to another node, when that one's isolation ended.

## Java

Behind a name that lists only healthy nodes, about one Java producer in five still waited until the frozen node woke. Java keeps the connection that it bootstrapped on, a rebootstrap does not
close that one, and the next Metadata goes there. With `--healthy-bootstrap` a node now closes it 200 ms after its reply. Only Java 4.4 says in ApiVersions which connection that is.

## What is left

[docs/failover.md](earlier-figures/failover.md#a-crowd-of-producers) has the figures. One failure at a time meets the target of 3 s. A failure every 2 s does not, for every producer:

- franz-go that opens a connection to a node in the second after it froze waits 10 s for ApiVersions, whatever a hint says. If that was for Metadata, hints wait too.
- Java that asks the frozen node for Metadata cannot be told to bootstrap again.
- In one run of three, every producer waited 5.6 s once. We did not find why.

In a large cluster only a killed node's neighbours see it hang up. [They now tell the others](what-a-failure-costs.md#a-node-that-had-started-again-was-taken-for-frozen).
