package api

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/log/lane"
)

// A load is what another process sends, so that this one's CPU time is the server's alone.
type load struct {
	name        string
	connections int
	perSecond   int // requests, over all connections, at random
	request     kmsg.Request
}

const (
	loadVariable   = "KAFKA_BENCHMARK_LOAD"
	benchmarkTime  = 5 * time.Second
	benchmarkFlush = 23 * time.Millisecond
)

func loads() []load {
	oneEvent := produceRequest(13, "events", eventOf(1000))
	return []load{
		{"swarm", 4000, 15_000, oneEvent},
		{"idle", 15_000, 100, oneEvent},
		{"batches", 64, 600, produceRequest(13, "events", eventOf(64_000), eventOf(64_000), eventOf(64_000), eventOf(64_000))},
		// One node's 64 partitions, read by 12 groups after each flush.
		{"reads", 12, 12 * 43, fetchRequestAt(18, make([]int64, 64)...)},
	}
}

// BenchmarkServer measures what the server alone costs, with a backend that costs next to nothing:
//
//	GOMAXPROCS=2 go test -run '^$' -bench Server -benchtime 1x ./internal/kafka/api
func BenchmarkServer(b *testing.B) {
	var address string
	var index int
	if _, err := fmt.Sscan(os.Getenv(loadVariable), &address, &index); err == nil {
		loads()[index].send(b, address)
	}
	for index, l := range loads() {
		b.Run(l.name+"/polled", func(b *testing.B) { measure(b, index, listenTCP(b)) })
		b.Run(l.name+"/stream", func(b *testing.B) { measure(b, index, plainListener{listenTCP(b)}) })
	}
}

func measure(b *testing.B, index int, listener net.Listener) {
	backend := newFlushingBackend(b)
	s := NewServer(backendOf(backend), Config{Logger: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	defer s.Shutdown(b.Context())
	empty := liveBytes()

	sender := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=BenchmarkServer")
	sender.Env = append(os.Environ(), fmt.Sprintf("%s=%s %d", loadVariable, listener.Addr(), index), "GOMAXPROCS=4")
	said, _ := sender.StdoutPipe()
	if err := sender.Start(); err != nil {
		b.Fatal(err)
	}
	defer sender.Wait()
	defer sender.Process.Kill()
	for lines := bufio.NewScanner(said); lines.Text() != "connected"; {
		if !lines.Scan() {
			b.Fatal("the load did not start")
		}
	}
	time.Sleep(time.Second)

	before := backend.usage()
	time.Sleep(benchmarkTime)
	after := backend.usage()
	requests, cpu := float64(after.requests-before.requests), (after.cpu - before.cpu).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(requests/benchmarkTime.Seconds(), "requests/s")
	b.ReportMetric(requests/cpu, "requests/core-s")
	b.ReportMetric(cpu/float64(after.bytes-before.bytes)*1e9, "core-s/GB")
	b.ReportMetric(float64(after.allocations-before.allocations)/requests, "allocs/request")
	b.ReportMetric(float64(liveBytes()-empty)/float64(s.transport.Usage().Connections), "B/connection")
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// send runs until the process is killed, or for a minute.
func (l load) send(b *testing.B, address string) {
	frame, conns := frameOf(l.request, 1), make([]net.Conn, l.connections)
	for i := range conns {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			b.Fatal(err)
		}
		conns[i] = conn
		conn.Write(frame)
		go io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, (8<<20)/l.connections))
	}
	fmt.Println("\nconnected")
	// Sleeping would send in bursts, which flatter any server.
	for due, end := time.Now(), time.Now().Add(time.Minute); due.Before(end); {
		if time.Now().After(due) {
			conns[rand.N(len(conns))].Write(frame)
			due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(l.perSecond)))
		}
	}
	os.Exit(1)
}

// A flushingBackend acknowledges as a lane does: all of a flush in a row, four flushes later.
type flushingBackend struct {
	*fakeBackend
	topic           *catalog.Topic
	segment         []byte
	requests, bytes atomic.Int64

	mu      sync.Mutex
	waiters []lane.Waiter
}

func newFlushingBackend(b *testing.B) *flushingBackend {
	backend := &flushingBackend{fakeBackend: newFakeBackend(), segment: make([]byte, 64<<20)}
	backend.topic, _ = backend.CreateTopic(b.Context(), "events", 64, nil, false)
	for i := range backend.segment {
		backend.segment[i] = byte(i)
	}
	go func() {
		var inFlight [4][]lane.Waiter
		for slot, flushes := 0, time.Tick(benchmarkFlush); b.Context().Err() == nil; slot++ {
			<-flushes
			committed := inFlight[slot%len(inFlight)]
			for _, waiter := range committed {
				waiter.Done()
			}
			clear(committed)
			backend.mu.Lock()
			inFlight[slot%len(inFlight)], backend.waiters = backend.waiters, committed[:0]
			backend.mu.Unlock()
		}
	}()
	return backend
}

func (f *flushingBackend) TopicByUUID([16]byte) *catalog.Topic { return f.topic }

func (f *flushingBackend) Append(appends []lane.Append) {
	f.requests.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range appends {
		f.bytes.Add(int64(len(appends[i].Batch)))
		f.waiters = append(f.waiters, appends[i].Waiter)
	}
}

// Read gives each partition what one flush holds at 150,000 events a second into 512.
func (f *flushingBackend) Read(_ context.Context, reads []lane.Read, _ int) lane.Watch {
	const bytes = 7000
	f.requests.Add(1)
	f.bytes.Add(int64(bytes * len(reads)))
	for i := range reads {
		from := rand.N(len(f.segment) - bytes)
		reads[i].Batches, reads[i].Bytes = append(reads[i].Batches, f.segment[from:from+bytes]), bytes
	}
	return lane.Watch{}
}

type usage struct {
	requests, bytes int64
	allocations     uint64
	cpu             time.Duration
}

func (f *flushingBackend) usage() usage {
	var stats runtime.MemStats
	var own syscall.Rusage
	runtime.ReadMemStats(&stats)
	syscall.Getrusage(syscall.RUSAGE_SELF, &own)
	return usage{f.requests.Load(), f.bytes.Load(), stats.Mallocs, time.Duration(own.Utime.Nano() + own.Stime.Nano())}
}

// BenchmarkAllocations sends one request at a time, so its counts do not depend on the machine's load:
//
//	go test -run '^$' -bench Allocations -benchtime 2000x ./internal/kafka/api
func BenchmarkAllocations(b *testing.B) {
	for _, l := range loads() {
		b.Run(l.name, func(b *testing.B) {
			listener := listenTCP(b)
			s := NewServer(backendOf(promptBackend{newFlushingBackend(b)}), Config{})
			go s.Serve(listener)
			defer s.Shutdown(b.Context())
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				b.Fatal(err)
			}
			defer conn.Close()
			frame, reply := frameOf(l.request, 1), make([]byte, 1<<20)
			b.ReportAllocs()
			for b.Loop() {
				conn.Write(frame)
				if _, err := io.ReadFull(conn, reply[:4]); err != nil {
					b.Fatal(err)
				}
				io.ReadFull(conn, reply[:binary.BigEndian.Uint32(reply)])
			}
		})
	}
}

type promptBackend struct{ *flushingBackend }

func (promptBackend) Append(appends []lane.Append) {
	for i := range appends {
		appends[i].Waiter.Done()
	}
}

var defaultSettings = new(catalog.Snapshot).ClusterSettings()

// ClusterSettings parses nothing, as a node's does not.
func (*flushingBackend) ClusterSettings() catalog.ClusterSettings { return defaultSettings }
