package racing

import (
	"slices"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// Nodes that start together form a tree, in which each is raced by fanout others.
	fanout = 8
	// A joining node has at most maxTries races under way. It goes on without a peer that has failed it maxFailures times.
	maxTries, maxFailures = 3, 2
	// One race can miss a store that is open to a second put only for an instant, so the first pass lasts for just firstPassLife.
	// A later one lasts longer by the node's age, and so about twice as long as the last, whoever that was with.
	// None lasts over passLife, since a store or its gateways can be changed under a running cluster.
	firstPassLife, passLife = store.RetryLater, 10 * time.Minute
)

// A record is what has come of the races with one peer.
type record struct {
	running int
	passed  bool
	// The last pass lasts for life from passedAt.
	passedAt, life time.Duration
	// failures counts the races in a row that the peer did not finish.
	failures int
	// After a race without a verdict, the next waits for backoff, which doubles.
	retryAt, backoff time.Duration
}

func (r *record) excused() bool { return r.failures >= maxFailures }

// A plan decides whom a node races, and when it may take work. It has no clock and does no I/O.
type plan struct {
	// founding says that the cluster had no lanes when the node started.
	founding bool
	peers    map[format.NodeID]*record
	// A joining node starts no second race before nextTryAt.
	nextTryAt time.Duration
	joined    bool
	joinedAt  time.Duration
	// strangers are the unreachable nodes that it races as a founder.
	strangers []*format.Statement
}

func (p *plan) of(id format.NodeID) *record {
	if p.peers[id] == nil {
		p.peers[id] = &record{}
	}
	return p.peers[id]
}

func (p *plan) tally() (running, passed int) {
	for _, r := range p.peers {
		if running += r.running; r.passed {
			passed++
		}
	}
	return running, passed
}

// join is for a node that is starting. Nodes stand in a line, with those that are ready first. Each races
// one that is before it, and is admitted when that one has been. So a chain of passes joins it to all of them.
func (p *plan) join(now, latency time.Duration, v *routing.View) (rival *format.Statement, admit bool) {
	if v.Joined && !p.joined {
		if p.joined, p.joinedAt = true, now; p.founding {
			p.strangers = v.Unreachable[:min(len(v.Unreachable), maxTries)]
		}
	}
	ahead, behind := p.line(v)
	for _, peer := range ahead {
		// A peer that has passed and still does not get ready is held up by something else.
		if r := p.of(peer.ID); r.passed && (peer.Condition == format.Ready || now-r.passedAt > store.GiveUp.At(latency)) {
			return nil, true
		}
	}
	if len(ahead) > 0 || !p.joined {
		return p.try(now, latency, ahead), false
	}
	// This node is the first. Unreachable nodes are as a rule dead, and only a cluster without lanes can afford to wait for them.
	strangers := slices.DeleteFunc(slices.Clone(p.strangers), func(s *format.Statement) bool { return p.of(s.ID).passed || p.of(s.ID).excused() })
	if len(strangers) > 0 {
		return p.try(now, latency, strangers), false
	}
	// It gives those behind it a moment, or it would take every lane and have to hand most over.
	running, passed := p.tally()
	return nil, behind == 0 || running == 0 && passed > 0 || now-p.joinedAt > store.Silent.At(latency)
}

// line returns the nodes before this one, beginning with its parent in the tree, and counts those after it.
func (p *plan) line(v *routing.View) (ahead []*format.Statement, behind int) {
	var ready, starting []*format.Statement
	for _, peer := range v.Nodes {
		switch {
		case peer.ID == v.Self.ID || p.of(peer.ID).excused():
		case peer.Condition == format.Ready:
			ready = append(ready, peer)
		case peer.Condition == format.Starting && peer.ID < v.Self.ID:
			starting = append(starting, peer)
		case peer.Condition == format.Starting:
			behind++
		}
	}
	ahead = slices.Concat(ready, starting)
	parent := max(len(ahead)-max(len(ready), 1), 0) / fanout
	return slices.Concat(ahead[parent:], ahead[:parent]), behind
}

// try picks the next rival. A race that takes long gets another beside it, since that peer may be frozen.
func (p *plan) try(now, latency time.Duration, peers []*format.Statement) *format.Statement {
	if running, passed := p.tally(); running >= maxTries || running+passed > 0 && now < p.nextTryAt {
		return nil
	}
	for _, peer := range peers {
		if p.due(now, peer.ID) {
			p.nextTryAt = now + store.Silent.At(latency)
			return peer
		}
	}
	return nil
}

func (p *plan) due(now time.Duration, id format.NodeID) bool {
	r := p.of(id)
	return r.running == 0 && now >= r.retryAt && (!r.passed || now-r.passedAt >= r.life)
}

// maintain is for a node that has been admitted. It races the living node before it on the ring of ids, which joins up what
// started apart, and takes in the peers that could not race before. A node that has no such peer races itself.
// A race takes dozens of puts, so while the store rations them, any pass lasts as long as a pass can.
func (p *plan) maintain(now time.Duration, v *routing.View, rationed bool) (rival *format.Statement) {
	self := v.Self.ID
	rival = v.Self
	for _, peer := range slices.Concat(v.Nodes, v.Beating) {
		busy := peer.Condition == format.Starting || peer.Condition == format.Storeless || peer.Condition == format.Leaving
		// The differences wrap around, as the ring does.
		if !busy && peer.ID-self > rival.ID-self {
			rival = peer
		}
	}
	if r := p.of(rival.ID); rationed && r.passed && now-r.passedAt < passLife {
		return nil
	}
	if !p.due(now, rival.ID) || rival.ID == self && now < firstPassLife {
		return nil
	}
	return rival
}

// forget drops the records of nodes that the view no longer has.
func (p *plan) forget(v *routing.View) {
	if len(p.peers) <= 2*(len(v.Nodes)+len(v.Unreachable)) {
		return
	}
	for id, r := range p.peers {
		if r.running == 0 && !has(v.Nodes, id) && !has(v.Unreachable, id) {
			delete(p.peers, id)
		}
	}
}

func has(nodes []*format.Statement, id format.NodeID) bool {
	return slices.ContainsFunc(nodes, func(s *format.Statement) bool { return s.ID == id })
}
