about: Three nodes hold 50,000 events/s. Targets are ack p99 under 3 R and the topic made in under 2 s.
rate: 50000
cluster: {nodes: 3}
