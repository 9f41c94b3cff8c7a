# An independent review of the last mends, and of the documents

## Changes to tests

| change | verdict |
|---|---|
| The rig's proxy resets a new connection before it does anything for it | As strict. No check, limit or seed changed, and the cut is now what it was said to be. The answer that got through was the proxy's, and never a node's. |
| In the simulator, an owner that woke after it was replaced vouches for nothing | As strict. No check changed, and it is silent only where a node must be, since such an owner is never confirmed. That a node is silent there rests on a unit test, since the simulator has its own shell. |

## Mends that other reviews had made

- **The replicas' clock that leaps** stands, by reading. It never goes back, and a ping or a look from before a pause vouches for nothing after it. It misses a suspension of a second or less, which is now listed.
- **An owner that stalls for under a second** did vouch after it was replaced. That is fixed. The rest was listed as `stale-for-a-moment`, and has been [fixed since](../bugs/l14-woken-owners-echo.md#an-idle-owner). With the fix, a fault run of twelve short pauses (`--only stutter`, seed 4711) kept every promise.
- **Small nodes** still stayed out if one of the larger ones owned no lane, so that nobody took appends. That is [fixed](../bugs/m2-groups-memory.md#a-node-with-less-memory-than-the-others).
- **The greeters' class and login rule** stand, by reading. No judgement of a node's fitness goes by the class of packs. A certificate is checked before ApiVersions is handled, and with no authentication every client counts as logged in.

## The documents

What `make chaos-secure` fails to try is `secure-run-falls-short`, and the README says how both runs outside CI last failed.
`small-and-cut-off` and `abort-strands-a-batch` each lacked a case that their journal files have, and the changelog lacked some costs.
