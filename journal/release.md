# Release 0.2.0: its files, and the fixture of format 3

## The version

`driftlog version` printed what Go takes from git, so a build from a source archive, an untagged clone or an image had no release number, and the chart said 0.1.0.
A linker flag would reach only builds made by `make`. The number is now a constant, a test holds the chart, the Dockerfile and the changelog to it, and the commit is printed beside it where Go knows that.

## The archives

`scripts/dist` is a short shell script. A release tool would have been a large dependency for four `go build`s and a `tar`.
With an empty cache each platform takes about 240 core-seconds to compile. `-trimpath` lets clones share Go's cache, so the test of an install from git compiles next to nothing.
The tests are part of `make test-deploy`, which needs helm already. Only Linux on amd64 has been run: the other three are compiled, unpacked and identified.
`go install URL@version` cannot work while the module is named `driftlog` and has no public address, so an install from git is a clone and `make install`.

## The fixture

The first fixture of format 3 was written before undelete, protection and quotas. The new one has each field that the format added, in the catalog's slots, in its checkpoint, and in lanes' segments and checkpoints.
`make fixture` refuses to write one that lacks any. That check failed on the first try: every segment with the trash in its placement had been collected, so the writer now deletes a topic late.

- A client can have a topic kept in the trash for a year at most, so the test would have begun to fail a year later. The writer commits that one change through the catalog's own code, with a stay until 2200.
- The open transaction may time out before the test fences it, or not. Either way it gets one marker, so the count of offsets is exact.
- No fixture has a recovery's record, a stand-in for a lost segment, or fragments of a very large root.

## Recovering a cluster of tokens

If the copy of the catalog ended before the raise to version 3, and a later slot, a heartbeat or the operator said that clients used tokens, `recover` refused and pointed to `driftlog upgrade`.
That would have written its slot into the catalog's gap. A better message would have left no way on but to recover with another kind of login.
A cluster that took tokens had been raised, so the new one now begins at version 3, and the report says so before `--yes`.

## The manual, followed as a new user

The sections above are of the tree that was set aside. For release 0.2.0, a model that wrote none of the features followed the pages with the unpacked archive. It is a model-labelled check, of one run each, on a crowded machine.

It ran the tutorial, the audit log, finding events, export with DuckDB, undelete and the recovery drill, quotas, compression, connected clients, TLS and SASL, a door, zones, an upgrade from 5d572859, and an import from another Driftlog.
Sixteen searches in the console, over 60,000 events, gave the expected results, and the same counts as `driftlog consume` in the six that were compared.
The chart's values and Prometheus's file were only rendered and checked. Clouds, OAuth, client certificates, a schema registry, HAProxy and a remote site were left to their own tests.

| what it found | what changed |
|---|---|
| The page on zones offered `,zone=NAME` as the equal of `client.rack`. With three nodes that each owned a lane, 75% of such a reader's bytes crossed zones, and none with `client.rack`. | The step gives consumers `client.rack`. |
| `driftlog produce` blamed a missing key when a topic was locked by an import. | Its hint names both causes. |
| `driftlog upgrade` was refused 3 s after a node of 5d572859 had stopped in good order. | The page says so. |
| Behind a door, `topic describe` shows a virtual broker as a partition's owner. | The page says so. |

**The manual is about 280 KB, where 220 was the aim.** It was 290, and the changelog fell from 32 KB to 15. Of that, 87 KB is generated, and little of the rest is said twice.
[The last deep cut](reviews/check-of-0.2.md#what-cutting-the-manual-had-lost) had lost promises and warnings, so only repetition went this time.

**Are any listed bugs fixed?** The tests that they name showed 91 of them in unit tests and virtual time, and one run of CI named or required 22 more.
Of the other 18, seven are shown only by runs outside CI, and eleven depend on chance. None of those was shown to be fixed, so all stay listed.
