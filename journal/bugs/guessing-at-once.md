# Wrong passwords that came together were all checked

**Who found it.** An independent test of access control.

**How it showed.** 3,000 connections each sent a wrong PLAIN password at once, for a user who had not yet logged in that way at the node. Up to all of them were checked in 10 s, where 200 are allowed. HTTP had the same fault.

**The cause.** A login passed the brake, queued for a hasher, and was charged only once it was known to be wrong. SCRAM had the same gap, though only for as long as one proof takes. The brake also let 101 through in place of 100.

**The fix.** Each pair of a user and an address counts the checks that are under way. A login goes ahead only if it would be a free guess were all those wrong.
Otherwise it waits in line for their verdicts, and is then let through, slowed or refused. Every way of logging in with a password goes through that one place.

**Options that were not built.** Charging each login in advance, with a refund, would refuse all but 150 of a crowd that has the right password, as after a node's restart.
Checking one at a time for each pair would make each login wait through the hashers' whole queue once for every wrong one before it.

**The tests.** `TestGuessesThatComeTogetherAreBrakedHoweverTheyLogIn` had 500 checked in 0.1 s before the fix. `TestACrowdWithTheRightPasswordIsNotBraked` admits 3,000 with no delay, beside 99 wrong ones too.
Three older tests used this very bug to put a pair in debt, and now set the same debt directly.

**The cost.** At most 100 passwords of one pair are checked at a time. A debt can no longer pass 15 s, so its cap of a minute is gone.
