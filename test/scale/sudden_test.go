package main

import (
	"math"
	"testing"

	"driftlog/internal/tools/bench"
)

func secondsOf(figures ...int64) (seconds []bench.Second) {
	for _, figure := range figures {
		seconds = append(seconds, bench.Second{AckedPerSecond: float64(figure), Waiting: figure})
	}
	return seconds
}

func TestThroughputIsFullOnlyOnceItStaysSo(t *testing.T) {
	for want, seconds := range map[int][]bench.Second{
		0: secondsOf(10, 10, 10, 10, 10, 10),
		2: secondsOf(1, 1, 28, 10, 10, 10, 10),
		7: secondsOf(10, 10, 10, 10, 10, 0, 0, 10, 10, 10, 10, 10),
		6: secondsOf(9, 9, 9, 9, 9, 9),
	} {
		if got := secondsToFullThroughput(seconds, 10); got != want {
			t.Errorf("got %d s, want %d", got, want)
		}
	}
}

func TestABacklogIsClearOnlyOnceItStaysSo(t *testing.T) {
	if again, never := secondsToClear(secondsOf(99, 5, 50, 5, 5), 10), secondsToClear(secondsOf(5, 5, 50), 10); again != 4 || !math.IsInf(never, 1) {
		t.Errorf("got %v and %v", again, never)
	}
}

func TestAFigureIsJudgedAgainstTheOldReleases(t *testing.T) {
	for _, c := range []struct {
		theirs, ours float64
		met          bool
	}{{200, 300, true}, {200, 301, false}, {math.NaN(), 1, false}, {math.Inf(1), 1, true}, {math.Inf(1), math.Inf(1), false}} {
		r := rig{oldBinary: "old", misses: new(misses)}
		err := r.againstOld("p99", 1.5, func(r *rig) (float64, error) {
			if r.nodeBinary == "old" {
				r.target(false, "any", "the old release's own miss")
				return c.theirs, nil
			}
			return c.ours, nil
		})
		if err != nil || (r.verdict() == nil) != c.met {
			t.Errorf("%+v: the verdict is %v, and the error %v", c, r.verdict(), err)
		}
	}
}
