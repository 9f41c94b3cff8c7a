# Showing a producer that is held back

## The problem

A stock Java producer sent 20,000 events a second to 512 partitions, 7% of them with one key. It fell 42 s behind, while `driftlog_ack_seconds` showed 188 ms.
Five requests of 16 KB in 130 ms are 600 events a second for one partition. Its events fill the producer's buffer, and then every partition waits.

A node's log did name such a producer, once, but no partition. It said `batch.size=1000000`, and the manual said 65536.

## What counts as held back

| sign | alone it is also true of |
|---|---|
| The window is full. | Any busy Java producer. Each request carries all that has piled up. |
| The batches are of one size. | A steady producer with a long linger. |
| Their first events are over a second old. | Streams, and any program that gives an event the time of its cause. |

So one partition must show all three for 5 s, with no ack that took a second. The metric's value is that age. It goes by the client's timestamps, so a clock that is ahead hides the first seconds.

The advice is a label of the metric. So the alert, the console and the log have the same words, and a test holds the manual to them. Another takes the advice from the console, and gives it to the real Java producer.

## The advice

Java takes a whole `batch.size` of its buffer for every batch, however little that holds. With the old advice of a megabyte, the default buffer had 32 batches, and 12 partitions need 72.
So the buffer must grow with the batch, and both are now 16 times the default.

## Measured

Java 4.4 through a door to three nodes. The rows of 12 partitions are three runs each on a quiet 32-core machine, and those of 512 are single runs on a busy one.

| | stock | with the advice |
|---|---|---|
| 12 partitions, 50,000 events/s | 8,200 a second | all, with a p99 of 196 to 203 ms |
| 512 partitions, 20,000 events/s, 7% on one key | 12,600 a second, and the metric named that key's partition, 15 s behind | all, with a p99 of 291 ms (`max.request.size` was 16 MB) |

A consumer that commits after each poll read 7,600 of 20,000 events a second. Its commits took 60 ms at the median, so 500 events a poll can do no better than 8,300.
With `max.poll.records=5000` it read them all.
