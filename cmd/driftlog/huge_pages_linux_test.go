package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// advisedBytes adds up the process's mappings that are marked for huge pages.
func advisedBytes(t *testing.T) (bytes int64) {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var kib int64
	for line := range strings.Lines(string(maps)) {
		if strings.HasPrefix(line, "Size:") {
			fmt.Sscanf(line, "Size: %d", &kib)
		} else if strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			bytes += kib << 10
		}
	}
	return bytes
}

// This rests on how Go's runtime maps its heap, and so a new release of Go may break it.
func TestAdviceForHugePagesOutlastsItsArrayAndTouchesNoneOfIt(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no huge pages")
	}
	// Page faults are counted for the whole process, and a node advises its heap before anything else has used it.
	const alone = "DRIFTLOG_TEST_ALONE"
	if os.Getenv(alone) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		child.Env = append(os.Environ(), alone+"=1")
		if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
			t.Fatalf("in a process of its own: %v\n%s", err, output)
		}
		return
	}
	before := advisedBytes(t)
	if adviseHugePages(leastHeapForHugePages - 1); advisedBytes(t) != before {
		t.Error("a small heap was advised")
	}
	runtime.KeepAlive(make([]byte, 16<<20)) // which leaves used pages free where the array will begin
	runtime.GC()
	faults := pageFaults(t)
	if adviseHugePages(leastHeapForHugePages); advisedBytes(t) < leastHeapForHugePages/hugeDivisor {
		t.Errorf("%d bytes are advised", advisedBytes(t))
	}
	if touched := (pageFaults(t) - faults) * int64(os.Getpagesize()); touched > leastHeapForHugePages/hugeDivisor/2 {
		t.Errorf("%d bytes were touched", touched)
	}
}

func pageFaults(t *testing.T) int64 {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return int64(usage.Minflt)
}
