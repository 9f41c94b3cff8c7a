package api

import (
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/log/lane"
)

const (
	fetchSessionVersion    = 7
	fetchSteeringVersion   = 11
	fetchTopicIDVersion    = 13
	minFetchPartitionBytes = 16
	// maxZoneBytes bounds what a client can make the node remember.
	maxZoneBytes = 255
	// readCommitted is an isolation level.
	readCommitted = 1
)

// A fetchRequest is the part of a Fetch request that concerns a consumer.
type fetchRequest struct {
	maxWait                 time.Duration
	minBytes, maxBytes      int
	sessionID, sessionEpoch int32
	committed               bool   // the isolation level
	zone                    string // the client's rack
	wanted                  []fetchPartition
	forgotten               []fetchKey
	nameBytes               int // of the topics in both, each of whose partitions share one copy
}

func (r *fetchRequest) decode(body []byte, version int16, flexible bool) error {
	d := decoder{rest: body, flexible: flexible}
	if version <= 14 {
		d.int32() // replica id
	}
	r.maxWait = min(time.Duration(d.int32())*time.Millisecond, maxClientWait)
	r.minBytes, r.maxBytes = int(d.int32()), int(max(d.int32(), 0))
	r.committed = slices.Equal(d.take(1), []byte{readCommitted})
	r.sessionEpoch = noSessionEpoch
	if version >= fetchSessionVersion {
		r.sessionID, r.sessionEpoch = d.int32(), d.int32()
	}
	decodeFetchTopics(&d, version, minFetchPartitionBytes, func(topic topicRef, partitions int) {
		r.wanted, r.nameBytes = slices.Grow(r.wanted, partitions), r.nameBytes+len(topic.name)
		for range partitions {
			key := fetchKey{topic, d.int32()}
			r.wanted = append(r.wanted, fetchPartition{fetchKey: key, fetchPosition: decodeFetchPosition(&d, version)})
		}
	})
	if version >= fetchSessionVersion {
		decodeFetchTopics(&d, version, 4, func(topic topicRef, partitions int) {
			r.forgotten, r.nameBytes = slices.Grow(r.forgotten, partitions), r.nameBytes+len(topic.name)
			for range partitions {
				r.forgotten = append(r.forgotten, fetchKey{topic, d.int32()})
			}
		})
	}
	if version >= fetchSteeringVersion {
		rack := d.text()
		r.zone = string(rack[:min(len(rack), maxZoneBytes)])
	}
	d.skipTags()
	return d.err()
}

func decodeFetchTopics(d *decoder, version int16, minPartitionBytes int, decode func(topic topicRef, partitions int)) {
	const minTopicBytes = 2
	for range d.count(minTopicBytes) {
		topic := d.topic(version >= fetchTopicIDVersion, "")
		decode(topic, d.count(minPartitionBytes))
		d.skipTags()
	}
}

func decodeFetchPosition(d *decoder, version int16) fetchPosition {
	position := fetchPosition{leaderEpoch: lane.AnyLeaderEpoch}
	if version >= 9 {
		position.leaderEpoch = d.int32()
	}
	position.offset = d.int64()
	if version >= 12 {
		d.int32() // a replica's last fetched epoch
	}
	if version >= 5 {
		d.int64() // a replica's log start
	}
	position.maxBytes = d.int32()
	d.skipTags()
	return position
}

func (r *fetchRequest) footprint() int {
	const keyBytes = 48
	return len(r.wanted)*fetchPartitionBytes + len(r.forgotten)*keyBytes + r.nameBytes
}

// A fetchEncoder writes a reply whose batches stay where they are, in the lanes' memory.
type fetchEncoder struct {
	encoder
	version       int16
	barePositions bool
	splices       []transport.Splice
}

func (f *fetch) encodeReply(code int16, session *fetchSession, incremental bool) {
	const usualPartitionReplyBytes = 48
	told := f.partitions
	if code != 0 {
		told, session = nil, nil
	} else if session != nil {
		told = session.tell(incremental)
	}
	if (f.call.conn.gets(compat.UntoldEnds) || f.mayBeKafkaJS()) && slices.ContainsFunc(told, (*fetchPartition).hasOpenEnd) {
		told = slices.DeleteFunc(slices.Clone(told), (*fetchPartition).hasOpenEnd)
	}
	e := fetchEncoder{f.call.beginReply(), f.call.version, f.call.conn.gets(compat.NoPositionEpochs), f.splices}
	e.buf = slices.Grow(e.buf, (len(told)+1)*usualPartitionReplyBytes)
	e.int32(0) // throttle time
	if e.version >= fetchSessionVersion {
		e.int16(code)
		e.int32(session.idOrNone())
	}
	runs := runsOfOneTopic(told)
	e.length(len(runs))
	for _, run := range runs {
		e.topic(run[0].topic)
		e.length(len(run))
		for _, p := range run {
			e.partition(p)
		}
		e.noTags()
	}
	e.brokersTag(f.brokers, f.call.conn)
	f.call.EndReply(e.buf, e.splices)
	f.call.RaiseCharge(f.call.ReplyCost())
	f.splices = e.splices
}

// runsOfOneTopic keeps the order, so a topic may come more than once, as it does from Kafka.
func runsOfOneTopic(partitions []*fetchPartition) (runs [][]*fetchPartition) {
	for len(partitions) > 0 {
		n := 1
		for n < len(partitions) && partitions[n].topic == partitions[0].topic {
			n++
		}
		runs, partitions = append(runs, partitions[:n]), partitions[n:]
	}
	return runs
}

func (e *fetchEncoder) partition(p *fetchPartition) {
	offsets, batches := p.outcome()
	e.int32(p.index)
	e.int16(p.code)
	e.int64(offsets.end) // high watermark
	e.int64(offsets.stable)
	if e.version >= 5 {
		e.int64(offsets.start)
	}
	var aborts []format.Abort
	if len(batches) > 0 {
		aborts = inOrderMet(p.read.Aborts, batches)
	}
	e.length(len(aborts))
	for _, abort := range aborts {
		e.int64(abort.Producer)
		e.int64(abort.First)
		e.noTags()
	}
	if e.version >= fetchSteeringVersion {
		e.int32(p.detour.preferredReplica())
	}
	e.length(totalBytes(batches))
	if e.barePositions {
		batches = batch.WithoutLeaderEpochs(batches)
	}
	if len(batches) > 0 {
		e.splices = append(e.splices, transport.Splice{At: len(e.buf), Pieces: batches})
	}
	e.hintTag(1, p.hint)
}
