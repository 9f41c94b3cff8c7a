about: One-event requests and no live readers. The target is 35,000 events per core-second.
rate: 60000
producers: 4000
linger: 0s
duration: 20s
groups: 0
late_groups: [20s] # checks every event once the measuring is over
topic_config: {retention.ms: 600000}
cluster: {nodes: 2}
