# S6: guesses had no brake, and a deleted administrator came back

| how it showed | the cause | the fix | the test |
|---|---|---|---|
| An administrator that kept setting its password survived its deletion. | Its change was judged by the node's policy, which lacks the earlier changes of the same slot. | It is judged by the policy that it is planned on. | `TestAnAdministratorCannotUndoItsDeletionInTheSameSlot` |
| Passwords could be guessed as fast as connections are made. | Nothing counted failures. | A [brake](../../docs/security.md#limits) for each pair of a user and an address. | `TestGuessesAreBrakedForOneUserAtOneAddress` |
| Wrong passwords over HTTP were not logged. | Only the Kafka port did so. | They are, with the address. | `TestAWrongPasswordOverHTTPIsReported` |
| An open console took any Host, so a web page could read it by DNS rebinding. | Nothing looked. | On loopback it takes only local names. | `TestAnOpenConsoleOnLoopbackAnswersToNoOtherSitesName` |

A brake for each address lost, since one client with an old password would stop all behind its proxy. So did one for each user, which would let anyone lock the administrator out.

An independent review found two ways in which the brake refused good users. Pairs shared 65,536 accounts by chance, so guesses for many names shut out users at other addresses:
each pair now has its own (`TestAStrangerWhoGuessesForManyNamesBrakesNobodyElsewhere`). And a login that gave up waiting counted as a wrong password, so a crowd of
impatient clients kept the brake on for ever: it now gets its turn back (`TestLoginsThatGiveUpWaitingDoNotKeepTheBrakeOn`).

**The cost.** The brake takes some tens of bytes for each pair that has lately guessed wrong. Clients that share a user and an address with one that fails over ten times a second log in slowly, or not until it stops.
A reverse proxy before an open console on loopback must send `Host: localhost`. An open console on any other address still takes any name, since a node cannot know those that lead to it.
`TestAGuesserAtAUsersOwnAddressDoesNotKeepItOut` is the expected failure for the user that a guesser keeps out, `guesser-next-door`.

**No server can both limit guesses and always admit that user.** Until its password has been checked, the user's login is the same as a guess: the same name from the same address, and SASL carries nothing else.
A node that checks only so many a second, and is sent more, must leave some unchecked, and cannot know that the user's is not among them. If it checks all, there is no brake. A client certificate is not braked.

A crowd with one old password could be spared, by not counting a wrong password that was just tried. We did not build that: it works only for PLAIN and HTTP, since no two SCRAM proofs are alike.
