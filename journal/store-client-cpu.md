# What the S3 client costs

A node may spend 4 core-seconds per GB appended, and puts each byte twice: in a segment and in a pack.

`go test ./internal/store/driver -run '^$' -bench S3 -cpu 2`: one request at a time through the Driver and the SDK, over plain
HTTP to the local store in another process. User and kernel time, on a busy machine; medians of five for puts in parts.

| request | by `writev` | through net/http's 32 KiB buffer |
|---|---|---|
| put 256 MiB in 100,000 parts | **0.40** core-s/GB | 0.49 |
| put 2 MiB in 1 KiB parts | **0.70** | 0.70 |
| get 8 MiB | 0.8, in one allocation | |
| put or get 1 KiB | 0.6 to 0.7 ms, 480 allocations | |

So a byte's two puts cost about 1.1 core-seconds per GB. The body goes past the SDK, unsigned and unhashed, since
objects carry their own checksums, and is never joined.

`writev` gains less than we expected: a sixth on packs, and nothing that shows on segments, where the fixed cost of a
request is half of the total. Our first measurement showed no gain at all, because the body was untouched memory, which
is one page and always in the cache. Under TLS the body is copied anyway; that was not measured.

A profile puts over 40% of a small request in the SDK's middleware and its signer, and much of the rest in waking
threads. Building puts and gets by hand might save 0.3 ms each, which at 45 a second is 1.4% of a core. That does not pay
for owning endpoint rules and error parsing, so the SDK stays.
