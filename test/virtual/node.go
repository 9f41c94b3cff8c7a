package virtual

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/cluster/placement"
	"driftlog/internal/console"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/log/lane"
	"driftlog/internal/monitor"
	"driftlog/internal/node"
	"driftlog/internal/store"
	"driftlog/test/virtual/network"
)

// Nodes would silently do without these.
var (
	_ transport.MemoryConn     = (*network.Conn)(nil)
	_ transport.MemoryListener = (*network.Listener)(nil)
)

// A Node is one life of a "driftlog node" process. Each method that begins a fault returns the function that ends it.
type Node struct {
	// Address is for Kafka clients.
	Address string
	Host    *network.Host
	Options []Option
	// Login is for the HTTP port of a secured node, as "user:password@".
	Login string

	cluster  *Cluster
	http     string
	logLevel slog.LevelVar
	life     context.Context
	sigterm  context.CancelFunc
	exited   chan struct{}

	inside   atomic.Pointer[monitor.Source] // which may be asked once the node has been ready
	wasReady atomic.Bool
	frozenAt atomic.Pointer[freeze]
	killed   atomic.Bool
	stolen   atomic.Uint32
}

type freeze struct {
	time.Time
	over chan struct{}
}

func (c *Cluster) launchAt(ip netip.Addr, options []Option) *Node {
	n := &Node{Address: ip.String() + ":9092", http: ip.String() + ":8080", Host: c.Network.Host(ip), cluster: c, Options: options, exited: make(chan struct{})}
	n.life, n.sigterm = context.WithCancel(context.Background())
	config := node.Config{
		Store: "s3://virtual", Listen: n.Address, PeerListen: ip.String() + ":9093", HTTP: n.http,
		Security:    node.Security{AllowOpen: true},
		MemoryBytes: 2 << 30, Limits: lane.DefaultLimits, LaneLoadBytes: placement.DefaultLaneLoad,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: &n.logLevel})).With("at", ip),
		Console: func(inside monitor.Source) http.Handler {
			n.inside.Store(&inside)
			return console.New(inside)
		},
	}
	for _, option := range options {
		option(&config)
	}
	go func() {
		defer close(n.exited)
		defer n.Host.Kill()
		if err := node.Run(n.life, config, n.machine()); !n.killed.Swap(true) && (err != nil || n.life.Err() == nil) {
			c.t.Errorf("%v exited: %v", n, err)
		}
	}()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes = append(c.nodes, n)
	return n
}

func (n *Node) machine() node.Machine {
	var processors func() float64
	if cores := n.cluster.Cores; cores > 0 {
		processors = func() float64 { return cores }
	}
	return node.Machine{
		Processors: processors,
		Stolen:     func() uint8 { return uint8(n.stolen.Load()) },
		Listen: func(address string) (node.Listener, error) {
			listener, err := n.Host.Listen(address)
			if err != nil {
				return nil, err
			}
			return listener, nil
		},
		Dial: n.Host.Dial,
		OpenBucket: func(_ context.Context, config node.Config, _ *slog.Logger, _ prometheus.Registerer) (store.Bucket, error) {
			return &bucket{store: n.cluster.Store, objects: n.cluster.Store.named(config.Store), node: n}, nil
		},
		Compute:   func() bool { return sleep(context.Background(), 300*time.Millisecond) },
		Computed:  func() time.Duration { return 0 },
		MemoryUse: func() node.MemoryUse { return node.MemoryUse{} },
		Now: func() time.Time {
			if frozen := n.frozenAt.Load(); frozen != nil {
				return frozen.Time
			}
			return time.Now()
		},
	}
}

func (n *Node) String() string { return "node " + n.Host.IP.String() }

func (n *Node) note(what string) { n.cluster.note(what, n.Host.IP) }

// note puts what the test does among the nodes' logs.
func (c *Cluster) note(what string, at netip.Addr) {
	slog.New(slog.NewTextHandler(c.t.Output(), nil)).Info("THE TEST "+what, "at", at)
}

// fault notes a fault now, and its end later.
func (n *Node) fault(what string, heal func()) func() {
	n.note("begins " + what)
	return func() {
		n.note("ends " + what)
		heal()
	}
}

// Kill is SIGKILL. The node's goroutines take a moment to end, but can reach nobody meanwhile. What it has sent to the store still lands.
func (n *Node) Kill() {
	n.note("kills")
	n.logLevel.Set(slog.LevelError + 1)
	n.killed.Store(true)
	n.Host.Kill()
	n.sigterm()
	n.wake()
}

// Stop is SIGTERM. It fails the test unless the node exits within the two seconds that are promised.
func (n *Node) Stop() {
	n.cluster.t.Helper()
	n.note("stops")
	n.sigterm()
	select {
	case <-n.exited:
	case <-time.After(2 * time.Second):
		n.cluster.t.Errorf("%v is still running 2 s after it was told to stop", n)
		n.Kill()
	}
}

// Restart starts a new node with the address and flags of one that was killed or stopped. It does not wait for it.
func (n *Node) Restart() *Node { return n.cluster.launchAt(n.Host.IP, n.Options) }

// Freeze is as near to SIGSTOP as can be had. To clients, peers and the store it is the same, and the node learns at
// the thaw that it was paused. But its timers fire on time meanwhile, and not all at once at the thaw.
func (n *Node) Freeze() (thaw func()) {
	n.frozenAt.CompareAndSwap(nil, &freeze{time.Now(), make(chan struct{})})
	thawSockets := n.Host.Freeze()
	return n.fault("a freeze", func() {
		n.wake()
		thawSockets()
	})
}

func (n *Node) wake() {
	if frozen := n.frozenAt.Swap(nil); frozen != nil {
		close(frozen.over)
	}
}

// awaitThaw may be called on nil, for a request that is no node's.
func (n *Node) awaitThaw() {
	if n == nil {
		return
	}
	if frozen := n.frozenAt.Load(); frozen != nil {
		<-frozen.over
	}
}

// Rob has the node's system say that its host steals so many percent of its processors' time. That slows nothing.
func (n *Node) Rob(percent uint32) (heal func()) {
	n.stolen.Store(percent)
	return n.fault("a theft", func() { n.stolen.Store(0) })
}

// CutFromClients loses all packets between the node and any client.
func (n *Node) CutFromClients() (heal func()) { return n.cutFrom("clients", clientRange) }

// CutFromPeers loses all packets between the node and any other.
func (n *Node) CutFromPeers() (heal func()) { return n.cutFrom("peers", nodeRange) }

func (n *Node) cutFrom(whom string, others netip.Prefix) (heal func()) {
	return n.fault("a cut from "+whom, n.cluster.Network.Cut(func(a, b netip.Addr) bool { return a == n.Host.IP && others.Contains(b) }))
}

// CutFromStore loses the node's requests to the store.
func (n *Node) CutFromStore() (heal func()) {
	return n.fault("a cut from the store", n.cluster.Store.Fault(func(r Request, fate *Fate) { fate.Lost = fate.Lost || r.Node == n }))
}

// Get asks the node's HTTP port. The status is 0 if there is no answer within a second.
func (n *Node) Get(path string) (status int, body string) {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DialContext: n.cluster.rig.Dial, DisableKeepAlives: true, DisableCompression: true}}
	response, err := client.Get("http://" + n.Login + n.http + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

// Ready asks /readyz.
func (n *Node) Ready() bool {
	status, _ := n.Get("/readyz")
	if status == http.StatusOK {
		n.wasReady.Store(true)
	}
	return status == http.StatusOK
}

// AwaitReady returns the node, once /readyz says that it is.
func (n *Node) AwaitReady() *Node {
	n.cluster.t.Helper()
	n.cluster.Await(n.String()+" is ready", n.Ready)
	return n
}

// Metric adds up the series of /metrics that have a name, or returns the one that is given with its labels.
// It is 0 if there are none, as for a counter with labels that has yet to count.
func (n *Node) Metric(name string) (sum float64) {
	n.cluster.t.Helper()
	status, body := n.Get("/metrics")
	if status != http.StatusOK {
		n.cluster.t.Fatalf("%v gives no metrics: %d %s", n, status, body)
	}
	for line := range strings.Lines(body) {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64) // Prometheus's library wrote it
			sum += value
		}
	}
	return sum
}
