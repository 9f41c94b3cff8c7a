# Review of the epoch by which old franz-go is known

An independent review of [the change](../bugs/l1-false-acks.md#where-its-name-does-not-tell-it) that starts old franz-go at producer epoch 16384, and protects one that hides its release. It found no lost or repeated event, and no hang.

**Real clients, by hand.** Ten producers ran at once, each with a `client.id` of its own and a deadline of 5 s: 1.0.0, 1.6.0, 1.13.6, 1.17.1, 1.18.1 and 1.22.4; 1.18.1, 1.21.7 and 1.22.4 as "unknown"; and 1.22.4 as `v0.0.0-...`.

- Each of three nodes was killed and restarted, puts took 6 s for 14 s, and a node was stopped. Every ack had the right offset, nothing was stored twice, and nothing that failed was stored.
- Beside release 0.1, and then on it alone, batches in epoch 16384 were taken. When that lone node was killed, 1.17.1 and 1.18.1 had false acks. They had those too in a cluster of release 0.1 only, in epoch 0: that is L1 itself.

**From the sources.**

- Every release that we read raises the epoch by itself up to 32766, and then asks for a new id. So it has half as many raises before that, and nothing else changes.
- A transactional id gets its epoch from its coordinator, as before. Its batches are not looked at, so KIP-890's high epochs are no sign.
- Java and librdkafka name themselves, and the batches of Sarama and KafkaJS have a leader epoch of 0. So none gets silence by reaching epoch 16384, or by being given it as a namesake.
- The fault rig and the clients' drivers are ordinary programs, which give their release. The rig's probes do not greet, and are answered as before.

**Found.** A current franz-go whose version is `v0.0.0-...` is now taken for one of the oldest. That is safe, and costs it the hints. The cost is now recorded.

**Changes to tests.**

| change | verdict |
|---|---|
| The restarted node's test is a plain failure | As strict. Its old case is kept in the new expected failure, which excuses the same one pair of codes. |
| Four rows of the table want other answers | As strict. Each is exact, and a current release still has to get plain refusals. |
| Clients of e2e, the apps' rig and the churn test say v1.22.4 | As strict. It is their true release, and they get the answers that they got before. With "unknown" put back, 34 tests of e2e on moves, failures and refusals passed too. |
| Tests in `internal/kafka/api` still say "unknown", and so now get doubt first | As strict. The four expected failures with a real franz-go showed in 100 runs of 100, either way. |
