# Fewer lanes, more copies

## The problem

Slots commit in order, so an ack waits for the slowest of the puts in flight. On a store of 30 to 150 ms that made 133 / 178 ms (p50 / p99), where one put takes 90 / 149.
Three rules sent extra puts, each with a trigger of its own: [late twins](twins.md), [pairs](pairs.md) once a straggler had been seen, and [three puts in a hurry](commits.md).
None could tell whether its copies helped. And a lane had 44 puts a second whatever it carried, so more money only ever bought more lanes.

## What was decided

**The bill is counted in shares,** one for each 10 MiB/s up to the old ceiling on lanes, so it is what it was. A lane may spend two. A hurry triples a node's shares.

**One rule chooses the copies** (`internal/log/budget/copies.go`). A node keeps the times of its last 1,024 puts, and one number for what a copy is worth.
That comes from ranks: the quickest of n independent puts is on average slower than 1/(n+1) of all puts. So it needs no shape for the latencies, and correlation and 409s both show as a worth near 0.
From those it works out the acks for one to six copies at its bill. It takes the least sum of p50 and p99, among the numbers whose p99 is no worse than with one, and each copy must gain 8 ms.
A worth of 0 is forgotten after about three minutes, so copies are tried again for some seconds.

Late twins stay. They are the retry of every kind of request, and the rule counts on them. The detector of stragglers is gone, with its two constants.

## The candidates at one bill

`go test ./internal/log/budget -run NeverWorse -v` runs the real meter and budget for ten minutes against each store. Times are from an append's arrival at its owner to its commit, in ms.

| store | a lane a share, one copy | a lane a share, the rule | half the lanes, the rule |
|---|---|---|---|
| uniform, 30-150 ms | 115 / 165 | 115 / 165, 1 copy | **76 / 145**, 3 copies |
| that, and 1% take 0.5-2 s | 118 / 260 | 93 / 170, 2 | **76 / 145**, 3 |
| log-normal, 60 ms and 250 at p99 | 100 / 239 | 72 / 143, 3 | **55 / 115**, 3.3 |
| half of its variance shared for 200 ms | 87 / 279 | 79 / 190, 3 | **63 / 160**, 4.1 |
| all of it shared | 74 / 282 | 76 / 286, 1.1 | 74 / 282, 1.1, at half the bill |
| uniform, and a second copy gets 409 | 115 / 165 | 115 / 165, 1 | 115 / 165, 1, at half the bill |
| 5-15 ms | 21 / 35 | 21 / 35, 1 | 21 / 35, 1, at half the bill |

The 4 ms in the fifth row are the price of trying again. An earlier model had 66 / 126 for a quarter of the lanes, which would double once more what one failure stops.
It had 74 / 134 for half the lanes with three predecessors carried in each put. We did not build that: it gains 11 ms at p99 over copies, loses acknowledged events under today's four rules, and needs a new format.

## Which clusters halve their lanes

The first version halved them everywhere below 80 MiB/s a lane. `TestOverloadedOwnersGetMoreLanes` failed, and was right: an overrun owner that commits less than that would never be relieved, since lateness is no input.
So each node states what it *carries*, and the cluster goes by the least. A node with under two cores states nothing.

At first that was 20 MiB/s a core, since two overrun cores have been seen to commit only 60. But then `fan-out` on nodes of two cores split its lanes in its first seconds, and ack p99 at the start went from 269 to 753 ms.
Those owners had been using 0.7 of a core. What a core carries differs threefold with the size of requests, so no constant is both safe and of use.
Now a node begins at 50 MiB/s a core, and lowers that to half of any load that strains it for two seconds (`placement/capacity.go`). So lateness is an input after all, but it can only bring back the lanes that there used to be.

That also mended a fault that we had missed. A node of an earlier release plans for a lane a share, and would have split what the new ones merged, for as long as a cluster was mixed. It states nothing either, so until the last has gone all plan as it does.

Large clusters keep a lane for six nodes. Their owners already send each byte seven times.

## Real nodes

An outside rig's `checkout`: 2,000 producers, 30,000 events/s, twelve groups, and four nodes of two cores, on a separate 32-core machine. Three runs of each, in turn. The second row also has that day's work on delivering acks.

| | ack p50 | ack p99 | events a core-second | puts a second | bytes put |
|---|---|---|---|--:|---|
| four lanes, one copy | 133, 130, 129 | 183, 173, 173 | 12,300, 13,100, 13,500 | 182 | 2 times the events, with packs |
| two lanes, three copies | **95, 95, 94** | 173, 173, 168 | 12,600, 11,600, 12,400 | 177 | 4 times |

This change alone, in one earlier pair of runs, took 131 / 183 to 99 / 170, and **13,000 events a core-second to 11,200**. Half of the appends are now forwarded, and each segment is fed to a member.
That is 0.4 of a core, or $11 a month beside $2,300 for the puts. The copies share one checksum. They need no more signatures, since the requests are as many as before.

**The target of 100 / 160 is met at the median and missed at p99.** The model's gain of 20 ms at p99 came to about 5. Real acks are 19 ms above the model at the median and 27 at p99, where with four lanes it was 15 and 8. We have not found out why.

`fan-out` went from 172 / 221 to 142 / 223 and 143 / 228, with the same work for a core, and from 170 / 207 to 141 / 208 with four groups. Half of its runs were void, on both sides, because the bench itself was late. A model of its client, with five requests in flight, gives 129 / 183 at best.
No other [spacing of acks](ack-spacing.md) does better at both: with none it is 110 / 203, and with a gap of one round trip over the window 124 / 188. So 125 / 185 is out of reach at this bill.

`kestrel-rate` gains nothing. Its load needs a lane a node, and one share buys no copies on the uniform store. A new cluster now has to split once to get there.

Later runs [took that cost apart](fewer-wakings.md#a-wrong-guess-it-was-not-the-copies): it is the halved lanes, and hardly the copies.

## What an owner's failure costs

We feared that twice the load on each owner would raise p99 while nodes fail. `checkout-churn` through doors has six nodes, of which one is killed, one frozen, one stopped and one cut off in 70 s. Both rows are one build.

| | ack p50 / p99 / p99.9 | longest gap in acks | puts a second | gets | events a core-second |
|---|---|--:|--:|--:|---|
| a lane a node, one run | 129 / 392 / 1,080 | 1,296 ms | 252 | 235 | 10,400 |
| three lanes, two runs | **97 / 268 / 763** and 99 / 275 / 763 | 600, 611 | 250 | 77, 89 | 10,100, 9,200 |

It fell. Probably that is because a standby is now a member that has the lane in memory and none of its own, but we did not measure the cause. Four faults are few, and the rig picks a partition's leader, who need not be its owner.

## Other stores

Two real nodes with 7,000 events/s, on crowded cores, one run each of `--twins late` and `auto`. With `--in-step-share 1` acks took 152 / 283 and 150 / 256 ms, and with `--overlap-conflict-share 1` 149 / 242 and 144 / 250.
In both the node had stopped sending copies before the 4 s of warm-up were over, and made 45 puts a second, where two lanes would make 88.

On the log-normal store the same pair took 155 / 344 and 84 / 369 ms on those cores, and 103 / 242 and **67 / 127** on cores of their own. With `late` the lane leaves its second share unspent.

## Transactions

A commit is three writes in a row, so it gains wherever copies do. `transactions` is too light for two shares a lane: its commit took 446 and then 407 ms at the median, at half the puts, in one run each on a crowded host.
A hurry for every transaction would triple the bill of producers that commit only once a second, and [option C](bugs/early-end-txn.md) weakens a promise. We built neither.

## A takeover

Its seals, listings and open record come one after another, and cost next to nothing, so each leaves with two twins, as does a seal's read-back. A new owner has measured no puts, so it begins with the copies that make no flush rarer.

Writing that showed an old fault. A node's first flush was charged for every heartbeat since its start, so a new owner's next flushes waited 100 ms each. The time that has passed now pays for those.

## Not known

All of this is on local stores. Whether puts to one key on S3 are independent is not measured, which is why the node measures it.
One kind of store fools that measure: it makes copies queue behind the first, and then answers 412. They look like independent slow puts. The cost is the rarer flushes, about 6 ms at the median with two shares, and `--twins late` ends it.
