package check

import (
	"math"
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

const (
	forever = time.Duration(math.MaxInt64 / 2)
	// recovery is how long the cluster is given to get over one fault before the next counts as
	// a single one. It is the longest failover that is promised, and a little more.
	recovery = history.Recovery
)

// A span is a stretch of a history's time.
type span struct{ from, to time.Duration }

func (s span) overlaps(other span) bool { return s.from <= other.to && other.from <= s.to }
func (s span) covers(other span) bool   { return s.from <= other.from && other.to <= s.to }

// A fault was certainly in force during inner, and certainly not outside outer.
type fault struct {
	id           int64
	node         string // empty for all
	effect       history.Effect
	inner, outer span
	readsWell    bool // of a fault in the store
	hidesReaders bool
	killed       bool
}

func (f *fault) strikes(node string) bool { return f.node == "" || f.node == node }

// hidesANode says that clients may find a node gone.
func (f *fault) hidesANode() bool {
	return slices.Contains([]history.Effect{history.Down, history.Frozen, history.ClientCut, history.Isolated, history.Unknown}, f.effect)
}

// unbounded says that no other time is promised while the fault lasts: the store itself is unwell, no
// node is left, or clients are cut off from one, which deserted.go judges.
func (f *fault) unbounded() bool {
	switch f.effect {
	case history.StoreTrouble, history.Flushless, history.ClientCut, history.Unknown:
		return true
	case history.PeerCut:
		return false
	default:
		return f.node == ""
	}
}

// conditions are the faults of a run, and the times when the machine itself was late.
type conditions struct {
	faults  []*fault
	outages []*fault // those that are Storeless and not yet healed
	// starved are in the order of their ends, and none spans more than longestStarved.
	starved        []history.Entry
	longestStarved time.Duration
}

func (c *conditions) take(e history.Entry) {
	switch e.Kind {
	case history.Fault:
		if e.Effect == history.ChoreTrouble {
			return // which excuses nothing
		}
		f := &fault{e.ID, e.Node, e.Effect, span{e.At, forever}, span{e.Asked, forever}, e.ReadsWell, e.HidesReaders(), e.Text == history.Killed}
		c.faults = append(c.faults, f)
		if f.effect == history.Storeless {
			c.outages = append(c.outages, f)
		}
	case history.Healed:
		for _, f := range c.faults {
			if f.id == e.ID {
				f.inner.to, f.outer.to = e.Asked, e.At
			}
		}
		c.outages = slices.DeleteFunc(c.outages, func(f *fault) bool { return f.id == e.ID })
	case history.Starved:
		c.starved, c.longestStarved = append(c.starved, e), max(c.longestStarved, e.At-e.Asked)
	}
}

func (c *conditions) any(during span, matches func(*fault) bool) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool { return f.outer.overlaps(during) && matches(f) })
}

// storeless says that a node had no store for all of a span.
func (c *conditions) storeless(node string, during span) bool {
	return c.any(during, func(f *fault) bool {
		return f.effect == history.Storeless && f.strikes(node) && f.inner.covers(during)
	})
}

// running says that a node's process was left alone.
func (c *conditions) running(node string, during span) bool {
	return !c.any(during, func(f *fault) bool {
		return f.strikes(node) && (f.effect == history.Down || f.effect == history.Frozen)
	})
}

// singleFault says that the store was well, and that the cluster had at most one thing to get
// over: a cut between nodes, or a node that has just failed. Nodes that failed earlier do not count.
func (c *conditions) singleFault(during span) bool {
	during.from -= recovery
	count := 0
	for _, f := range c.faults {
		switch {
		case !f.outer.overlaps(during):
		case f.unbounded():
			return false
		case f.effect == history.PeerCut || f.inner.from >= during.from:
			count++
		}
	}
	return count <= 1
}

// healthy says that no fault was aimed at a node, during a span or just before.
func (c *conditions) healthy(node string, during span) bool {
	return !c.any(span{during.from - recovery, during.to}, func(f *fault) bool { return f.node == node })
}

// readable says that the store answered reads in its usual time, and that a node that had been
// running for a while was healthy. Whatever happened to the others, and to puts, is no excuse.
func (c *conditions) readable(e history.Entry, during span) bool {
	return !e.Young && c.healthy(e.Node, during) && !c.any(during, (*fault).stopsAllReads)
}

func (f *fault) stopsAllReads() bool {
	return f.node == "" && f.effect != history.PeerCut && !f.readsWell
}

// noWayToCoordinator says that a member may have had every connection refused: no node was left, or
// its coordinator was cut off from clients alone. franz-go then joins anew, as it would with Kafka.
func (c *conditions) noWayToCoordinator(at time.Duration) bool {
	return at > 0 && c.any(span{at - recovery, at}, func(f *fault) bool {
		return f.effect == history.Down && f.node == "" || f.effect == history.ClientCut || f.effect == history.Unknown
	})
}

// boundedSince returns the start of the last stretch of a span that is free of unbounded faults.
func (c *conditions) boundedSince(during span) time.Duration {
	for _, f := range c.faults {
		if f.unbounded() && f.outer.overlaps(during) {
			during.from = min(f.outer.to, during.to)
		}
	}
	return during.from
}
