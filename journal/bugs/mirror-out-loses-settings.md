# MirrorMaker's copies in Kafka lost their settings

**Who found it.** An independent test of connectors.

**How it showed.** MirrorMaker 2 copied topics from Driftlog to Apache Kafka. A topic that had been imported, or had `require.idempotence` or `deletion.protection`, got a copy with Kafka's defaults.
A compacted topic, or one that is kept for ever, thus became one that deletes its events after 7 days. MirrorMaker only logged a warning.

**The cause.** Kafka refuses a creation or a change that has a setting which it does not know. MirrorMaker's producer then has the topic made on first use.

**The fix.** MirrorMaker leaves out read-only settings, so `import.source`, `import.lock` and `require.idempotence` are described as such. The first two say nothing true of a copy, and would have locked one in another Driftlog.
The third is about the original's producers. `driftlog import` still carries it, and requests can still change all three.

**The cost.** Some web consoles do not offer to edit a read-only setting. MirrorMaker no longer gives `require.idempotence` to a copy in another Driftlog.

**The test** is `TestMirrorMakerIsGivenNoSettingThatKafkaWouldRefuse`.

## Still open: `deletion.protection`

A copy in another Driftlog must get it, and a copy in Kafka must not. MirrorMaker decides from one DescribeConfigs, which does not say where the copy goes. These were weighed against its source, and none was built.

| way | why not |
|---|---|
| Describe it as read-only, sensitive, or a broker's static setting. | MirrorMaker leaves each of those out, so a standby in Driftlog would lose its protection in silence. It is one more name in `notForCopies`. |
| Describe it as a default. | MirrorMaker then deletes it from the copy. |
| Carry it in the value of a setting that Kafka knows and ignores, and have a Driftlog target read it back. | It serves both, but every tool would show an override that nobody has made. |
