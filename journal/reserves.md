# Reserves, and two cures that fed the trouble

## The problem

At a quarter of Kestrel, under its faults, 4% of acks took over a second ([run 11](kestrel-runs.md#run-11)). The worst stretch had a member with 13,000 clients take a lane over. We set out to mend that.
The runs then showed three larger causes. They all had TLS, and the same 360 s of faults. **Each ran once, on other machines,** so the logs are better evidence than the totals.

| run | what was new | cores a node | within 1 s, 2 s | probes over 2 s | the late group |
|---|---|--:|---|--:|---|
| 12 | reserves; crews evened out | 4 | 92.0%, 95.7% | 205 of 17,966 | never caught up |
| 13 | outpaced members shed clients; bodies are declined only for the owner's link; strays leave in 10 s | 4 | 95.3%, 97.7% | 145 of 17,861 | 53 s |
| 14 | a node that was late is no reserve | 8 | 95.7%, 98.3% | 1 of 17,904 | never caught up |
| [the full run](kestrel-runs.md#the-full-run) | fewer large probes | 4 | 96.8%, 98.8% | 268 of 27,003 | 310 s |

In run 12 one store's host took a third of its machine's busy time. From then on the stores were put on machines that passed a short test. In runs 12 and 14 two or three live groups fell behind on the hottest partition
in the ramp, and stayed behind. Some consumers' machines were slow, but we have not proved that to be the cause.

## Who takes a lane over

| option | |
|---|---|
| A member, which then sheds its clients. | It has two nodes' work for 5 to 10 s, and its 8,000 clients then crowd its mates. [Shedding at once](what-a-failure-costs.md#not-done) gained nothing. |
| A member that is kept out of the maps. | It takes a fifth of each crew, all the time. Not built. |
| **One node with no seat for every four lanes** | Chosen. It takes a twentieth. An owner's failure moves no client, and the node that comes back, which has no clients either, is the next reserve. |

A killed or frozen owner mostly made 10,000 to 25,000 acks late in these runs, which is about twice what a member did. The price:

- A reserve has no bodies, so it reads the unpacked segments back: 170 MB in one case.
- Each takeover changes the standbys of three other lanes, twice. A second failure in the next 2 s finds a cold standby, and that takeover took 3 to 4 s.
- **Nothing tests a node that has no work.** In run 13 the node with a link of 7.5 MB/s became the reserve, looked well, and was stuck when a lane came to it. Now a node that has been late in the last two minutes takes a seat instead.
  A reserve whose link narrows later may still cost one bad takeover. And such a node looks like a reserve for an instant as it comes back, which changes standbys for nothing.

## Machines differ

The same load made some machines 40% busy and others 65%. A failure adds a quarter, and a burst of handshakes, so the slow ones were then 2 to 6 s late for 15 s while their mates were on time.
No rule helped: a node whose processors are busy is never judged slow, since bytes say nothing of its work.

Maps could already send some of a node's clients elsewhere, for want of connections. A busy member that is late alone now raises that same level, up to 24 of 64, and it fades as before.
Only the difference between mates counts, so what a whole crew suffers still moves nobody. In run 13 the slowest machines settled at 6,000 requests a second and the fastest at 12,000.

Two smaller changes go with it. A move between crews had to gain 25%, which left equal lanes with five members and three, and now needs 15%. And a member that came back stood half empty for 30 s, since producers
at another member of the right crew were left alone for that long. It is now 10 s. No run isolates either.

## Late members read from the store

A member whose window had shrunk asked for headers only, [to spare a narrow link](overload.md) at its owner. It did so whatever had made it late. After a takeover that is the whole crew, and in run 12 members read
**250 to 670 MB/s from the store** for minutes, with more work for each of them. No owner's link had a queue. A member now does so only once its owner's round trips show one, and goes on until its own window is wide again.

On `overload-stock --role links --times 2` we first saw 93% fall to 36%, and blamed this. Nineteen more runs showed the old build at 45 to 88% and the others at 33 to 96%, mostly by how high each had put its best.
That scenario's nodes are all owners, so it does not test this rule, and **no run has had a crew under a narrow owner since.**

## Probes stalled every lane

With eight cores no machine was full, and yet all lanes stalled for a second or two, again and again. We blamed the store's hosts, as we had in run 12. But a bare put was never slow, and each stall fell in the same 5 s as
**0.5 to 1.2 GB of probes**. A node that is late for two seconds asks its neighbours to show twice its rate. At 300 MB/s that is 225 MB from each of nine nodes, owners among them. Their flushes wait, so their members are late, and ask in turn.
A node that had just come back from a cut set it off most often.

| option | |
|---|---|
| Bound a probe at 64 MiB again. | A node that moves over 90 MB/s could never be slow. |
| Probe in steps, each twice the last. | It takes 1.5 s longer, and the last step does the same harm. Not built. |
| **Ask for a large one only when nothing else is lacking** | Chosen. The node has been late for four windows, and at an even rate. A link that has just narrowed asks a moment later, for a small probe. An owner with three members leaves large probes to them. |

The full run had four times the nodes, and two spans of 5 s with over 200 MB of probes, where run 14 had twenty. `slow-link` recovered in 7 to 8 s before and after, for an owner and for a member, in one run each.

The simulator then found a node that made itself late by probing for others, and was judged slow by their probes. A node is now slow only by a rate that it would have asked about.
