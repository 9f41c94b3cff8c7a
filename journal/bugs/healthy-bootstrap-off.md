# Java leaves a frozen node only with a flag

**This bug is open, as `healthy-bootstrap-off`.** Nothing is lost. A review of the journal found that it had no entry. In an independent check's `freeze`, Java's acks took 30.2 s.

**The cause.** Only REBOOTSTRAP_REQUIRED makes Java close a connection to another node, and it then starts again from any of its seeds.

**Tried.** With that as the default, [17 of 60 producers](../leaving-a-frozen-node.md#java) picked the frozen node, and all their partitions stalled for 30 s. A node cannot see a client's seeds.

The flag also closes the connection that Java bootstrapped on, which it knows by its naming no cluster. With `metadata.recovery.strategy=none` [no connection names one](../late-readers.md).

**Left to try,** for that second part: close one connection for each address and `client.id` in some minutes. But processes on one machine share ids such as `producer-1`, and all but the first would lose the flag's help.

**The tests** are `TestJavaIsTakenOffAFrozenNodeByDefault` and `TestAHealthyBootstrapClosesOnlyOneConnectionOfAnIdleJavaClient`. They show the node's part, and run no Java.
