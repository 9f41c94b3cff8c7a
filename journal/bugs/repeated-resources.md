# A request that named one topic many times filled the catalog's queue

**Who found it.** `TestNoRequestCostsMoreThanItsSizeWarrants`. It makes each list of each API 50,000 items long, with one item repeated and with items that differ.
It bounds the virtual time until the answer, the bytes allocated and answered for each byte asked, and the processor time against that of comparing all pairs of such a list.

**How it showed.** AlterConfigs and IncrementalAlterConfigs ran until their deadline of 30 s, and stored a change for each repeat. DeleteTopics took 10 s, and said of one topic both that it was deleted and that it was unknown.

**The cause.** Each item was a change of its own, 256 at a time. Two changes of one resource were thus also made in any order, and both were reported as done.

**The fix.** Both APIs for settings refuse a repeated resource with INVALID_REQUEST, as CreateTopics does. DeleteTopics answers a repeated topic once: a refusal would have broken programs for no gain.

**A wrong guess.** CreateTopics with 20,000 different names looked quadratic, since it took as long as comparing all pairs. That is 25 µs for each topic's own change, which ends at the deadline, so the test allows it more.

**What the test does not see.** It has one node, with no logins and little state, and makes one list long at a time. It counts allocations, and not what is charged to `--memory`.
