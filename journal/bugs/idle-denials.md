# A denial was stored that no certificate could match

**Who found it.** An independent test of the operator's tools.

**How it showed.** `driftlog acl deny` exited 0, and the certificate went on writing. Its subject was written with openssl's `subject=` before it, with a quoted value, or correctly but with a keyword such as `jurisdictionC`.

**The cause.** A new denial was checked against a list of known misspellings, and the table of openssl's keywords was short.

**The fix.** A principal with `=` that is no user's name is read as a subject, and written again by the code that names certificates. It is refused unless it comes back the same, all in one of the three spellings.
The table has fifteen more keywords. A subject with a still rarer one is refused in openssl's spelling, and works in Kafka's.

An independent review found that the first fix judged earlier builds' spelling part by part, and so took `CN=till,SERIALNUMBER=1`, which is in an order that they never wrote. That spelling is now written whole.

**The tests.** `TestADenialThatCouldMatchNobodyIsRefused` has twelve more cases that were taken before, and `TestADenialHoldsInEverySpellingOfASubjectNewOrOld` one.

**The cost.** A user whose name has `=` must exist before it can be denied anything. Stored denials are not checked again.

## A set in another order

An independent test of that fix found a denial that was taken, and held nobody, because the parts that `+` joins were in another order than the certificate's.

Refusing it was the first idea. But a set's order follows from its parts' encodings, whose lengths depend on the kind of string, and a name does not say which that is. So some right denials would be refused.
A denial now holds in any order of a set, stored ones too. A grant still needs the exact spelling, so nobody gains a right.

`TestADenialHoldsInEverySpellingOfASubjectNewOrOld` has four more cases, which failed before. The first client with such a subject scans the ACLs once after each change.
