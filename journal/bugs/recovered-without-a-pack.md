# A recovery reported offsets as kept whose pack was missing

**Found by** the first review of `recover`, and listed as open from then on.

**How it showed.** A copy lacked a pack from before `--max-lag`. The report kept the whole partition, and consumers got errors at that pack's offsets.

**Cause.** Old pages of the index were taken on trust, so that the time would not follow the log's age. `--whole-log` looked, but only one who suspected the loss would pass it.

**Fix.** It is the default. Packs are now listed, a thousand to a request, where each took a get. Every page is still read, since merges and retention leave holes in the packs' numbers, and only the index says which of those matter.
`--whole-log=false` is for an operator who cannot wait. Not measured: how long a copy at full size takes.

**Test.** `TestAPackThatIsMissingFromBeforeTheLagIsNoticed`. `TestRequestsFollowTheLagAndNotTheLogsAge` now holds only with that flag.
