about: What eight nodes leave in the bucket. Targets are 20 objects per GB, and 1.1 times the bytes retained.
rate: 100000
duration: 5m
topic_config: {retention.ms: 3600000}
groups: 1
list_bucket: true
cluster: {nodes: 8, cores: 1, memory: 1536MiB}
