# S5: silent connections to the peer ports broke the cluster up

**How it showed.** With 300 silent connections to each peer port, restarted nodes never found the others. A stranger could keep an HTTP connection for ever by promising a body.
The same report had strangers at the TLS and HTTP ports passing `--memory`. That was already fixed, by the charge for TLS's buffers and by `maxVisitors`.

**The cause.** The peer port ran 64 handshakes at a time, in the order of arrival, and a silent one kept its place for as long as a peer is willing to wait. HTTP had a deadline for headers only.

**The fix.** Every caller's handshake starts at once. Beyond 512 the oldest is closed, and each may send 8 KiB. A whole HTTP request has ten seconds.

**The tests.** `TestAPeerDoesNotWaitBehindSilentStrangers`, `TestAStrangerCannotMakeANodeHoldALargeHandshake` and `TestAVisitorThatNeverSendsItsBodyIsHungUpOn`.

**The cost.** A peer whose handshake is overtaken by 512 newer ones that are all still under way must dial again.
