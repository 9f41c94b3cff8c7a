about: A few seconds of light load, to see that everything works.
rate: 2000
partitions: 16
producers: 4
warmup: 1s
duration: 4s
cluster: {nodes: 3, cores: 0}
