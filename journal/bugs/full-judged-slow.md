# A full node in a container was judged slow

**Found by** an independent test of overload, at commit 7108f58.

**How it showed.** Nodes that had filled their containers gave up their lanes as `slow`, and acks fell to 6%.

**Cause.** A node that uses its processors counts as full, and keeps its work. It measured that against GOMAXPROCS, which knows nothing of a pod's request, and is at least two under any quota.

**Fix.** It measures against the least of GOMAXPROCS, its cgroups' quotas and its pod's request. So does the probe by which it comes back. A share under a quarter of a processor counts as a quarter, so a node that is starved still yields.

**Test.** `TestTheShareIsTheLeastThatAnyCgroupAllows`, on made-up cgroup files. The overload [was run again](overload.md) on processes with quotas of a quarter core, also with short timeouts and after the store had hung for 10 s. No node was judged slow, and no lane moved.

**Cost.** A few small files are read each second. A pod with no request counts as full early, and is then slower to yield when it really is ill.
