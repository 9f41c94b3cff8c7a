about: Twelve live groups. Targets are ack p99 within 1.6 R, due-to-read p99 within 1.8 R, and no gets.
rate: 150000
producers: 200
linger: 5ms
groups: 12
cluster: {nodes: 8}
