package group

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// A PendRequest stores commits that take effect if their producer's transaction does. Its answer is an
// []error, one for each. It comes when they are committed, and their part is enlisted and still open.
type PendRequest struct {
	Group    string
	From     Identity
	Producer part.Producer
	Commits  []Commit
	// NeedsAdd is as in a [part.Message].
	NeedsAdd bool `cbor:",omitempty"`

	connection part.Connection
}

// A pendingCommit waits for its part's outcome. Of two offsets for one partition the
// one that was sent later wins, whichever takes effect first, as in Kafka's log.
type pendingCommit struct {
	Commit
	part *openPart
	// order rises among those of its partition.
	order int64
}

func (r PendRequest) apply(m *machine, ticket shard.Ticket) error {
	switch {
	case !ValidName(r.Group):
		return kerr.InvalidGroupID
	case m.state.Swamped(), m.state.Congested(), m.behind():
		return kerr.CoordinatorLoadInProgress
	case !m.parts.admit(gateOf(r.Producer), r.connection): // under KIP-890 too, or an abandoned request could set its own transaction back
		return deputy.ErrOldConnection
	}
	m.hear(r.Group, r.From.Member)
	g := m.group(r.Group)
	if err := g.admitCommits(transactionalCommit, r.From, r.Commits); err != nil {
		return asProducersRefusal(err)
	}
	if g.forbidsRewind(r.Commits) {
		return kerr.CoordinatorLoadInProgress
	}
	p := g.parts[r.Producer]
	if p != nil && (p.ending || p.inherited && !p.enlisted) {
		return kerr.CoordinatorLoadInProgress // it may be an earlier transaction's, whose marker is yet to come or was lost
	}
	if p == nil {
		if p = g.openPart(r.Producer, r.NeedsAdd); p == nil {
			return g.noRoom(kerr.InvalidCommitOffsetSize)
		}
	}
	w := &pendWaiter{ticket: ticket, errs: make([]error, len(r.Commits)), until: m.now + timing.Request}
	for i, commit := range r.Commits {
		if w.errs[i] = g.admitOffset(r.From, commit); w.errs[i] == nil {
			w.errs[i] = p.add(commit)
		}
	}
	if m.state.PutOff() {
		return kerr.CoordinatorLoadInProgress // as for a commit
	}
	p.waiters = append(p.waiters, w)
	m.state.Afterwards(func() {
		w.stored = true
		p.answerWaiters()
	})
	return nil
}

// asProducersRefusal is for a refusal of who sent offsets. Producers know only one error for a generation that is not current.
func asProducersRefusal(err error) error {
	if errors.Is(err, kerr.GroupIDNotFound) || errors.Is(err, kerr.RebalanceInProgress) || errors.Is(err, kerr.StaleMemberEpoch) {
		return kerr.IllegalGeneration
	}
	return err
}

// openPart returns nil if there is no room for one.
func (g *group) openPart(producer part.Producer, needsAdd bool) *openPart {
	m, value := g.machine, encodePart(producer)
	if !g.hasRoom(shard.RecordBytes(g.name, value)) {
		return nil
	}
	m.beginTerm()
	p := g.addPart(part.Name{Place: part.Place{Group: g.name}, Opened: m.parts.term + m.parts.rise, First: m.parts.opened}, producer)
	p.needsAdd = needsAdd
	m.parts.opened++
	if g.membership.empty() {
		g.noteUse()
	}
	g.save()
	m.state.Put(p.key(), value)
	p.enlist()
	return p
}

func (g *group) addPart(name part.Name, producer part.Producer) *openPart {
	if g.parts == nil {
		g.parts, g.pending = map[part.Producer]*openPart{}, map[format.Partition][]*pendingCommit{}
	}
	p := &openPart{group: g, name: name, producer: producer, commits: map[format.Partition]*pendingCommit{}}
	g.parts[producer], g.machine.parts.open[name] = p, p
	return p
}

func (p *openPart) add(commit Commit) error {
	if err := p.group.machine.admit(&commit); err != nil {
		return err
	}
	g, added := p.group, &pendingCommit{Commit: commit, part: p}
	if others := g.pending[commit.Partition]; len(others) > 0 {
		added.order = others[len(others)-1].order + 1
	}
	key, value := p.pendingKey(commit.Partition), encodePending(added)
	old, replaces := g.commits[commit.Partition]
	grows := !replaces || len(commit.Metadata) > len(old.Metadata)
	if !g.hasRoomFor(key, value) || grows && !g.hasRoomToKeep(g.machine.state.Growth(key, value)) {
		return kerr.InvalidCommitOffsetSize
	}
	if old := p.commits[commit.Partition]; old != nil {
		old.drop()
	}
	p.commits[commit.Partition], g.pending[commit.Partition] = added, append(g.pending[commit.Partition], added)
	g.machine.state.Put(key, value)
	return nil
}

func (c *pendingCommit) drop() {
	g := c.part.group
	delete(c.part.commits, c.Partition)
	if g.pending[c.Partition] = slices.DeleteFunc(g.pending[c.Partition], func(other *pendingCommit) bool { return other == c }); len(g.pending[c.Partition]) == 0 {
		delete(g.pending, c.Partition)
	}
	g.machine.state.Put(c.part.pendingKey(c.Partition), nil)
}

// supersede drops so many of a partition's oldest pending offsets.
func (g *group) supersede(p format.Partition, count int) {
	for range count {
		g.pending[p][0].drop()
	}
}

// close is a group's marker. A commit's record is smaller than the one that it had while pending, so there is room.
func (p *openPart) close(commits bool, refusal error) {
	g, m := p.group, p.group.machine
	for _, partition := range slices.SortedFunc(maps.Keys(p.commits), format.Partition.Compare) {
		if c := p.commits[partition]; commits {
			g.commits[partition] = keptCommit{c.Commit, g.commits[partition].origin.unproved()}
			m.state.Put(commitKey(g.name, partition), encodeCommit(c.Commit))
			g.supersede(partition, slices.Index(g.pending[partition], c)+1)
		} else {
			c.drop()
		}
	}
	m.state.Put(p.key(), nil)
	delete(g.parts, p.producer)
	delete(m.parts.open, p.name)
	for _, w := range p.waiters {
		m.refuse(w.ticket, refusal)
	}
	p.waiters = nil
}

func (p *openPart) beginKey(kind recordKind) *format.Encoder {
	e := beginKey(kind, p.name.Group)
	e.Uint(uint64(p.name.Opened))
	e.Uint(uint64(p.name.First))
	return e
}

func (g *group) decodePartName(key *format.Decoder) part.Name {
	return part.Name{Place: part.Place{Group: g.name}, Opened: part.Term(key.Uint31()), First: key.Uint62()}
}

func (p *openPart) key() string { return string(p.beginKey(partRecord).Buf) }

func (p *openPart) pendingKey(partition format.Partition) string {
	e := p.beginKey(pendingRecord)
	e.Partition(partition)
	return string(e.Buf)
}

func encodePart(producer part.Producer) []byte {
	e := beginValue()
	producer.Encode(e)
	return e.Buf
}

func encodePending(c *pendingCommit) []byte {
	e := beginValue()
	e.Uint(uint64(c.order))
	return appendCommit(e, c.Commit)
}

func (g *group) loadPart(key, value *format.Decoder) {
	name, producer := g.decodePartName(key), part.DecodeProducer(value)
	if g.parts[producer] != nil {
		value.Fail("a producer has two parts")
	}
	g.addPart(name, producer).inherited = true
}

func (g *group) loadPending(key, value *format.Decoder) {
	p, partition := g.machine.parts.open[g.decodePartName(key)], key.Partition()
	if p == nil {
		key.Fail("no such part")
		return
	}
	c := &pendingCommit{part: p, order: value.Uint62(), Commit: decodeCommit(value, partition)}
	i, _ := slices.BinarySearchFunc(g.pending[partition], c, func(a, b *pendingCommit) int { return cmp.Compare(a.order, b.order) })
	p.commits[partition], g.pending[partition] = c, slices.Insert(g.pending[partition], i, c)
}
