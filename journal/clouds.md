# Azure, Google, and SSE-KMS

Driftlog ran only on S3. Its safety rests on two things that each store says differently: that a key is taken, and that an object is not there.
Only emulators were run. What is said here of the real services is from their libraries' source and from users' reports.

## Libraries

| option | binary | |
|---|---|---|
| Microsoft's `azblob` with `azidentity` | 7 MB more | Measured earlier, on a 42 MB build. |
| Google's `storage` | 47 MB more | The same. |
| **Plain HTTP, with `azidentity` and `oauth2/google` for tokens** | 46.1 to 49.0 MB for both | Chosen. |

A bucket needs five calls. Both storage libraries retry by default, which turns a put that won into a refusal, and neither takes a body in parts. Plain HTTP keeps our own transport,
with its `writev`, held puts and clock. The price is our own Shared Key signature, which Azurite checks, and one multipart batch that both stores share.
Chains of credentials are many and change, so those are the makers'. Only `cmd/driftlog` imports them: `internal/node` depends on 489 packages, where it had 484.
A process starts about 1.5 ms later (`GODEBUG=inittrace=1`). An S3 request runs no new code but a check for an empty key.

`net/http` repeats a request on a stale connection if it takes that for safe. It does not for our puts, and `TestAPutWhoseConnectionIsCutIsNotSentAgain` keeps it so.

## What an answer means

Only the call that asked may say what the store holds: a get that an object is missing, a put-if-absent that a key is taken. The shared mapping of errors can say neither.

| | Azure | Google |
|---|---|---|
| taken | 409 `BlobAlreadyExists`, 412 `ConditionNotMet` | 412 `conditionNotMet` |
| looks like it, and is not | 409 `ContainerBeingDeleted`, 412 `LeaseIdMissing` | 412 `orgPolicyConstraintFailed` |
| missing | 404 `BlobNotFound` | 404 "No such object", or a listing |
| stored | 201 with an ETag and no body | 200 with `"kind": "storage#object"` |

Google has no code that tells a missing object from a missing bucket or a proxy's 404. A download's 404 is a line of text, and fake-gcs-server's is a bare "Not Found".

| option | |
|---|---|
| Take any 404 | A proxy that has lost its route would end a lane early. |
| Take only Google's sentence | The emulator would not work, and a rewording would stop every cluster. |
| Take any 404 from a custom endpoint | That is where proxies are. |
| **Take the sentence, and check any other 404 with a listing** | Chosen. A rewording costs money and time, and no safety. A 416 is checked in the same way. |

One report from 2020 has Google saying "No such object" for a bucket that does not exist. That would look like an emptied bucket, which nodes already detect, and no put would succeed.

Both stores list *from* a key. A page asks for one more and drops it, is refused if it is out of order or undated, and goes on by token only while it has found nothing.
So a server that ignores `startFrom` is slow and still right.

## One write a second for a key

Heartbeats on alert are written five times a second, all nodes write the knock, a fitness probe writes one key many times, and seals, twins and the proof race on purpose.
Such a 429 is now `ErrKeyBusy`. It slows no other request, and a claim that gets it reads the key back at once.

Four nodes in virtual time, a store of 30 to 150 ms, 20 runs each (40 or 60 of the start). Median and worst milliseconds until another node has the lane:

| | no limit | the limit, each heartbeat retried | the limit, a refused heartbeat dropped |
|---|---|---|---|
| the owner is killed | 374 / 480 | | 374 / 480 |
| it is cut from peers and clients | 1,116 / 1,381 | 1,090 / 1,222 | 1,116 / 1,328 |
| the same, 2 to 3 s after another node was killed | 1,146 / 1,406 | 2,602 / 3,174 | 1,614 / 1,978 |
| (four nodes start) | 2,314 / 2,839 | 6,367 / 6,661 | 6,346 / 6,892 |

A retried heartbeat spends its second on old news, so on alert it is now dropped for the next. The plan had been to rotate heartbeats over several keys. That would win back the last half second
of a second failure, for a new format and five gets in place of each one. It was not built.

A probe's puts met the limit 41 times in 49, and each further part costs a second. Once a node has seen `ErrKeyBusy`, each write of a probe gets a key of its own: none then meets it.
Copies of puts are off on `gs://`, because no emulator can show what Google does with them.

**The limit could have hidden an unsafe store.** If it refuses every loser of a race, a store that ignores the condition shows one winner too. So the proof repeats a busy put until the store
has decided it. That is most of the slower start.

## SSE-KMS

Nothing ever compared an ETag, so it does not matter that it is no MD5. Two things did. A KMS refusal is a 400, which the proof would have taken for a store that knows no checksums.
And a store may ignore the header, as the local one does, so the proof requires the answer to confirm it. The key is not in the catalog: the bucket's default
or policy is what binds every writer, and `doctor` tries a put without the key to see.

## Wrong guesses

- Keys left behind on Azurite were put down to slow deletes. It deletes 256 in 0.1 s. It does not decode the query of a request in a batch, so it fails every one that has a shared access signature.
  We send what Microsoft's Go library does, and the test decodes for it.
- The first test of spread probes passed without them: a probe with one put sometimes fits its second. It now counts refusals.

## Not done

Real clouds, managed identity on Azure, Azure's lifecycle rules (only its management API shows them), and `recover` from deleted objects on either store.

## An independent review

It checked three answers that no emulator gives, and that had been written from memory.

| | |
|---|---|
| Amazon's `KMS.` codes | Users report `KMS.NotFoundException` for a put, and 503 `SlowDown` when KMS throttles. Both were handled. |
| Azure's `ResourceType` | Recorded listings of accounts with a hierarchical namespace have it, and another client tells such accounts by it too. |
| Google's 412 for a policy | `orgPolicyConstraintFailed` is documented. But users who make buckets report `conditionNotMet`, with the constraint only in the message. A put that got this would have seemed to meet a taken key for ever, so the message now counts too. |

It also found that a wrong `--store` was repeated in the error, signature and all, that a signature could be sent in plain text, and that Google has a second wording for a busy key.

## What differs on Google

| | |
|---|---|
| A node's start | Takes about 4 s longer, since it tests put-if-absent by racing for keys. |
| An owner that crashes | Is replaced as quickly. |
| An owner that is cut off from peers and clients, but not from the store | Is replaced up to a second later, if it has just written a heartbeat, as it does for seconds after another node's failure. Its last events may then take more than 2 s to become readable. |
| Copies of puts | Are off: `--twins auto` means `late`. Acks come about 30 ms later for that. `--twins always` turns them on. |
| `driftlog_store_requests_total{outcome="key_busy"}` | Counts these refusals. Some are normal at a start and after a failure. |

## Where credentials go

On Azure, a SAS token leaves the machine only over HTTPS. `--store-endpoint` replaces `https://ACCOUNT.blob.core.windows.net`. For an endpoint on this machine, only a service principal or workload identity is tried.

On Google, `--store-endpoint` or `STORAGE_EMULATOR_HOST` replaces `https://storage.googleapis.com`. An endpoint on this machine gets a token only if that file is named.
Any other gets one only over HTTPS.

## What `doctor` says of a key

| verdict | when |
|---|---|
| failed | The key cannot be used to write or to read, or the store takes a put and does not encrypt it. A node refuses to start for the same reasons. |
| warning | A put without the flag would be stored without the key. Or no flag is given, and the bucket's default has no bucket key. |
| ok | Otherwise. It names the key that the store has used. |
