# L7: a deletion or a setting took effect late, with no pause

**How it showed.** A request waited for a slow store, a slow link or memory. Its client gave up and went on through another node, and then it took effect.
A `retention.ms` of 10 s that had failed replaced the 30 days that were set after it.

**The cause.** A request was applied to whatever there was when its turn came. [waking.md](../waking.md) had closed the four cases that an independent review showed. These were left:

| the hole | the fix | the test |
|---|---|---|
| A hang-up counted only from a second after the request was read, however long it had waited to be. | A [barrier](l8-order-on-a-connection.md) ends as soon as its client has gone. A commit's second runs from when its connection's reader was held up. | `TestNoBarrierOutlivesItsCaller`, `TestACommitThatHasWaitedBehindABarrierDoesNotOutliveItsCaller` |
| Only the reader saw a hang-up, and it may be waiting. | The socket is asked too. | `TestAHangUpIsSeenBehindRequestsThatAreNotRead` |
| A client can give up and its connection seem open. | A request is bound to the catalog that it saw (`internal/catalog/intent.go`). After a second it changes nothing that has been made or changed since. | `TestAChangeThatHasWaitedUndoesNoLaterOne` |
| A request's timeout began after its wait for memory. | It includes the wait. | `TestADeletionThatWaitsOutItsTimeoutDeletesNothing` |
| An [independent review](../reviews/ordering.md): the barrier made a new wait, which counted only for the next request in line, and only if it stated a timeout. | Every deletion and setting counts it, with the reader's earlier stalls of over a second. | `TestNoDeletionOrSettingOutwaitsItsTimeoutBehindOtherRequests` |
| [Another](../reviews/chance-failures.md): time spent unread, while connections were short of memory, was not counted. | It counts as such a stall. | `TestARequestThatIsLeftUnreadForMemoryHasWaited` |
| Waits of under a second each were left out, since their sum would grow for ever on a busy connection. | No waits are summed. A reader that is behind notes every 50 ms how many bytes have come, and a request is dated by the last note that lacks it (`internal/kafka/transport/arrivals.go`). | `TestADeletionDoesNotOutwaitItsTimeoutBehindManyBriefRequests`, `TestARequestOnABusyConnectionIsNoYoungerThanItIsAndNotMuchOlder` |
| An owner turned "everything" into an offset after a trip to the store. | It does so before. | `TestADeletionSparesAnEventThatComesWhileItWaitsForTheStore` |
| The right to change the cluster's settings was judged by the node's copy of the ACLs. | The node reads the catalog first, as for a topic. | `TestTheClustersSettingsAreJudgedByTheNewestACLs` |

To compare a setting's values would miss one that was changed and changed back, which is how a topic is purged. So a node remembers which slot last changed each of
the last 8,192 subjects or more. To refuse every request that loses a race would fail tools that work side by side, so the first second is free.
To drop connections whose requests have waited for memory would add reconnections to an overload.

To date a request by when its socket was last empty would refuse every deletion on a connection that is always busy. The kernel's own timestamps are of a buffer's newest packet, and TLS hides where a request begins.

A request that has not reached the node's machine [cannot be dated](../../docs/guarantees.md#after-a-pause): it is the same bytes at the same moment as a new one. While the socket is full the node is the cause,
so it then supposes that the client's machine holds 4 MiB more, which is Linux's most by default.

**The cost.** A tool that sends a change and hangs up without waiting may find it not made. While the store is slow, of two changes to one subject the loser gets
REQUEST_TIMED_OUT. So does a waiting change to any setting, user or ACL when its node catches up from a peer's checkpoint. The memory is under 1 MB.
A change that is sent just as a long stall of its connection ends may be charged for that stall, and have to be sent again. Behind a full socket it may be charged for the time that 4 MiB take to be read.
A reader that is behind makes a few more system calls every 50 ms.
