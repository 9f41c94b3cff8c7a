# A lane was handed to a new node whose store was slow

**How it showed.** In `make chaos`, [a probe read after 2.26 s](../ci.md#two-late-reads-in-make-chaos).

**The cause.** It is inferred from that run's history. A node that had just restarted, with 200 to 600 ms added to its requests, was handed a lane for the sake of balance.

**The fix** is from [the work that was set aside](../set-aside.md). An owner puts such a hand-over off for up to 10 s. In porting it we first left out the change that lets `links.Table.Signs` take a node that is no neighbour, and a unit test crashed.

**The test.** `TestAHandOverWaitsAWhileForANodeWhoseStoreIsSlow` fails without it. It tests the rule alone.

**The cost.** Lanes can stay uneven for 10 s longer.
