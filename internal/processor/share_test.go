package processor

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheShareIsTheLeastThatAnyCgroupAllows(t *testing.T) {
	const own, top = "proc/self/cgroup", "sys/fs/cgroup/"
	for name, c := range map[string]struct {
		files map[string]string
		inPod bool
		want  float64
	}{
		"no cgroups":         {want: 8},
		"no limit":           {files: map[string]string{own: "0::/a\n", top + "a/cpu.max": "max 100000\n", top + "a/cpu.weight": "100\n"}, want: 8},
		"more than there is": {files: map[string]string{own: "0::/\n", top + "cpu.max": "6400000 100000\n"}, want: 8},
		"a quota further up": {files: map[string]string{own: "0::/a/b\n", top + "a/b/cpu.max": "300000 100000\n", top + "a/cpu.max": "150000 100000\n"}, want: 1.5},
		"a pod's request":    {files: map[string]string{own: "0::/\n", top + "cpu.max": "max 100000\n", top + "cpu.weight": "79\n"}, inPod: true, want: 2},
		"next to nothing":    {files: map[string]string{own: "0::/\n", top + "cpu.max": "1000 100000\n"}, want: leastShare},
		"nonsense":           {files: map[string]string{own: "\n0:\n0::../..\n", top + "cpu.max": "a b c\n"}, want: 8},
		"version 1, with its path hidden": {files: map[string]string{
			own: "3:cpuset:/other\n2:cpu,cpuacct:/docker/x\n", top + "cpu/cpu.cfs_quota_us": "10000\n", top + "cpu/cpu.cfs_period_us": "20000\n",
		}, want: 0.5},
		"version 1, with a request and no limit": {files: map[string]string{
			own: "1:cpu:/\n", top + "cpu/cpu.cfs_quota_us": "-1\n", top + "cpu/cpu.cfs_period_us": "100000\n", top + "cpu/cpu.shares": "3072\n",
		}, inPod: true, want: 3},
	} {
		root := fstest.MapFS{}
		for file, text := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := shareIn(root, 8, c.inPod); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s: %v processors, want %v", name, got, c.want)
		}
	}
}
