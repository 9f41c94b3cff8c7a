package group

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
)

// maxStoredPartitions stops a damaged record from making an assignor loop for minutes.
const maxStoredPartitions = 1 << 20

func (c *consumer) encode(e *format.Encoder) {
	e.Uint(consumerProtocol)
	format.EncodeList(e, sortedKeys(c.topics), func(e *format.Encoder, name string) {
		topic := c.topics[name]
		e.Text(name)
		e.Uint(uint64(topic.id))
		e.Raw(topic.uuid[:])
		e.Uint(uint64(topic.partitions))
	})
}

func decodeConsumer(d *format.Decoder, g *group) *consumer {
	c := newConsumer(g)
	c.topics = map[string]topicShape{}
	for range d.Len() {
		name := d.Text()
		c.topics[name] = topicShape{format.TopicID(d.Uint31()), decodeUUID(d), int32(d.UintUpTo(maxStoredPartitions))}
	}
	return c
}

func (c *consumer) load(kind recordKind, id string, d *format.Decoder, _ bool) {
	if kind != consumerMemberRecord {
		d.Fail("kind %d in a consumer group", kind)
	}
	member := c.decodeMember(d, id)
	if member.assignor != "" && assignors[member.assignor] == nil {
		d.Fail("unknown assignor %q", member.assignor)
	}
	c.add(member)
}

func (c *consumer) resume() {
	for _, member := range c.members {
		member.expectQuestions(len(member.assigned) + len(member.revoking))
		if c.machine.now < member.storedWait {
			member.outlastsOwner, member.keepsTask, member.giveUpAt = true, true, member.storedWait
			if member.settleAgain(); len(member.revoking) > 0 {
				c.giveBack(member) // an earlier build was telling it of them again
			}
		}
	}
	c.machine.state.Hold(assignmentBytes(c.topics))
	c.wakeAt(c.nextTopicCheck)
}

func (c *consumer) encodeMember(member *consumerMember) []byte {
	e := beginValue()
	e.Text(member.instance)
	e.Text(member.rack)
	encodeClient(e, member.client)
	encodeTimeout(e, member.rebalanceTimeout)
	format.EncodeList(e, member.names, (*format.Encoder).Text)
	e.Text(member.pattern)
	e.Text(member.assignor)
	e.Int(int64(member.epoch))
	encodeEpochAndWait(e, member.previousEpoch, member.storedWait)
	encodeAssignment(e, member.target)
	c.held.encode(e, member.assigned)
	c.held.encode(e, member.revoking)
	if member.screened {
		format.EncodeList(e, member.visible, (*format.Encoder).Text)
	}
	return e.Buf
}

func (c *consumer) decodeMember(d *format.Decoder, id string) *consumerMember {
	member := &consumerMember{
		id: id, instance: d.Text(), rack: d.Text(), client: decodeClient(d), rebalanceTimeout: decodeTimeout(d),
		subscription: subscription{
			names: format.DecodeList(d, (*format.Decoder).Text), pattern: d.Text(), assignor: d.Text(),
		},
		epoch: int32(d.Int()),
	}
	member.previousEpoch, member.storedWait = decodeEpochAndWait(d)
	unmarked := cmp.Or(member.previousEpoch, member.epoch) // the oldest that an earlier build would take commits from
	member.target, member.assigned, member.revoking = decodeAssignment(d), c.held.decode(d, unmarked), c.held.decode(d, unmarked)
	if member.screened = d.More(); member.screened {
		member.visible = format.DecodeList(d, (*format.Decoder).Text)
	}
	return member
}

// Earlier builds refuse a record with more fields, but they read only the low 32 bits of an epoch. So the rest has the end
// of a wait, rounded up to seconds. They rewrite the record without it when they hear the member.
func encodeEpochAndWait(e *format.Encoder, epoch int32, wait time.Duration) {
	e.Int(int64((wait+time.Second-1)/time.Second)<<32 + int64(epoch))
}

func decodeEpochAndWait(d *format.Decoder) (epoch int32, wait time.Duration) {
	both := d.Int()
	epoch = int32(both)
	return epoch, time.Duration((both-int64(epoch))>>32) * time.Second
}

func encodeAssignment(e *format.Encoder, a Assignment) {
	format.EncodeList(e, a.ByTopic(), encodeIndexes)
}

func decodeAssignment(d *format.Decoder) Assignment {
	var partitions []TopicPartition
	for _, topic := range format.DecodeList(d, decodeIndexes) {
		for _, index := range topic.Indexes {
			partitions = append(partitions, TopicPartition{topic.Topic, index})
		}
	}
	return NewAssignment(partitions)
}

// encode writes a member's partitions with their epochs, in a form that earlier builds read by [decodeAssignment].
// Each epoch's partitions follow a mark: a topic with no partitions, whose UUID begins with that epoch.
func (h holdings) encode(e *format.Encoder, a Assignment) {
	byEpoch := map[int32]Assignment{}
	for _, p := range a {
		byEpoch[h[p]] = append(byEpoch[h[p]], p)
	}
	var topics []TopicIndexes
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		var mark TopicIndexes
		binary.BigEndian.PutUint32(mark.Topic[:], uint32(epoch))
		topics = append(append(topics, mark), byEpoch[epoch].ByTopic()...)
	}
	format.EncodeList(e, topics, encodeIndexes)
}

// decode adds a member's partitions. The epoch is for those that an earlier build has written, with no mark.
func (h holdings) decode(d *format.Decoder, epoch int32) Assignment {
	var partitions []TopicPartition
	for _, topic := range format.DecodeList(d, decodeIndexes) {
		if len(topic.Indexes) == 0 {
			epoch = int32(binary.BigEndian.Uint32(topic.Topic[:]))
		}
		for _, index := range topic.Indexes {
			p := TopicPartition{topic.Topic, index}
			h[p], partitions = epoch, append(partitions, p)
		}
	}
	return NewAssignment(partitions)
}

func encodeIndexes(e *format.Encoder, topic TopicIndexes) {
	e.Raw(topic.Topic[:])
	format.EncodeList(e, topic.Indexes, func(e *format.Encoder, index int32) { e.Uint(uint64(index)) })
}

func decodeIndexes(d *format.Decoder) TopicIndexes {
	return TopicIndexes{decodeUUID(d), format.DecodeList(d, (*format.Decoder).Uint31)}
}

func decodeUUID(d *format.Decoder) (uuid [16]byte) {
	copy(uuid[:], d.Raw(len(uuid)))
	return uuid
}
