about: Three groups replay under one throttle. Targets are live p99 within 1.2 times quiet, and 70% of the leftover requests used.
rate: 60000
warmup: 90s
quiet: 60s
duration: 40s
topic_config: {retention.ms: 3600000}
late_groups: [0s, 4s, 8s]
stock_clients: false # its target is for short timeouts
cluster: {nodes: 3, memory: 1536MiB, throttle: 200}
