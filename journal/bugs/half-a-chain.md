# A certificate file that was cut short was taken up

**Who found it.** An independent test of the operator's tools.

**How it showed.** A renewal wrote 80% of a file. The node then served its leaf without the intermediate, and logged nothing, or refused the clients of the second CA.

**The cause.** Go's `tls.X509KeyPair` and `AppendCertsFromPEM` skip a block that does not decode.

**The fix.** `textio.ReadPEM` refuses a file in which more blocks begin than can be read, for nodes and commands alike. A node logs any change of its chain, and not only of the leaf.

It checks each certificate's length, since an independent review found that one with a line missing still passed. It does not parse them: a system's bundle may have some that Go refuses, and has always worked. A file that ends exactly between two blocks is a whole file with fewer certificates, and is taken.

**The test.** `TestAFileThatIsCutShortAfterItsFirstCertificateIsRefused` failed at every cut before the fix.

**The cost.** A node or command no longer starts with such a file.
