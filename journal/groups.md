# Groups: answering from memory without lying after a takeover

Figures are from a shared 32-core machine at a load of about 25. "On a cluster" means `driftlog dev` (three nodes, a
30-150 ms store) and a throwaway franz-go program on a topic of 512 partitions.

## The problem

A group's coordinator is a lane's owner, which may be replaced at any moment without knowing it. Kafka's classic
coordinator shows a generation before it stores it, and stores a group only when it becomes stable or empty. A takeover
in mid-rebalance can then repeat a generation, and our owners change every few minutes.

## One rule, not a judgement for each reply

| option | verdict |
|---|---|
| Change the state only when its record commits | Not built. Two requests in flight would be decided on one state, so a group must take a round trip per request, or keep a second state. |
| Keep a pending and a committed state | Not built. Every handler would have to choose which one to read. |
| **Change the state at once, and hold the reply behind the chain** | Chosen. A step with records waits for its write, one without for a `Confirm`. If the chain fails the machine is thrown away, so nothing is ever undone. |

When a held reply leaves, the store holds exactly the state that made it. That gave the random test its check: at every
reply, load a fresh machine from the store and compare. Only heartbeats that tell nothing new skip the chain.

The price is one round trip. On a cluster, 40 requests of 512 partitions each, median / longest: a commit 107 / 155 ms;
the same commit again 96 / 156 ms (it writes nothing and only confirms); OffsetFetch 126 / 189 ms. OffsetFetch also reads
the catalog, or a node that is behind would give a re-created topic its predecessor's commits. It does both at once.

Proof that the test can fail (`go test ./internal/coordinator/group -run Durability`, 40 seeds for each protocol):

| broken on purpose | seeds that fail |
|---|---|
| no `Confirm` | 77 of 80 |
| replies do not wait for the write | 80 of 80 |
| a held partition may be given to another member | 40 of 40 |
| generations are not checked | 0 of 40 at first; 1 of 40 once the clients also committed while rejoining, as real ones do |

The last is weak, because the window needs a lost join reply. `TestAMemberMayCommitUntilTheNextGenerationForms` catches it
every time.

## A record for each member and each commit

One record for a group, as in Kafka, would be rewritten whole for each join. With small records every change is stored as it
happens, so a takeover in mid-rebalance simply carries on. `go test ./internal/coordinator/group -bench .`: loading 1,000 members
takes 3.1 ms, a commit of 512 partitions 0.2 ms, a heartbeat 0.4 µs. Under the consumer protocol each join sets new targets
for all: 2.5 ms a join on average, up to 1,000 members on 5,120 partitions.

Storing has one trap. An offered member id can be committed and its reply lost, and a rebalance waits for offered ids: it
would stall for a whole session. So an offer that was loaded is honoured but not waited for. A client whose JoinGroup is
older than v4 gets no offer, and can still leave such a ghost.

## How long a first generation waits

On a cluster, from starting the first consumer until all hold equal shares; median of five. The 32 started 30 ms apart.

| | one consumer | 32 consumers | generations for 32 |
|---|---|---|---|
| classic, no delay | 319 ms | 1.36 s | 1 |
| **classic, 300 ms after each new member** | 580 ms | 1.65 s | 1 |
| consumer protocol | 61 ms | 2.73 s | 32 epochs, none of which stops the group |

We expected no delay to give many generations. It gave one: storing an offer takes a round trip, and the next client's offer
holds the rebalance meanwhile. The delay stays for those whom that does not cover (not measured): static members and old
clients, which get no offer, and processes that start more than a round trip apart. Kafka waits 3 s.

## The consumer protocol (KIP-848)

- A new epoch spends a round trip on its way to the client, which meanwhile commits with the old one. Refusing that would
  fail healthy commits, so the previous epoch may commit to partitions that the member still has.
- "Previous" is the last epoch that the client *sent*. Were it the last that we made, two replies lost in two takeovers
  would fence a healthy member.
- The group stores the topics as it last saw them. A new owner whose catalog is behind would otherwise revoke partitions.
- We first refused, as Kafka does, a static member's leave that does not name its instance. franz-go 1.22.3 sends just that
  (1.22.4 does not), and in `make test-clients` its restart was locked out until its 45 s session ended. It is accepted now.
- A group changes protocol only while it is empty. Kafka's live migration is not built.

## A deletion that is told twice

One of a soak's 720 groups got GROUP_ID_NOT_FOUND. To tell a wrong answer from a repeated request, a throw-away loop had 100 franz-go clients commit
in new groups (60 as members, of either protocol) and delete them, noting every attempt, while one of three nodes was disturbed every few seconds, for 100 to 120 s.

| fault | lanes taken | deletions that succeeded | GROUP_ID_NOT_FOUND | the attempt before it |
|---|--:|--:|--:|---|
| SIGTERM, before | 43 | 8,442 | 57 | answered, with an error that the client retries |
| SIGTERM, after | 44 | 8,413 | 0 | |
| SIGKILL, after | 41 | 7,521 | 69 | cut off |
| a pause of 5 s, after | 28 | 6,236 | 48 | ended only after 2 s or more |

No first attempt and no commit got that code, so it was never a wrong answer. But an orderly hand-over said NOT_COORDINATOR to requests that it went on to store, in two ways.
A lane that is being released refuses new writes, and the first refusal made the shard turn away everyone, those in flight too. And when the seal's put was faster than
the last segment's, the lane announced its end, which closes its shards, before that segment's outcomes. Now a refusal spares earlier steps, and what was committed is answered before the end.

We first let every step wait for the chain even after the shard had closed, which covers both. `TestDurabilityRulesHoldThroughTakeoversAtAnyMoment` then hung clients on chains that never answer.

What is left is Kafka's own ambiguity: a coordinator that dies or stalls after it has stored a deletion cannot say so, and the request has no id by which its successor could know it again.

## Forgetting

An empty group keeps its commits for 30 days of the store's time; Kafka's 7 would lose its place among events that are kept
for 14. While that time is unknown, nothing ages. A commit goes with its topic only once this node has seen an id at least
as high, for until then the topic may be merely new. A shard holds at most 16 MiB, and a node's shards about 8% of its heap; when full it refuses what would grow it,
and its groups go on committing.

A commit that names a topic which was deleted and made again could be filed under the old one, by a node that has heard of neither.
But the name is free only once every lane has the deletion, and a node reads the catalog as far as a lane has before it serves that lane.
