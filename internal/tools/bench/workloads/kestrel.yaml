about: Kestrel at full size, from many machines (docs/performance.md). The target is ack p99 within 1.4 R.
rate: 600000
producers: 40000
light: {producers: 39800, per_connection: 1}
linger: 0s
groups: 12
members: 14
watching_share: true
probes: 50
ramp: 60s
warmup: 2m
duration: 10m
max_r: 0s
topic_config: {retention.ms: 3600000}
cluster: {nodes: 78}
