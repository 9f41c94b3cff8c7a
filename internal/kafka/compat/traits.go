package compat

import "github.com/twmb/franz-go/pkg/kmsg"

// Traits tell some clients that do not name their software, by how a connection began and by its first batch without idempotence.
// Only the rows for such batches go by them, and those of [Traits.ForOldFranzGo]. test/clients/order_test.go holds them against the real ones.
type Traits struct {
	// Named says that the client has named its software, so the rest is not needed.
	Named bool

	// first is the connection's first correlation id. greeting is one more than the version of its ApiVersions, or 0.
	begun    bool
	first    int32
	greeting int16
	// counted says that the Produce request's correlation id is a later one.
	counted bool
	produce int16
	blanks  blanks
}

// blanks are what a client puts into the fields of a batch that mean nothing without idempotence.
type blanks struct {
	leaderEpoch   int32
	producerEpoch int16
	sequence      int32
}

// Asked is told of each request.
func (t *Traits) Asked(correlationID int32) {
	if !t.begun {
		t.begun, t.first = true, correlationID
	}
}

// Greeted is told of ApiVersions.
func (t *Traits) Greeted(version int16, software string) {
	t.greeting, t.Named = version+1, software != ""
}

// Produced is told of the first batch.
func (t *Traits) Produced(version int16, correlationID, leaderEpoch int32, producerEpoch int16, sequence int32) {
	t.produce, t.counted, t.blanks = version, correlationID > t.first, blanks{leaderEpoch, producerEpoch, sequence}
}

func (t *Traits) Match() (matched Set) {
	for _, w := range table {
		for _, r := range w.affects {
			if r.client.looks != nil && r.client.looks(t) {
				matched |= w.member
			}
		}
	}
	return matched & ForOrder
}

// Java names itself from 2.4.
func looksLikeJava(t *Traits) bool {
	return t.greeting > 1 && t.counted && t.produce <= 7 && t.blanks == blanks{-1, -1, -1}
}

// Sarama names itself unless it is set up for Kafka before 2.4, as its old releases are by default.
// Its correlation ids go on when it connects to a node again.
func looksLikeSarama(t *Traits) bool {
	return t.greeting == 0 && t.produce <= 7 && t.blanks == blanks{0, -1, 0}
}

func looksLikeKafkaGo(t *Traits) bool {
	return t.greeting == 1 && t.first == 1 && t.counted && t.blanks == blanks{-1, -1, -1}
}

// KafkaJS's correlation ids go on when it connects to a node again.
func looksLikeKafkaJS(t *Traits) bool {
	return MayBeKafkaJS(kmsg.Produce, t.produce, t.greeting-1) && t.blanks.leaderEpoch == 0 && t.blanks.producerEpoch == 0 && t.blanks.sequence == 0
}

// MayBeKafkaJS goes by one request, and by the version of its connection's ApiVersions, which is -1 if there was none. KafkaJS sends
// that only to its seed. It misses no connection of KafkaJS's, and is true of some other clients of Kafka 2.0 to 2.3 too.
// Fetch v8 is for those of 2.0, which have been answered as KafkaJS is when they asked for Metadata.
func MayBeKafkaJS(key kmsg.Key, version, greeting int16) bool {
	return (greeting == -1 || greeting == 2) &&
		(key == kmsg.Metadata && version == 6 || key == kmsg.Produce && version == 7 || key == kmsg.Fetch && (version == 8 || version == 11))
}

const (
	franzGoClientID, librdkafkaClientID = "kgo", "rdkafka"
	// lastOldFranzGoGreeting is the version of ApiVersions that 1.20.7 and 1.21.7 greet with.
	lastOldFranzGoGreeting = 4
)

// hidesRelease is true of the rows of a client that names itself as franz-go, and gives no version.
func (s Set) hidesRelease() bool { return s.Has(unknownFranzGo) }

// MayBeOldestFranzGo is true of franz-go if its ApiVersions, of that version, does not rule out a release that needs [NoRefusals].
func (s Set) MayBeOldestFranzGo(greeting int16) bool {
	return s.Has(NoRefusals) || s.hidesRelease() && greeting <= lastOldFranzGoGreeting
}

// ForOldFranzGo is for an idempotent producer that may be a release which reuses sequences, though its name and version do not say so.
// It goes by the rows that the connection has already, its client.id, and its first batch. oldest says that the client
// has greeted on another connection as [Set.MayBeOldestFranzGo] has it.
//
// Only what has called itself franz-go gets NoRefusals. Any other client might read a reply that leaves a batch out as a success.
func (t *Traits) ForOldFranzGo(has Set, clientID string, leaderEpoch int32, oldest bool) Set {
	greeting, unknown := t.greeting-1, has == 0 || has.hidesRelease()
	switch {
	case t.first != 0 || leaderEpoch != -1 || has.Has(NoRefusals) || greeting >= 0 && !unknown:
		return 0
	case oldest:
		return NoRefusals
	case has.Has(DoubtFirst):
		return 0
	case greeting == 0: // any release falls back to this after two resets, so it tells nothing
		return DoubtFirst
	case greeting <= lastOldFranzGoGreeting && (clientID == franzGoClientID || has.hidesRelease()):
		return NoRefusals
	}
	return DoubtFirst
}
