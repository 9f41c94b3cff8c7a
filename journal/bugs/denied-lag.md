# `/metrics` showed the lag of a topic that its reader was denied

**Found by** an independent test of the operator's tools.

**How it showed.** A user with Describe on the cluster and a denial on one topic did not see that topic in the console, but saw its name and lag in `/metrics`.

**Cause.** The series were gathered with no regard to who asked.

**Fix.** A series is left out if an ACL denies the reader Describe on its topic or group. Asking for a grant, as the console does, was rejected: the documents give a scraper only Describe on the cluster,
so an upgrade would have silenced every alert on lag.

**Test.** `TestMetricsLeaveOutTheLagOfWhatTheirReaderIsDenied`.

**Cost.** Two look-ups of ACLs for each series, of which there are 800 at most.
