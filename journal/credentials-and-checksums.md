# Credentials, checksums, and requests that never end

An independent review put a node behind imitations of Amazon's S3 and token service. All our own tests had used fixed keys and the
local store. Figures are from a 32-core machine that others were loading (load average 60 to 100).

## Credentials

The SDK's cache renews once credentials have expired by this machine's clock, on the path of a request. All requests share that one
call, and it has no deadline. The review's test has credentials that last 15 s, and measures the longest time without an ack:

| | before | now |
|---|---|---|
| nothing wrong | 140 ms | 130 ms at most |
| the token service takes 1 s | 1.04 s | 130 ms at most |
| the node's clock is 5 s slow | 6.11 s | 130 ms at most |
| one renewal is never answered | the remaining 187 s | 170 ms |

These options were rejected from reading the SDK, and not built:

- **The cache's `ExpiryWindow`** only moves the stall earlier. Requests still wait for the call.
- **`Invalidate` and `Retrieve` in the background.** The cache strips the caller's deadline, so every retry joins the call that hangs.
  And a role that is assumed from another has a second cache inside, which we cannot reach.
- **One attempt at a time, with a short deadline.** With little time left the deadline must be short, and then a slow service never succeeds.

So each attempt builds the SDK's whole chain anew, attempts overlap as twins do, and a request always takes the credentials that there are.
Renewal starts when less of their life is left, by the store's clock, than has passed. A new chain also finds a key that was rotated in a file.

We expected to write a signer for a wrong clock. The SDK already signs by the date of the last answer, even with its retries off. The fault was
ours: `RequestTimeTooSkewed` counted as a wrong setting, and ended the start before the second request. `TestRequestsAreSignedByTheStoresClock`
fails if that correction is switched off.

## A checksum with each put

Objects carry checksums of their own, so damage was never served. But it was found only by a reader, long after the ack.
`go test ./internal/store/driver -run '^$' -bench Checksum`, three runs over 256 MiB:

| | seconds per GB |
|---|---|
| CRC32C, in parts of 1 KiB | 0.11 to 0.14 |
| MD5, which more stores know | 1.5 to 1.7 |

Each byte is put twice, so MD5 would take three of the four core-seconds that a GB may cost. It is no fallback: a store that does not check a
CRC32C gets a warning. `-bench S3/put -cpu 2`, old and new in turn, medians of five, in core-seconds per GB:

| put | without | with |
|---|---|---|
| 2 MiB in parts of 1 KiB | 0.78 | 0.84 |
| 2 MiB whole | 0.69 | 0.79 |
| 256 MiB in 100,000 parts | 0.33 | 0.42 |

That is about 0.2 core-seconds for each GB appended. Combining the batches' own CRCs could save some of it, and was not tried.

The start's proof finds out what a store does, in the same three round trips. Its puts have the header from the first, or a damaged probe would
make a sound store look inconsistent. The header is dropped only if a put is refused with it and then decided without it, since S3 also
answers 400 for a timeout. One more put has a wrong checksum on purpose. versitygw 1.8.0 refuses that one, as it should. Amazon's S3 was not tried.

## Nothing waits in silence

A node whose missing objects got 403 passed the proof, which read only what it had written, and then retried its first read for ever.
`doctor` had the check, and the node did not. It is now in the proof. The wider fault was that the one layer that retries said nothing, so that
layer now logs and counts any request that is overdue. The age of the oldest request is not enough for an alert, because a caller with a deadline
keeps it young.

## The rules as built

*DriftlogCredentialsNotRenewed.* Credentials that expire, such as a pod's or an instance's role, are renewed in the background from half
of their life on, and no request waits for that. With an hour's credentials this alert leaves you about 25 minutes:
`driftlog_store_credentials_left_seconds` says how many, and the log has the error. If the store refuses a node's credentials, the node
looks for new ones at once, so a key in `~/.aws/credentials` can be rotated without a restart.
A node does not start if its source of credentials fails. It sends unsigned requests only to an `--s3-endpoint`, and only if no source is set up.

Expiry and signatures go by the store's clock, so a machine's own may be hours off. A node that starts with the two over a minute apart cannot tell which is wrong.
It logs a warning, and lets a thing expire only when both clocks agree, which is late by their difference. That ends when the wrong clock is set, or within seconds if other nodes have clocks that bear the store's out.
One of the two clocks must be right: a `file://` store has only the machine's.

*DriftlogStoreClockDoubted.* A node does not believe the store's `Date` if there is none, if it jumps by over a minute, or if it is more than a day
from the machine's clock when the node starts. Appends and reads go on. Retention by time, compaction, and the expiry of commits and
transactional ids stop, and the log has both times. Set the wrong clock right. A `Date` that returns to where it was is believed at once, and
one that has jumped to the machine's own time or along with it, as after a suspend, after an hour. A virtual machine that was stopped for over a minute
doubts until its own clock is set.
