# H21: behind a proxy with a fast clock, nodes never found each other

**How it showed.** A proxy dated its answers 40 s fast, and each node listed only itself. On a store that sent no `Date`, nothing was packed, and appends stopped.

**The cause.** A heartbeat's age was the proxy's date less the store's modification time, so all looked stale. A pack could not be stamped without a date.

**The fix.** The date counts only within 12 s after the node's own heartbeat in the same listing. With no `Date`, the time is
[in doubt](l15-store-clock.md): packs are stamped by the machine's clock, and nothing expires.

**The tests.** `TestTheLivingAreToldFromTheDeadWhateverDateTheAnswersHave` and `TestAStoreWithNoDateHasStampsAndNoTime`.

**The cost.** A node that cannot write its heartbeat goes on reading those of nodes that have died since.

**The same in `driftlog upgrade`.** It has no heartbeat of its own, so behind such a proxy its census missed nodes, and the raise shut out those that were too old.
It now believes the date only within 12 s after the newest heartbeat. Otherwise it writes a knock, and takes the store's time from the listing of that (`TestACensusHasTheLivingAndNoOthersWhateverDateTheAnswersHave`).
An independent review found that `--dry-run` then wrote too. It now believes such a date if this machine's clock agrees, and otherwise goes by the newest heartbeat (`TestAPreviewOfTheCensusWritesNothingAndMissesNoLivingNode`).
So behind such a proxy a dry run lists the last nodes even if all have crashed.
