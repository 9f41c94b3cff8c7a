package verify

import (
	"cmp"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
)

// checkSpills reads each spill that a partition has. One that is lost costs no events.
// A later round reads only those that were suspected, or it could follow their rewrites for ever.
func (a *audit) checkSpills(p *format.PartitionState, earlier []suspicion) (suspicions []suspicion) {
	for _, ref := range p.Spills.Refs {
		if len(earlier) > 0 && !slices.ContainsFunc(earlier, func(s suspicion) bool { return s.key == ref.Key(p.Partition) }) {
			continue
		}
		_, err := producers.ReadSpill(a.ctx, a.client, store.CatchUp, p.Partition, ref)
		if errors.Is(err, format.ErrDamaged) || errors.Is(err, store.ErrGivenUp) {
			suspicions = append(suspicions, suspicion{key: ref.Key(p.Partition), err: errors.Unwrap(err)})
		} else {
			a.err = cmp.Or(a.err, err)
		}
	}
	return suspicions
}
