package kafka

import (
	"maps"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/workaround"
)

// A node that freezes closes no connection, and a consumer asks for Metadata only when a request
// fails. So it waits out its timeouts there, though the lanes have long had new owners, and
// librdkafka loses its session. The living nodes therefore nudge it: each refuses one partition of
// one fetch, with the code that makes it look again. See journal/failing-by-chance.md.

const (
	// nudgeDelay is about what a takeover needs, so that any node's Metadata has the news by then.
	nudgeDelay = 1500 * time.Millisecond
	// minNudgeInterval bounds the Metadata requests that flapping nodes can cause.
	minNudgeInterval = 5 * time.Second
	// silencePollInterval is how often the silent nodes are looked at.
	silencePollInterval = 100 * time.Millisecond
)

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
	schedule, ticker := newNudgeSchedule(), time.NewTicker(silencePollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		if schedule.due(s.backend.Silent(), s.now()) {
			s.nudges.Add(1)
		}
	}
}

// nudge refuses a partition that could have been read, if the connection is owed that. The fetch
// then has fewer reads than partitions, and so does not wait. A lifeline is spared, since the refusal would end it.
func (f *fetch) nudge(p *fetchPartition, partition format.Partition) {
	c, nudges := f.call.conn, f.server.nudges.Load()
	if p.code != 0 || c.nudges == nudges || !c.gets(workaround.Nudge) {
		return
	}
	if holds, _ := f.lifeline(partition); !holds {
		c.nudges = nudges
		p.code = codeRetry
	}
}
