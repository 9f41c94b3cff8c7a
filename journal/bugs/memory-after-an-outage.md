# A node of 256 MiB reached 266 after an outage

**How it showed.** An outside rig replaced all nodes during an outage of the store, and 330 MB of appends then came at once. That was through doors. Here only the cause has been shown.

**The cause.** Unpacked segments could fill the whole tail while the new owner also read back what its predecessor wrote.

**The fix** is from [the work that was set aside](../set-aside.md). While a lane has an earlier owner's segments to pack, appends may fill two thirds of the tail. [The account](../memory-after-an-outage.md) has the profile and two wrong guesses.

**The test.** `TestAppendsLeaveRoomForPackingWhatAnEarlierOwnerWrote` fails without it.

**The cost.** Just after a takeover, a small node may hold appends for a round of packing. That was not measured.
