# A recovered cluster believed the old one's heartbeats

**Who found it.** An independent test of `recover`, [before it was released](../reviews/features-after-the-join.md).

**How it showed.** A node that was started right after `recover --yes` said that a slot of the catalog was missing. It refused changes, and soon all clients. No data was harmed.

**The cause.** Heartbeats are not in a recovered cluster's own folder, and one is read until it is 25 s old by the store's date. The command waits for only 12 s, and a heartbeat that is replicated late can have a new date.
It tells how many slots the old catalog had. The recovery writes the same catalog in fewer, and a node that has heard of more takes the rest for lost, for as long as it runs.

**A wrong guess.** It first showed after a second recovery, and we blamed that. The first had differed only in that its copy had no heartbeats.

**The cure.** A recovered cluster's heartbeats name its recovery, and a node passes over those of an earlier cluster. A longer wait would not have helped with one that comes late.

**The test.** `TestARecoveredClusterHeedsNoHeartbeatOfTheClusterBeforeIt`.
