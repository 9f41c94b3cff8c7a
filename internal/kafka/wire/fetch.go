package wire

import (
	"slices"
	"time"

	"driftlog/internal/log/lane"
)

// These are the first versions of Fetch that have each feature.
const (
	FetchStorageErrorVersion = 6
	FetchSessionVersion      = 7
	FetchZstdVersion         = 10
	FetchRackVersion         = 11
	fetchFlexibleVersion     = 12
	FetchTopicIDVersion      = 13
	FetchHintsVersion        = 16
)

const (
	// MinFetchPartitionBytes is the least that a partition takes in a request.
	MinFetchPartitionBytes = 16
	// maxZoneBytes bounds what a client can make the node remember.
	maxZoneBytes = 255
	// ReadCommitted is an isolation level.
	ReadCommitted = 1
)

// These begin and end a fetch session (KIP-227).
const (
	NoSessionID     = 0
	NewSessionEpoch = 0
	NoSessionEpoch  = -1
)

// A TopicPartition is a partition as a request names it.
type TopicPartition struct {
	Topic TopicRef
	Index int32
}

// A FetchPosition is where a consumer reads a partition, and how much it takes.
type FetchPosition struct {
	LeaderEpoch int32
	Offset      int64
	MaxBytes    int32
}

// A FetchRequest is the part of a Fetch request that concerns a consumer. The caller of Decode keeps the partitions to read.
type FetchRequest struct {
	MaxWait                 time.Duration
	MinBytes, MaxBytes      int
	SessionID, SessionEpoch int32
	Committed               bool   // the isolation level
	Rack                    string // the client's rack
	Forgotten               []TopicPartition
	NameBytes               int // of all its topics, each of whose partitions share one copy
}

// Decode tells grow how many partitions of each topic are to be read, and then gives them to add.
func (r *FetchRequest) Decode(body []byte, version int16, grow func(partitions int), add func(TopicPartition, FetchPosition)) error {
	d := Decoder{Rest: body, Flexible: version >= fetchFlexibleVersion}
	if version <= 14 {
		d.Int32() // replica id
	}
	r.MaxWait = time.Duration(d.Int32()) * time.Millisecond
	r.MinBytes, r.MaxBytes = int(d.Int32()), int(max(d.Int32(), 0))
	r.Committed = slices.Equal(d.Take(1), []byte{ReadCommitted})
	r.SessionEpoch = NoSessionEpoch
	if version >= FetchSessionVersion {
		r.SessionID, r.SessionEpoch = d.Int32(), d.Int32()
	}
	decodeFetchTopics(&d, version, MinFetchPartitionBytes, func(topic TopicRef, partitions int) {
		grow(partitions)
		r.NameBytes += len(topic.Name)
		for range partitions {
			add(TopicPartition{topic, d.Int32()}, decodeFetchPosition(&d, version))
		}
	})
	if version >= FetchSessionVersion {
		decodeFetchTopics(&d, version, 4, func(topic TopicRef, partitions int) {
			r.Forgotten, r.NameBytes = slices.Grow(r.Forgotten, partitions), r.NameBytes+len(topic.Name)
			for range partitions {
				r.Forgotten = append(r.Forgotten, TopicPartition{topic, d.Int32()})
			}
		})
	}
	if version >= FetchRackVersion {
		rack := d.Text()
		r.Rack = string(rack[:min(len(rack), maxZoneBytes)])
	}
	d.SkipTags()
	return d.Err()
}

func decodeFetchTopics(d *Decoder, version int16, minPartitionBytes int, decode func(topic TopicRef, partitions int)) {
	const minTopicBytes = 2
	for range d.Count(minTopicBytes) {
		topic := d.Topic(version >= FetchTopicIDVersion, "")
		decode(topic, d.Count(minPartitionBytes))
		d.SkipTags()
	}
}

func decodeFetchPosition(d *Decoder, version int16) FetchPosition {
	position := FetchPosition{LeaderEpoch: lane.AnyLeaderEpoch}
	if version >= 9 {
		position.LeaderEpoch = d.Int32()
	}
	position.Offset = d.Int64()
	if version >= 12 {
		d.Int32() // a replica's last fetched epoch
	}
	if version >= 5 {
		d.Int64() // a replica's log start
	}
	position.MaxBytes = d.Int32()
	d.SkipTags()
	return position
}
