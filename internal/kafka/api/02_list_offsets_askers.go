package api

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/log/lane"
)

const (
	// slowQuestion is several trips to a store that is well.
	slowQuestion = 500 * time.Millisecond
	// askersInterval is well within the time for which a coordinator heeds a report.
	askersInterval = time.Second
	// maxAskers bounds a report. Any more get only the wait that their coordinator reckons by itself.
	maxAskers = 1024
)

// askers are the librdkafka clients that this node keeps waiting for an offset, or has just refused one. A partition must not be
// revoked from such a client, and its coordinator cannot see its questions. See journal/bugs/l13-revoked-while-asking.md.
type askers struct {
	mu sync.Mutex
	// open counts each one's slow questions. At zero it is reported once more, since it may be about to ask again.
	open      map[group.Asker]int
	reporting bool
}

// answerAsker is [lookups.answerAll] for such a client.
func (s *Server) answerAsker(ctx context.Context, questions *lookups) {
	asker := callOf(ctx).client().Asker()
	counted := make(chan bool, 1)
	timer := time.AfterFunc(slowQuestion, func() { counted <- s.countAsker(asker, +1) })
	questions.answerAll(ctx)
	if !timer.Stop() {
		if <-counted {
			s.countAsker(asker, -1)
		}
	} else if slices.ContainsFunc(questions.asked, func(l lane.Lookup) bool { return l.Err != nil }) {
		s.countAsker(asker, 0)
	}
}

func (s *Server) countAsker(asker group.Asker, change int) (counted bool) {
	a := &s.askers
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, known := a.open[asker]; !known && len(a.open) == maxAskers {
		return false
	}
	if !a.reporting {
		a.open, a.reporting = map[group.Asker]int{}, true
		go s.reportAskers()
	}
	a.open[asker] += change
	return true
}

func (s *Server) reportAskers() {
	for s.ctx.Err() == nil {
		askers := s.askers.take()
		if len(askers) == 0 {
			return
		}
		drop := s.config.Groups.ReportAskers(askers)
		select {
		case <-time.After(askersInterval):
		case <-s.ctx.Done():
		}
		drop()
	}
}

func (a *askers) take() []group.Asker {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := slices.Collect(maps.Keys(a.open))
	maps.DeleteFunc(a.open, func(_ group.Asker, open int) bool { return open == 0 })
	a.reporting = len(all) > 0
	return all
}
