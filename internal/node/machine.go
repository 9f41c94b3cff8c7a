package node

import (
	"context"
	"log/slog"
	"net"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"driftlog/internal/admission"
	"driftlog/internal/dns"
	"driftlog/internal/processor"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A Machine is all that a node uses outside its own memory, apart from timers and the files of its certificates.
// A real node gets [ThisMachine]. Package test/virtual has another, on which many nodes share a process.
type Machine struct {
	// Listen and Dial take a HOST:PORT. Addresses are [net.TCPAddr], and connections have the SetLinger and CloseWrite of [net.TCPConn].
	Listen func(address string) (Listener, error)
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	// OpenBucket opens the store that the Config names.
	OpenBucket func(context.Context, Config, *slog.Logger, prometheus.Registerer) (store.Bucket, error)

	// Compute keeps the processors busy for a moment, and reports whether it got the use of them.
	Compute func() (keptPace bool)
	// Computed is the processor time that the node has used, divided by the processors that it can count on.
	Computed func() time.Duration
	// Stolen, if set, is the percentage of the time that its processors have lately wanted and their host has kept from them.
	Stolen func() uint8
	// AwaitSpare, if set, returns when a processor has nothing else to do. One goroutine calls it.
	AwaitSpare func()
	// Processors is how many it could count on at its start. It may be nil.
	Processors func() float64
	// MemoryUse is what the node takes.
	MemoryUse func() MemoryUse
	// Metrics are those of the process and of Go's runtime.
	Metrics []prometheus.Collector
	// Now is the clock in which the node looks for gaps, to learn that it has been paused.
	Now func() time.Time
}

// A Listener can be woken from Accept without being closed, as a [net.TCPListener] can.
type Listener interface {
	net.Listener
	SetDeadline(time.Time) error
}

// ThisMachine gives a node the operating system's network, and the whole of this process.
func ThisMachine() Machine {
	return Machine{
		Listen: listenTCP, Dial: new(dns.Dialer).DialContext, OpenBucket: openBucket,
		Compute: compute, Computed: new(processor.Meter).Filled, Processors: sync.OnceValue(processor.Share), Stolen: new(processor.Theft).Percent,
		AwaitSpare: new(processor.Spare).Await, MemoryUse: readMemoryUse, Now: time.Now,
		Metrics: []prometheus.Collector{collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{})},
	}
}

func listenTCP(address string) (Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

func openBucket(ctx context.Context, config Config, logger *slog.Logger, metrics prometheus.Registerer) (store.Bucket, error) {
	return driver.Open(ctx, config.Store, driver.OpenOptions{S3Endpoint: config.S3Endpoint, S3KMSKey: config.S3KMSKey, Chains: config.Chains, Logger: logger, Metrics: metrics})
}

// MemoryUse is what a [Machine] reports of its memory.
type MemoryUse = admission.HeapUse

func readMemoryUse() MemoryUse {
	samples := []runtimemetrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	runtimemetrics.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return MemoryUse{Collections: samples[0].Value.Uint64(), LiveBytes: bytes(1), StackBytes: bytes(2), TotalBytes: bytes(3) - bytes(4)}
}
