package lane

import (
	"context"
	"strings"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// packless is a store that serves no pack.
type packless struct{ *stage }

func (c packless) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Op == store.Get && strings.HasPrefix(r.Key, "packs/") {
		return decided(store.Result{Err: store.ErrGivenUp})
	}
	return c.stage.Start(ctx, r)
}

func TestPacksThatLetGoCannotFindAreReportedAndLeftToASweep(t *testing.T) {
	const packs = 128 // which fill a page
	s := newStage(t)
	source, destination := s.found().tenant(), s.takeOver(fold.NewFollower(s, 1)).tenant()
	for range packs {
		source.pack(0)
	}
	source.moveTo(destination)
	destination.keep(format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: packs, KeptFrom: packs}}})
	destination.checkpoint()
	host := source.host(nil)
	host.Index.Client = packless{s}
	if _, err := chores.New(host).LetGo(t.Context()); err == nil {
		t.Error("nothing calls for a sweep")
	}
	left := packs
	for done := false; !done; {
		deleted, last, err := source.Sweep(t.Context())
		s.must(err)
		left, done = left-deleted, last
	}
	if left > 0 {
		t.Errorf("%d packs are left", left)
	}
}
