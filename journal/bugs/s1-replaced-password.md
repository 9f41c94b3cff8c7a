# S1: a replaced password still opened the console

**How it showed.** An operator replaced or deleted a user's SCRAM-SHA-512 credential with `kafka-configs.sh`. The old password still opened the console, and logged in with PLAIN.

**The cause.** `driftlog user set` stores two credentials, and a password was let in if it fitted either, even one for a mechanism that no node offered.

**The fix.** A password must fit every credential in force: those of the SCRAM mechanisms on offer, or all if none is. Its session ends when any of them changes.
Dropping the other credential along with the changed one lost: it leaves stored users as they are, and locks out whoever only retires one mechanism.

**The test.** `TestAPasswordThatIsChangedForOneMechanismOpensNothingElse`.

**The cost.** A user who has only a credential of the SCRAM mechanism that is not on offer, or two in force with different passwords, can no longer use PLAIN or HTTP.
With two in force, a right password is hashed twice, once on each node.
