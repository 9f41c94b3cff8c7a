package kafka

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftlog/internal/workaround"
)

// A node that freezes closes no connection, and a consumer asks for Metadata only when a request
// fails. So it waits out its timeouts there, though the lanes have long had new owners, and
// librdkafka loses its session. The living nodes therefore nudge it: each refuses one partition of
// one fetch, with the code that makes it look again. See journal/failing-by-chance.md.
// franz-go needs the same when a node departs in any other way: only Metadata makes it forget a coordinator.

const (
	// nudgeDelay is about what a takeover needs, so that any node's Metadata has the news by then.
	nudgeDelay = 1500 * time.Millisecond
	// minNudgeInterval bounds the Metadata requests that flapping nodes can cause.
	minNudgeInterval = 5 * time.Second
	// silencePollInterval is how often the silent nodes are looked at.
	silencePollInterval = 100 * time.Millisecond
	// departureMemory outlasts the longest that a nudge is put off.
	departureMemory = 2 * (nudgeDelay + minNudgeInterval)
)

type nudgeCounts struct{ silences, departures uint32 }

func (s *Server) nudgeCounts() nudgeCounts {
	return nudgeCounts{s.silences.Load(), s.departures.Load()}
}

// lastListed says when each node was first and last among the brokers.
type lastListed map[int32]listing

type listing struct {
	Broker
	since, at instant
}

// departed returns the nodes that were among the brokers lately, and are no longer.
func (l lastListed) departed(brokers []Broker, now instant) (ids []int32) {
	for _, b := range brokers {
		l[b.ID] = listing{b, cmp.Or(l[b.ID].since, now), now}
	}
	for id, last := range l {
		if now-last.at > departureMemory {
			delete(l, id)
		} else if last.at < now {
			ids = append(ids, id)
		}
	}
	return ids
}

func (l lastListed) brokers() (all []Broker) {
	for _, id := range slices.Sorted(maps.Keys(l)) {
		all = append(all, l[id].Broker)
	}
	return all
}

// lingering are the nodes that Metadata lists, with no partitions, after they have gone.
//
// kafka-go fails an append for good if one reply takes away both the partition's leader and that node. It names neither
// its software nor itself, and asks every 6 s at most, so it has moved its partitions by the time that the node is left out.
//
// librdkafka asks for no topics on each new connection, and drops the requests that it has at any node which that reply
// leaves out. If one was for the topics of a group that it is joining, it does not ask again for five minutes.
func (c *call) lingering(noTopics bool) []Broker {
	wanted := c.clientID == "" || noTopics && c.conn.gets(workaround.SpareJoins)
	if recent := c.conn.server.recentBrokers.Load(); recent != nil && wanted {
		return *recent
	}
	return nil
}

// A nudgeSchedule calls for one nudge each time that a node falls silent, and puts off any that
// would come too soon after the last.
type nudgeSchedule struct {
	dueAt map[int32]instant // for each silent node
	last  instant
}

func (n *nudgeSchedule) due(silent []int32, now instant) bool {
	maps.DeleteFunc(n.dueAt, func(id int32, _ instant) bool { return !slices.Contains(silent, id) })
	owed := false
	for _, id := range silent {
		if _, known := n.dueAt[id]; !known {
			n.dueAt[id] = now + nudgeDelay
		}
		owed = owed || n.last < n.dueAt[id] && n.dueAt[id] <= now
	}
	if !owed || now-n.last < minNudgeInterval {
		return false
	}
	n.last = now
	return true
}

func newNudgeSchedule() *nudgeSchedule {
	return &nudgeSchedule{dueAt: make(map[int32]instant), last: -minNudgeInterval}
}

func (s *Server) nudgeUntilShutdown() {
	silences, departures, listed := newNudgeSchedule(), newNudgeSchedule(), lastListed{}
	ticker := time.NewTicker(silencePollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		now, brokers := s.now(), s.backend.Brokers()
		if silences.due(s.backend.Silent(), now) {
			s.silences.Add(1)
		}
		if departures.due(listed.departed(brokers, now), now) {
			s.departures.Add(1)
		}
		s.othersCameAt.Store(int64(s.othersSince(listed, brokers)))
		s.recentBrokers.Store(new(listed.brokers()))
	}
}

// nudge refuses a partition that could have been read, if the connection is owed that. The fetch
// then has fewer reads than partitions, and so does not wait.
func (f *fetch) nudge(p *fetchPartition) {
	c, nudges := f.call.conn, f.server.nudgeCounts()
	owed := c.nudges.silences != nudges.silences && c.gets(workaround.Nudge) ||
		c.nudges.departures != nudges.departures && c.gets(workaround.NudgeOnDeparture)
	if p.code == 0 && owed {
		c.nudges, p.code = nudges, codeRetry
	}
}
