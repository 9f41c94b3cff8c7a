# A node with a slow link kept its lane while it sat in a strained crew

**How it showed.** Other fixes gave every seed of the simulator a new schedule. One of 10,000, seed 1281, then had a node keep its lane for 15 s with 60 ms added to its messages.

**The cause.** We first suspected the two new rules, for crowded machines and for slow newcomers. A print of each window's delays showed an older one.
The node owned one lane and had a seat in another's crew. A member whose owner is strained is excused nearly all lateness, so its round trips of 121 ms, against its neighbours' 2, never counted.

**The fix.** For a node that owns a lane, a slow link counts even then. It is still not judged slow while its processors are busy, or unless its neighbours show that they could do its work.

**The test.** `TestASlowLinkMakesAnOwnerLateThoughItSitsInAStrainedCrew` fails without it.

**The cost.** Such a node now gives up its seat too, in a crew that is strained already.
