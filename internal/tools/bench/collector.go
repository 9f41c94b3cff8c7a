package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// heapGrowthPercent is enough for a swarm to run 40 s without a collection. One collection of
	// its 4,000 clients holds some of them up for 0.45 s. See journal/keeping-the-bench-out-of-its-figures.md.
	heapGrowthPercent = 1000
	// collectionTime is enough for one, and for the clients to catch up.
	collectionTime = 2 * time.Second
)

// SpareTheCollector trades up to a third of the machine's free memory for fewer garbage collections
// in this process, whose delays would be charged to the cluster. GOGC in the environment overrides it.
func SpareTheCollector() {
	proc, err := procfs.NewDefaultFS()
	if err != nil || os.Getenv("GOGC") != "" {
		return
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		debug.SetMemoryLimit(int64(*memory.MemAvailableBytes / 3))
		debug.SetGCPercent(heapGrowthPercent)
	}
}

// lastCollection is when the warm-up's garbage is collected, so that all the heap's room is left for what is timed.
// A warm-up that is timed throughout, as the start or as quiet, has no such moment.
func (w *Workload) lastCollection() (at time.Duration, found bool) {
	at = w.Warmup - w.Quiet - collectionTime
	return at, at >= w.Start
}

func (r *run) collectBeforeTiming(ctx context.Context) {
	if at, found := r.lastCollection(); found && sleep(ctx, at-r.now()) {
		runtime.GC()
	}
}
