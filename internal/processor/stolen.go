package processor

import (
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// stolenMemory is how much of the past each reading keeps: about three seconds' worth.
	stolenMemory = 0.7
	// A machine that is nearly idle counts as wanting leastWanted of its time, since a few ticks prove nothing.
	leastWanted = 0.2
)

// A Theft measures what a virtual machine's host keeps from the processors that this process may run on. The zero Theft is ready for use.
type Theft struct {
	mu     sync.Mutex
	readAt time.Time
	last   ticks
	// stolen and wanted are sums in which the past fades.
	stolen, wanted float64
}

// ticks are the kernel's, since it started.
type ticks struct {
	processors         string
	stolen, busy, idle float64
}

// Percent is the part of the time that those processors lately wanted to run, and were not let. It is 0 where the system does not say.
func (t *Theft) Percent() uint8 { return t.percentIn(os.DirFS("/"), time.Now()) }

func (t *Theft) percentIn(root fs.FS, now time.Time) uint8 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.readAt) >= shareTime {
		is, was := ticksIn(root), t.last
		stolen, busy, idle := is.stolen-was.stolen, is.busy-was.busy, is.idle-was.idle
		// The counts jump if the process is given other processors.
		if was != (ticks{}) && is.processors == was.processors && min(stolen, busy, idle) >= 0 {
			t.stolen = stolenMemory*t.stolen + stolen
			t.wanted = stolenMemory*t.wanted + max(stolen+busy, leastWanted*(stolen+busy+idle))
		}
		t.last, t.readAt = is, now
	}
	return uint8(100 * t.stolen / max(t.wanted, 1))
}

func ticksIn(root fs.FS) (sum ticks) {
	const idle, waiting, stolen = 4, 5, 8
	text, _ := fs.ReadFile(root, "proc/stat") // without it there are none
	sum.processors = allowedIn(root)
	allowed := rangesOf(sum.processors)
	for line := range strings.Lines(string(text)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		number, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu"))
		if err != nil || len(fields) <= stolen || !slices.ContainsFunc(allowed, func(r [2]int) bool { return r[0] <= number && number <= r[1] }) {
			continue
		}
		for i := 1; i <= stolen; i++ {
			switch count, _ := strconv.ParseFloat(fields[i], 64); i {
			case idle, waiting:
				sum.idle += count
			case stolen:
				sum.stolen += count
			default:
				sum.busy += count
			}
		}
	}
	return sum
}

// allowedIn is a list such as "0-3,8".
func allowedIn(root fs.FS) string {
	text, _ := fs.ReadFile(root, "proc/self/status")
	_, rest, _ := strings.Cut(string(text), "Cpus_allowed_list:")
	list, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(list)
}

func rangesOf(list string) (ranges [][2]int) {
	for part := range strings.SplitSeq(list, ",") {
		from, to, _ := strings.Cut(part, "-")
		if first, err := strconv.Atoi(from); err == nil {
			last, _ := strconv.Atoi(to)
			ranges = append(ranges, [2]int{first, max(first, last)})
		}
	}
	return ranges
}
