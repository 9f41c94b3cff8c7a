package localstore

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

const (
	segmentBytes = 2 << 20
	manyObjects  = 1_000_000
)

// drive makes b.N calls over sockets from many goroutines. Its client shares the cores with the store.
func drive(b *testing.B, f *fixture, inFlight int, call func(send sender, i int)) {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: inFlight}}
	defer client.CloseIdleConnections()
	var next atomic.Int64
	var workers sync.WaitGroup
	b.ResetTimer()
	for range inFlight {
		workers.Go(func() {
			send := newSender(b, client, f.web.URL+"/"+DefaultBucket)
			for i := int(next.Add(1)); i <= b.N; i = int(next.Add(1)) {
				call(send, i)
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}

type sender func(method, path string, body []byte)

func newSender(b *testing.B, client *http.Client, bucketURL string) sender {
	buffer := make([]byte, 256<<10)
	return func(method, path string, body []byte) {
		req, _ := http.NewRequest(method, bucketURL+path, bytes.NewReader(body))
		resp, err := client.Do(req)
		if err == nil {
			defer resp.Body.Close()
			_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, resp.Body, buffer)
		}
		if err != nil || resp.StatusCode >= http.StatusBadRequest {
			b.Error(method, path, resp, err)
		}
	}
}

// BenchmarkSegments moves 2 MiB objects with no latency. Try -cpu 4 -benchtime 4000x.
func BenchmarkSegments(b *testing.B) {
	const inFlight, retained = 32, 512
	segment := noise(segmentBytes)
	put := func(send sender, i int) { send(http.MethodPut, fmt.Sprint("/", i), segment) }
	reuse := func(send sender, i int) { put(send, i%retained) }
	run := func(name string, config Config, prepared int, call func(sender, int)) {
		b.Run(name, func(b *testing.B) {
			f := start(b, config)
			send := newSender(b, f.web.Client(), f.web.URL+"/"+DefaultBucket)
			for i := range prepared {
				put(send, i)
			}
			b.SetBytes(segmentBytes)
			drive(b, f, inFlight, call)
		})
	}
	run("put/growing", Config{}, 0, put) // first, while the process has no blocks to reuse
	run("put/steady", Config{}, retained, reuse)
	run("get", Config{}, retained, func(send sender, i int) { send(http.MethodGet, fmt.Sprint("/", i%retained), nil) })
	run("put/disk", Config{Dir: b.TempDir()}, 0, reuse)
}

func slotKey(i int) string { return fmt.Sprintf("log/lanes/%04d/segments/%016x", i%16, i) }

// BenchmarkMillionObjects has a million objects on disk.
func BenchmarkMillionObjects(b *testing.B) {
	config := Config{Dir: b.TempDir()}
	layFiles(b, config.Dir)
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			start(b, config).stop()
		}
	})
	f := start(b, config)
	anyKey := func() string { return slotKey(rand.IntN(manyObjects)) }
	for _, c := range []struct{ name, method, path string }{
		{"get", http.MethodGet, "/"},
		{"list/1", http.MethodGet, "?list-type=2&max-keys=1&start-after="},
		{"list/1000", http.MethodGet, "?list-type=2&start-after="},
		{"list/lanes", http.MethodGet, "?list-type=2&prefix=log/lanes/&delimiter=/&start-after="},
		{"put", http.MethodPut, "/new/"},
	} {
		b.Run(c.name, func(b *testing.B) {
			drive(b, f, 32, func(send sender, _ int) { send(c.method, c.path+anyKey(), nil) })
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
		})
	}
}

// layFiles makes empty objects without the two syncs that each put would wait for.
func layFiles(b *testing.B, dir string) {
	d, _, err := openDisk(dir)
	must(b, err)
	defer d.close(nil)
	for i := range manyObjects {
		_, path := d.place(&object{name: DefaultBucket + "/" + slotKey(i), serial: int64(i)})
		must(b, os.WriteFile(path, nil, 0o644))
	}
}
