about: A cold backlog of small batches, four times the node's memory. Targets are 300 MB/s, 600 gets per GB, 1.2 bytes read for one.
rate: 60000
duration: 65s
producers: 500
linger: 0s
topic_config: {retention.ms: 3600000}
groups: 0
late_groups: [65s]
cluster: {nodes: 1, memory: 1GiB}
