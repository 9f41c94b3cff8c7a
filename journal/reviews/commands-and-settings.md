# A review of the commands and of topic settings

An independent review used the commands against `driftlog dev`, with three nodes and a store of 30 to 150 ms. The rule was that a command does what was asked, or says that it did not.

## Faults

| what happened | fix |
|---|---|
| `produce` failed on a healthy cluster. With `max.message.bytes=2048` it stored 25,009 lines of 100,000, and left 66,744 in doubt. The client's 30 s ran from when a whole round was queued. | It gives up after 30 s without any answer. A round of 45,000 such lines now succeeds, in 54 s. The message no longer has the client's last error, and points to `status`. |
| `consume -e` printed offsets 0 to 17 and then 39, in silence, when a trim overtook it. | It compares its next offset with the start in each fetch, or with one that it looks up if the partition is empty. Gaps alone would not do, since compaction leaves them too. |
| `produce` exited with 0 and no account if it was signalled while its pipe was silent. | That counts as the end of the input only at a terminal. |
| Malformed or cut UTF-16 was stored as U+FFFD, and little-endian UTF-32 was taken for UTF-16. | `textio` fails there, after the text before it. |
| A byte order mark hid the first profile of an AWS file, so requests to an endpoint went unsigned. | With no credentials and such a file, opening the store fails and names the file. The SDK reads only files, and a decoded copy would put secrets on disk. A machine's own role is still used if there is one. |
| A line near 16 MiB was blamed on a `max.message.bytes` of 20 MB. A commit in a full cluster got "the committing offset data size is not valid". | Both messages name the real limit. |

## What held

- `produce`'s account matched the log, with no duplicate and no disorder, after Ctrl-C, after two of three nodes were killed, with the store frozen, and when `max.message.bytes` was lowered during a run.
  With eight partitions, the account of the outage was exact but 475 KB long.
- The longest line that fits a limit of 4,096 is stored, and one byte more is refused.
- `consume -g` says that there is no room when 114 groups have filled a node of 256 MiB. That takes 22 s and depends on how names fall into shards, so only the unit test is kept.
- `consume` fails if its topic is deleted and made again. `status` exits with 1 while the store is frozen.
- Every flag of 7108f58 still exists. Each build's `status` works on a mixed cluster. 7108f58 always names its versions, so the fallback for release 0.1 is gone.
- A node of 7108f58 read a catalog with the new settings and 18 odd values, and its changes to three settings kept the new ones.
  Setting `message.format.version` itself through that node drops them. The new build cannot prevent that, and `docs/compatibility.md` says so.

The fixes for the lag series, the zstd window, a commit's metadata and the guard of `trim` were only read. The removal of a member was not reviewed.

## Speed

Two million lines, in seconds, on a heavily loaded machine:

| lines | partitions | 7108f58 | rounds of 16 MiB | rounds of 32 MiB |
|---|---|---|---|---|
| 12 bytes | 1 | 5.5 | 4.5 | |
| 12 bytes | 8 | 6.5 | 4.7 | |
| 100 bytes | 8 | 7.1 | 6.8 | |
| 100 bytes | 1 | 7.1 to 7.4 | 7.9 to 9.8 | 7.5 to 9.9 |

Only long lines to one partition are slower, probably because its pipeline drains after each round. Larger rounds gain no more than the noise, and take 340 MiB against 190, so they were dropped.
Rounds that overlap could store lines after a refused one.

## Edits to tests

| edit | verdict |
|---|---|
| The padding in `test/sim/bounds.go` and `catalog/bounds_test.go` | As strict. Name and value have the same bytes together from a padding of 32 up. Smaller paddings grow by up to 31 bytes, and are expected to be accepted. |
| `test/e2e/memory_test.go` | As strict: 31 more bytes for each topic. |
| Purity | `bufio`, `crc64`, `kerr` and the compressors are sound. `maphash` in `kafka/compat/produce_runs.go` is a small hole: its random seed decides which streams share one of 8,192 slots, so a simulated run could rarely differ between processes. That is left. |
| "history: do not read across a turn of retention" | Looser. Its wait added 0.9 s to the deadlines for cleaning and for expiry, and allowed 60 s. The wait now lies within the original minute. |
| "api: weigh a setting by what it takes" | Sound by reckoning: two arrays of about 80 bytes a setting, and its encoding, fit in 336 bytes, which DescribeConfigs doubles. |
| "api: share the default settings among the topics of one answer" | Sound. The list is cloned and the synonyms are clipped before any change. |
