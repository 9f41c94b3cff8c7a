# An import appended a new topic's events to the old one's copy

**Found by** an independent test of `import`, before its release.

**How it showed.** A source topic was deleted and made again during `--follow`. The import stopped, but had first copied 20 events of the new topic.

**The cause.** Only the survey compared ids, every 3 s. Fetches went by name.

**The fix.** No event, start or commit of the source is used until its Metadata has said, afterwards, that the name still has the same id. For events the broker that served them is asked.
Fetching by id would cover only events, and only from Kafka 3.1 on. A new topic's start would still trim the copy, and its lack of commits delete the copy's.

**What is left.** Kafka before 2.8 has no ids. There only the comparison can tell, after the copy.

**The test.** `TestAFollowerCopiesNothingOfATopicThatTakesItsSourcesName`.

**The cost.** One more trip to the source for each fetch of up to 8 MiB. Its effect on the speed of an import was not measured.
