# What a workload gets for each field that it leaves out.
partitions: 512
topic_config:
  retention.ms: 10000 # a store in memory fills fast
warmup: 5s
start: 5s
duration: 30s
stock_clients: true
producers: 64
light: {producers: 0, per_connection: 1, route: map, timeout: 1s, metadata_age: 5m}
transactions: {events: 0, protocol: newest}
linger: 10ms
max_buffered_mib: 2048
event_bytes: 1000
events: payments
keys: 1000000
zipf_exponent: 0.99
groups: 2
members: 2
max_r: 155ms
cluster:
  nodes: 4
  cores: 2
  memory: 2GiB
