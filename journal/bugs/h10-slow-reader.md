# H10: a large event never reached a slow reader

**How it showed.** A node of 256 MiB acknowledged an event of 15 MB. Every fetch of it over a link of 24 Mbit/s was cut off after about 7 MB.

**The cause.** After a second, the rest of a reply is copied, so that it pins no segment. The copy needed room in a share of 5.7 MB, which could never be granted.

**The fix.** Such a copy is charged as a request of that size is while it arrives: for one share, and it is the only one.

**The test.** `TestABatchLargerThanAShareReachesASlowReader`.

**The cost.** One copy at a time may exceed its charge, by up to 11 MB on a node of 256 MiB, which the tail gives up. A second slow reader of such an event is still cut off meanwhile, and asks again.
