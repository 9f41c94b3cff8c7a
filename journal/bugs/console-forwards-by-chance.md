# The console's test expected forwarding that nothing ensured

CI failed on `TestTheDemoSurvivesItsButtonsInABrowser`, which had passed in every rehearsal. The page showed a healthy cluster with a whole crew, and no node that "Forwards".

**The cause.** The test is from before doors, when the demo's producer was sent to members. Through a door it has one connection, to any node of the crew, and the owner is one of those.
We polled the console of four demos each second, and froze the owner as the test does. In all four nothing was forwarded before the freeze. The producer was at a member for 6 to 8 s after the thaw, and then at the owner for good.
So the test passed only if the crew became whole in those seconds. The product was right.

**A wrong start.** We first ran sixteen demos at once on borrowed cores, and then nine browsers on four. Both showed only starvation.

**The mend.** The test now appends at a member itself, and wants a member's card to say so, where any node's would do before. The test of a hand-back froze the last node without knowing that it owned a lane yet, and now waits for that.
