# S5: silent connections to the peer ports broke the cluster up

**How it showed.** With 300 silent connections to each peer port, restarted nodes never found the others. A stranger could keep an HTTP connection for ever by promising a body.
The same report had strangers at the TLS and HTTP ports passing `--memory`. The first was already fixed, by the charge for TLS's buffers. The second still showed on a busy machine: 511 MiB of 256, from requests of many short headers.

**The cause.** The peer port ran 64 handshakes at a time, in the order of arrival, and a silent one kept its place for as long as a peer is willing to wait. HTTP had a deadline for headers only, and bounded its visitors by number, not by what they had sent.

**The fix.** Every caller's handshake starts at once. Beyond 512 the oldest is closed, and each may send 8 KiB. A whole HTTP request has ten seconds, and only 32 visitors are kept that have sent over 4 KiB for one.

**The tests.** `TestAPeerDoesNotWaitBehindSilentStrangers`, `TestAStrangerCannotMakeANodeHoldALargeHandshake`, `TestOnlyAFewVisitorsMayLeaveLongRequestsUnfinished` and `TestAVisitorThatNeverSendsItsBodyIsHungUpOn`.

**The cost.** A peer whose handshake is overtaken by 512 newer ones that are all still under way must dial again. So must a browser with large cookies, when 32 others like it have come since.

**A storm of logins** no longer unseated an owner, in one trial. For 30 s, 3,000 callers made 1,100 TLS handshakes a second at an owner that had one core. Most went on to a PLAIN login, half of those with a wrong name.
No lane changed hands, and the slowest ack took 0.44 s. The owner did call itself unfit three times, and kept its lane.
