package archive

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
)

// scatteredGroups return one after another. Each member has two connections, so its neighbours belong to many other replays.
func (l *testLane) scatteredGroups(partitions int) (consumers []*consumer) {
	for group, members := range []int{4, 3, 3, 2, 2} {
		for replay := range 2 * members {
			c := l.consumerAt(0, func(i int) bool {
				member := i % members
				if members == 3 {
					member = i * members / partitions
				}
				return 2*member+int(format.Mix(l.seed, int32(i))%2) == replay
			})
			c.late, c.pause = time.Duration(min(group, 3))*3*time.Second, 10*time.Second
			consumers = append(consumers, c)
		}
	}
	return consumers
}

// watchHunger keeps in longest how long any of a consumer's partitions has gone without events.
func (c *consumer) watchHunger(longest *time.Duration) {
	offsets, fedAt := slices.Clone(c.offsets), slices.Repeat([]time.Time{time.Now().Add(c.late)}, len(c.offsets))
	c.each = func() {
		for i, offset := range c.offsets {
			if offset != offsets[i] {
				*longest, offsets[i], fedAt[i] = max(*longest, time.Since(fedAt[i])), offset, time.Now()
			}
		}
	}
}

func TestScatteredReplaysUnderAThrottleStarveNoPartition(t *testing.T) {
	const partitions, packs = 64, 6
	l := newTestLane(t)
	for range packs {
		for i := range partitions {
			for range 8 + format.Mix(uint64(1), int32(i))%16 {
				l.append(part(i), 50_000, 0)
			}
		}
		l.must(l.pack(PackBytes))
	}
	for seed := range uint64(*replaySeeds) {
		synctest.Test(t, func(t *testing.T) {
			l.TB, l.seed, l.getInterval = t, seed, 30*time.Millisecond
			r, consumers := l.newReader(64<<20), l.scatteredGroups(partitions)
			hunger := make([]time.Duration, len(consumers))
			for i, c := range consumers {
				c.watchHunger(&hunger[i])
			}
			took := slices.Max(l.replayAll(r, consumers...))
			t.Logf("seed %d: %d gets in %v, and a partition had nothing for %v", seed, r.Stats().Gets, took, slices.Max(hunger))
			if took > 45*time.Second || slices.Max(hunger) > 20*time.Second {
				t.Fail()
			}
		})
	}
}
