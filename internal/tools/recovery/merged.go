package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A group's commits, as an era begins, and a compacted base have transactions merged into them, which cannot be taken out again.

// predatesDoubt reports whether a state can hold no transaction that is lost, or that is dropped without its record.
// It is in a lane's fold or before it, and was made by a time.
func (j *judgement) predatesDoubt(within *lane, by int64) bool {
	return j.horizon.has(within, by) && !slices.ContainsFunc(j.txns, func(t *txn) bool {
		return t.lacking && t.names == nil && t.at < by && (t.follows == nil || !t.follows.has(within, by))
	})
}

// droppedNames are the parts of the witnessed transactions that are dropped.
func (j *judgement) droppedNames() (names []part.Name) {
	for _, t := range j.txns {
		if t.lacking {
			names = append(names, t.names...)
		}
	}
	return names
}

// erase reports whether any group's era may begin with the offsets of a transaction that is not kept. Such groups lose their commits.
func (j *judgement) erase() (erased bool) {
	if j.KeepUnproven {
		return false
	}
	for _, h := range j.shards {
		if e := h.chosen; e.firstTerm > 0 && !j.predatesDoubt(e.endsWith, e.begunBy) {
			for _, g := range e.groups {
				g.erased, erased = true, true
			}
		}
	}
	for _, name := range j.droppedNames() {
		if e := j.shards[format.ShardOf(name.Group)].chosen; name.IsGroup() && e.parts[name] == nil && !e.follows(name) && e.groups[name.Group] != nil {
			e.groups[name.Group].erased, erased = true, true
		}
	}
	return erased
}

// settleBases gives each log whose base may have a transaction that is not kept an earlier one, and reports whether there was any such log.
func (j *judgement) settleBases(ctx context.Context) (changed bool, err error) {
	if j.KeepUnproven {
		return false, nil
	}
	holdsDropped := map[*log]bool{}
	for _, name := range j.droppedNames() {
		if l := j.logs[name.Partition]; l != nil && !name.IsGroup() && name.First < l.logFrom() {
			holdsDropped[l] = true
		}
	}
	settled := j.settledBefore()
	cleaned := slices.DeleteFunc(slices.Clone(j.order), func(l *log) bool {
		return l.logFrom() == l.start || !slices.ContainsFunc(l.root.Base.Refs, func(ref format.Ref) bool { return ref.Pack.Epoch >= settled })
	})
	by := make([]int64, len(cleaned))
	err = each(cleaned, logsAtOnce, func(i int, l *log) (err error) { by[i], err = j.cleanedBy(ctx, l); return err })
	j.unprovenBases = nil
	for i, l := range cleaned {
		name := fmt.Sprintf("partition %d of %q", l.name.Index, l.topic.Label())
		switch {
		case err != nil || !holdsDropped[l] && j.predatesDoubt(l.endsWith, by[i]):
		case !j.hasTransactions(): // only the cluster's very first could be in it
			j.unprovenBases = append(j.unprovenBases, name)
		case l.takeEarlierBase():
			changed = true
		default:
			err = unproven("%s may have been compacted after the rest of the copy ends, and its earlier state has been deleted", name)
		}
	}
	return changed, err
}

// takeEarlierBase reports false if every earlier one would lose more than the lag has.
func (l *log) takeEarlierBase() bool {
	earlier := slices.DeleteFunc(slices.Clone(l.candidates), func(c extent) bool {
		return c.root.CleanTo() >= l.root.CleanTo() || c.whole < l.whole && !l.losesOnlyRecent(c.whole)
	})
	if len(earlier) > 0 {
		l.extent = slices.MaxFunc(earlier, func(a, b extent) int { return cmp.Compare(a.whole, b.whole) })
	}
	return len(earlier) > 0
}
