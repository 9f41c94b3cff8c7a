# What Azure and Google lacked after the join

**A cut get passed for the object.** One line of work had `rangeHeader` ask even for a whole object as a range, so that the answer states its length twice. The other had moved the function to package `remote`, and the move won.
All three clouds now ask so. `TestOnNoCloudIsAGetThatAProxyCutsTakenForTheObject` shows it for each. No release had this fault on S3.

**Azure's 500 OperationTimedOut was no throttling.** Azure documents it beside 503 ServerBusy for an account that is over its limits, and a node kept its pace. It now eases off for both.

**Read against S3's other checks,** the two needed no change:

| S3 | Azure | Google |
|---|---|---|
| A put that is answered like an empty file is read back. | Only a 201 counts, which no file is served with. | Only a document of the kind `storage#object` counts. |
| A body is held against its `Content-Range`. | `remote.ReadObject` does so. | The same. |
| The store's `Date` is doubted. | The transport is shared. | The same. |
| A URL takes no `?`, `#` or user. | The same check. | The same check. |

A proxy that answers a put with a bare 201 and an ETag of its own would still be believed on Azure.
