package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// The invariant: a transaction is shown only on proof that all of it is kept, and hidden only on proof that none of it is shown.
// If there is neither, the recovery is refused. That an object is absent proves nothing: see horizon.go.
//
//   - All of it is kept if the record of its commit lists its parts and each is there, or if everything is whole as of one of its markers.
//   - Any other is dropped. Each log is cut before its marker, which may take events from later ones in turn.
//     Markers that a cut takes from those that stay are written again.
//   - A group's first known state and a compacted base do not say which transactions are in them, and cannot be cut.
//     So each must be from before any that is dropped or may be lost. Otherwise an earlier one is taken: see merged.go.

// ErrUnproven refuses a copy in which a transaction might stay half visible.
var ErrUnproven = errors.New("the copy does not show that every transaction is whole")

func unproven(text string, args ...any) error {
	return fmt.Errorf("%w: %s. If the copy is complete, pass --max-lag 0. To keep what is there, though a transaction may be half visible, pass --keep-unproven",
		ErrUnproven, fmt.Sprintf(text, args...))
}

type fate uint8

const (
	open fate = iota
	committed
	aborted
)

// A txnPart is one transaction's batches in a partition, or its offsets in a group.
type txnPart struct {
	place    part.Place
	producer int64
	epoch    int16
	// first and last are the offsets of its first and last batch. begun says that none is before first. A group numbers its parts instead.
	first, last int64
	begun       bool
	offsets     []group.Commit

	fate   fate
	marker int64
	// Its marker is written between at and by. within is a lane whose fold would have that marker, or nil.
	at, by int64
	within *lane
	// cut is its log's.
	cut *int64

	// witnessed says that the record of its own transaction's commit is known, and early that it committed while everything was whole.
	witnessed, early bool
	dropped          bool
}

func (p *txnPart) commits() bool { return p.fate == committed && !p.dropped }

// A txn has every part that was found of one transaction, or of several that cannot be told apart. It may have others' too.
type txn struct {
	parts []*txnPart
	// lacking says that there is no proof that it is whole.
	lacking bool
	// It did not commit before at, nor within the era that it follows, if any.
	at      int64
	follows *era
	// names are its parts by its record. They are nil if it was not witnessed, and then it may have had any.
	names []part.Name
}

func (t *txn) broken() bool {
	return t.lacking || slices.ContainsFunc(t.parts, func(p *txnPart) bool { return p.dropped || p.last >= *p.cut })
}

// A judgement is one attempt to settle the transactions.
type judgement struct {
	*Plan
	horizon horizon
	txns    []*txn
	// lastTrimmed has the last witnessed part that began before its log's scan.
	lastTrimmed map[producerIn]part.Name
}

type producerIn struct {
	log      *log
	producer int64
}

// settleTransactions reads the logs further back, and takes earlier states, until the invariant holds or nothing earlier is left.
func (p *Plan) settleTransactions(ctx context.Context) error {
	p.boundByPacks()
	for back, depth := int64(markerSpread*3/2), 0; ; {
		j := &judgement{Plan: p}
		deeper := j.chooseEras(depth)
		from := max(min(j.horizon.earliest(), p.newest), p.beforeLag()) - back
		if err := each(p.order, logsAtOnce, func(_ int, l *log) error { return p.scan(ctx, l, from) }); err != nil {
			return err
		}
		j.judge()
		if err := p.cutRoots(ctx); err != nil {
			return err
		}
		doubted := j.dropsBefore(from)
		if doubted && from < p.beforeLag()-historyMargin {
			return unproven("the cut would go further back than --max-lag, since the records of transactions have been deleted")
		} else if doubted || j.needsBeginnings() {
			back *= 2
		} else if again, err := j.settleBases(ctx); err != nil {
			return err
		} else if again {
			continue
		} else if j.erase() && deeper {
			depth++
		} else {
			return nil
		}
	}
}

func (p *Plan) hasTransactions() bool {
	for _, l := range p.lanes {
		if slices.ContainsFunc(l.stays, func(s *stay) bool { return len(s.witness.Producers) > 0 }) {
			return true
		}
	}
	// The shard that knows of them may be the one that lags.
	return slices.ContainsFunc(p.order, func(l *log) bool { return l.transactional || len(l.parts) > 0 }) ||
		slices.ContainsFunc(p.shards[:], func(h shardHistory) bool { return h.chosen.firstTerm > 0 || len(h.chosen.parts) > 0 })
}

// chooseEras finds the horizon too. It reports whether any shard has an earlier era.
func (j *judgement) chooseEras(depth int) (deeper bool) {
	j.horizon = horizon{}
	for _, l := range j.order {
		l.reach = j.reachOf(l)
		j.horizon.add(l.reach)
	}
	if j.catalogShort { // a transaction may have had a partition that is lost with it
		j.horizon.add(reach{wholeAt: j.beforeLag()})
	}
	for shard := range j.shards {
		h := &j.shards[shard]
		h.dated, h.chosen = nil, j.newEra(nil, false)
		for i, stays := range h.eras {
			h.dated = append(h.dated, j.newEra(stays, i == 0))
		}
		if len(h.dated) > 0 {
			if h.chosen = h.dated[0]; h.chosen.firstTerm > 0 {
				h.chosen = h.dated[min(depth, len(h.dated)-1)]
			}
			deeper = deeper || h.chosen.firstTerm > 0 && depth+1 < len(h.dated)
		}
		j.horizon.add(h.chosen.reach)
	}
	return deeper
}

func (j *judgement) judge() {
	for _, l := range j.order {
		l.cut = l.whole
		for _, p := range l.parts {
			if p.fate == open {
				p.at, p.by, p.within = l.wholeAt, forever, l.endsWith
			} else if p.marker < l.latest.End {
				p.within = l.endsWith
			}
		}
	}
	for _, w := range j.witness() {
		j.addWitnessed(w)
	}
	j.addUnwitnessed()
	for dropped := true; dropped; {
		dropped = false
		for _, t := range j.txns {
			if t.lacking = t.broken(); !t.lacking {
				continue
			}
			for _, p := range t.parts {
				if dropped, p.dropped = dropped || !p.dropped, true; p.fate == committed {
					*p.cut = min(*p.cut, p.marker)
				}
			}
		}
	}
}

// witness returns what all the shards' stays have seen.
func (j *judgement) witness() (all []witnessed) {
	for _, h := range j.shards {
		for _, e := range h.dated {
			for _, s := range e.stays {
				for _, w := range s.witnessed {
					w.era, w.lane = e, s.lane
					all = append(all, w)
				}
			}
		}
	}
	j.lastTrimmed = map[producerIn]part.Name{}
	for _, w := range all {
		for _, name := range w.Parts {
			in := producerIn{j.logs[name.Partition], w.Producer}
			if !name.IsGroup() && in.log != nil && name.First < in.log.scanned && name.Compare(j.lastTrimmed[in]) > 0 {
				j.lastTrimmed[in] = name
			}
		}
	}
	return all
}

func (j *judgement) addWitnessed(w witnessed) {
	t := &txn{at: w.at}
	for i, name := range w.Parts {
		if i+1 < len(w.Parts) && w.Parts[i+1].Place == name.Place {
			continue // it never landed or is an earlier transaction's, since another followed
		}
		p, sure, missing := j.locate(w, name)
		if t.names, t.lacking = append(t.names, name), t.lacking || missing; p == nil || p.epoch != w.Epoch {
			continue
		}
		t.parts, t.lacking = append(t.parts, p), t.lacking || p.fate == open
		// A late message can enlist a part again, in a later transaction, whose record says nothing of the part's real companions.
		p.witnessed = p.witnessed || sure && w.era.beganBefore(p)
	}
	j.txns = append(j.txns, t)
}

// locate returns the part that may have a name, and whether it surely does. If there is none, it reports whether
// something may be missing. A name can also be that of a zombie's part, which never landed, or of one that closed long ago.
func (j *judgement) locate(w witnessed, name part.Name) (p *txnPart, sure, missing bool) {
	by := w.lane.draftedBy(w.next)
	if name.IsGroup() {
		e := j.shards[format.ShardOf(name.Group)].chosen
		p = e.parts[name]
		return p, true, p == nil && !e.has(w.lane, by) && !e.passed(name)
	}
	l := j.logs[name.Partition]
	if l == nil { // its topic is deleted, or was made after the catalog's end
		return nil, false, !j.catalog.Deleted(name.Partition.Topic) && !j.isDropped(name.Partition.Topic)
	}
	if name.First < l.whole {
		p, sure = l.find(w.Producer, name, j.lastTrimmed[producerIn{l, w.Producer}])
	}
	read := l.scanned <= name.First && name.First < l.whole
	return p, sure, p == nil && !read && !l.has(w.lane, by) && l.closedBefore(name) > l.whole
}

func (p *Plan) isDropped(topic format.TopicID) bool {
	return slices.ContainsFunc(p.lanes, func(l *lane) bool { return slices.Contains(l.dropped, topic) })
}

// dropsBefore reports whether a transaction that may have to go can have markers from before the scans, which began at a time.
func (j *judgement) dropsBefore(scannedAt int64) bool {
	if j.KeepUnproven || !j.hasTransactions() || !slices.ContainsFunc(j.order, (*log).partlyScanned) {
		return false
	}
	return j.horizon.earliest()-markerSpread < scannedAt || slices.ContainsFunc(j.txns, func(t *txn) bool { return t.lacking && t.at-clockSkew < scannedAt })
}

func (j *judgement) needsBeginnings() bool {
	return slices.ContainsFunc(j.order, func(l *log) bool { return l.partlyScanned() && slices.ContainsFunc(l.parts, l.needsBeginning) })
}
