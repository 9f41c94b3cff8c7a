# An empty file that a proxy served for a put counted as stored

**Found by** the review of [an earlier fix](l5-answers-in-place-of-the-store.md), which left it open.

**How it showed.** A 200 with an ETag and no body is all that a put's answer needed. A web server gives just that for an empty file, so an event was acknowledged that the store never saw.

**Fix.** Such an answer has `Last-Modified` and no request id of S3's. A put with such an answer counts only once it has been read back.
Requiring the echoed checksum, or refusing the answer, would have stopped every put through a store or gateway that differs in a header.

**Test.** `TestAPutThatIsAnsweredLikeAnEmptyFileCountsOnlyIfItWasStored`.

**Cost.** A store that answers every put so pays a get for each.

**What is left.** A proxy that forges a store's whole answer is believed. So is [a get that is cut and loses its range](reframed-get.md), and an empty file that is served for a get.
