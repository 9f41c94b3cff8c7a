# Failing by chance

CI failed once on a test that had always passed, so we looked for others that could.

## librdkafka and a frozen coordinator

[The release check](release-check.md#the-faults) saw stock librdkafka give up its session when the cluster's one node froze for 150 s, just as others
had come. Dealing 20,000 seeds shows those two episodes in that order in 2.1% of ten-minute runs. `driftlog chaos --seed 5798 --duration 100s
--clients librdkafka` opens with them, and the session lapsed at the first try. Two seeds that replace all nodes and then freeze one (946, 3408) did no harm.

We had put it down to the client's not knowing the new nodes, and meant to tell it sooner. **That was wrong.** In a throw-away test with three
nodes, all known to it, and no other fault, a frozen coordinator cost it its session in seven runs of seven. It asks for Metadata when a request fails, and its
requests to the frozen node take 45 or 60 s to do so. Under `make chaos` it is usually the *next* fault that saves it, by an error from another node.

| option | |
|---|---|
| Tell it of new nodes at once. | It would still have no reason to ask them anything. |
| Hand lanes to a new node at once, not after a second. | That second keeps lanes from a node that flaps, and a freeze can always come sooner. |
| A living node fails one fetch when another drops out. | It would probably save a member that reads from several nodes, and is not built. Here every partition was on the frozen one. |
| The checker excuses that one rebalance, since no node could have reached the member. | Built (8ce6536), and taken out again. [Its second reader](reviews.md#the-last-changes-before-the-release) found it less strict, and a check must not give way to a run that it has failed. |

So the checker is as it was, and about one fault run in fifty can fail on this.
