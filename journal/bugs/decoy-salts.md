# A stranger could tell which users exist

**Who found it.** An independent reading of the documents, which stated it as a limit, and an independent test of restores.

**How it showed.** SCRAM tells anyone a user's salt and iterations. Kafka's tools make salts of digits and letters, and the ones made up for unknown users were random bytes. So were a user's iterations given away, if they were not the first user's.

**The cause.** A decoy copied only the length and iterations of the first credential.

**The fix.** A decoy takes one of the shapes that the cluster's credentials have, picked by a keyed hash of its name. A salt in Kafka's shape is made as Kafka makes it, from 130 bits.
A decoy in our own shape has the salt that it had, so old and new nodes agree in a cluster whose users are all ours.

**The test.** `TestUnknownUsersAreChallengedLikeThoseOfEveryTool` failed before.

**The cost.** The first SCRAM login after a change of users or ACLs scans the credentials. The first credential of a new shape changes some decoys, which a stranger who asks before and after could take for new passwords.

## After the cluster's record is put back

A node that had started while the `cluster` object was lost took the restored key for its peers, and kept the other for its decoys. So two nodes gave an unknown user different salts, and a real one the same.
One function now replaces both. `TestNodesMakeUpTheSameSaltOnceTheClustersRecordIsPutBack` fails without it.
