# P1: live groups get events late after an outage of the store

**This bug is open, as `late-delivery`, and no fix was tried.** [Late readers](../late-readers.md) has the causes that involve a silent node. This page is about a case with none.

**How it showed.** In an independent check the store was away for 40 s, and all four nodes, of 256 MiB, were replaced meanwhile. The producers then sent their backlog of 330 MB.
A live Java group of two members got 16% of the run's events over 2 s after their acks, and one after 8.5 s. A franz-go group beside it had 0.03%, and 2.1 s at worst.
Of the check's 12,905 probes none was late, so the nodes could serve those events.

**What we measured.** We ran the outage twice more, with timers in the Java members. Both runs had four shared cores for a load that is sized for sixteen, and were void by the check's own rule.
There 37 and 49% of Java's events were late, franz-go's were about as late, and so were some probes. Neither member rebalanced.

| stretch of the second run | each member read | waiting for the network | outside `poll` |
|---|--:|--:|--:|
| the first 7 s, as its lag grew | 4 to 7 MB/s | 3 to 43% | 39 to 61% |
| the next 4 s, at its greatest lag | 19 to 42 MB/s | 0 to 1% | 53 to 67% |
| once it had caught up | 4 MB/s | about 82% | under 6% |

So at its greatest lag a member always had a reply to work on, and spent most of its time handing events to the rig. No server can shorten that, except by acknowledging no faster than the slowest group reads.
In the first stretch it did wait for nodes, which were short of processors too. We do not know how the time divides on a machine with enough of them.

**Not sorted.** In the same check's runs with frozen nodes, 0.3 and 0.7% of a franz-go group's events were late, by up to 6.7 s. Those runs kept no record of the wire.

**Next:** repeat the outage on sixteen idle cores with the same timers. If members then wait for the network while they lag, see whether their fetches have fallen out of the tail.
