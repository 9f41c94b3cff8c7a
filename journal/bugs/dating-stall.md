# A late pack waits for a listing while appends wait for it (open)

**Found by** an independent test of the dating of late packs, which brought this bug.

**How it showed.** Listings hung, and puts of packs failed for 40 s under 8 MB/s. Once packs could be put, acks stayed stopped for 9.0 and 9.6 s more. Before that change, or with deletes hanging instead, it was under 1 s.

**The cause.** `Chores.stamps` makes its first attempt at dating even while `HeldUp` says that appends wait.

**No fix has been tried,** for lack of time. To skip that attempt would have those events kept for longer.

**The test.** `TestAppendsWaitForNoListingOncePacksCanBePutAgain` is expected to fail, in virtual time. Packs were refused there for 34 to 60 s, and acks were watched for the next 30 s. The longest gap was 5 to 29 s in 30 runs, and 0.4 to 6.8 s in 30 with sound listings. So the bound of 15 s, from reading the code, was wrong. The test refuses packs for 50 s, which gave 16 to 21 s against 5 to 6 s, and allows 10 s.
