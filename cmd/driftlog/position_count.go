package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Offsets are not events: transactions' markers take some, and compaction leaves gaps. So a position of -N is found by reading.
// That takes plain fetches, since a consumer does not say how far it has got through offsets that have no event.

const (
	countFetchBytes, countPartitionBytes = 16 << 20, 1 << 20
	countFetchWait                       = 500 * time.Millisecond
)

// An offsetRange runs from one offset up to another.
type offsetRange struct{ from, until int64 }

// A countdown looks for one partition's last events. It reads a window forwards, and then a longer one before that.
type countdown struct {
	place  *place
	wanted int64
	window offsetRange
	// next is where the reading of the window has got to, and events are what it has found there.
	next   int64
	events []offsetRange
}

func (c *countdown) note(offset int64) {
	if last := len(c.events) - 1; last >= 0 && c.events[last].until == offset {
		c.events[last].until++
	} else {
		c.events = append(c.events, offsetRange{offset, offset + 1})
	}
}

// settle reports whether the place has its offset. Otherwise there is more to read, at next.
func (c *countdown) settle() bool {
	if c.next = max(c.next, c.place.start); c.next < c.window.until {
		return false
	}
	for i := len(c.events) - 1; i >= 0; i-- {
		if c.wanted -= c.events[i].until - c.events[i].from; c.wanted <= 0 {
			c.place.Offset = max(c.events[i].from-c.wanted, c.place.start)
			return true
		}
	}
	left := c.window.from - c.place.start
	if left <= c.wanted {
		c.place.Offset = c.place.start
		return true
	}
	length := min(left, max(c.wanted, 2*(c.window.until-c.window.from)))
	c.window = offsetRange{c.window.from - length, c.window.from}
	c.next, c.events = c.window.from, nil
	return false
}

// An eventCounter has the countdowns of one topic that have not settled.
type eventCounter struct {
	client     *kgo.Client
	topic      string
	committed  bool
	countdowns map[int32]*countdown
}

// locate is resolve for a position that the user gave. With committed, -N counts no event of a transaction that has aborted or is open.
func (p *position) locate(ctx context.Context, client *kgo.Client, topic string, partitions []int32, committed bool) ([]place, error) {
	places, err := p.resolve(ctx, kadm.NewClient(client), topic, partitions)
	if err == nil && !p.time.IsZero() {
		return places, seekTime(ctx, client, topic, p.time, places)
	} else if err != nil || !p.fromEnd || p.offset == 0 {
		return places, err
	}
	counter := eventCounter{client, topic, committed, map[int32]*countdown{}}
	for i, at := range places {
		if at.Offset > at.start {
			counter.countdowns[at.Partition] = &countdown{place: &places[i], wanted: -p.offset, window: offsetRange{at.Offset, at.end}, next: at.Offset}
		}
	}
	return places, counter.run(ctx)
}

func (e eventCounter) run(ctx context.Context) error {
	done := func() bool { return len(e.countdowns) == 0 }
	return askInRounds(ctx, e.client, e.topic, "reading its last events, to count them", done, func(detail kadm.TopicDetail) (bool, error) {
		advanced, err := e.fetchAll(ctx, detail)
		if errors.Is(err, kerr.OffsetOutOfRange) {
			e.followStarts(ctx, kadm.NewClient(e.client))
			err = errors.New("they are being deleted")
		}
		maps.DeleteFunc(e.countdowns, func(_ int32, c *countdown) bool { return c.settle() })
		return advanced, err
	})
}

// followStarts is for events that are deleted during the count. If it fails, the next fetch is refused again.
func (e eventCounter) followStarts(ctx context.Context, admin *kadm.Client) {
	starts, _ := admin.ListStartOffsets(ctx, e.topic)
	starts.Each(func(start kadm.ListedOffset) {
		if c := e.countdowns[start.Partition]; c != nil && start.Err == nil {
			c.place.start = min(start.Offset, c.place.end)
		}
	})
}

// fetchAll asks each leader once. Some partitions may advance while others fail.
func (e eventCounter) fetchAll(ctx context.Context, detail kadm.TopicDetail) (advanced bool, failure error) {
	byLeader := map[int32][]kmsg.FetchRequestTopicPartition{}
	for partition, c := range e.countdowns {
		asked, leader := kmsg.NewFetchRequestTopicPartition(), detail.Partitions[partition].Leader
		asked.Partition, asked.FetchOffset, asked.PartitionMaxBytes = partition, c.next, countPartitionBytes
		byLeader[leader] = append(byLeader[leader], asked)
	}
	for leader, partitions := range byLeader {
		req := kmsg.NewPtrFetchRequest()
		req.MinBytes, req.MaxBytes, req.MaxWaitMillis = 1, countFetchBytes, int32(countFetchWait.Milliseconds())
		req.Topics = []kmsg.FetchRequestTopic{{Topic: e.topic, TopicID: detail.ID, Partitions: partitions}}
		if e.committed {
			req.IsolationLevel = 1
		}
		resp, err := req.RequestWith(ctx, e.client.Broker(int(leader)))
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		failure = cmp.Or(failure, kerr.ErrorForCode(resp.ErrorCode))
		for _, topic := range resp.Topics {
			for _, answer := range topic.Partitions {
				moved, err := e.take(&answer)
				advanced, failure = advanced || moved, cmp.Or(failure, err)
			}
		}
	}
	return advanced, failure
}

func (e eventCounter) take(answer *kmsg.FetchResponseTopicPartition) (advanced bool, err error) {
	c := e.countdowns[answer.Partition]
	if c == nil {
		return false, nil
	}
	options := kgo.ProcessFetchPartitionOpts{Offset: c.next, Topic: e.topic, Partition: answer.Partition}
	if e.committed {
		options.IsolationLevel = kgo.ReadCommitted()
	}
	fetched, next := kgo.ProcessFetchPartition(options, answer, kgo.DefaultDecompressor(), nil)
	if fetched.Err != nil {
		return false, fmt.Errorf("partition %d: %w", answer.Partition, fetched.Err)
	}
	for _, r := range fetched.Records {
		if r.Offset < c.window.until {
			c.note(r.Offset)
		}
	}
	if stable := answer.LastStableOffset; e.committed && stable >= 0 && stable <= next && stable < answer.HighWatermark && answer.HighWatermark >= c.place.end {
		next = max(next, c.window.until) // the rest lies behind an open transaction
	}
	advanced, c.next = next > c.next, max(next, c.next)
	return advanced, nil
}
