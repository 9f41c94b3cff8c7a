# Simulating transactions

`TestTransactionsAreAtomicThroughFaults` runs the lane's parts, the transactions' tenant, the groups, forwarding, replicas and packs under the simulator's faults.
It has a random stream of its own, so the older seeds give the traces that they gave before. [docs/testing.md](../docs/testing.md) says what it judges.

## The judge knows no protocol

One option was to decode the shards' records, and hold the markers to the outcomes in them. That would share the code's idea of a commit, and so its mistakes.
Instead the judge has only what a client could see: batches and markers as they land, answers to EndTxn, and a group's offsets. Each is evidence of one transaction's
fate, and all of it must agree. A transaction that is refused must have an excuse that the judge knows of. That is what found the second defect below.

## What it found

| defect | how it showed | cure |
|---|---|---|
| A part was refused while its first batch was still in the draft. The append was answered at once, which frees its memory, and the flush then copied from that. | A panic, in 5 of the first 100 runs. A real node might have stored another request's bytes. | Such an answer waits for the draft. |
| On S3 the store's time is that of its last answer. A part that was enlisted just after a pause was dated from before it, and the shard's next owner timed it out early. | A needless abort, in 1 run of 800. | The shard carries the date on by its own clock. |
| Older than transactions: a spill's put was given up and landed all the same. It counted as in doubt until its owner next spilled something, so no sweep took it. | Garbage that stayed, in 1 run of about 20,000. | A round that has nothing to announce settles its spills too. |

Between the second cure and the third, seeds 10,001 to 22,000 all passed (`go test ./test/sim -run Atomic -seeds 48000 -first 10001`). A run takes about 0.4 core-seconds on a busy machine.

## Chance was not enough for TV1

The first version dealt its faults independently. Of 48 mutants, four lived through 400 runs, and eight more fell once or twice. Most were of rules 5 to 9, which each need
three or four things at once: say an abort, a sweep, a takeover, and an old batch that arrives before the next transaction's first. So one run in four is aimed.

- An owner is cut off and replaced just as it hears an outcome or is sent EndTxn, and its successor hears nothing for a while.
- A transaction's writes are held up for about as long as it takes to abort, and the next one dawdles after its sweep.
- Answers to sweeps, and aborts, come late and several times. Some writes do not wait for their Add request, as if a zombie had answered it.

With that, each of 54 mutants fell within the first 100 runs, and 41 of them within 15.

**Wrong guess:** that a late TxnOffsetCommit would show by itself. The next transaction's offset for the same partition hid it, so some transactions now commit another partition's.

## What stands in for real code

Messages between nodes skip package `courier`, and requests skip `deputy`. In place of the deputy's arithmetic, a connection knows what each node's clock showed when
it was made. Forwarded batches use the real arithmetic. A read from packs uses the real index, and not `archive.Reader`. No shard is ever full.
