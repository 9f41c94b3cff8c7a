about: What "make scale SCENARIO=linear" offers each cluster, with a rate and partitions to suit its size.
rate: 12000
partitions: 32
producers: 256
light: {producers: 256}
linger: 0s
zipf_exponent: 0
groups: 1
members: 7 # no size is a multiple of it, so that a node's partitions go to several members
duration: 10s
topic_config: {retention.ms: 30000} # under too high a rate, readers are late and not wrong
