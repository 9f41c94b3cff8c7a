about: Many small producers, so that a request holds about one event. The target is ack p99 within 1.25 R.
rate: 60000
producers: 4000
linger: 0s
