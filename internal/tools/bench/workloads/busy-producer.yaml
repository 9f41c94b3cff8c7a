about: One busy producer, for PRODUCERS=librdkafka or java. With SET=partitions=N, it should have all acknowledged with a p99 under 700 ms.
partitions: 64
rate: 20000
producers: 1
linger: 5ms
groups: 1
members: 1
cluster: {nodes: 3}
