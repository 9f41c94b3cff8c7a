package api

import (
	"cmp"
	"context"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// A topic may ask for its batches to be changed. The node that a producer talks to recompresses them, so that work
// is spread over a crew. The time of an append is left to the owner, so that it rises with the offsets.

const (
	// originalWait bounds how long a retry's ack waits for its original to be read.
	originalWait = time.Second
	noAppendTime = -1
)

func recompresses(topic *catalog.Topic, b batch.Batch) bool {
	return topic.Settings.Recompress && b.Codec() != topic.Settings.Codec
}

func storesZstd(topic *catalog.Topic) bool {
	return topic.Settings.Recompress && topic.Settings.Codec == batch.Zstd
}

// rewrite makes a valid batch what its topic asks for.
func (p *produce) rewrite(b batch.Batch, topic *catalog.Topic) (_ batch.Batch, err error) {
	if recompresses(topic, b) {
		// A small request can inflate to any size. What there is no memory for now is sent again, as in 00_produce_decode.go.
		if !p.outOfMemory {
			if b, err = batch.Recompress(b, topic.Settings.Codec, topic.Settings.Levels, min(topic.Settings.MaxBatchBytes, p.conn.server.transport.MaxCost()/4)); err != nil {
				return nil, err
			}
			p.outOfMemory = !p.call.ChargeBesideFrame(cap(b))
		}
		if p.outOfMemory {
			return nil, errNoRoom
		}
	}
	if topic.Settings.LogAppendTime {
		p.stamps = true
		b.AskForAppendTime()
	}
	return b, nil
}

// lacksAppendTime is true of a retry, whose time is not in its producer's entry.
func lacksAppendTime(a lane.Append) bool {
	return a.Err == nil && a.AppendTime == 0 && a.Batch.LogAppendTime()
}

// findOriginalTimes reads the batches that were sent again. If it cannot, the acks go without their times.
func (p *produce) findOriginalTimes() {
	ctx, cancel := context.WithTimeout(p.conn.ctx, originalWait)
	defer cancel()
	for i := range p.partitions {
		if a := p.partitions[i].Append; a != nil && lacksAppendTime(*a) {
			p.partitions[i].originalTime = p.conn.appendTimeAt(ctx, a.Partition, a.Offset, a.Batch.Count())
		}
	}
}

// appendTimeAt returns 0 if the batch has none, or is not to be had.
func (c *conn) appendTimeAt(ctx context.Context, partition format.Partition, offset int64, count int32) int64 {
	for ctx.Err() == nil {
		reads := []lane.Read{{Partition: partition, LeaderEpoch: lane.AnyLeaderEpoch, Offset: offset, MaxBytes: 1, Consumer: c.id}}
		changed := c.server.backend.Reader.Read(ctx, reads, 1)
		if reads[0].Err != nil {
			break
		}
		if len(reads[0].Batches) > 0 {
			return appendTimeIn(batch.First(reads[0].Batches[0]), offset, count)
		}
		select { // this node's copy may be a little behind the owner's ack
		case <-changed:
		case <-ctx.Done():
		}
	}
	return 0
}

// appendTimeIn returns 0 unless the batch has one of some events. A cleaned batch also covers the gap before it, whose events had other times.
func appendTimeIn(b batch.Batch, offset int64, count int32) int64 {
	if !b.LogAppendTime() {
		return 0
	}
	if hasGaps := b.NextOffset()-b.BaseOffset() > int64(b.Count()); hasGaps {
		if event, found, err := batch.Search(b, offset, 0); err != nil || !found || event.Offset >= offset+int64(count) {
			return 0
		}
	}
	return b.MaxTimestamp()
}

// appendTime is for the reply, whose outcome is err.
func (partition *producePartition) appendTime(err error, finished bool) int64 {
	switch {
	case err != nil:
		return noAppendTime
	case finished:
		return cmp.Or(partition.Append.AppendTime, partition.originalTime, noAppendTime)
	}
	return cmp.Or(partition.Append.AppendTime, noAppendTime)
}
