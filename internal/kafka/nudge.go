package kafka

import (
	"maps"
	"slices"
	"time"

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

func (s *Server) nudgeAll() {
	for _, c := range s.allConns() {
		c.owedNudge.Store(c.gets(workaround.Nudge))
	}
}

// nudge refuses a partition that could have been read, if the connection is owed that. The fetch
// then has fewer reads than partitions, and so does not wait.
func (f *fetch) nudge(p *fetchPartition) {
	if c := f.call.conn; p.code == 0 && c.owedNudge.Load() {
		c.owedNudge.Store(false)
		p.code = codeRetry
	}
}
