# `produce` dropped sound lines, and blamed the wrong one

The first failure cancelled the context of every record, and so dropped thousands of earlier lines. And a refusal is for a whole batch, so the batch's first line got the blame.

| option | outcome |
|---|---|
| Flush before failing | Keeps the earlier lines, but still blames a sound one. |
| Check each line against the topic's settings | A user who may only write cannot read them, and a long line may fit once compressed. |
| **Send in rounds, and halve a refused round** | Chosen. The cluster judges, whatever its reason. |

The settings, where they can be read, only size the batches. A long line, or the first without a key, goes in a round of its own, so usually nothing after a bad line is stored.
Otherwise other partitions may have taken later lines, and the account lists them. After a refusal the command takes a new producer id, so no sequence is reused.

Rounds do not overlap, which costs throughput. Two million short lines, on a 20-40 ms store and a loaded machine, took 3.0 to 3.7 s before.
They take 4.8 to 5.8 s in rounds of 50,000, and 3.3 to 4.6 s in rounds of 100,000, which is what it uses.

Text is decoded by `textio`, which is x/text's `BOMOverride` over no decoder, so input without a mark is not touched. `BOMOverride` waits for three bytes,
which would hold back a first line of one letter at a terminal, so such a line is passed on at once. Binary input that begins like a mark cannot be told from text, and needs `--binary`.
