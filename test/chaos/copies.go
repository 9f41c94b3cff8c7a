package chaos

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// lurkStride spares the history: a lurker reads one partition in so many.
const lurkStride = 4

// A lurker reads, at one node, partitions that the node does not own. It stays whatever the node
// answers, so it hears if a copy that has fallen behind still passes for the whole partition.
type lurker struct {
	mu sync.Mutex
	// positions have the leader epoch at which the node last named another owner.
	positions map[int32]kmsg.FetchRequestTopicPartition
}

// lurk fetches once. It does not wait for the fetch before, so a frozen node has many to answer on waking.
func (s *session) lurk(ctx context.Context, t target, l *lurker) {
	l.mu.Lock()
	positions := maps.Clone(l.positions)
	l.mu.Unlock()
	// Nothing is promised of an owner's high watermark, and it may have frozen before it could say that it is one.
	maps.DeleteFunc(positions, func(p int32, at kmsg.FetchRequestTopicPartition) bool {
		return s.lastOwned(t.advertised, p).Load() > int64(at.CurrentLeaderEpoch)
	})
	fetch := fetchRequest(s.nameOf(history.Main), 0, 0)
	fetch.Topics[0].Partitions = slices.Collect(maps.Values(positions))
	about := history.Entry{Node: t.name, Topic: history.Main, Asked: s.Now()}
	_ = s.exchange(ctx, t.direct, func(response kmsg.Response) { // no answer is never a stale one
		fetched, isFetch := response.(*kmsg.FetchResponse)
		if !isFetch {
			routes, _ := s.routesIn(response)
			l.follow(s, routes, t.advertised)
			return
		}
		for _, topic := range fetched.Topics {
			for _, p := range topic.Partitions {
				l.advance(p.Partition, s.recordLurked(about, p, positions[p.Partition].FetchOffset))
			}
		}
	}, fetch, metadataRequest(s.nameOf(history.Main)))
}

// recordLurked returns where to read next.
func (s *session) recordLurked(e history.Entry, p kmsg.FetchResponseTopicPartition, offset int64) int64 {
	count, _ := s.recordPartition(e, p, offset)
	if p.ErrorCode != 0 {
		return s.ends[p.Partition].Load()
	} else if count == 0 && p.HighWatermark <= offset {
		e.Kind, e.Partition, e.Offset = history.CaughtUp, p.Partition, offset
		s.Record(e)
	}
	return offset + int64(count)
}

func (l *lurker) advance(partition int32, offset int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at, reads := l.positions[partition]; reads {
		at.FetchOffset = max(at.FetchOffset, offset)
		l.positions[partition] = at
	}
}

// follow takes in the node's own word on who owns what.
func (l *lurker) follow(s *session, routes []route, self string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for p := int32(0); int(p) < len(routes); p += lurkStride {
		at, reads := l.positions[p]
		if !reads {
			at = fetchRequest("", p, s.ends[p].Load()).Topics[0].Partitions[0]
		}
		switch r := routes[p]; {
		case r.owner == self:
			delete(l.positions, p)
		case r.owner != "" && r.epoch >= 0:
			at.CurrentLeaderEpoch = r.epoch
			l.positions[p] = at
		}
	}
}
