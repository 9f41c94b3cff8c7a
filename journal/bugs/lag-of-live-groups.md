# Abandoned groups hid a live group's lag

A node exported its 200 largest lags. Abandoned groups lag most, so a live group's series vanished and its alert never fired.

Without a limit, clients could choose the number of series. Preferring groups with members loses the two that matter most: one whose consumers have all crashed, and one that commits without joining.
So there are four rankings of 200 each, and gauges for what is left out. The cost is up to 800 series a node.
The stored time of a group's last use is in whole minutes, so the coordinator also keeps a finer one in memory.
With 700 groups abandoned seconds before at a lag of 1,000, a committer with a lag of 5 was exported, and 101 series were counted as omitted.

More than 400 groups that stopped within a day, all with more lag, can still hide one that crashed. `DriftlogGroupLagNotShown` fires for that.
