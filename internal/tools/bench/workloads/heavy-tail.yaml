about: One store request in a hundred takes 0.5 to 2 s. The target is ack p99 within 2.5 R of the plain store.
rate: 50000
producers: 200
duration: 60s
stock_clients: false # its target is for short timeouts
cluster: {store_flags: --tail-share 0.01 --tail-delay 500ms..2s}
