package bench

import (
	"os"
	"runtime/debug"

	"github.com/prometheus/procfs"
)

// heapGrowthPercent is enough for a swarm to run its half minute without a collection. One
// collection of its 4,000 clients makes more than 1% of that time's events late.
const heapGrowthPercent = 1000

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
