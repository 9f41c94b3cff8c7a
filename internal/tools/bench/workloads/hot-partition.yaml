about: One partition and twelve groups. Its crew should leave no node with much more than a third of the reads.
partitions: 1
rate: 10000
producers: 20
linger: 5ms
groups: 12
members: 1
warmup: 15s
cluster: {nodes: 6}
