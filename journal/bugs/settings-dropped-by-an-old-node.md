# A node of 7108f58 can drop a topic's newer settings

**Who found it.** An independent reading of [how settings are stored](../topic-settings.md). Another judged it a bug, though it was documented.

**The cause.** Settings that 7108f58 would take for damage are kept inside the value of `message.format.version`. That build replaces the value if a client sets or deletes it.

**Why it is open.** We did not build a fix. A new node could carry the settings over as it reads such a change. But the old node's next checkpoint lacks them, so a node that starts from that checkpoint would disagree with those that ran.
Nor can a deletion be told from an AlterConfigs that was meant to clear all settings.

**The test.** `TestNewSettingsOutliveAnEarlierBuildsChangeOfTheFormatVersion`, which is expected to fail.
