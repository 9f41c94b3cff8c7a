# S3: one subject passed for another, and denials were ignored

**How it showed.** `CN=admin,CN=contractors,O=Kestrel` became the super user `CN=admin,O=Kestrel`. Denials of subjects as Kafka and openssl print them, of ranges, and of IPv6 addresses written in full were accepted and did nothing.

**The cause.** The principal was Go's `pkix.Name.String`, which keeps one common name and has its own order. Hosts were compared as text.

**The fix.** A certificate is known by its subject in Kafka's spelling and in openssl's. Hosts are compared as addresses. A new denial that could match nobody is refused.

Renaming alone would have switched off stored denials, and locked out a super user whose certificate came from `openssl req -subj /CN=admin/O=Kestrel`. So the former name still counts:

| the former name | denials | grants and super users |
|---|---|---|
| left a part out | hold | do not |
| only has another order | hold | hold, unless the cluster has `ExactSubjects` |

A cluster that this build secures first has that from the start. In an older one it cannot be told which order a stored name meant, so the operator switches it on.

**The tests.** Those of `internal/auth/identity_test.go`, and `TestExactSubjectsAreReadBackFromTheChainAndFromACheckpoint`.

**The cost.** The catalog has a new hint (tag 9). A checkpoint that an earlier build writes drops it. A deputy sends a certificate's other names after its host, where an owner of an earlier build then matches no ACL by host.
A certificate with two common names loses the rights of the name that it passed for. A stored grant to a range, or to an address in another spelling, now takes effect.

## An older cluster shares rights until its raise

That is `subject-order`. The stored grant `CN=admin,O=Kestrel` may have been meant for a certificate in either order: the bucket is the same in both cases, and so is each certificate's handshake. So a node that lets in the rightful one in both lets in the other too.

| option | why not |
|---|---|
| Migrate each grant to one order | It locks out the rightful certificate wherever the guess is wrong, and leaves the grant to the other. |
| Give the grant to the first certificate that uses it | The wrong one may come first, and would then lock out the right one. |
| Do not start until the operator has chosen | It stops every such cluster's next restart, though few CAs have signed the same parts twice. A checkpoint from 7108f58 also drops the choice, in the middle of an upgrade. |

None of these was built. With format 3 there is a moment at which an operator is present and no old node is left, so `driftlog upgrade` now demands the choice.
It refuses a cluster that takes certificates until it is given `--exact-subjects` or `--exact-subjects=false`. In one that takes none, nobody can be locked out, so it switches exact subjects on.
Until the raise, nodes still warn at their start. `TestNoRaiseLeavesSubjectsSharingRightsUnlessTheOperatorSaysSo` tests the raise. The bug stays listed for the time before it, with its expected failure.
