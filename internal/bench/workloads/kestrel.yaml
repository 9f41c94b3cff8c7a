about: Kestrel at full size, from many machines (docs/scaling.md). The target is ack p99 within 1.4 R.
rate: 600000
producers: 40000
light: {producers: 39800, per_connection: 4}
linger: 0s
groups: 12
members: 48
warmup: 60s
duration: 10m
topic_config: {retention.ms: 900000}
cluster: {nodes: 48}
