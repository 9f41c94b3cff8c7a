package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// A topic may ask for its batches to be changed. The node that a producer talks to recompresses them, so that work
// is spread over a crew. Small ones go to the owner uncompressed, to be merged. The time of an append is left to the owner, so that it rises with the offsets.

const (
	// originalWait bounds how long a retry's ack waits for its original to be read.
	originalWait = time.Second
	noAppendTime = -1
)

func (s *Server) compressionOf(topic *catalog.Topic) (catalog.Compression, batch.Merging) {
	return s.backend.Topics.ClusterSettings().CompressionOf(topic)
}

func (s *Server) storesZstd(topic *catalog.Topic) bool {
	compression, _ := s.compressionOf(topic)
	return compression.Codec == batch.Zstd
}

// needsTurn reports whether a batch, which its records begin with, has to wait for a turn to be decompressed or compressed.
func (p *produce) needsTurn(s *Server, topic *catalog.Topic, b batch.Batch, records []byte, inflate func(records []byte) bool) bool {
	compression, merging := s.compressionOf(topic)
	recompresses, plainBytes := compression.Recompress && b.Codec() != compression.Codec, len(b)
	if b.Codec() != batch.Uncompressed {
		if recompresses && !merging.Takes(b, plainBytes) || !inflate(records) {
			return true
		}
		plainBytes = p.inflated[len(p.inflated)-1].Contents.PlainBytes
	}
	return recompresses && !merging.Takes(b, plainBytes)
}

// rewrite makes a valid batch what its topic asks for.
func (p *produce) rewrite(b batch.Batch, contents batch.Contents, topic *catalog.Topic) (_ batch.Batch, err error) {
	compression, merging := p.conn.server.compressionOf(topic)
	toBeMerged := merging.Takes(b, contents.PlainBytes)
	if toBeMerged {
		compression.Codec = batch.Uncompressed
	}
	if compression.Recompress && b.Codec() != compression.Codec {
		// A small request can inflate to any size. What there is no memory for now is sent again, as in 00_produce_decode.go.
		switch {
		case p.outOfMemory:
			return nil, errNoRoom
		case toBeMerged:
			b, err = batch.Inflate(b, contents.PlainBytes)
		default:
			b, err = batch.Recompress(b, compression.Codec, topic.Settings.Levels, min(topic.Settings.MaxBatchBytes, p.conn.server.transport.MaxCost()/4))
		}
		if err != nil {
			return nil, err
		}
		if p.outOfMemory = !p.call.ChargeBesideFrame(cap(b)); p.outOfMemory {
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
		changed := c.server.backend.Reader.Read(ctx, reads, 1).Changed
		if gone := reads[0].Start - offset; errors.Is(reads[0].Err, lane.ErrOutOfRange) && gone > 0 && gone < int64(count) {
			offset, count = reads[0].Start, count-int32(gone) // the rest of its events have the same time
			continue
		} else if reads[0].Err != nil {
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
