# The fixes between 5d572859 and release 0.2.0

[The changelog](../CHANGELOG.md) says what could happen, and when. Here is what each fix costs, or changes for a client.

## Fixes that concerned data

| what could happen | when | what to do |
|---|---|---|
| A `read_committed` consumer got aborted events. The stored data was right. | It went back within 5 s in a compacted topic, by a seek or a rebalance, and the partition had over 32 aborts. | Check what such consumers have processed. |
| franz-go 1.19 or 1.20 had events acknowledged that no transaction committed. | Its `MaxVersions` was below Kafka 4.0, and nodes had not recognised that. | Check the output of such producers. As on Kafka, their batches now get INVALID_TXN_STATE, once the coordinator and the partition's owner are new nodes. By the same rule, aiokafka can send offsets for only one group in a transaction. |
| The first events of a transaction were committed with the one before. | franz-go 1.20.7 gave up on a commit, and began its next transaction. | Check the output of such producers. [A window of two network hops](../docs/known-issues.md#next-batch-committed) is left, as on Kafka. |
| librdkafka was told that a partition was empty. The stored data was right. | Two threads of one client called `query_watermark_offsets` during a fault. | Check the state of applications that started then. The call can now fail for a second after the fault. [Some cases](../docs/known-issues.md#empty-watermarks) are left. |
| aiokafka committed the events of a transaction that it had aborted. | An ACL had denied that transaction its second group. | Check the output of producers that logged that denial. A user who may write with a transactional id can now find any group's coordinator. |
| A commit was replaced by an earlier one. | The network had held the earlier one, and its connection still looked open. | Nothing. A client that returns to an older connection, or seeks back after a quiet spell, may now get one COORDINATOR_LOAD_IN_PROGRESS. [Some cases](../docs/known-issues.md#delayed-commit) are left. |
| A Sarama group skipped the new events of a transactional topic. | An aborted event followed its commit, and both had been deleted. | Check such groups' output. A reader that has missed only aborted events and markers is no longer out of range, at either isolation level. |
| A librdkafka consumer that uses `assign()` skipped events of a transactional topic. | It was closed after its coordinator had changed, or while another node passed its requests on. | Check such groups' output. [Some cases](../docs/known-issues.md#close-skips) are left. |
| A consumer skipped the first events of a topic that was made again. The stored data was right. | The catalog had had 100,000 changes, and its `auto.offset.reset` was `latest`. | Nothing. It now resumes at the new topic's start. |
| A producer without idempotence stored events twice. | Its machine's network failed for a moment, and a client behind the same NAT had the same `client.id`. | Nothing. A node that is cut off from clients now leaves Metadata [more slowly](../docs/failover.md#a-node-that-only-clients-cannot-reach) unless one is an idempotent producer. |
| A retry was called out of order, so an application could store it again. | Its original was written in format 1, and had been deleted. | Nothing. It now gets REQUEST_TIMED_OUT. |
| A KIP-848 group gave one partition to two members. | One of them dropped its topic during an assignment, and did not poll for 8 s. | Nothing. With no fault, such a member is now waited for, as on Kafka. |
| A copy of a running cluster had half of a transaction, and `verify` passed. | Nodes failed as that transaction committed. | Check copies with the new `driftlog verify --copy`. Nodes [still cannot tell](../docs/known-issues.md#live-copy). |

## Stalls and wrong answers

- A busy idempotent librdkafka producer [no longer collapses](../docs/clients.md) on 24 to 128 partitions. That takes release 2.10, or 2.8 behind a door.
- A lone Kafka Connect worker could run no task for five minutes, after the node that passed its heartbeats on had been frozen.
- A transactional franz-go producer could stall for minutes, if a node died soon after its coordinator had been restarted or frozen.
- A transactional librdkafka producer from 2.10 on, and so Quix Streams, could hang in `send_offsets_to_transaction` after a node failed. Nodes now wake it for as long as it is stuck.
- A librdkafka consumer could back off for seconds from a node that had been killed and was back. Its Metadata is now held for 150 ms on a connection that fetches.
- A classic franz-go member gave up its join with an error, if its coordinator changed in a rebalance that had waited a session for a dead member.
- Under LogAppendTime, the retry of a batch that DeleteRecords had cut in two got no time.
- `driftlog_takeovers_total` counted the takeover from a killed owner under `role="take"`. It is now under `watch`, as documented.
