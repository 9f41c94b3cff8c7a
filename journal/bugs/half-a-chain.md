# A certificate file that was cut short was taken up

**Who found it.** An independent test of the operator's tools.

**How it showed.** A renewal wrote 80% of a file. The node then served its leaf without the intermediate, and logged nothing, or refused the clients of the second CA.

**The cause.** Go's `tls.X509KeyPair` and `AppendCertsFromPEM` skip a block that does not decode.

**The fix.** `textio.ReadPEM` refuses a file in which more blocks begin than can be read, for nodes and commands alike. A node logs any change of its chain, and not only of the leaf.

It checks each certificate's length, since an independent review found that one with a line missing still passed. It does not parse them: a system's bundle may have some that Go refuses, and has always worked. A file that ends exactly between two blocks is a whole file with fewer certificates, and is taken.

**The test.** `TestAFileThatIsCutShortAfterItsFirstCertificateIsRefused` failed at every cut before the fix.

**The cost.** A node or command no longer starts with such a file.

## A garbled second certificate

An independent test of that fix doubled a line, swapped two, and joined files that each began with a byte order mark. The node took each file, and its clients could not connect.

`ReadPEM` now drops such marks, and checks each certificate's outline and that nothing follows it. In a chain, each signature is checked whose issuer is in the file.
`TestAChainWhoseSecondCertificateIsGarbledIsRefused` tries every line, and failed at each. `TestCertificatesMayBeginWithAByteOrderMark` has the joined files.

Two lines that are swapped within the signature of a chain's last certificate, or within a CA's key, leave a well-formed certificate. Only its issuer could show that, and a node does not have it.

**A wrong step.** The first version refused a chain that package x509 could not parse. An independent test showed that a node then did not start with a CA that has a negative serial number or a Brainpool key.
Such a certificate is now held only to the outline, which is fuller for that (`TestAChainWithACertificateThatOnlyOtherLibrariesReadIsTaken`).
