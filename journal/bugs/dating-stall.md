# A late pack waits for a listing while appends wait for it

**Found by** an independent test of the dating of late packs, which brought this bug.

**How it showed.** Listings hung, and puts of packs failed for 40 s under 8 MB/s. Once packs could be put, acks stayed stopped for 9.0 and 9.6 s more. Before that change, or with deletes hanging instead, it was under 1 s.

**The cause.** `Chores.stamps` made its first attempt at dating even while `HeldUp` says that appends wait.

**The fix.** An attempt ends once appends have waited for it for eight round trips. After one has failed, no other is made while they wait.
To skip every attempt while they wait would have started retention again after each outage under load.

**A second cause.** With only that, 5 runs of 32 still stopped for 10 or 15 s. A listing that hung made each gap between two gets look like a silence of the store, so the node was `storeless` for a third of every second, and franz-go waited 5 s after each refusal.
A listing's wait no longer counts as silence. Every node makes a get each second, so an outage is still noticed.

**The cost.** Events that could not be dated are kept for longer, by the time that they waited for their pack.

**The tests** are `TestAStoreIsNotSilentWhileOnlyItsListingsHang` and `TestAppendsWaitForNoListingOncePacksCanBePutAgain`, in virtual time. These figures are from before the fix. Packs were refused there for 34 to 60 s, and acks were watched for the next 30 s. The longest gap was 5 to 29 s in 30 runs, and 0.4 to 6.8 s in 30 with sound listings. So the bound of 15 s, from reading the code, was wrong. The test refuses packs for 50 s, which gave 16 to 21 s against 5 to 6 s, and allows 10 s.
