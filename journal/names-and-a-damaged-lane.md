# Topic names while a lane is damaged

## The problem

A name is free once every lane has committed its last deletion. Until then, a zombie could put events that are meant for the new topic into the old one.
To keep no list of deleted names, a node [remembers deletions by class of name](catalog.md#forgetting-deleted-topics). A lane that nobody can own takes no
deletion, so after 1,000 of them [45 of 100 names that were never used timed out](reviews.md#the-last-changes-before-the-release).

## Options

Only the last was built.

| option | |
|---|---|
| Leave out a lane that has no owner. | Nobody can know that it has no zombie. |
| Keep the deleted names until every lane has passed them. | With a lane that is damaged for good, that is for ever. |
| Read the whole chain for each such name. | Exact, and no memory. But 4,000 slots took a starting node [over 3 s](catalog.md#figures), and the chain only grows. |
| An object for each deleted name. | One get at any age. But it is a second put before every deletion, and an object whose loss would silently free a name. |
| **Each deletion has its topic's name, and points at the last deletion in its class.** | It rides in the slot, and the fold checks it. |

A creation that the classes cannot clear waits half a second for the lanes. Then it follows the pointers back, until it meets its own name or a slot that
every lane has. That is one get for every 1,024 deletions since the lane stopped, and nothing is kept. Deletions of format 1 have no name, so on meeting one it
reads the chain up to there.

The gets come one after another. At 90 ms each, a request of 30 s gets through some 300 of them, or 300,000 deletions. A node that has never heard from the damaged
lane counts them from the start of the catalog.

A creation also waited 10 s for every lane to take it. It now does so once, and then not for that lane again until it moves.

## Checks

`TestUnusedNamesAreFreeWhileALaneIsDamagedForGood` repeats the review's case with real processes: all 100 unused names are made, and a deleted one is refused.
`TestANameIsRefusedExactlyWhileALaneLacksItsOwnDeletion` compares every name and every position of the lanes with a plain list, in both formats. The simulator's two
topic names now share a class, and its judge is unchanged. When a look back passed the name's own deletion, seed 47 failed.
