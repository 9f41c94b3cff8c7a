package group

import (
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// maxGates bounds the producers whose connections a shard tells apart. One that is forgotten has to connect again.
const maxGates = 2048

// parts is a shard as the owner of its groups' parts: see package part.
type parts struct {
	send func(part.Message)
	now  func() time.Time
	open map[part.Name]*openPart

	// term is the newest that is committed. begun says that this owner has asked for its own, and rise is 1 until it has that.
	term, rise part.Term
	begun      bool
	// opened counts the parts of this owner's term.
	opened int64

	// A producer that has no gate must have a connection from after the horizon.
	gates   map[gateKey]part.Gate
	horizon time.Time
}

// A gateKey has a hash of the transactional id, which ACLs cover. Anyone may claim a producer id, and could shut its producer out.
type gateKey struct {
	name     [sha256.Size]byte
	producer int64
}

func gateOf(p part.Producer) gateKey { return gateKey{sha256.Sum256([]byte(p.TransactionalID)), p.ID} }

// An openPart is one transaction's offsets in one group.
type openPart struct {
	group    *group
	name     part.Name
	producer part.Producer
	commits  map[format.Partition]*pendingCommit

	inherited, needsAdd, enlisted, ending bool
	// retryAt is when to ask again that it be enlisted.
	retryAt time.Duration
	waiters []*pendWaiter
}

// A pendWaiter is a PendRequest that has no answer yet.
type pendWaiter struct {
	ticket shard.Ticket
	errs   []error
	stored bool
	until  time.Duration
}

// newParts distrusts every connection that exists, since it cannot know which of them the last owner did.
func newParts(config Config) parts {
	return parts{send: config.Send, now: config.Now, open: map[part.Name]*openPart{}, gates: map[gateKey]part.Gate{}, horizon: config.Now()}
}

// beginTerm writes nothing until a shard has its first part, and from then on one record for each owner.
func (m *machine) beginTerm() {
	ps := &m.parts
	if ps.begun {
		return
	}
	ps.begun, ps.rise = true, 1
	e := beginValue()
	e.Uint(uint64(ps.term + 1))
	m.state.Put(termKey, e.Buf)
	m.state.Afterwards(func() {
		ps.term, ps.rise = ps.term+1, 0
		for _, p := range ps.sorted(func(*openPart) bool { return true }) {
			p.enlist()
		}
	})
}

func (ps *parts) sorted(wanted func(*openPart) bool) (some []*openPart) {
	for _, p := range ps.open {
		if wanted(p) {
			some = append(some, p)
		}
	}
	slices.SortFunc(some, func(a, b *openPart) int { return a.name.Compare(b.name) })
	return some
}

func (m *machine) tickParts() {
	if m.parts.term > 0 {
		m.beginTerm()
	}
	unanswered := func(p *openPart) bool { return !p.enlisted && p.retryAt <= m.now }
	for _, p := range m.parts.sorted(unanswered) {
		p.enlist()
		for len(p.waiters) > 0 && p.waiters[0].until <= m.now {
			m.state.ReplyNow(shard.Reply{Ticket: p.waiters[0].ticket, Err: kerr.CoordinatorNotAvailable})
			p.waiters = p.waiters[1:]
		}
	}
}

// enlist says nothing until this owner's term is committed: a zombie's successor might have the same.
func (p *openPart) enlist() {
	m := p.group.machine
	if p.retryAt = m.now + part.Retry; m.parts.rise == 0 {
		m.parts.send(part.Message{Kind: part.Enlist, Producer: p.producer, Part: p.name, Term: m.parts.term, NeedsAdd: p.needsAdd})
	}
}

func (p *openPart) answerWaiters() {
	for p.enlisted && len(p.waiters) > 0 && p.waiters[0].stored {
		p.group.machine.state.ReplyNow(shard.Reply{Ticket: p.waiters[0].ticket, Answer: p.waiters[0].errs})
		p.waiters = p.waiters[1:]
	}
}

func (m *machine) hearOfPart(message part.Message) {
	ps := &m.parts
	p := ps.open[message.Part]
	// confirmed may drop an answer, whose question then comes again.
	confirmed := func(kind part.Kind) {
		if !m.state.Congested() {
			m.state.Afterwards(func() { ps.send(message.Answer(kind, ps.term)) })
		}
	}
	switch message.Kind {
	case part.Enlisted:
		if p != nil && ps.begun && ps.rise == 0 && message.Term == ps.term {
			p.enlisted = true
			p.answerWaiters()
		}
	case part.Ending:
		if p != nil {
			p.ending = true
		}
	case part.Commit, part.Abort:
		if p != nil && message.Fenced {
			p.close(false, kerr.InvalidProducerEpoch)
		} else if p != nil {
			p.close(message.Kind == part.Commit, kerr.UnknownProducerID)
		}
		confirmed(part.Closed)
	case part.Check:
		if p != nil {
			confirmed(part.Open)
		} else {
			confirmed(part.Closed)
		}
	case part.Sweep:
		ps.setGate(gateOf(message.Producer), part.Gate{At: ps.now()})
		if g := m.groups[message.Part.Group]; g == nil || g.parts[message.Producer] == nil {
			confirmed(part.Swept)
		}
	}
}

// admit reports whether a producer's connection is one that it still uses.
func (ps *parts) admit(producer gateKey, c part.Connection) bool {
	gate, known := ps.gates[producer]
	if !known {
		gate.At = ps.horizon
	}
	passed := gate.Pass(c, ps.now())
	if passed {
		ps.setGate(producer, gate)
	}
	return passed
}

// setGate makes room by forgetting the older half.
func (ps *parts) setGate(producer gateKey, gate part.Gate) {
	if ps.gates[producer] = gate; len(ps.gates) > maxGates {
		byAge := slices.SortedFunc(maps.Values(ps.gates), func(a, b part.Gate) int { return a.At.Compare(b.At) })
		ps.horizon = byAge[len(byAge)/2].At
		maps.DeleteFunc(ps.gates, func(_ gateKey, g part.Gate) bool { return !g.At.After(ps.horizon) })
	}
}
