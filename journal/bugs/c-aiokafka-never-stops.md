# aiokafka never stops if its coordinator has just died

**How it showed.** `TestAConsumerReadsInItsRackAndFindsItsWayBack/aiokafka` failed once in CI. The consumer had read everything, and was told to stop just after a second node was killed.
For three minutes it logged "Heartbeat send request failed: [Error 15]", and asked the living nodes nothing.

**The cause** is in aiokafka 0.14.0's `GroupCoordinator`. `close` waits for one last automatic commit, which is retried without end. But `ensure_coordinator_known` looks nothing up once `close` has begun.
So if that commit, or a request just before it, finds the coordinator dead, every retry fails inside the client. That line of its log can come in no other state.

**It is open,** as `aiokafka-never-stops`. Once the client is in that loop it sends no request about its group, so no broker can end it.
And no broker can keep it out of that loop: a commit that leaves as the coordinator dies has failed before any other node knows.

**An alias was tried, and failed.** For 13 s after a node had gone, Metadata gave aiokafka that node's id at the address of the node that answered, so that the last commit went to a deputy.
In two runs of each build, 42 consumers were stopped at set times after their coordinator was killed. This is how many of 12 hung:

| stopped after | 0 s | 0.1 s | 0.3 s | 0.6 s | 1 s | 1.5 s | 2 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| as it is | 12 | 12 | 8 | 8 | 6 | 2 | 0 |
| with the alias | 12 | 12 | 9 | 0 | 0 | 0 | 0 |

But aiokafka keeps a connection by broker id, and does not drop it when that id's address changes. So once the dead node was back, some clients went on sending its requests to the alias.
The alias then lost the store, and 3 producers of 24 stalled for the rest of the run, 24 s, where none did without it. The one that we looked into had a healthy leader's connection at that node.
A producer's Metadata cannot be told from a consumer's. So the alias trades a hang of a consumer that is stopping for one of clients that are at work, and it was not kept.

Nodes might undo that harm by hanging up on aiokafka whenever they refuse it. That was not built, since the first half second would stay as it is. **No fix is left to try.**

**The test** is `TestAiokafkaStopsJustAfterItsCoordinatorHasDied`. The test that first showed it keeps its faults and its timing, and now expects this one symptom, from aiokafka alone, and only after the client has failed to reach a node.
