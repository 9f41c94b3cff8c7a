package wire

import (
	"errors"

	"driftlog/internal/batch"
)

// These are the first versions of Produce that have each feature.
const (
	ProduceZstdVersion     = 7
	produceFlexibleVersion = 9
	ProduceHintsVersion    = 10
	// A client uses ProduceRaisesEpochsVersion only if each of its transactions has an epoch of its own (KIP-890).
	ProduceRaisesEpochsVersion = 12
	produceTopicIDVersion      = 13
)

// MinProduceTopicBytes and minProducePartitionBytes are the least that an entry takes in a request.
const MinProduceTopicBytes, minProducePartitionBytes = 2, 6

// ErrTooManyEntries is for a request that names more than any cluster has.
var ErrTooManyEntries = errors.New("too many topics and partitions")

// A ProduceRequest is all of a Produce request but its partitions, which the caller of Decode keeps.
type ProduceRequest struct {
	// TransactionalID is part of the request's frame.
	TransactionalID []byte
	Acks            int16
	TimeoutMillis   int32
	Topics          []ProduceTopic
	// Surplus is nil unless there are more entries than room.
	Surplus *Surplus
	// lastTopicName outlives the request, since the next one probably has the same.
	lastTopicName string
}

type ProduceTopic struct {
	Ref        TopicRef
	Partitions int // how many of the produce's are this topic's
}

// DecodeOpening reads the fields before the topics. Those that are cut off are zero.
func (r *ProduceRequest) DecodeOpening(d *Decoder, version int16) {
	if version >= 3 {
		r.TransactionalID = d.NullableText()
	}
	r.Acks, r.TimeoutMillis = d.Int16(), d.Int32()
}

// FirstBatchHeader follows [ProduceRequest.DecodeOpening]. It is nil if the request is cut off before its end.
func (d *Decoder) FirstBatchHeader(version int16) batch.Batch {
	d.Length() // of the topics
	d.skipProduceTopic(version)
	d.Length() // of the partitions
	d.Int32()
	d.Length() // of the first batch
	return d.Take(batch.HeaderBytes)
}

func (d *Decoder) skipProduceTopic(version int16) {
	if version >= produceTopicIDVersion {
		d.UUID()
	} else {
		d.Text()
	}
}

// Decode reads up to maxEntries topics and partitions, and leaves the rest as the Surplus, unchecked.
// It tells grow how many partitions each topic has, and then gives them to add.
func (r *ProduceRequest) Decode(body []byte, version int16, maxEntries int, grow func(partitions int), add func(index int32, records []byte)) error {
	d := Decoder{Rest: body, Flexible: version >= produceFlexibleVersion}
	r.DecodeOpening(&d, version)
	byID, room := version >= produceTopicIDVersion, maxEntries
	for topics := d.Count(MinProduceTopicBytes); topics > 0; topics-- {
		topic := ProduceTopic{Ref: d.Topic(byID, r.lastTopicName)}
		partitions := d.Count(minProducePartitionBytes)
		room--
		topic.Partitions = min(partitions, room)
		r.Topics, r.lastTopicName = append(r.Topics, topic), topic.Ref.Name
		grow(topic.Partitions)
		for range topic.Partitions {
			add(d.Int32(), d.Bytes())
			d.SkipTags()
		}
		if partitions > room || partitions == room && topics > 1 {
			r.Surplus = &Surplus{rest: d, byID: byID, first: topic.Ref, Partitions: partitions - topic.Partitions, Topics: topics - 1}
			return nil
		}
		room -= partitions
		d.SkipTags()
	}
	d.SkipTags()
	return d.Err()
}

// Emptied returns a request that decodes into this one's memory.
func (r *ProduceRequest) Emptied() ProduceRequest {
	const maxKeptNameBytes = 256
	clear(r.Topics)
	if len(r.lastTopicName) > maxKeptNameBytes {
		r.lastTopicName = ""
	}
	return ProduceRequest{Topics: r.Topics[:0], lastTopicName: r.lastTopicName}
}

// CountProduceEntries counts a request's topics and partitions, and allocates nothing.
func CountProduceEntries(body []byte, version int16) (entries int) {
	d := Decoder{Rest: body, Flexible: version >= produceFlexibleVersion}
	new(ProduceRequest).DecodeOpening(&d, version)
	for range d.Count(MinProduceTopicBytes) {
		entries++
		d.skipProduceTopic(version)
		for range d.Count(minProducePartitionBytes) {
			entries++
			d.Int32()
			d.Bytes()
			d.SkipTags()
		}
		d.SkipTags()
	}
	return entries
}

// A Surplus is the end of a request: so many more partitions of the last topic that was decoded, and then so many topics.
type Surplus struct {
	rest               Decoder
	byID               bool
	first              TopicRef
	Partitions, Topics int
	// Plain says that one of its batches has no idempotence.
	Plain bool
}

// Walk returns the fault of the rest of the request, if it has one. It calls onTopic for each topic but the first.
func (s Surplus) Walk(onTopic func(ref TopicRef, partitions int), onBatch func(ref TopicRef, index int32, records []byte)) error {
	for d, ref := &s.rest, s.first; ; s.Topics-- {
		for range s.Partitions {
			onBatch(ref, d.Int32(), d.Bytes())
			d.SkipTags()
		}
		if d.SkipTags(); s.Topics == 0 || d.Err() != nil {
			d.SkipTags()
			return d.Err()
		}
		ref, s.Partitions = d.Topic(s.byID, ref.Name), d.Count(minProducePartitionBytes)
		onTopic(ref, s.Partitions)
	}
}

// Check reads the surplus once, sets Plain, and returns how many entries it has.
func (s *Surplus) Check() (entries int, err error) {
	entries = s.Partitions + s.Topics
	err = s.Walk(func(_ TopicRef, partitions int) { entries += partitions }, func(_ TopicRef, _ int32, records []byte) {
		b := batch.First(records)
		s.Plain = s.Plain || b != nil && !b.Idempotent()
	})
	return entries, err
}

// Encode answers every partition with one code. It leaves out the last topic's tags.
func (s *Surplus) Encode(e *Encoder, version, code int16) {
	if s.Partitions+s.Topics == 0 {
		return
	}
	_ = s.Walk(func(ref TopicRef, partitions int) { // it has been checked
		e.NoTags()
		e.Topic(ref)
		e.Length(partitions)
	}, func(_ TopicRef, index int32, _ []byte) {
		e.ProducePartition(version, index, code, -1, -1, -1, "")
		e.NoTags()
	})
}

// ProducePartition writes a partition of a Produce response, up to its tags.
func (e *Encoder) ProducePartition(version int16, index int32, code int16, offset, appendTime, start int64, message string) {
	e.Int32(index)
	e.Int16(code)
	e.Int64(offset)
	if version >= 2 {
		e.Int64(appendTime)
	}
	if version >= 5 {
		e.Int64(start)
	}
	if version >= 8 {
		e.Length(0) // errors of single records
		e.NullableText(message)
	}
}
