about: The heavy tail, and 90 MB/s a request. The target is ack p99 under 500 ms.
rate: 150000
producers: 200
duration: 60s
max_r: 0s
stock_clients: false # its target is for short timeouts
cluster: {store_flags: --tail-share 0.01 --tail-delay 500ms..2s --transfer-mbps 90}
