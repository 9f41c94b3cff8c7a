# Setting one's own password could lock one out

**Who found it.** An independent test of the operator's tools.

**How it showed.** With no fault, about one `driftlog user set admin --user admin` in three failed with SASL_AUTHENTICATION_FAILED. The change was stored, and the new password was never printed.

**The cause.** A node drops a connection whose password has been replaced, and did so while that very change was still reaching the other nodes. The client tried again with the old password.
The command printed a password that it had made up only on success, so any lost answer lost the password too.

**The fix.** A connection that changes its own user is kept until a second after the answer. It has no rights meanwhile. The command prints the password, as unconfirmed, unless the change is certain not to have been made.

**The tests.** `TestAUserThatReplacesItsOwnPasswordIsAnsweredBeforeItIsCutOff` got no answer before the fix. `TestAMadeUpPasswordIsShownWheneverItMayHaveBeenSet` is for the command.

**The cost.** None.
