# `status` called a dead lane healthy

It went by Metadata, which names a reader or a stand-in while a lane has no owner, and one broker for each address. On a bucket that lacked a segment it showed 62 owned partitions and exited with 0.

Probing with an append would write to users' topics. The console has the facts, but `--http` is optional and its address unknown to the command.
So DescribeCluster has a tagged field, sent only on request, with the answering node's view. On that bucket `status` now shows no owned partitions, names the lane and exits with 1.

It costs two seconds in that case, since it waits out planned changes of owner. A node of an earlier release ignores the tag, and the command then warns that it knows less.
