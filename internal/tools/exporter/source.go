package exporter

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/sleep"
)

const (
	fetchBytes = 8 << 20
	// Once a fetch's events hold inflatedBytes, its other compressed batches are left for the next.
	inflatedBytes = 16 << 20
	// eventOverhead is the memory that an event takes beside its bytes.
	eventOverhead = 256
	// patience is how long the cluster may get a read nowhere.
	patience, retryPause = time.Minute, 200 * time.Millisecond

	dayMillis = 24 * 60 * 60 * 1000
	// lastDay is 9999-12-31.
	lastDay = 2_932_896
)

type topicID [16]byte

func (id topicID) String() string { return hex.EncodeToString(id[:]) }

// A source reads one topic, for one goroutine. It sends plain fetches, since a consumer does not say
// how far it has got through offsets that have no event, and goes on in silence from a partition's new start.
type source struct {
	*kgo.Client
	topic string
	// id is that of the topic that first had the name.
	id topicID
	// leaders is nil when it is to be asked for.
	leaders map[int32]int32
}

func dial(topic string, options []kgo.Opt) (*source, error) {
	client, err := kgo.NewClient(append(slices.Clip(options), kgo.ClientID("driftlog-export"), kgo.MetadataMinAge(retryPause/2))...)
	return &source{Client: client, topic: topic}, err
}

// persist repeats an attempt, with the leaders known, until it succeeds.
func (s *source) persist(ctx context.Context, attempt func() error) error {
	for began := time.Now(); ; s.leaders = nil {
		err := s.locate(ctx)
		if err == nil {
			err = attempt()
		}
		_, refused := errors.AsType[refusal](err)
		if code, coded := errors.AsType[*kerr.Error](err); coded && !code.Retriable && code != kerr.OffsetOutOfRange && code != kerr.UnknownServerError {
			return refusal{err}
		} else if err == nil || refused || time.Since(began) > patience || !sleep.For(ctx, retryPause) {
			return err
		}
	}
}

func (s *source) locate(ctx context.Context) error {
	if s.leaders != nil {
		return nil
	}
	req := kmsg.NewPtrMetadataRequest()
	req.Topics = []kmsg.MetadataRequestTopic{{Topic: &s.topic}}
	resp, err := req.RequestWith(ctx, s)
	if err != nil {
		return err
	} else if len(resp.Topics) != 1 {
		return errors.New("the cluster's metadata leaves the topic out")
	}
	topic := resp.Topics[0]
	if err := kerr.ErrorForCode(topic.ErrorCode); errors.Is(err, kerr.UnknownTopicOrPartition) {
		return refuse(`there is no topic %q; see "driftlog topic list"`, s.topic)
	} else if err != nil {
		return fmt.Errorf("topic %q: %w", s.topic, err)
	}
	if s.id = cmp.Or(s.id, topic.TopicID); s.id != topic.TopicID {
		return refuse("topic %q has been deleted and made again; export the new one to another folder", s.topic)
	}
	s.leaders = map[int32]int32{}
	for _, p := range topic.Partitions {
		s.leaders[p.Partition] = p.Leader
	}
	return nil
}

func (s *source) starts(ctx context.Context) (map[int32]int64, error) {
	return s.offsets(ctx, (*kadm.Client).ListStartOffsets)
}

// stableEnds are before any open transaction.
func (s *source) stableEnds(ctx context.Context) (map[int32]int64, error) {
	return s.offsets(ctx, (*kadm.Client).ListCommittedOffsets)
}

func (s *source) ends(ctx context.Context) (map[int32]int64, error) {
	return s.offsets(ctx, (*kadm.Client).ListEndOffsets)
}

// offsets has one for each partition, from 0 on.
func (s *source) offsets(ctx context.Context, list func(*kadm.Client, context.Context, ...string) (kadm.ListedOffsets, error)) (found map[int32]int64, _ error) {
	s.leaders = nil // partitions may have been added
	err := s.persist(ctx, func() error {
		listed, err := list(kadm.NewClient(s.Client), ctx, s.topic)
		found = map[int32]int64{}
		for p := range int32(len(s.leaders)) {
			answer, answered := listed.Lookup(s.topic, p)
			if !answered || answer.Err != nil {
				return fmt.Errorf("offsets of partition %d: %w", p, cmp.Or[error](answer.Err, err, kerr.LeaderNotAvailable))
			}
			found[p] = answer.Offset
		}
		s.leaders = nil
		return s.locate(ctx) // the question went by name
	})
	return found, err
}

// An event has its timestamp apart, since the client's overflows in the year 2262.
type event struct {
	*kgo.Record
	millis int64
}

// day counts from 1970, and is kept to the dates that a folder's name can have.
func (e event) day() int64 { return min(max(e.millis/dayMillis, 0), lastDay) }

// A reading has all the committed events that a partition still has from one offset up to until.
type reading struct {
	events  []event
	bytes   int64
	until   int64
	deleted []step
}

func (r *reading) held() int64 { return r.bytes + int64(len(r.events))*eventOverhead }

// read stops at an offset that is known to be stable, or once it holds maxBytes.
func (s *source) read(ctx context.Context, p int32, from, until int64, maxBytes int) (reading, error) {
	r := reading{until: from}
	for r.until < until && r.held() < int64(maxBytes) {
		var events []event
		var next int64
		err := s.persist(ctx, func() (err error) {
			if events, next, err = s.fetch(ctx, p, r.until); errors.Is(err, kerr.OffsetOutOfRange) {
				if starts, _ := s.starts(ctx); starts[p] > r.until { // if that fails, so does this attempt
					next, err = min(starts[p], until), nil
					r.deleted = append(r.deleted, step{From: r.until, Until: next})
				}
			}
			return err
		})
		if err != nil {
			return r, fmt.Errorf("reading at offset %d: %w", r.until, err)
		}
		r.take(events, min(next, until), maxBytes)
	}
	return r, nil
}

func (r *reading) take(events []event, until int64, maxBytes int) {
	r.until = until
	for _, e := range events {
		if e.Offset >= until || r.held() >= int64(maxBytes) {
			r.until = min(e.Offset, until)
			return
		}
		r.events, r.bytes = append(r.events, e), r.bytes+int64(len(e.Key)+len(e.Value))
		for _, h := range e.Headers {
			r.bytes += int64(len(h.Key) + len(h.Value))
		}
	}
}

// fetch returns an error unless next is beyond the offset.
func (s *source) fetch(ctx context.Context, p int32, offset int64) (_ []event, next int64, _ error) {
	leader, known := s.leaders[p]
	if !known || leader < 0 {
		return nil, 0, kerr.LeaderNotAvailable
	}
	req, asked := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	asked.Partition, asked.FetchOffset, asked.PartitionMaxBytes = p, offset, fetchBytes
	req.MaxWaitMillis, req.MinBytes, req.MaxBytes, req.IsolationLevel = 500, 1, fetchBytes, 1
	req.Topics = []kmsg.FetchRequestTopic{{Topic: s.topic, TopicID: s.id, Partitions: []kmsg.FetchRequestTopicPartition{asked}}}
	resp, err := req.RequestWith(ctx, s.Broker(int(leader)))
	if err != nil {
		return nil, 0, err
	}
	if len(resp.Topics) != 1 || len(resp.Topics[0].Partitions) != 1 {
		return nil, 0, cmp.Or[error](kerr.ErrorForCode(resp.ErrorCode), kerr.RequestTimedOut)
	}
	return unpack(&resp.Topics[0].Partitions[0], offset)
}

func unpack(answer *kmsg.FetchResponseTopicPartition, offset int64) (_ []event, next int64, _ error) {
	var inflater inflater
	options := kgo.ProcessFetchPartitionOpts{Offset: offset, Partition: answer.Partition, IsolationLevel: kgo.ReadCommitted()}
	fetched, next := kgo.ProcessFetchPartition(options, answer, &inflater, inflater.count)
	if fetched.Err != nil && !errors.Is(fetched.Err, errFull) || next <= offset {
		return nil, 0, cmp.Or[error](fetched.Err, kerr.RequestTimedOut)
	}
	return stamp(fetched.Records, answer.RecordBatches), next, nil
}

var (
	decompressor = kgo.DefaultDecompressor()
	errFull      = errors.New("the fetch's events hold enough")
)

// An inflater serves one fetch. The client stops before the first batch that it refuses.
type inflater struct{ held int }

func (i *inflater) count(m kgo.FetchBatchMetrics) {
	i.held += m.UncompressedBytes + m.NumRecords*eventOverhead
}

func (i *inflater) Decompress(src []byte, codec kgo.CompressionCodecType) ([]byte, error) {
	if i.held >= inflatedBytes {
		return nil, errFull
	}
	return decompressor.Decompress(src, codec)
}

// stamp reads the timestamps again from the batches that have one too large for the client, as when microseconds were sent for milliseconds.
func stamp(records []*kgo.Record, batches []byte) []event {
	exact := map[int64]int64{}
	for b := range batch.All(batches) {
		if len(records) == 0 || b.BaseOffset() > records[len(records)-1].Offset {
			break
		} else if b.MaxTimestamp() > math.MaxInt64/int64(time.Millisecond) {
			for _, preview := range batch.Previews(nil, b, b.BaseOffset(), math.MaxInt, 0) {
				exact[preview.Offset] = preview.Timestamp
			}
		}
	}
	events := make([]event, len(records))
	for i, r := range records {
		events[i] = event{r, cmp.Or(exact[r.Offset], r.Timestamp.UnixMilli())}
	}
	return events
}
