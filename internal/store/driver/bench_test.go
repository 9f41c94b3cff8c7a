package driver_test

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
)

// These benchmarks run Drivers against the 30-150 ms local store, in real time: see `make bench-store`.

const (
	warmUpFlushes    = 100
	liveReadInterval = 100 * time.Millisecond
	smallSegment     = 16 << 10
)

// A fleet is nodes that share one store.
type fleet struct {
	*testing.B
	server  *localstore.Server
	drivers []*driver.Driver
	payload []byte
	paired  bool
}

func newFleet(b *testing.B, nodes, segmentBytes int, opts driver.DriverOptions, faults localstore.Faults) fleet {
	server, endpoint := serve(b, localstore.Config{Latency: localstore.DefaultLatency, Faults: faults, Seed: mathrand.Uint64()})
	f := fleet{B: b, server: server, payload: make([]byte, segmentBytes), paired: opts.Twins == store.TwinsAlways}
	for range nodes {
		f.drivers = append(f.drivers, driver.NewDriver(open(b, localURL, endpoint), opts))
	}
	must(b, store.Do(b.Context(), f.drivers[0], store.Request{Op: store.Put, Key: "old", Body: body("x")}).Err)
	f.flush(warmUpFlushes)
	return f
}

func (f fleet) segment() store.Request {
	r := claim(fmt.Sprintf("slot/%x", rand.Text()))
	if r.Body = append(r.Body, f.payload); f.paired {
		r.Twins = 1
	}
	return r
}

// onEveryNode gathers the samples of all nodes.
func (f fleet) onEveryNode(sample func(*driver.Driver) []time.Duration) []time.Duration {
	samples := make([][]time.Duration, len(f.drivers))
	var wg sync.WaitGroup
	for i, d := range f.drivers {
		wg.Go(func() { samples[i] = sample(d) })
	}
	wg.Wait()
	return slices.Concat(samples...)
}

// flush has every node put n segments, pipelined. It returns the times from an event's arrival,
// at random in the interval before its segment is cut, until that segment and all before it are in.
func (f fleet) flush(n int) []time.Duration {
	return f.onEveryNode(func(d *driver.Driver) []time.Duration {
		acks := pipeline(f.Context(), d, n, flushInterval, f.segment)
		committed := time.Duration(0)
		for i := range acks {
			committed = max(committed-flushInterval, acks[i])
			acks[i] = committed + mathrand.N(flushInterval)
		}
		return acks
	})
}

// pipeline starts n requests on a schedule, and returns how long after it was due each was decided.
func pipeline(ctx context.Context, d *driver.Driver, n int, interval time.Duration, next func() store.Request) []time.Duration {
	took := make([]time.Duration, n)
	var wg sync.WaitGroup
	wg.Add(n)
	due := time.Now().Add(mathrand.N(interval))
	for i := range took {
		time.Sleep(time.Until(due))
		start := due
		d.Go(ctx, next(), func(store.Result) {
			took[i] = time.Since(start)
			wg.Done()
		})
		due = due.Add(interval)
	}
	wg.Wait()
	return took
}

// live adds live reads to n flushes.
func (f fleet) live(n int) (acks, reads []time.Duration) {
	var wg sync.WaitGroup
	wg.Go(func() { acks = f.flush(n) })
	reads = f.onEveryNode(func(d *driver.Driver) []time.Duration {
		return pipeline(f.Context(), d, 1+n*int(flushInterval)/int(liveReadInterval), liveReadInterval,
			func() store.Request { return oldRead(store.Live) })
	})
	wg.Wait()
	return acks, reads
}

func oldRead(class store.Class) store.Request {
	return store.Request{Op: store.Get, Class: class, Key: "old", Range: store.Range{Length: 1}}
}

func (f fleet) requests(of localstore.Class) float64 {
	return float64(f.server.Stats().Sum(of).Requests)
}

func percentileMs(samples []time.Duration, percent float64) float64 {
	slices.Sort(samples)
	return samples[int(float64(len(samples)-1)*percent/100)].Seconds() * 1000
}

// BenchmarkTwins has four nodes flush b.N segments each.
func BenchmarkTwins(b *testing.B) {
	tail := localstore.Faults{TailShare: 0.01, TailDelay: localstore.Span{Min: 500 * time.Millisecond, Max: 2 * time.Second}}
	likeS3 := tail
	likeS3.TransferMBps = 90
	for _, c := range []struct {
		name         string
		faults       localstore.Faults
		segmentBytes int
	}{{"plain", localstore.Faults{}, smallSegment}, {"tail", tail, smallSegment}, {"like-s3", likeS3, 1 << 20}} {
		for _, policy := range []store.TwinPolicy{store.TwinsNone, store.TwinsLate, store.TwinsAlways} {
			b.Run(c.name+"/"+policy.String(), func(b *testing.B) {
				f := newFleet(b, 4, c.segmentBytes, driver.DriverOptions{Twins: policy}, c.faults)
				puts := f.requests(localstore.Class{Kind: localstore.Put})
				acks := f.flush(b.N)
				b.ReportMetric(percentileMs(acks, 50), "p50-ms")
				b.ReportMetric(percentileMs(acks, 99), "p99-ms")
				b.ReportMetric(percentileMs(acks, 99.9), "p99.9-ms")
				b.ReportMetric((f.requests(localstore.Class{Kind: localstore.Put})-puts)/float64(len(acks)), "puts/flush")
			})
		}
	}
}

// BenchmarkStorm compares b.N flushes a node in quiet with as many from the first instant of a
// storm, in which each node wants some 1,400 gets a second. Live traffic is 53 requests a second a node.
func BenchmarkStorm(b *testing.B) {
	for _, c := range []struct{ nodes, limit int }{{1, 100}, {3, 200}, {3, 300}, {3, 600}, {8, 800}} {
		b.Run(fmt.Sprintf("nodes=%d/limit=%d", c.nodes, c.limit), func(b *testing.B) {
			f := newFleet(b, c.nodes, smallSegment, driver.DriverOptions{}, localstore.Faults{RateLimit: float64(c.limit)})
			quietAcks, quietReads := f.live(b.N)
			refusedPuts := localstore.Class{Kind: localstore.Put, Outcome: localstore.Throttled}
			refused, start := f.requests(refusedPuts), time.Now()
			caughtUp := f.catchUp()
			acks, reads := f.live(b.N)
			leftOver := float64(c.limit)*time.Since(start).Seconds() - float64(len(acks)+len(reads))
			b.ReportMetric(100*float64(caughtUp.Load())/leftOver, "%-of-left-over")
			b.ReportMetric(100*(f.requests(refusedPuts)-refused)/float64(len(acks)), "%-puts-refused")
			b.ReportMetric(percentileMs(acks, 99)/percentileMs(quietAcks, 99), "ack-p99-ratio")
			b.ReportMetric(percentileMs(reads, 99)/percentileMs(quietReads, 99), "read-p99-ratio")
		})
	}
}

// catchUp reads on every node until the benchmark ends, and counts what it has read.
func (f fleet) catchUp() *atomic.Int64 {
	const readers = 128
	var read atomic.Int64
	ctx := f.Context()
	for _, d := range f.drivers {
		for range readers {
			go func() {
				for store.Do(ctx, d, oldRead(store.CatchUp)).Err == nil {
					read.Add(1)
				}
			}()
		}
	}
	return &read
}

// BenchmarkRecovery times a window of flushes from the end of an outage. A silent store has applied
// them and will never answer, as when the connections died unnoticed.
func BenchmarkRecovery(b *testing.B) {
	const window, outage = 32, 2 * time.Second
	for name, faults := range map[string]localstore.Faults{
		"hang":   {Outage: localstore.Hang},
		"reset":  {Outage: localstore.Reset},
		"errors": {ErrorBeforeShare: 1},
		"silent": {SilentShare: 1},
	} {
		b.Run(name, func(b *testing.B) {
			f := newFleet(b, 1, smallSegment, driver.DriverOptions{}, localstore.Faults{})
			var recoveries []time.Duration
			for b.Loop() {
				must(b, f.server.SetFaults(localstore.Everyone, faults))
				ends := time.Now().Add(outage + mathrand.N(outage))
				time.AfterFunc(time.Until(ends), f.server.Heal)
				f.flush(window)
				recoveries = append(recoveries, time.Since(ends))
				f.flush(warmUpFlushes)
			}
			b.ReportMetric(percentileMs(recoveries, 50), "p50-ms")
			b.ReportMetric(percentileMs(recoveries, 100), "max-ms")
		})
	}
}
