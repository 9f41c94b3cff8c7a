about: Twelve groups keep from 10 s to 10 minutes behind. Targets are no stall, and live p99 within 1.2 times quiet.
rate: 20000
warmup: 35s
quiet: 30s
duration: 10m30s
topic_config: {retention.ms: 3600000}
groups: 1
members: 1
lagging_groups: [10s, 20s, 30s, 45s, 1m, 90s, 2m, 3m, 4m, 6m, 8m, 10m]
list_bucket: true
cluster: {nodes: 3, memory: 1536MiB}
