package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/format"
)

const (
	// fetchBytes bounds one answer. A partition may have all of it, and takes its turn with the others.
	fetchBytes = 8 << 20
	// leastFetchBytes is how far that falls under a quota.
	leastFetchBytes = 64 << 10
	// requestTimeout is what a broker is given for an append or a deletion.
	requestTimeout = 15 * time.Second

	// These are ListOffsets' times, and the isolation levels.
	earliest, latest       = -2, -1
	uncommitted, committed = 0, 1
)

// A place is a partition of either cluster.
type place struct {
	topic string
	index int32
}

func (p place) String() string { return fmt.Sprintf("%s/%d", p.topic, p.index) }

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.topic, other.topic), cmp.Compare(p.index, other.index))
}

// A link is one client of one cluster, for one goroutine. It sends raw requests, since batches must pass through whole.
type link struct {
	*kgo.Client
	side    string
	leaders map[place]int32
	// originals is nil for the target.
	originals *originals
}

func dial(side string, options []kgo.Opt, known *originals) (*link, error) {
	const lastWithNames, lastCommitWithNames = 12, 9 // later versions take topics' ids, which not every source has
	versions := kversion.Stable()
	versions.SetMaxKeyVersion(kmsg.Fetch.Int16(), lastWithNames)
	versions.SetMaxKeyVersion(kmsg.Produce.Int16(), lastWithNames)
	versions.SetMaxKeyVersion(kmsg.OffsetCommit.Int16(), lastCommitWithNames)
	versions.SetMaxKeyVersion(kmsg.OffsetFetch.Int16(), lastCommitWithNames)
	client, err := kgo.NewClient(append(slices.Clip(options),
		kgo.MaxVersions(versions), kgo.ClientID(format.ImporterClientID), kgo.MetadataMinAge(250*time.Millisecond), kgo.RetryTimeout(requestTimeout))...)
	return &link{Client: client, side: side, originals: known}, err
}

// failure says where an error came from. It is nil for code 0.
func (l *link) failure(what any, code int16, message *string) error {
	err := kerr.ErrorForCode(code)
	switch {
	case err == nil:
		return nil
	case message != nil && *message != "":
		return fmt.Errorf("%s, %v: %w (%s)", l.side, what, err, *message)
	}
	return fmt.Errorf("%s, %v: %w", l.side, what, err)
}

func (l *link) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", l.side, err)
}

// speaks reports whether the cluster serves an API in some version or a later one.
func (l *link) speaks(ctx context.Context, key kmsg.Key, version int16) (bool, error) {
	resp, err := kmsg.NewPtrApiVersionsRequest().RequestWith(ctx, l)
	if err != nil {
		return false, l.wrap(err)
	}
	most, has := kversion.FromApiVersionsResponse(resp).LookupMaxKeyVersion(key.Int16())
	return has && most >= version, l.failure("ApiVersions", resp.ErrorCode, nil)
}

// metadata is never from a cache. With no names it has every topic.
func (l *link) metadata(ctx context.Context, names ...string) (*kmsg.MetadataResponse, error) {
	return l.metadataFrom(ctx, l, names)
}

func (l *link) metadataFrom(ctx context.Context, from kmsg.Requestor, names []string) (*kmsg.MetadataResponse, error) {
	req := kmsg.NewPtrMetadataRequest()
	for _, name := range names {
		req.Topics = append(req.Topics, kmsg.MetadataRequestTopic{Topic: &name})
	}
	resp, err := req.RequestWith(ctx, from)
	return resp, l.wrap(err)
}

func topicsOf(places []place) (names []string) {
	for _, p := range places {
		names = append(names, p.topic)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// locate finds the leaders of all partitions in the places' topics.
func (l *link) locate(ctx context.Context, places []place) error {
	resp, err := l.metadata(ctx, topicsOf(places)...)
	if err != nil {
		return err
	}
	l.leaders = map[place]int32{}
	for _, topic := range resp.Topics {
		if err := l.failure(*topic.Topic, topic.ErrorCode, nil); err != nil {
			return err
		}
		for _, p := range topic.Partitions {
			if p.Leader >= 0 {
				l.leaders[place{*topic.Topic, p.Partition}] = p.Leader
			}
		}
	}
	return nil
}

func (l *link) leader(p place) (int32, error) {
	id, known := l.leaders[p]
	if !known {
		return 0, l.failure(p, kerr.LeaderNotAvailable.Code, nil)
	}
	return id, nil
}

// offsets answers one question about each place.
func (l *link) offsets(ctx context.Context, places []place, at int64, isolation int8) (map[place]int64, error) {
	found := make(map[place]int64, len(places))
	const perRequest = 5000
	for some := range slices.Chunk(places, perRequest) {
		req := kmsg.NewPtrListOffsetsRequest()
		req.IsolationLevel = isolation
		for _, p := range some {
			if n := len(req.Topics); n == 0 || req.Topics[n-1].Topic != p.topic {
				req.Topics = append(req.Topics, kmsg.ListOffsetsRequestTopic{Topic: p.topic})
			}
			asked, topic := kmsg.NewListOffsetsRequestTopicPartition(), &req.Topics[len(req.Topics)-1]
			asked.Partition, asked.Timestamp = p.index, at
			topic.Partitions = append(topic.Partitions, asked)
		}
		resp, err := req.RequestWith(ctx, l)
		if err != nil {
			return nil, l.wrap(err)
		}
		for _, topic := range resp.Topics {
			for _, answer := range topic.Partitions {
				p := place{topic.Topic, answer.Partition}
				if err := l.failure(p, answer.ErrorCode, nil); err != nil {
					return nil, err
				}
				found[p] = answer.Offset
			}
		}
	}
	if len(found) < len(places) {
		return nil, l.wrap(errors.New("ListOffsets has left a partition out"))
	}
	if at == earliest { // the copy is trimmed to a start, whereas an end only says how far to fetch
		return found, l.confirm(ctx, l, places)
	}
	return found, nil
}

// A position is where to read.
type position struct {
	place
	offset int64
}

type fetched = kmsg.FetchResponseTopicPartition

// fetch reads once from each leader, as read_committed, and shows what came. Earlier positions are served first.
func (l *link) fetch(ctx context.Context, positions []position, show func(place, *fetched) error) error {
	requests := map[int32]*kmsg.FetchRequest{}
	for _, p := range positions {
		id, err := l.leader(p.place)
		if err != nil {
			return err
		}
		if requests[id] == nil {
			requests[id] = newFetch()
		}
		req, asked := requests[id], kmsg.NewFetchRequestTopicPartition()
		asked.Partition, asked.FetchOffset, asked.PartitionMaxBytes = p.index, p.offset, int32(max(fetchBytes/len(positions), fetchBytes/8))
		if n := len(req.Topics); n == 0 || req.Topics[n-1].Topic != p.topic {
			req.Topics = append(req.Topics, kmsg.FetchRequestTopic{Topic: p.topic})
		}
		topic := &req.Topics[len(req.Topics)-1]
		topic.Partitions = append(topic.Partitions, asked)
	}
	for id, req := range requests {
		if err := l.fetchFrom(ctx, id, req, show); err != nil {
			return err
		}
	}
	return nil
}

func newFetch() *kmsg.FetchRequest {
	req := kmsg.NewPtrFetchRequest()
	req.MaxWaitMillis, req.MinBytes, req.MaxBytes, req.IsolationLevel = 500, 1, fetchBytes, committed
	return req
}

func (l *link) fetchFrom(ctx context.Context, broker int32, req *kmsg.FetchRequest, show func(place, *fetched) error) error {
	from := l.Broker(int(broker))
	resp, err := req.RequestWith(ctx, from)
	// Kafka sends nothing to a client that is over its quota. The client then waits as it is told, and less may fit sooner.
	for err == nil && resp.ThrottleMillis > 0 && resp.ErrorCode == 0 && len(resp.Topics) == 0 {
		req.MaxBytes = max(req.MaxBytes/2, leastFetchBytes)
		resp, err = req.RequestWith(ctx, from)
	}
	if err != nil {
		return l.wrap(err)
	}
	if err := l.confirm(ctx, from, servedBy(resp)); err != nil {
		return err
	}
	failure := l.failure("Fetch", resp.ErrorCode, nil)
	for _, topic := range resp.Topics {
		for i := range topic.Partitions {
			answer := &topic.Partitions[i]
			p := place{topic.Topic, answer.Partition}
			if err := l.failure(p, answer.ErrorCode, nil); err != nil {
				failure = err
			} else if err := show(p, answer); err != nil {
				return err
			}
		}
	}
	return failure
}

func servedBy(resp *kmsg.FetchResponse) (places []place) {
	for _, topic := range resp.Topics {
		for _, answer := range topic.Partitions {
			if len(answer.RecordBatches) > 0 {
				places = append(places, place{topic.Topic, answer.Partition})
			}
		}
	}
	return places
}

func (p position) String() string { return fmt.Sprintf("%v at offset %d", p.place, p.offset) }
