package chaos

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"driftlog/test/chaos/history"
)

// After all nodes are replaced, a direct librdkafka consumer in no group may never go back to its seed. Then no node can reach it.

const (
	// seedlessAfter is six times the rebootstrap timer that scanners are given.
	seedlessAfter = time.Minute
	// seedlessFor is the part of that in which its log must show nothing else. It leaves out the requests that were under way at the loss.
	seedlessFor = seedlessAfter - 10*time.Second
)

// endIfSeedless ends such a client, if it has had no answer since the loss and its own log shows why.
func (a *author) endIfSeedless(life context.Context, logPath string, answeredAt *atomic.Int64, end func()) {
	for a.library.name == "librdkafka" && a.doorName == "" && sleep(life, time.Second) {
		if lostAt := a.allLostAt.Load(); answeredAt.Load() >= lostAt || a.Now()-time.Duration(lostAt) < seedlessAfter {
			continue
		}
		if log, err := os.ReadFile(logPath); err == nil && dialsOnlyTheDead(string(log), a.name, time.Now().Add(-seedlessFor)) {
			a.Record(history.Entry{Kind: history.Seedless, Client: a.name})
			end()
		}
	}
}

// dialsOnlyTheDead reports whether, since some time, a client has been refused by the addresses that it knew, has sent no request, and has not tried its seed.
func dialsOnlyTheDead(log, client string, since time.Time) (refused bool) {
	for line := range strings.Lines(log) {
		fields := strings.SplitN(line, "|", 5) // level, time, facility, client, text
		if len(fields) < 5 || !strings.HasPrefix(fields[3], client+"#") {
			continue
		}
		switch at, _ := strconv.ParseFloat(fields[1], 64); {
		case at < float64(since.Unix()):
		case strings.Contains(line, "/bootstrap"):
			return false
		case strings.Contains(line, "failed: Connection refused"):
			refused = true
		case !strings.Contains(line, "Timed out 0 in-flight"):
			return false
		}
	}
	return refused
}
