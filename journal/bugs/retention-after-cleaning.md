# Cleaned events outlive a new retention

**How it showed.** In an independent test of real processes, an event of 169 s was served with 90 s of retention.

**The cause.** A pass joins events of any age, and stamps the pack with the newest.

**The fix.** A pass gives each survivor's [age](../ages.md) to the new head.

**The tests.** `TestANewRetentionAppliesToAnOldEventThatWasCleanedWithANewOne` and `TestAgesStayFewAndCloseHoweverOftenTheyAreThinned`.

**The cost.** A few thousand ages in a head at most. The start can now lie inside a joined batch, as it can after DeleteRecords.
