# Nodes accepted stores whose put-if-absent is not atomic

An independent review found two such stores on which a cluster ran and acknowledged offsets twice. SeaweedFS 4.09 behind 20 ms of jitter passed 11 starts of 100, and a supervisor
restarts a node until it passes. Gateways that each have their own lock passed every start, and `doctor`. The proof was five races of three puts, once, through one address.

## Through one address

| option | result |
|---|---|
| More races of whole puts | Not tried. Dials and handshakes spread the puts out, so it stays a matter of luck. |
| Hold one put's last byte while another completes | Certain against a store that checks before it reads the body. Blind behind a proxy that buffers bodies, since the held put has not reached the store. |
| That, and eight held puts a key that are let go together (chosen) | SeaweedFS 4.09 was refused in 100 starts of 100, and in 100 of 100 behind the buffering proxy with jitter. Each start had a prefix of its own, so no record helped. |

No client can hold a put inside a store that checks after it has the body. There the test is likely and not certain, so a quick store gets up to six rounds, and a refusal is recorded in the bucket.
A pass needs four puts that were refused beside a known winner. Errors count for nothing.

MinIO (over HTTP and HTTPS), Ceph's RGW and SeaweedFS 4.18 each passed 20 starts of 20, and carried a load on three nodes. versitygw passes its tests. Amazon's S3 was not tried.

A wrong guess: that 500 ms was enough for the losers of a race. SeaweedFS 4.18 took far longer to refuse them, about a second each, so they now get 1.2 s.
`doctor`'s 50 races of eight ran out of time there and called that a failure, so it now starts races for ten seconds only.

## Between nodes

The review's gateways read the body, look for the key and then put it. A put that is held while the other node's completes passes on them. The two must end together.

| option | result |
|---|---|
| Let go at an agreed time | Not built: it needs clocks that agree within a put's duration. |
| Let go on a message | Not built: it is late by the network's delay, and by a whole round trip if the message goes through the store. |
| Both hold twelve puts, and let them go in opposite orders (chosen) | They meet somewhere, whatever the skew, and the outcomes show whether they did. The same code runs over a connection and over objects in the bucket. |

The first version used the same step in every round. With gateways before a store of no latency, on a loaded machine, it admitted 1 node of 20. Later rounds now take shorter steps, and it admitted none of 100.

Sharing a lock is transitive, so a joining node races one node that has been admitted. Nodes that start together form a tree, and each waits for its parent: two new nodes that
raced only each other would prove nothing about the rest. After that each node races its neighbour on the ring of ids, once and then every ten minutes. A hundred nodes that started together ran about 200 races.

Nodes that found a cluster at the same instant through such gateways can each win its record, and then cannot even greet each other. So a founder waits for a race through the store with
the nodes that it cannot reach, and every node reads the record again as it begins to serve. In twelve such starts of three nodes, no two were ever ready together.

A node that reaches no peer otherwise does not wait for them, or recovery from the loss of all nodes would. If one then shows life in the store, the node races it there before it takes a lane.
A peer that is frozen, of an older build, or unable to put is excused, and another is tried. A node whose own puts fail is not excused.

## A short window behind much jitter

After the review we tried gateways that buffer the body, wait for a random time, and then check and write in under a millisecond. Two nodes were started, each on its own gateway.

| jitter | second nodes admitted, with 12 keys in the later rounds | with 36 (chosen) |
|---|--:|--:|
| 20 ms | 2 of 350 | 0 of 350 |
| 60 ms | 95 of 200 | 58 of 200 |

A pair of puts overlaps with a chance of about twice the window over the jitter, and holding cannot raise that. More puts to one key do no better than as many pairs.
At 60 ms, a miss of one in 10,000 would take some hundreds of pairs. From outside, that store looks like a sound one of 30 to 150 ms, so every start would pay:
seconds of waiting, and with nodes that fail every three minutes, about half as many puts again as the lanes make. That was not built.

Instead a pass now lasts 15 s at first, and twice as long each time, up to ten minutes. That delays no start, and adds five races in a pair's first ten minutes.
By arithmetic, the 29% above falls to 0.2% within four minutes. What is left is the known issue `seldom-unsafe-store`.

## While running

Two 200s for one put are rightly given if the key was deleted in between, as when a late twin lands on a collected slot. So they count only for keys that are never deleted, and for
slots that no checkpoint has passed, and only while the bucket is still this cluster's. Reading back every won slot would cost a get each. An owner that loses its lane reads
two open records instead: its own, and its successor's, whose closing seal must not be in a slot that it has committed.

Proof stops the whole cluster, by a record that `doctor --mended` removes. A failure at the start bars only that endpoint: one node with a wrong proxy should not stop nodes that have a sound path.

## What it costs

Seconds until ready, as the median of five, in turn with the build before, on a store of 30 to 150 ms and a loaded machine:

| | before | after |
|---|---|---|
| the first node | 1.44 | 1.49 |
| a node that joins | 1.09 | 1.34 |
| six nodes that replace all | 1.57 | 1.74 |

A start makes 28 to 150 more puts, and a race between two nodes 24 to 190. Each node makes one more get a second, about $1 a month, for the record and for invitations.
A node that is killed during a race can leave a few objects of 8 KiB under `probe/`.

## A fault that seldom shows

`doctor` passed a store that lets one put in a thousand through. It now goes on until 3,000 held puts have been refused, or for 5 s: `TestAStoreThatLetsOnePutInAThousandThroughFails`. That costs a run under two cents.

No such test can close `seldom-unsafe-store`. A start makes some number of races, and a store whose first slip comes after them has answered just as a sound one does. To refuse it is to refuse both.
A long race once for each endpoint, recorded in the bucket, was considered and not built: gateways behind one name, or each on its node's own `localhost`, have the same endpoint, so one pass would excuse them all.
Nor does `doctor` race the running nodes. A faulty gateway of its own would then stop a sound cluster.
