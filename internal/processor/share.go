package processor

import (
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// leastShare is the least that a node is taken to be meant to run on. One that is held far below it is starved, and not just small.
	leastShare = 0.25
	// shareTime is how long a reading of the share is used. A container can be resized while it runs.
	shareTime = time.Second
)

// Share is how many processors the process can count on: those that Go uses, or fewer if its cgroup has a quota or its pod a request.
func Share() float64 {
	_, inPod := os.LookupEnv("KUBERNETES_SERVICE_HOST")
	return shareIn(os.DirFS("/"), float64(runtime.GOMAXPROCS(0)), inPod)
}

// shareIn takes a weight for a request only in a pod. Elsewhere it says nothing of how many processors there are.
func shareIn(root fs.FS, share float64, inPod bool) float64 {
	for _, group := range groupsIn(root) {
		if quota, period := group.quota(); quota > 0 && period > 0 {
			share = min(share, quota/period)
		}
		if request := group.request(); inPod && request > 0 {
			share = min(share, request)
		}
	}
	return max(share, leastShare)
}

// A cgroup is a folder of either version. A figure that it lacks reads as 0.
type cgroup struct {
	root fs.FS
	dir  string
}

// groupsIn returns the process's cgroups and all above them. A container often sees its own as the top one.
func groupsIn(root fs.FS) (groups []cgroup) {
	text, _ := fs.ReadFile(root, "proc/self/cgroup") // without it there are none
	for line := range strings.Lines(string(text)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		mount := "sys/fs/cgroup"
		if fields[1] != "" {
			mount += "/cpu"
		}
		for dir := path.Join("/", fields[2]); ; dir = path.Dir(dir) {
			if groups = append(groups, cgroup{root, path.Join(mount, dir)}); dir == "/" {
				break
			}
		}
	}
	return groups
}

func (g cgroup) figures(name string) (figures [2]float64) {
	text, _ := fs.ReadFile(g.root, path.Join(g.dir, name))
	for i, field := range strings.Fields(string(text)) {
		if i < len(figures) {
			figures[i], _ = strconv.ParseFloat(field, 64) // "max" is no limit
		}
	}
	return figures
}

func (g cgroup) quota() (quota, period float64) {
	if limit := g.figures("cpu.max"); limit[1] > 0 {
		return limit[0], limit[1]
	}
	return g.figures("cpu.cfs_quota_us")[0], g.figures("cpu.cfs_period_us")[0]
}

// request undoes Kubernetes' conversion: 1024 shares are a processor, and weights of 1 to 10,000 stand for 2 to 262,144 shares.
func (g cgroup) request() float64 {
	const sharesPerProcessor, sharesPerWeight = 1024, 262142.0 / 9999
	if weight := g.figures("cpu.weight")[0]; weight > 0 {
		return (2 + (weight-1)*sharesPerWeight) / sharesPerProcessor
	}
	return g.figures("cpu.shares")[0] / sharesPerProcessor
}

// A Meter counts the process's time as a part of its [Share]. The zero Meter is ready for use.
type Meter struct {
	mu           sync.Mutex
	share        float64
	readAt       time.Time
	used, filled time.Duration
}

// Filled rises as fast as time passes while the process uses all of its share.
func (m *Meter) Filled() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.readAt) >= shareTime {
		m.share, m.readAt = Share(), time.Now()
	}
	used := Used()
	m.filled, m.used = m.filled+time.Duration(float64(used-m.used)/m.share), used
	return m.filled
}
