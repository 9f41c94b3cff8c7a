about: The load quadruples and the busiest node is killed at the peak. The target is 99% acknowledged within 1 s.
rate: 25000
burst: {rate: 100000, at: 3s, for: 14s}
producers: 200
duration: 20s
stock_clients: false # its target is for short timeouts
cluster: {kill_busiest_at: 10s}
