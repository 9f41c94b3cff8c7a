package wire

import "github.com/twmb/franz-go/pkg/kmsg"

// A Broker is a node as clients know it.
type Broker struct {
	ID   int32
	Host string
	Port int32
	Zone string
}

// A LeaderHint is a partition's CurrentLeader.
// A reply that turns a client away from a partition can name its leader for that client, and list
// the leader's address (KIP-951). The client then goes straight there, with no back-off and no
// Metadata request. It ignores a hint whose leader epoch is not newer than its own.
type LeaderHint struct {
	Known           bool
	ID, LeaderEpoch int32
}

// CurrentLeader ends a partition's part of a reply.
func (e *Encoder) CurrentLeader(tag int, hint LeaderHint) {
	if !hint.Known {
		e.NoTags()
		return
	}
	value := Encoder{Flexible: true}
	value.Int32(hint.ID)
	value.Int32(hint.LeaderEpoch)
	value.NoTags()
	e.onlyTag(tag, value.Buf)
}

// NodeEndpoints ends a reply.
func (e *Encoder) NodeEndpoints(brokers []Broker, withRacks bool) {
	if len(brokers) == 0 {
		e.NoTags()
		return
	}
	value := Encoder{Flexible: true}
	value.Length(len(brokers))
	for _, broker := range brokers {
		value.Int32(broker.ID)
		value.Text(broker.Host)
		value.Int32(broker.Port)
		if !withRacks {
			broker.Zone = ""
		}
		value.NullableText(broker.Zone)
		value.NoTags()
	}
	e.onlyTag(0, value.Buf)
}

// MetadataLayout is the first version that encodes a partition as this one does.
func MetadataLayout(version int16) int16 {
	for _, first := range [...]int16{9, 7, 5} {
		if version >= first {
			return first
		}
	}
	return 0
}

// MetadataPartition writes a partition of a Metadata response.
func (e *Encoder) MetadataPartition(p *kmsg.MetadataResponseTopicPartition, version int16) {
	e.Int16(p.ErrorCode)
	e.Int32(p.Partition)
	e.Int32(p.Leader)
	if version >= 7 {
		e.Int32(p.LeaderEpoch)
	}
	for _, ids := range [...][]int32{p.Replicas, p.ISR} {
		e.Length(len(ids))
		for _, id := range ids {
			e.Int32(id)
		}
	}
	if version >= 5 {
		e.Length(0) // offline replicas
	}
	e.NoTags()
}
