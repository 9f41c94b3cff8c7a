package lane

import (
	"context"
	"errors"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chores"
	"driftlog/internal/store"
)

// interrupted lets something happen just before its first request.
type interrupted struct {
	store.Client
	by func()
}

func (c *interrupted) Start(ctx context.Context, r store.Request) store.Pending {
	if by := c.by; by != nil {
		c.by = nil
		by()
	}
	return c.Client.Start(ctx, r)
}

func TestAChoreReportsAMissingPackOnlyIfTheLaneStillNeedsIt(t *testing.T) {
	const enoughToMerge = 8
	for _, needed := range []bool{false, true} {
		s := newStage(t)
		owner := s.found().tenant()
		for range enoughToMerge {
			owner.pack(0)
		}
		host := owner.host(nil)
		host.Index.Client = &interrupted{s, func() {
			if !needed {
				owner.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 1, KeptFrom: 1}}})
			}
			s.must(s.bucket.Delete(t.Context(), []string{format.PackID{}.Key()}))
		}}
		_, err := chores.New(host).Merge(t.Context(), func(chore func()) { chore() })
		if needed && !errors.Is(err, archive.ErrMissing) || !needed && err != nil {
			t.Errorf("with a pack that is needed (%v), a merge gave %v", needed, err)
		}
	}
}
