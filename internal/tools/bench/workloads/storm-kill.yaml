about: The storm, with the busiest node killed in the middle. Targets are no failed append, and the 2 s bound.
rate: 60000
warmup: 90s
quiet: 60s
duration: 40s
topic_config: {retention.ms: 3600000}
late_groups: [0s, 4s, 8s]
stock_clients: false # its target is for short timeouts
cluster: {nodes: 3, memory: 1536MiB, throttle: 200, kill_busiest_at: 15s}
