# A review of an owner's doubt after a stall, and of larger nodes with no lane

An independent review of the last changes in [one bug](../bugs/l14-woken-owners-echo.md) and [another](../bugs/m2-groups-memory.md). It found no fault.

**Stalls.** The change only withholds what an echo vouches for, and a feed has one such confirmation under way at most.
An owner that stalls before every ping vouches for nothing, and its members then read the store. Six end-to-end tests of readers at members passed with every node stopped for 230 ms in every 630 ms. The store's requests were not counted.

**No lane.** Three larger nodes were cut off from two small ones, and none, one, two or all of them committed nothing for a minute. The small ones came back only in the last case, and once. Among equal nodes none yielded.

**The changed test.** `TestAMemberThatWasSuspendedLooksAgainBeforeItSaysThatThereIsNothingMore` is as strict: its set-up, its minute and its three checks are the same.
