package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// This file calls DeleteRecords on two topics that the other features write to, and asks every node what is left.

const (
	trimInterval = 700 * time.Millisecond
	// startsProbed is how many of a partition's last starts are fetched below. They reach back past a zombie's sleep.
	startsProbed = 40
)

// trimLags says how old each partition's events get. So deletions cut into open transactions, segments, packs and cleaned data.
var trimLags = [tablePartitions]time.Duration{0, 3 * time.Second, 15 * time.Second, time.Minute}

// A trimmer deletes from one topic.
type trimmer struct {
	*session
	topic string
	// asked is the highest offset that any DeleteRecords has named.
	asked [tablePartitions]highest

	mu sync.Mutex
	// ends are ListOffsets' answers, and starts DeleteRecords'. Both only rise.
	ends   [tablePartitions][]listedEnd
	starts [tablePartitions][]int64
}

type listedEnd struct {
	at     time.Duration
	offset int64
}

func (s *session) startDeletions(p *phases) {
	for _, topic := range history.TrimmedTopics {
		t := &trimmer{session: s, topic: topic}
		p.writers.Go(func() { t.trimAndProbe(p.writing) })
		p.writers.Go(func() { t.scanTheRest(p) })
	}
}

// trimAndProbe goes straight to nodes in any state, so a frozen one wakes to old deletions and questions.
func (t *trimmer) trimAndProbe(ctx context.Context) {
	for round := 0; sleep(ctx, trimInterval); round++ {
		nodes := t.targets()
		for i, node := range nodes {
			if i == round%len(nodes) && !t.idle.Load() {
				t.goProbe(func(ctx context.Context) { t.trim(ctx, node) })
			} else {
				t.goProbe(func(ctx context.Context) { t.probeStart(ctx, node) })
			}
		}
	}
}

// due gives an offset at or just short of an end that is old enough, so some fall within a batch and some below the start.
func (t *trimmer) due() map[int32]int64 {
	const mostShort = 3
	t.mu.Lock()
	defer t.mu.Unlock()
	offsets := map[int32]int64{}
	for p, ends := range t.ends {
		for _, end := range slices.Backward(ends) {
			if t.Now()-end.at >= trimLags[p] {
				offsets[int32(p)] = max(1, end.offset-rand.Int64N(mostShort+1))
				break
			}
		}
	}
	return offsets
}

// trim deletes, and fetches the last deleted offset on the same connection, where that cannot start until the deletion is answered.
// Metadata before and after tells whether the node was the owner throughout.
func (t *trimmer) trim(ctx context.Context, node target) {
	offsets, below, name := t.due(), map[int32]int64{}, t.nameOf(t.topic)
	if len(offsets) == 0 {
		return
	}
	deletion := kmsg.DeleteRecordsRequestTopic{Topic: name}
	for p, offset := range offsets {
		t.Record(history.Entry{Kind: history.Deleting, Node: node.name, Topic: t.topic, Partition: p, Offset: offset})
		t.asked[p].raise(offset)
		below[p] = offset - 1
		deletion.Partitions = append(deletion.Partitions, kmsg.DeleteRecordsRequestTopicPartition{Partition: p, Offset: offset})
	}
	request := &kmsg.DeleteRecordsRequest{Version: 2, TimeoutMillis: int32(probePatience.Milliseconds()), Topics: []kmsg.DeleteRecordsRequestTopic{deletion}}
	about, deleted := history.Entry{Node: node.name, Topic: t.topic, Asked: t.Now()}, map[int32]bool{}
	var fetched *kmsg.FetchResponse
	var maps [][]route
	_ = t.exchange(ctx, node.direct, func(response kmsg.Response) { // a deletion without an answer may or may not take effect
		switch response := response.(type) {
		case *kmsg.MetadataResponse:
			if routes, err := t.routesIn(response); err == nil {
				maps = append(maps, routes)
			}
		case *kmsg.DeleteRecordsResponse:
			deleted = t.recordDeleted(about, response, offsets)
		case *kmsg.FetchResponse:
			fetched = response
		}
	}, metadataRequest(name), request, t.fetchOf(below), metadataRequest(name))
	if fetched != nil {
		t.recordProbed(about, fetched, below, func(p int32) bool {
			return deleted[p] && len(maps) == 2 && maps[0][p].owner == node.advertised && maps[1][p].owner == node.advertised && maps[0][p].epoch == maps[1][p].epoch
		})
	}
}

func (t *trimmer) recordDeleted(e history.Entry, response *kmsg.DeleteRecordsResponse, offsets map[int32]int64) (deleted map[int32]bool) {
	deleted = map[int32]bool{}
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			if err := kerr.ErrorForCode(p.ErrorCode); err == nil {
				e.Kind, e.Partition, e.Value, e.Offset = history.Deleted, p.Partition, offsets[p.Partition], p.LowWatermark
				t.Record(e)
				t.noteStart(p.Partition, p.LowWatermark)
				deleted[p.Partition] = true
			} else if !kerr.IsRetriable(err) {
				t.Record(history.Entry{Kind: history.Failed, Client: e.Node, Text: fmt.Sprintf("deleting %s/%d up to %d: %v", t.topic, p.Partition, offsets[p.Partition], err)})
			}
		}
	}
	return deleted
}

func (t *trimmer) noteStart(p int32, offset int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if starts := t.starts[p]; len(starts) == 0 || offset > starts[len(starts)-1] {
		t.starts[p] = append(starts[max(0, len(starts)-startsProbed):], offset)
	}
}

func (t *trimmer) noteEnd(p int32, offset int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ends := t.ends[p]; offset > 0 && (len(ends) == 0 || offset > ends[len(ends)-1].offset) {
		t.ends[p] = append(ends, listedEnd{t.Now(), offset})
	}
}

// probeStart fetches first, since ListOffsets would bring the node up to date.
func (t *trimmer) probeStart(ctx context.Context, node target) {
	offsets, name := t.worthFetching(), t.nameOf(t.topic)
	about, lists := history.Entry{Node: node.name, Topic: t.topic, Asked: t.Now()}, 0
	_ = t.exchange(ctx, node.direct, func(response kmsg.Response) { // no answer is never a wrong one
		listed, isList := response.(*kmsg.ListOffsetsResponse)
		if !isList {
			t.recordProbed(about, response.(*kmsg.FetchResponse), offsets, func(int32) bool { return false })
			return
		}
		lists++
		for _, topic := range listed.Topics {
			for _, p := range topic.Partitions {
				if e := about; p.ErrorCode == 0 && lists == 1 {
					e.Kind, e.Partition, e.Offset = history.StartsAt, p.Partition, p.Offset
					t.Record(e)
				} else if p.ErrorCode == 0 {
					t.noteEnd(p.Partition, p.Offset)
				}
			}
		}
	}, t.fetchOf(offsets), listOffsetsRequest(name, tablePartitions, earliest), listOffsetsRequest(name, tablePartitions, latest))
}

// worthFetching gives, for each partition, an offset that was deleted some time ago or the first that must be there.
func (t *trimmer) worthFetching() map[int32]int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	offsets := map[int32]int64{}
	for p, starts := range t.starts {
		offsets[int32(p)] = t.asked[p].Load()
		if len(starts) > 0 && rand.N(4) > 0 {
			offsets[int32(p)] = starts[rand.N(len(starts))] - 1
		}
	}
	return offsets
}

func (t *trimmer) fetchOf(offsets map[int32]int64) *kmsg.FetchRequest {
	fetch := fetchRequest(t.nameOf(t.topic), 0, 0)
	fetch.Topics[0].Partitions = nil
	for p, offset := range offsets {
		fetch.Topics[0].Partitions = append(fetch.Topics[0].Partitions, fetchRequest("", p, offset).Topics[0].Partitions[0])
	}
	return fetch
}

// recordProbed records the answers that have an event or say "out of range". Any other claims nothing.
func (t *trimmer) recordProbed(e history.Entry, response *kmsg.FetchResponse, offsets map[int32]int64, justDeleted func(partition int32) bool) {
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			e.Kind, e.Partition, e.Offset, e.Code, e.JustDeleted = history.Probed, p.Partition, offsets[p.Partition], p.ErrorCode, justDeleted(p.Partition)
			if records, err := recordsIn(p.RecordBatches, e.Offset); err != nil {
				t.Record(history.Entry{Kind: history.Failed, Client: e.Node, Text: fmt.Sprintf("%s/%d from %d: %v", t.topic, p.Partition, e.Offset, err)})
			} else if p.ErrorCode == kerr.OffsetOutOfRange.Code {
				t.Record(e)
			} else if p.ErrorCode == 0 && len(records) > 0 {
				e.Offset, e.JustDeleted = records[0].Offset, e.JustDeleted && records[0].Offset == e.Offset
				t.Record(e)
			}
		}
	}
}

// scanTheRest reads what no deletion has named, with and without aborted events. The next deletion may overtake it.
func (t *trimmer) scanTheRest(p *phases) {
	life, end := context.WithCancel(p.life)
	defer end()
	name := featureMark + "scanner-" + t.topic
	client := t.newFranz(life, role{name: name}, dialDirectly)
	for sleep(p.writing, trimInterval) {
		partition := rand.N[int32](tablePartitions)
		e := history.Entry{Client: name, Asked: t.Now(), Topic: t.topic, Partition: partition, Offset: t.asked[partition].Load(), Uncommitted: rand.N(4) == 0}
		records, position, err := client.scanAt(!e.Uncommitted, t.nameOf(t.topic), partition, e.Offset)
		if t.recordScan(e, records, position); errors.Is(err, kerr.OffsetOutOfRange) {
			e.Kind, e.Offset, e.Code = history.Probed, position, kerr.OffsetOutOfRange.Code
			t.Record(e)
		} else if err != nil && life.Err() == nil {
			t.Record(history.Entry{Kind: history.Failed, Client: name, Text: fmt.Sprintf("reading %s/%d at %d: %v", t.topic, partition, position, err)})
		}
	}
}

// auditStarts records where each partition of a trimmed topic starts, and returns that.
func (s *session) auditStarts(ctx context.Context, topic string) (map[int32]int64, error) {
	asked := s.Now()
	starts, err := s.listEnds(ctx, topic, (*kadm.Client).ListStartOffsets)
	if err != nil {
		return nil, fmt.Errorf("asking where %s starts: %w", topic, err)
	}
	for p, start := range starts {
		s.Record(history.Entry{Kind: history.StartsAt, Asked: asked, Topic: topic, Partition: p, Offset: start, Final: true})
	}
	return starts, nil
}
