# An open connection outlived its CA

**Who found it.** An independent test of logins and certificates.

**How it showed.** A connection still read new events 40 s after its CA had been taken out of `--tls-client-ca`, and 34 s after its intermediate had expired.

**The cause.** A session kept only its own certificate's expiry.

**The fix.** It keeps each verified chain's first expiry, and a digest of its CA's key. It ends when no chain is both valid and trusted. Going by the key lets a CA's certificate be renewed without closing anything.

**The test.** `TestASessionEndsWhenItsCAIsRemovedOrAnyOfItsChainExpires`. It uses the new interface, so only the tester's script was seen to fail on the old code.

**The cost.** A file that is rewritten in place, and is read just as it ends between two certificates, closes the connections of the CAs that it lacks.
