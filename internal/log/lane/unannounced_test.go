package lane

import (
	"context"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chores"
)

func TestANewOwnerFindsUnannouncedPacksWithoutGoingThroughAllOthers(t *testing.T) {
	const live, dead = 400, 20
	s := newStage(t)
	owner := s.found()
	host := owner.host(nil)
	commit, announces := host.Commit, true
	host.Commit = func(ctx context.Context, u format.Upkeep) error {
		if !announces {
			return ErrNotOwner
		}
		return commit(ctx, u)
	}
	first := tenant{owner, chores.New(host)}
	for range live {
		first.pack(0)
	}
	first.sendTo(payments, -1, 0, 0, 1)
	first.flush()
	announces = false
	for range dead {
		_ = first.tryPack()
	}
	packs := func() int { return len(s.keys(format.PacksPrefix(0))) }
	if packs() != live+dead {
		t.Fatalf("%d packs were put", packs())
	}

	next := s.successor().tenant()
	for range 2 {
		if _, done, err := next.Sweep(s.Context()); done || err != nil {
			t.Fatalf("a step gives %v, %v", done, err)
		}
	}
	if packs() != live {
		t.Errorf("%d packs are left, of which %d are live", packs(), live)
	}
}
