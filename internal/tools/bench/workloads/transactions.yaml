about: 1,000 producers each commit ten events to several lanes once a second. Targets are commit p50 within 300 ms and p99 within 3 R.
rate: 10000
producers: 1000
partitions: 64
transactions: {events: 10}
zipf_exponent: 0
warmup: 10s
groups: 1
