# An import dropped entries of its lists in silence, and stopped for small causes

**Found by** an independent test of `import`, before its release.

| how it showed | the cause | the fix |
|---|---|---|
| `--groups 'billing, shipping'` and `--groups '.*'` cut over without those commits, and said that both sides agree. | An entry that matched nothing was checked only among `--topics`. | Spaces around an entry are dropped. One among `--groups` that matches nothing stops a cutover before anything is changed, and `--no-groups` is the way to copy none. With `--follow`, and among `--exclude`, it is a warning, since no event can be skipped for it. |
| `--groups 'team/*'` matched nothing. This was found by reading. | Slashes were masked in the name, and not in the pattern. | Both are masked. |
| Under a source's `consumer_byte_rate` the import blamed a leader election, and gave up after two minutes. | Kafka answers such a fetch with no topics and a throttle time. | The fetch is repeated after that time, for half as many bytes. From Kafka 4.4 at 1 MB/s it had copied 118 MB and compared 64 after 270 s. Both read the source, so that is two thirds of the quota. |
| One group with a name of 3,000 bytes failed the whole import. | Driftlog takes 1,024. | The result notes that group. Its consumers get INVALID_GROUP_ID here, so they skip nothing. |
| A seek by time could stop at a spacer. This was found by reading. | Spacers had the times of the source's markers, which [ours have lost](seek-stops-at-a-marker.md). | They have none. |

**The tests.** `TestAnImportHonoursOrReportsEachEntryOfItsLists`, `TestAFetchWaitsOutTheSourcesQuota`, `TestAGroupWhoseNameTheTargetRefusesIsNotedAndFailsNothing` and `TestAnyLogIsCopiedEndToEndWithWhatItsConsumersSee`.
