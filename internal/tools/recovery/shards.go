package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A stay is an unbroken stretch of a shard's records on one lane.
type stay struct {
	shard format.Shard
	lane  *lane
	// first is the state at its beginning, and changes follow.
	first, changes []change
	until          int64
	// knew has the producers in that state.
	knew map[int64]bool
	// last says that the lane's fold ends with it.
	last bool
	// adopted and released name the moves that began and ended it, if any did.
	adopted, released *format.LaneSlot
	moves             format.Moves
	// began orders it among others. Its first state is from the slots before next.
	began, next format.Position

	witness   *transaction.Witness
	witnessed []witnessed
}

// A change is one of groups' records, with a time before its commit and the lane's position after it.
type change struct {
	group.Salvaged
	at   int64
	next format.Position
}

// witnessed is a transaction whose commit is in a segment that was folded.
type witnessed struct {
	transaction.Committed
	// at and next are as in a [change].
	at   int64
	next format.Position
	era  *era
	lane *lane
}

// host begins a stay.
func (l *lane) host(shard format.Shard, records map[string][]byte, adopted *format.LaneSlot) (err error) {
	s := &stay{shard: shard, lane: l, adopted: adopted, moves: l.state.Moves(), began: l.state.Next, next: l.state.Next}
	if s.witness, err = transaction.NewWitness(records); err != nil {
		return err
	}
	s.knew = maps.Clone(s.witness.Producers)
	l.date(s.witness.LatestMillis)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if record, wanted, err := group.Salvage(key, records[key]); err != nil {
			return err
		} else if wanted {
			s.first = append(s.first, change{record, 0, l.state.Next})
		}
	}
	s.until, l.hosting[shard], l.stays = l.now(), s, append(l.stays, s)
	return nil
}

// followShards takes a segment that has just been folded.
func (l *lane) followShards(segment *format.Segment) error {
	for _, r := range segment.ShardRecords {
		if err := l.hosting[r.Shard].see(r); err != nil {
			return err
		}
	}
	if release := segment.Upkeep.Release; release != nil {
		for _, moved := range release.Parcel.Shards {
			if s := l.hosting[moved.Shard]; s != nil {
				s.until, s.released = l.now(), &format.LaneSlot{Lane: l.id, At: segment.At}
				delete(l.hosting, moved.Shard)
			}
		}
	}
	arrived := map[format.Shard]*format.LaneSlot{}
	for _, adoption := range segment.Upkeep.Adoptions {
		for _, moved := range adoption.Parcel.Shards {
			arrived[moved.Shard] = &adoption.From
		}
	}
	for _, shard := range segment.Placement.Shards {
		arrived[shard] = nil
	}
	for _, shard := range slices.Sorted(maps.Keys(arrived)) {
		if l.hosting[shard] == nil && l.state.HasShard(shard) { // or else the adoption is a repeat
			if err := l.host(shard, l.state.Records(shard), arrived[shard]); err != nil {
				return err
			}
		}
	}
	return nil
}

// hostReleased makes a stay of each shard in a release that no fold has reached. Until it is adopted, that is the shard's only copy.
func (l *lane) hostReleased(segment *format.Segment) error {
	if segment.Upkeep.Release == nil {
		return nil
	}
	for _, moved := range segment.Upkeep.Release.Parcel.Shards {
		if err := l.host(moved.Shard, moved.Records, nil); err != nil {
			return err
		}
		s := l.hosting[moved.Shard]
		s.until, s.moves, s.began, s.next = 0, format.Moves{}, segment.At, slotAfter(segment.At)
		s.released = &format.LaneSlot{Lane: l.id, At: segment.At}
	}
	return nil
}

func (s *stay) see(r format.ShardRecord) error {
	committed, err := s.witness.See(r.Key, r.Value)
	if s.lane.date(s.witness.LatestMillis); err != nil {
		return err
	} else if committed != nil {
		s.witnessed = append(s.witnessed, witnessed{Committed: *committed, at: s.lane.now(), next: s.lane.state.Next})
	}
	record, wanted, err := group.Salvage(r.Key, r.Value)
	if wanted {
		s.changes = append(s.changes, change{record, s.lane.now(), s.lane.state.Next})
	}
	return err
}

// A shardHistory is all that is known of a shard.
type shardHistory struct {
	// lane is its new lane.
	lane format.LaneID
	// eras are its unbroken stretches, the latest first. Each is stays that moves have joined.
	eras [][]*stay
	// dated has an era for each of those, and chosen is the one that its commits are taken from.
	dated   []*era
	chosen  *era
	commits map[string][]group.Commit
}

func (p *Plan) readShards(context.Context) error {
	var stays [format.Shards][]*stay
	for _, l := range p.lanes {
		for _, s := range l.stays {
			stays[s.shard] = append(stays[s.shard], s)
		}
	}
	firstLanes := p.catalog.Checkpoint().Shards
	for shard := range p.shards {
		h := &p.shards[shard]
		h.lane, h.eras = firstLanes[shard], joinStays(stays[shard])
		if len(h.eras) > 0 {
			h.lane = h.eras[0][len(h.eras[0])-1].lane.id
		}
	}
	return nil
}

func joinStays(stays []*stay) (eras [][]*stay) {
	follows := func(s, earlier *stay) bool {
		return s.adopted != nil && earlier.released != nil && *s.adopted == *earlier.released
	}
	for _, first := range stays {
		if slices.ContainsFunc(stays, func(earlier *stay) bool { return follows(first, earlier) }) {
			continue
		}
		joined := []*stay{first}
		for i := 0; i >= 0; {
			if i = slices.IndexFunc(stays, func(s *stay) bool { return follows(s, joined[len(joined)-1]) }); i >= 0 {
				joined = append(joined, stays[i])
			}
		}
		eras = append(eras, joined)
	}
	slices.SortStableFunc(eras, func(a, b []*stay) int {
		if a[0].after(b[len(b)-1]) {
			return -1
		} else if b[0].after(a[len(a)-1]) {
			return 1
		}
		return cmp.Compare(b[len(b)-1].until, a[len(a)-1].until)
	})
	return eras
}

// after reports whether the chains themselves show that a stay began after another had.
func (s *stay) after(other *stay) bool {
	if s.lane == other.lane {
		return other.began.Before(s.began)
	}
	return s.moves.HasAdopted(format.LaneSlot{Lane: other.lane.id, At: other.began})
}

// An era is an unbroken stretch of a shard's history, with each of its groups as a log that can be cut.
type era struct {
	stays   []*stay
	begunBy int64
	reach
	// producers are those that its transactional ids have had.
	producers map[int64]bool
	// firstTerm is 0 if the shard had had no transaction's offsets when the era began.
	firstTerm part.Term
	groups    map[string]*groupLog
	parts     map[part.Name]*txnPart
	// firstOpened is the first part that began in the era, if any did.
	firstOpened *part.Name
}

// A groupLog is the changes to a group's commits. Their places in the era stand for offsets.
type groupLog struct {
	commits     []placedCommit
	parts, open []*txnPart
	cut         int64
	// erased says that its commits may be those of a transaction that is lost, and nothing says what they were before.
	erased bool
}

type placedCommit struct {
	group.Commit
	place   int64
	deleted bool
}

// newEra takes no stays for a shard of which nothing is left.
func (p *Plan) newEra(stays []*stay, latest bool) *era {
	e := &era{stays: stays, producers: map[int64]bool{}, groups: map[string]*groupLog{}, parts: map[part.Name]*txnPart{}}
	if e.wholeAt = p.beforeLag(); latest || len(stays) == 0 {
		e.wholeAt = p.promised()
	}
	if len(stays) == 0 {
		return e
	}
	last := stays[len(stays)-1]
	if e.begunBy, e.wholeAt = stays[0].lane.draftedBy(stays[0].next), max(e.wholeAt, last.until); last.last {
		e.endsWith = last.lane
	}
	for _, c := range stays[0].first {
		e.firstTerm = max(e.firstTerm, c.Term)
		e.add(c, -1, e.begunBy)
	}
	var place int64
	for _, s := range stays {
		maps.Copy(e.producers, s.witness.Producers)
		for _, c := range s.changes {
			e.add(c, place, s.lane.draftedBy(c.next))
			place++
		}
	}
	return e
}

// follows reports whether a part that the era does not have is surely later than its beginning.
func (e *era) follows(name part.Name) bool {
	return name.Opened > e.firstTerm || e.firstOpened != nil && compareOpening(name, *e.firstOpened) > 0
}

// passed reports whether such a part is surely earlier than the era's end.
func (e *era) passed(name part.Name) bool {
	return name.Opened < e.firstTerm || e.firstOpened != nil && compareOpening(name, *e.firstOpened) < 0
}

func compareOpening(a, b part.Name) int {
	return cmp.Or(cmp.Compare(a.Opened, b.Opened), cmp.Compare(a.First, b.First))
}

func (e *era) add(c change, place, by int64) {
	if c.Kind == group.SalvagedTerm {
		return
	}
	g := e.groups[c.Group]
	if g == nil {
		g = &groupLog{cut: forever}
		e.groups[c.Group] = g
	}
	switch p := e.parts[c.Part]; {
	case c.Kind == group.SalvagedCommit:
		g.commits = append(g.commits, placedCommit{c.Commit, place, c.Deleted})
		for _, p := range g.open {
			if p.marker == forever && !c.Deleted && slices.Contains(p.offsets, c.Commit) {
				p.marker = place
			}
		}
	case c.Kind == group.SalvagedPart && p == nil && !c.Deleted:
		p = &txnPart{
			place: c.Part.Place, producer: c.Producer.ID, epoch: c.Producer.Epoch, first: c.Part.First, last: place, begun: true,
			marker: forever, at: e.wholeAt, by: forever, within: e.endsWith, cut: &g.cut,
		}
		if e.parts[c.Part], g.parts, g.open = p, append(g.parts, p), append(g.open, p); place >= 0 && e.firstOpened == nil {
			e.firstOpened = &c.Part
		}
	case p == nil:
	case c.Kind == group.SalvagedPending && !c.Deleted:
		p.offsets = append(slices.DeleteFunc(p.offsets, func(old group.Commit) bool { return old.Partition == c.Commit.Partition }), c.Commit)
		p.last, p.marker = place, forever
	case c.Kind == group.SalvagedPart && c.Deleted:
		g.open = slices.DeleteFunc(g.open, func(other *txnPart) bool { return other == p })
		// Its records do not say how it ended. One that has changed no commit is as good as aborted.
		if p.fate, p.at, p.by = aborted, c.at, by; p.marker != forever {
			p.fate = committed
		}
	}
}

// final returns the commits that are left, by partition.
func (g *groupLog) final() map[format.Partition]group.Commit {
	commits := map[format.Partition]group.Commit{}
	if g.erased {
		return commits
	}
	for _, c := range g.commits {
		if c.place >= g.cut {
			break
		} else if commits[c.Partition] = c.Commit; c.deleted {
			delete(commits, c.Partition)
		}
	}
	for _, p := range g.parts {
		if p.marker >= g.cut && p.commits() {
			for _, c := range p.offsets {
				commits[c.Partition] = c
			}
		}
	}
	return commits
}
