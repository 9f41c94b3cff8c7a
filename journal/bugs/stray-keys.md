# A stray key stopped every takeover

**How it showed.** An independent review suspected it, and a test showed it: a folder's marker, or any key that sorts first under `checkpoints/LANE/`,
stopped every takeover of that lane. One under `ids/` stopped every new producer.

**The cause.** The newest of each is found by a listing of one key, and a key that did not parse was an error.

**The fix.** The listing goes on past keys that are not exactly as Driftlog writes them (`store.FirstWanted`).

**The tests.** `TestKeysThatAreNotOursAmongTheCheckpointsStopNoTakeover` and `TestAFoldersMarkerAmongTheClaimsStopsNoProducer`.

**The cost.** One more listing, only while there is such a key.
