# C1: an audit starved its reader

**How it showed.** `TestAReaderStaysInItsZoneWhilePartitionsMove` and `TestAHotPartitionsReadersSpreadWithoutNamingARack` ran out of patience under `-race` on a loaded machine.

**The cause** was the tests' own. `follower.audit` compared every acknowledged event again each 20 ms, under the lock that its reader needs for every batch.
A later change had made each comparison cheaper, and left the rest.

**The fix.** The audit copies the map of what has been read, and compares each event once with the lock free. It wants the same events at the same offsets as before.
The reader only appends, so an event that has matched cannot change. [The counts](c-failing-by-chance-counts.md) have the runs since.

**The cost.** None.
