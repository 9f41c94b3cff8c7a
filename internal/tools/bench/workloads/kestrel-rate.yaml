about: 600,000 events/s on one machine. The target is to hold it with ack p99 within 1.7 R.
rate: 600000
linger: 20ms
members: 4
reading_shares: 4
duration: 20s
cluster: {nodes: 8}
