# The local store must never be what a benchmark measures

The aims were 1.5 GB/s in memory, and a million objects on disk with a quick restart. All figures are from a shared 32-core
machine under other load, with the HTTP client in the same process and on the same four cores as the store.

## Bytes in memory

`go test ./internal/tools/localstore -run xxx -bench Segments -cpu 4 -benchtime 2000x`: 2 MiB puts, 32 in flight, two runs each.
"Growing" keeps every object; "steady" overwrites 1 GiB of them. The variants are one- or two-line edits of `payload.go` or `body.go`.

| variant | growing, MB/s | steady, MB/s | peak resident for 1 GiB held (4000x) |
|---|---|---|---|
| **64 KiB blocks outside the heap, reused** | **2,908 and 2,843** | **5,063 and 4,770** | |
| the same, with `MADV_HUGEPAGE` | 2,770 and 3,635 | 4,910 and 4,894 | 1,069 MiB |
| blocks on Go's heap | 2,564 and 2,529 | 3,759 and 3,981 | 2,247 MiB |
| reused blocks, huge pages, and an MD5 for the ETag as on S3 | 1,226 and 1,179 | 1,652 and 1,593 | |

- MD5 alone misses the aim, so an ETag is a serial number. It has the `-1` suffix of a multipart upload's, which tells clients
  that it is no MD5. Checksums that a client sends are still verified.
- We expected the collector and page faults to be the limit. They are not: the plain heap is fast enough. Blocks stay outside it
  for another reason, that the heap needs twice the memory, and a benchmark at 600 MB/s fills tens of gigabytes.
- Huge pages were a wrong guess: the difference is within the noise, and the call is gone.
- The worst run was the first of the day, which touched 8 GB: 1,731 MB/s growing. Gets ran at 4,057 MB/s, and puts to disk at 1,117.

## A million objects on disk

Three layouts were weighed; only the last was built.

- *Directories that mirror keys.* `a` and `a/b` cannot both exist, and a listing has to walk and sort directories.
- *Files named by hash, with a manifest.* Needs its own log, compaction and recovery, or else a million opens at a restart.
- *The file's name holds the key, size, time and serial number.* A restart is 64 `readdir`s into a B-tree. A file never changes,
  so there is nothing to tear: write, sync, rename, sync the directory, and only then update the index. After a crash the higher
  serial number wins.

`go test ./internal/tools/localstore -run xxx -bench Million -cpu 4`, with a warm page cache:

| restart | heap | gets | listings of 1 key | of 1,000 keys | of 16 common prefixes | synced puts |
|---|---|---|---|---|---|---|
| 1.5 s | 165 MB | 45,600/s | 32,900/s | 885/s | 37,900/s | 4,300/s |

## Buckets that appear on first use

A rig that knows only `--listen`, `--dir` and `--latency` may call CreateBucket or may not, with any name. Refusing unknown buckets
would fail one of the two, so every bucket exists, and `--strict-buckets` is there for testing a node's message about a wrong one.
