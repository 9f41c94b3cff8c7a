package driver_test

import (
	"crypto/rand"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localcluster"
)

// BenchmarkS3 measures the client's CPU, in the kernel too, with the store in another process.
func BenchmarkS3(b *testing.B) {
	d := driver.NewDriver(open(b, localURL, startStoreProcess(b)), driver.DriverOptions{Twins: store.TwinsNone})
	data := make([]byte, 256<<20)
	rand.Read(data) // untouched pages would all be the same one, and always in the cache
	put := func(bytes, partBytes int) store.Request {
		return store.Request{Op: store.Put, Key: "object", Body: slices.Collect(slices.Chunk(data[:bytes], partBytes))}
	}
	get := func(bytes int64) store.Request {
		return store.Request{Op: store.Get, Key: "object", Range: store.Range{Length: bytes}}
	}
	for _, c := range []struct {
		name    string
		request store.Request
		bytes   int64
	}{
		{"put-1KiB", put(1<<10, 1<<10), 0},
		{"get-1KiB", get(1 << 10), 0},
		{"put-2MiB-whole", put(2<<20, 2<<20), 2 << 20},
		{"put-2MiB-in-1KiB-parts", put(2<<20, 1<<10), 2 << 20},
		{"put-256MiB-in-100000-parts", put(256<<20, 256<<20/100_000), 256 << 20},
		{"get-8MiB", get(8 << 20), 8 << 20},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			b.SetBytes(c.bytes)
			start := cpuTime(b)
			for b.Loop() {
				must(b, store.Do(b.Context(), d, c.request).Err)
			}
			seconds := (cpuTime(b) - start).Seconds() / float64(b.N)
			if c.bytes == 0 {
				b.ReportMetric(seconds*1e6, "core-µs/op")
			} else {
				b.ReportMetric(seconds*1e9/float64(c.bytes), "core-s/GB")
			}
		})
	}
}

func startStoreProcess(b *testing.B) (endpoint string) {
	binary := filepath.Join(b.TempDir(), "driftlog")
	if output, err := exec.Command("go", "build", "-o", binary, "driftlog/cmd/driftlog").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, output)
	}
	cluster, err := localcluster.Start(b.Context(), localcluster.Config{Binary: binary, Dir: b.TempDir(), InMemory: true})
	must(b, err)
	b.Cleanup(func() { must(b, cluster.Stop()) })
	useTestCredentials(b)
	return cluster.StoreEndpoint
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
