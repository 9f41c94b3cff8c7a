# The bench finds old failed appends with a sketch

**Problem.** In a run from many machines, each group's reads are compared with the acks by a sum for each block of offsets. An append that failed may be in the log, and has no ack.
The merge found those among each share's last 524,288 reads, which at Kestrel's size is 40 s. An older one left its block of 16,384 events unchecked, just where a fault had been.

**Options.**
- *Keep every read.* Exact, but 2.9 GB for ten minutes of Kestrel, all of it brought to one machine, and more for a longer run.
- *Have producers look for their failed appends afterwards.* Each share would read all that was written around each fault, and the cluster must still be up.
- *Smaller blocks.* Every producing share has acks in nearly every block, so the files grow as the blocks shrink, and some events stay unchecked.
- **An invertible Bloom lookup table.** Chosen. Acks go in, one group's reads come out, and the merge lists what is left. It takes 2.4 MB a share however long the run is.

It lists about 80,000 events. Failures at the end of a run, which can be millions, are still found in the recent reads and do not count against that. Events that were read twice or never do.
If the list is whole, a block with more events than its acks and failed appends is now a mismatch. If not, the block is counted as unchecked, as before.
