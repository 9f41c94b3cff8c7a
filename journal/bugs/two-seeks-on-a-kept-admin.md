# Of several seeks that one admin client has in flight, all but the last fail

**Open, with a fix in [a patch](../patches/three-late-finds.patch).** It was found while the last run of CI was under way. b3a6dea9 does not have it. Nothing is lost: the caller gets an error.

**Found by** an independent test of the fixes for held requests, with stock librdkafka and no fault.

**How it showed.** An admin client was open while the members of three groups committed and left. It then moved all three groups back at once, and two calls got COORDINATOR_LOAD_IN_PROGRESS, which librdkafka does not repeat. One call at a time works.

**Cause.** Such a seek is [in doubt](delayed-commit.md), and is taken after a wait unless its connection brings another commit meanwhile. That counted commits for any group.

**Fix.** The patch counts them group by group. Its test in virtual time fails without it, and the script that found the bug passes with it. Run `make docs` after applying it.
