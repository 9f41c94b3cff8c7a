package compat

import "github.com/twmb/franz-go/pkg/kmsg"

// HasOneLeader reports whether the request may be from a client that is told of one node for all its partitions, and for its transactions.
// Those are KafkaJS, and Sarama before 1.41 if it names itself. Some other clients of Kafka 2.0 to 2.3 look like the first.
func (r Request) HasOneLeader() bool {
	greeting := r.greetingVersion()
	kafkaJS, sarama := greeting == -1 || greeting == 2, greeting == 3 && r.oldSarama.Load()
	switch r.Key {
	case kmsg.Metadata:
		return r.LooksLikeKafkaJS() || sarama && r.Version == 7
	case kmsg.Fetch:
		return r.LooksLikeKafkaJS() || sarama && r.Version == 11
	case kmsg.FindCoordinator:
		return kafkaJS && r.Version == 2 || sarama && r.Version == 1
	case kmsg.AddPartitionsToTxn:
		return kafkaJS && r.Version == 1 || sarama && r.Version == 0
	}
	return false
}

// DealsAfresh is true of a Produce that may be from KafkaJS, which runs its partitioner again at each attempt: see journal/bugs/kafkajs-unkeyed-duplicates.md.
func (r Request) DealsAfresh() bool { return r.LooksLikeKafkaJS() }

// isOldSarama is false of one that tells of a later release. The old ones give their application's version, if any.
func isOldSarama(software, version string) bool {
	release, _ := numbersOf(version)
	return sarama.is(software, version) && (release[0] != 1 || release[1] < 41)
}
