# A node without logins listened anywhere, and only warned

**Found by** an independent review of the defaults.

**How it showed.** The README's command, the image and the chart each gave a cluster in which anyone who could reach a node might read and delete everything.

**Cause.** The check of the listeners wrote a line in the log, and went on.

**Fix.** A node that authenticates nobody refuses a `--listen` or `--http` beyond loopback, unless it has `--allow-open`. The chart does not render without `sasl`, `tls.clientCA` or `allowOpen`.
It passes the last as a variable, which an older image ignores, so that one can be put back. The peer port needs the cluster's key, and so is not checked.

**Tests.** `TestAnOpenNodeListensBeyondLoopbackOnlyIfAllowed`, `TestDeploymentByHelmStartsANodeAndADoor`.

**Cost.** An open cluster needs the variable before it is upgraded.
