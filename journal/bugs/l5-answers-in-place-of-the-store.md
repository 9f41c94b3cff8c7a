# L5: any HTTP 200 counted as the store's word

**How it showed.** A proxy in front of the store answered every request itself for eight seconds, with a maintenance page and status 200. Over 100 events were acknowledged and never stored.

**Cause.** The SDK takes any 2xx for success, and a put's answer has no body that it would fail to parse. The same page, as the answer to a get, looked like a damaged object or another node's.
As the answer to a deletion it looked like a deletion.

**Fix.** [`vouchingClient`](../../internal/store/s3/vouch.go) sits under the SDK, and lets a success through only if it has that call's shape. Anything else leaves the outcome unknown, so the request is sent again.

| call | what counts as the store's answer |
|---|---|
| put | An ETag, and no body. An ETag alone would not do: a web server gives one to a page that it serves from a file. |
| get | An ETag or a Last-Modified, and a type that is not HTML, XML or JSON. A 416 must say `InvalidRange`, as a 404 already had to say `NoSuchKey`. |
| deletion | A `DeleteResult`. |
| listing | As before, one that says where it ends. |

A 412 needs no proof, since it only leads to a get. No call is a HEAD.

**Tests.** `TestAProxysOwnAnswerDecidesNothing`, `TestAClaimIsWonOnlyOnceTheStoreIsBack`.

**Cost.** A store that gives puts no ETag cannot be used, and nor can objects whose type has been changed to one of those three. A proxy that forges a store's whole answer is still believed,
as is an empty file served for a put, and a file of another type served for a get.
