# Three hundred nodes

## The problem

The membership design was meant to cost a node the same at any size: a few links, and a flood only
when something changes. Up to 30 nodes it did. Then we started 300, on twelve machines with 56 cores
in all, gave them 5,120 partitions and 600 events a second, and they never settled: each node sent its
peers 1 to 2 MB/s, rising to 5.6, and acks took 18 s. Every cause was a loop that fed itself.

## What it was

**The guess: planning on every statement.** A plan is O(nodes), and so is the number of statements.
Beyond 32 members a node now plans once a tick. That was in place before the run above, and did not
save it. In a profile of the storm, planning was a quarter of a node's CPU.

**Everyone dialled whoever was lost.** The give-away was 9,569 sockets for 25 nodes: a full mesh. A
node that stalled for 400 ms was dialled by 299 others, came back to 299 TLS handshakes, and stalled
again. Each new link also costs a copy of everything that both ends know. Now a stranger is tried by
about six nodes in each half second, whatever the size.

**Digests that never agreed.** Two neighbours that disagree for a second send each other everything.
Among 300 nodes some statement is nearly always on its way, so every link could send all 300 every
second. A *lost* statement is different: it leaves the difference between the digests unchanged. That
is still repaired after a second, and a difference that keeps changing after one second for every
ten members. News is also passed on once a tick, in one message.

With those, a quiet node sent 1.3 KB/s, as among 30. Then we killed one.

**One crash put all on alert.** Each of 299 nodes wrote five heartbeats and ten empty segments a
second, read the dead one's heartbeat and listed the members. Four small store machines could not
keep up, nodes took the store for gone, and acks fell from 600 a second to 4. The alert exists so that
the other side of a split can see who lives. A member that is cut off *alone* needs that only from its
neighbours, so now only they go on alert. Two lost members that hear each other still alert everyone.

That needs the lone node to leave other lanes alone. It used to make itself heir to all of them, and
would have begun to load every checkpoint in the cluster. Now a node that has lost all of more than seven
watches only the lanes that it stands by for, and rescues the rest after 2 s if it has not yielded.

| 300 nodes | bytes/s to peers | after a SIGKILL |
|---|---|---|
| at first | 1,000,000 to 5,600,000 | never got that far |
| few dial; resync on a steady difference; one message a tick | 1,300 | acks all but stopped, and had not recovered in 45 s |
| and only neighbours on alert | 1,300 | taken over in 0.64 to 0.81 s, five times |

The three changes in the middle row went in together, so we do not know what each is worth alone.
Start-up is still noisy: see [earlier-figures/scaling.md](earlier-figures/scaling.md).

## Three nodes shed to the same one

`make scale SCENARIO=grow` showed all three old nodes sending partitions to one new node, round after
round, which then had to pass them on. The busiest is paired with the idlest, but a node in a move was
left out of the ranking, so the second busiest became the first and chose the same partner. It now keeps its rank.

| 3 nodes to 12 | busiest over mean at 27 s | within 1.3 at | moves |
|---|---|---|---|
| left out while moving | 3.67 | 51 s | 20 |
| keeps its rank | 1.80 | 46 s | 14 |

## The tail gives way

Twenty million producer entries on four nodes are 5 million each, and as many again for the standby:
about 800 MB, where the tail alone had 42% of a 1.8 GB heap. Counting tables, connections and groups
one by one would miss whatever comes next. Instead, after each garbage collection, the tail may have
80% of the heap less all else that is live, down to a sixth of its usual share. With `--memory 2GiB`
the peak was then 1,826 MiB, also with one node of the four killed (`make scale SCENARIO=pairs`). We
did not run it without.
