# The console's test expected forwarding that nothing ensured

CI failed on `TestTheDemoSurvivesItsButtonsInABrowser`, which had passed in every rehearsal. The page showed a healthy cluster with a whole crew, and no node that "Forwards".

**The cause.** The test is from before doors, when the demo's producer was sent to members. Through a door it has one connection, to any node of the crew, and the owner is one of those.
We polled the console of four demos each second, and froze the owner as the test does. In all four nothing was forwarded before the freeze. The producer was at a member for 6 to 8 s after the thaw, and then at the owner for good.
So the test passed only if the crew became whole in those seconds. The product was right.

**A wrong start.** We first ran sixteen demos at once on borrowed cores, and then nine browsers on four. Both showed only starvation.

**The mend.** The test now appends at a member itself, and wants a member's card to say so, where any node's would do before. The test of a hand-back froze the last node without knowing that it owned a lane yet, and now waits for that.

## A second cause, found by repeating it

One run in 24 then failed at its very end, where `driftlog dev` exited with 1 after Ctrl-C. We infer that the node which the test had killed was just being started again, since the test kept no log.
A node that is sent SIGTERM at set times after its start showed two ways for that to fail. In its first 30 ms it dies of the signal. After that, until it had its credentials, it blamed those and exited with 1.

It now exits with 0 there, as it did later in its start. And `dev` kills a process that it is still starting again, as nothing can make one catch a signal sooner.
