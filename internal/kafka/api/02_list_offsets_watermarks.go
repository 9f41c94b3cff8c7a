package api

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
)

// librdkafka asks for a partition's two watermarks in two requests, and lets the second's success erase the first's error.
// It then reports an empty partition. So the second is refused if the first was. See journal/bugs/empty-watermarks.md.

const (
	// maxWatermarks bounds a connection's memory of them.
	maxWatermarks = 64
	// A call's two requests are sent together. So one that has been without its other end for watermarksApart is taken to be alone.
	watermarksApart = time.Second
)

// A watermark is a request for one end of one partition.
type watermark struct {
	topic     string
	partition int32
	timestamp int64
	arrived   time.Time
	// code is what its client is told, and is set before answered is closed.
	code     int16
	answered chan struct{}
}

func (w *watermark) isAnswered() bool {
	select {
	case <-w.answered:
		return true
	default:
		return false
	}
}

// watermarks are those of a connection that have yet to be followed by their other end, oldest first.
type watermarks []*watermark

// isAlone reports whether w has waited long enough for its other end, by the time of the next request.
func (w *watermark) isAlone(next *watermark) bool {
	return w.isAnswered() && (w.timestamp == latestTimestamp || next.arrived.Sub(w.arrived) >= watermarksApart)
}

// pair returns those that the request may be the second of. As a rule the earliest comes first, but a retry can reverse the two.
// If there are several, nothing says which it is, so they all stay for the next request too.
func (all *watermarks) pair(w *watermark) (firsts []*watermark) {
	*all = slices.DeleteFunc(*all, func(before *watermark) bool {
		if before.topic != w.topic || before.partition != w.partition {
			return false
		}
		alone := before.isAlone(w)
		if before.timestamp != w.timestamp && (!alone || w.timestamp == latestTimestamp) {
			firsts = append(firsts, before)
		}
		return alone
	})
	if len(firsts) == 1 {
		*all = slices.DeleteFunc(*all, func(before *watermark) bool { return before == firsts[0] })
	}
	if firsts == nil || w.timestamp == earliestTimestamp {
		*all = append((*all)[max(0, len(*all)+1-maxWatermarks):], w)
	}
	return firsts
}

// watermarkIn returns nil unless that is all that the request asks for.
func watermarkIn(req *kmsg.ListOffsetsRequest) *watermark {
	const longestName = 249
	if len(req.Topics) != 1 || len(req.Topics[0].Partitions) != 1 || len(req.Topics[0].Topic) > longestName {
		return nil
	}
	asked := req.Topics[0].Partitions[0]
	if asked.Timestamp != earliestTimestamp && asked.Timestamp != latestTimestamp {
		return nil
	}
	return &watermark{topic: req.Topics[0].Topic, partition: asked.Partition, timestamp: asked.Timestamp, arrived: time.Now(), answered: make(chan struct{})}
}

// startListOffsets is called by the connection's reader, and so in order.
func (s *Server) startListOffsets(c *call, req *kmsg.ListOffsetsRequest) {
	w := watermarkIn(req)
	if w == nil || !c.conn.client.ForgetsWatermarkErrors() {
		startTimed(s, c, req, seekTimeout, (*Server).listOffsets)
		return
	}
	firsts := c.conn.watermarks.pair(w)
	startTimed(s, c, req, seekTimeout, func(s *Server, ctx context.Context, req *kmsg.ListOffsetsRequest) kmsg.Response {
		resp := s.listOffsets(ctx, req).(*kmsg.ListOffsetsResponse)
		answer := &resp.Topics[0].Partitions[0]
		own := answer.ErrorCode
		for i := 0; i < len(firsts) && answer.ErrorCode == 0; i++ {
			select {
			case <-firsts[i].answered:
			case <-ctx.Done():
			}
			if answer.ErrorCode = compat.CodeRetry; firsts[i].isAnswered() {
				answer.ErrorCode = firsts[i].code
			}
		}
		w.code = answer.ErrorCode
		if close(w.answered); w.code != own {
			answer.Offset, answer.Timestamp, answer.LeaderEpoch = -1, -1, -1
			s.countAsker(c.client().Asker(), 0)
		}
		return resp
	})
}
