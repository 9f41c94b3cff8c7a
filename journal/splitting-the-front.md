# Splitting the Kafka front into api, wire, compat and steer

**The problem.** Package `api` had 11,500 lines. Its `conn` had 49 fields, its `Backend` 48 methods, and a Produce met fifteen flags for particular clients before its append.
No rule about clients could run without a server, so the simulator ran none. A second way to steer clients would have needed a branch in every handler.

## What it is now

| package | job | pure |
|---|---|---|
| `api` | The handlers. They wait, close, log and count. | no |
| `steer` | Which brokers a client is told of, and whether it is served, redirected, paused or cut off. | yes |
| `compat` | What client this is, and what it may be told of each outcome. | yes |
| `wire` | The bytes of Produce, Fetch and Metadata. | yes |

A connection holds a `compat.Conn`, a `steer.Router` and a `steer.PauseState`. Tests in `test/layers` keep the three packages pure, keep every handler from asking for a workaround, and keep clients' names out of Produce and Fetch.

## Choices

These were weighed by reading, and only the chosen one of each was built.

| question | chosen | not chosen, and why |
|---|---|---|
| How do the packages share a request's batches? | Each is a `compat.Attempt`, inside the handler's pooled array. They reach it by index, through `compat.Batches`. | An array in each package costs two more allocations whenever the pool misses. An iterator that passes through an interface puts its closure on the heap for every request. |
| How does `wire` decode into the handler's array? | It calls back for each partition. | An array of its own would have to be charged to the request too. |
| How small can `Router` be? | 13 methods: three for Metadata, four for Produce, two for Fetch, three for coordinators, and one for resets. | One method with a request of many kinds would only hide the same cases in a switch. |
| Is the orderly stop a part of `Router`? | No. `Drain` and `Tracker` are the node's. | Any policy must pause the same producers before it refuses them. |

## What it costs

The old test binary is from before the split, and the new one also has package `admission`. They ran in turn, three times each, on eight cores of a busy machine.

| | before | after |
|---|---|---|
| allocations for a Produce of one event | 0 | 0 |
| for a Fetch | 18 | 18 |
| for a Produce of large batches | 8 | 9. By the profile, the ninth is `admission.NewAllowance`, which `transport` calls. |
| bytes for a connection, with its client | 3,559 to 3,660 | 3,727 to 3,739 |
| small requests a core-second | 28,800 to 35,500 | 26,700 to 32,400 |

The last row is too noisy to show a difference of under a tenth. A connection takes three more allocations when it opens. No request takes a lock that it did not take before.

## Where behaviour differs

- The further broker ids of a wide map are added to a reply's endpoints when its hints are chosen, and no longer when it is encoded.
- A reader that comes back from a preferred replica is known by its partition's id, and no longer by the name in its request.

## What is left

- Most tests of `compat` and `steer` talk to a server, so they stayed in `api`. About 25 constants are exported only for them.
- The timers that wake a stuck transactional producer, and those that report slow ListOffsets to coordinators, are still in `api`. `compat` decides who gets them.
- DescribeCluster, the brokers' configs and ListConfigResources list nodes without asking the `Router`.
- `compat` hashes with a random seed, and forgets a greeter in map order once it has 16,384. The simulator reaches neither a collision nor that bound.

## In the simulator

`test/sim/steering.go` and `beliefs.go` are small worlds of their own, so no existing seed changed. Each passed 200 seeds, and each catches two mutants at its first.
Their clients are models, written from the table of workarounds. The steered ones ask only living nodes for Metadata, so they cannot show `stays-at-frozen`.

One mutant that we tried survived both 100 seeds and the one unit test that we gave it: counting a doubt that came behind a failure, which franz-go ignores.
A connection remembers only a partition's newest batch, and the simulated client always sends the earlier one again first, which replaces that. The rule matters only if the earlier batch goes to another node.
