# Long settings held up the catalog, and took a new node past its memory

**Found by** independent tests of what one user can do to others, and of memory.

**An append to a list was quadratic.** Two APPENDs of 178,000 items each kept a node from deleting their sender for over a minute. `applyChange` compared each old item with each new one,
inside the catalog's only queue. It now looks them up in a set. `TestAppendingOneLongListToAnotherIsQuick` did not end in 70 s before, and takes about a second.

**Slots were large, and read 32 at a time.** A change is stored with all of its topic's settings. Eleven requests that each named a topic with 128 kB of settings 256 times made slots of 32 MB,
and a new node with `--memory 256MiB` took 410 MiB to start. A slot of several changes now ends at 1 MiB. Reading ahead asks for 32 KiB of each slot, and one that is longer is read and folded by itself.
The same start now takes 36 MiB. Refusing a repeated name, as Kafka does, would not have done: separate requests share slots too.
`TestManyLargeChangesAtOnceMakeNoLargeSlot` and `TestANewNodeReadsLargeSlotsOneAtATime` show each half.

**Cost.** Catching up takes one more round trip for each slot of over 32 KiB. A slot that an earlier build has written is still read whole.
