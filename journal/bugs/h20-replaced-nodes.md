# H20: some clients never resumed after all nodes were replaced

**How it showed.** All three nodes were replaced at new addresses, behind a load balancer that lived on. kafka-python, aiokafka, and Java with `metadata.recovery.strategy=none`, as before 4.0, had not resumed after two minutes.

**Cause.** They forget their seeds once they have Metadata. They do the same with Kafka, whose brokers keep their names.

**Fix.** Only the operator knows an address that outlives the nodes, so there is a flag for it, `--bootstrap`. Metadata lists it as a broker that leads nothing, and only to those clients ([bootstrap.go](../../internal/kafka/steer/bootstrap.go)).
An independent review tried listing it to all: KafkaJS counted 17 groups for 12, and librdkafka's listing of groups hung.

**Test.** `TestOnlyClientsThatForgetTheirSeedsAreToldOfTheBootstrapAddress`. The trials with real clients were run once more. Where the old addresses refused, those three resumed within 4 s.
Where they were silent, kafka-python took 39 s, and aiokafka with `request_timeout_ms=3000` 41 s.

**What is left.** Without the flag nothing has changed. And no server can shorten a client's wait for a silent address, since no byte reaches a living node meanwhile. That review measured minutes with stock settings,
and no recovery in 400 s for KafkaJS's producer and for Java's without rebootstrap. [failover.md](../earlier-figures/failover.md#when-every-node-is-replaced) has the settings that help.
The promise stands, and `TestFranzGoResumesSoonAfterAllNodesAreReplacedInSilence` is the expected failure, `replaced-in-silence`.

**Cost.** With the flag, those clients see one broker more than there are nodes.
