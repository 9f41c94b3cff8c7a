# Habits of real stores

An independent review put a proxy with the habits of S3 and its imitators in front of the local store. The figures for "before" are that
review's, at 7108f58. Those for "after" are one run each with the same proxy: three nodes and 500 events/s, on cores that other work shared.

## DNS

S3 closes a connection after about 100 requests, and Go resolves the name at each dial.

| | before | after |
|---|---|---|
| the longest gap in acks, in a minute without DNS | 59 s | 204 ms |
| connections to each of eight addresses | all to the first | 20 to 26 |

| option | verdict |
|---|---|
| Cache for the record's TTL | S3's is 5 s, so that rides out nothing. Go's resolver does not give the TTL either. |
| Refresh in the background, and never wait | The first dial after hours without one would go to an address of hours ago. It also needs a goroutine that someone stops. |
| **Look up at a dial, at most once a second. Wait 50 ms for it, and then use the last answer.** | Chosen. Lookups overlap, so a lost query costs one dial 50 ms, where it cost 5 s. |

"No such host" keeps the old addresses too, since a cluster's name server says that while it restarts. The same dialer serves peers and
the call that a node makes to its own `--advertise` address, which had the same fault.

An address that is silent costs each dial that begins there 250 ms. Remembering such addresses was left out: one request in 100 dials, and its twin leaves after 160 ms.

Spreading has a price. A store that is atomic only within each gateway was safe by accident while every node took the first address. The proof of the store has to cover that.

## Listings and bulk deletes

One attempt followed every continuation token. To the driver, 200 empty pages looked like one request that took 20 s, so it sent twins, each from the start, and gave all of them up after 15 s.
The filter for another cluster's keys had the same loop. A bulk delete with one failed key sent all 1,000 again, and with 2% of keys failing it could never succeed.

All three are one fault: an attempt could not say that it had done part of its work. Now it can, and `store.Call` narrows the request to what is left.
Each page is an attempt of its own, so it is also paced and billed as one. A token that keeps failing is dropped for the last key.

| | before | after |
|---|---|---|
| listings that got past 200 empty pages, in 80 s | none | 8 |
| keys sent for 6,911 deletions, with 2% failing | whole requests again | 7,035 |

A new signature for `Bucket.List`, with a token, would have been plainer than a cursor in place of a key. It had about thirty callers, most of them tests with no use for one.

## Refusals

- Any 503 or 429 is throttling, whatever its code or body. With `ServiceUnavailable` at 60 requests a second, ack p99 went from 4-30 s to 0.9 s.
  The price: a proxy that answers 503 through an outage now slows flushes for a while afterwards, and an impatient request waits its 15 s where ten errors took two.
- 301, 307 and 308 end a start, and name the region or the location. 302 and 303 are still retried, since maintenance pages use them.
- A refusal keeps the store's message, quoted and cut at 600 characters.
- Requests go unsigned only if no source of credentials is set up. A source that fails ends the start.
- Checksums stay on for good once the store has taken one. They are turned off only after refusals in two rounds of the proof, with a put that succeeds without one in between.

## Testing put-if-absent while running

A store may not be atomic at all, or only within each gateway.

Nodes test for both. Each races its own puts when it starts, and another node's before it takes work, and races again after 15 s and then less and less often, down to every ten minutes. A fault that seldom shows can pass a race. It also watches the answers to its real puts.
A node that finds the store unsafe acknowledges nothing more, fails `/readyz`, and writes its evidence to `unsafe/store` in the bucket. Every other node stops when it next reads that key,
which it does every 2 s, and no node starts while it is there. A node that fails its own test at the start bars only later starts with the same `--s3-endpoint`.
Running nodes with that endpoint then repeat the test every 15 s, until one fails it or you remove the record.

One race can miss a store that checks a key only after it has the whole body, if it then writes within a millisecond or so. A store that throttles most requests decides no race, so new nodes wait until it has room.

A node does not wait to race peers that are dead, frozen or of a build from before this test. Nodes of such a build also ignore `unsafe/store`, so stop them yourself.
Nodes that cannot reach each other's peer ports race through the bucket, as soon as each sees the other's heartbeats.

## Names and keys, as built

A node remembers the addresses of the store and of its peers, and keeps using them for as long as lookups fail. So only a node that
is starting needs DNS. Connections are spread over all of a name's addresses, and one that is silent for 250 ms is passed over.
When a name moves, new connections follow it within about a second.

A cluster that was founded by this version ends most of its keys in a dot and 16 hex digits, its *mark*, so that an earlier cluster's late requests cannot touch them. A node's log and `driftlog verify` give whole keys; the errors of other commands leave the mark out.
Such a cluster also has an `s` before the slot in the keys of its segments and checkpoints, and keeps `catalog-checkpoints/` under the name `marked-catalog-checkpoints/`, so that an earlier version's sweeps pass them over.
The mark is in both `cluster` and `catalog/000000000000`, and nodes need only one of them. No earlier version can read such a bucket. `driftlog verify` notes keys that lack the mark, which nodes neither read nor delete.
