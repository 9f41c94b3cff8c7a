# M4: fetch sessions that shrank kept their memory

**How it showed.** Connections that each opened a session of 3,000 partitions, and forgot all but one, took a node of 256 MiB past its limit.

**The cause.** A forgotten partition was no longer charged for, but the session's map and array kept their size.

**The fix.** Both are made anew once they are less than half full.

**The test.** `TestAFetchSessionThatShrinksFreesWhatItIsNoLongerChargedFor`.

**The cost.** One copy of what is left, each time that a session halves.
