package archive

import (
	"math/rand/v2"
	"testing"
	"time"

	"driftlog/internal/store"
)

// As after retention is shortened. Quiet partitions, and those that have moved, are in only some of their lane's packs.
func TestABacklogOfUnevenPartitionsIsDeletedWithAboutOneGetAPack(t *testing.T) {
	t.Parallel()
	const partitions, packs = 16, 8 * 256
	for name, tick := range map[string]func(*rand.Rand) time.Duration{
		"a steady clock":          func(*rand.Rand) time.Duration { return time.Second },
		"a clock that stands":     func(*rand.Rand) time.Duration { return 0 },
		"a clock that steps back": func(r *rand.Rand) time.Duration { return time.Duration(r.IntN(8)-2) * time.Second },
	} {
		l, random := newTestLane(t), rand.New(rand.NewPCG(1, 2))
		for range packs {
			for i := range partitions {
				if random.IntN(partitions) <= i {
					l.append(part(i), 1, 0)
				}
			}
			l.must(l.pack(PackBytes))
			l.store.now = l.store.now.Add(tick(random))
		}
		l.retention[1], l.store.now = Retention{Millis: 1000, Bytes: -1}, l.store.now.Add(time.Minute)
		clear(l.store.requests)
		l.must(l.expire())
		gets, left := l.store.requests[store.Get], len(l.store.keys())
		if t.Logf("with %s, %d gets for %d packs", name, gets, packs); gets > packs*5/4 || left > 0 {
			t.Errorf("that is too many, or some of them are left: %d", left)
		}
	}
}
