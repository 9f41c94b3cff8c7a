# Package node only wires

**The problem.** `internal/node` had about 4,600 lines, and one type, `Node`, implemented all twelve interfaces of `api.Backend`. Every append and fetch went from
`api` up to `node` and down again. Any of its methods could reach any of its fields, one mutex guarded several unrelated things, and changes to routing,
overload and the hot path would all have met in it.

**Options.**

| option | why not, or why |
|---|---|
| New packages that each take a `*Node`, or an interface as wide | The files move and the coupling stays. |
| Put all of it in the packages that exist | Right for deletions (`forward`), the owned lanes (`laneio`) and the shares of `--memory` (`admission`). But waiting for a change to be in force needs the cluster, and `catalog` is below that. |
| A type for each piece, with its own state and named dependencies, in an existing package where one fits | Chosen. |

**The result.** `node` has about 1,900 lines: flags, the `Machine`, construction, start, stop, metrics and HTTP. [parts.go](../internal/node/parts.go) shows what serves each kind of request.
Produce goes from `api` to `forward.Forwarder`, and Fetch to `reading.Router`. `TestOnlyCommandsAndToolsImportNode` keeps other packages from depending on it, so the console now takes a `monitor.Source`.

On the way of an append or a fetch, `Node` did one thing: it noted that a client had come. That is now a `fitness.Activity`, which the forwarder and the router are given. It is still one atomic load, with no lock or allocation.
The console reads through a router without one, or a visitor would count as proof that Kafka clients can reach the node.

**What it costs.**

- The parts need each other in a circle: the cluster is made with its peers' services, and those need the cluster. So `Node` holds such parts by value, names their methods first, and fills them in before anything runs. The compiler does not notice a field that is left out.
- `lanes.Owner` has eleven dependencies, `lanes.Follower` and `monitor.Monitor` ten each. They had them before, unseen.
- The tests that take a real lane through a pause or a takeover stay in `node`, since they need most of a node.
