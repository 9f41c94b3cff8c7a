package bench

import (
	"os"
	"runtime/debug"
)

// SpareTheCollector trades this process's memory for fewer garbage collections, whose pauses
// would be charged to the cluster. GOGC in the environment overrides it.
func SpareTheCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}
