package verify

import (
	"cmp"
	"errors"

	"driftlog/internal/format"
	"driftlog/internal/producers"
	"driftlog/internal/store"
)

// checkSpills reads each spill that a partition has. One that is lost costs no events.
func (a *audit) checkSpills(p *format.PartitionState) (suspicions []suspicion) {
	for _, ref := range p.Spills.Refs {
		_, err := producers.ReadSpill(a.ctx, a.client, store.CatchUp, p.Partition, ref)
		if errors.Is(err, format.ErrDamaged) {
			suspicions = append(suspicions, suspicion{key: ref.Key(p.Partition), err: errors.Unwrap(err)})
		} else {
			a.err = cmp.Or(a.err, err)
		}
	}
	return suspicions
}
