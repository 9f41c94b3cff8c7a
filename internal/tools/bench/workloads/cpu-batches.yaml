about: Full batches and no live readers. The target is 4 core-seconds per GB appended.
rate: 200000
partitions: 16
producers: 2
linger: 100ms
duration: 20s
groups: 0
late_groups: [20s] # checks every event once the measuring is over
topic_config: {retention.ms: 600000}
cluster: {nodes: 2}
