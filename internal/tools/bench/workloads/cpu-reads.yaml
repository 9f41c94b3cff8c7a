about: So many live groups that reads are most of the work. The target is 1 core-second per GB delivered.
rate: 40000
producers: 4
linger: 25ms
duration: 20s
groups: 24
members: 1
cluster: {nodes: 2}
