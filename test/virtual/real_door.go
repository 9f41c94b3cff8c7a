package virtual

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/door"
	"driftlog/internal/door/relay"
	"driftlog/test/virtual/network"
)

// doorSeeds is how many of the nodes' addresses a door is given, whether or not they are in use yet.
const doorSeeds = 24

// A RealDoor is one life of "driftlog door", on a machine among the clients'. All of it is real but the loop that copies bytes.
type RealDoor struct {
	cluster  *Cluster
	host     *network.Host
	zone     string
	sigterm  context.CancelFunc
	exited   chan struct{}
	frozenAt atomic.Pointer[time.Time]
}

// StartDoor starts a door, which becomes the seed of every client that is made from now on. All nodes must have [WithDoorPort].
func (c *Cluster) StartDoor() *RealDoor { return c.StartDoorIn("") }

// StartDoorIn is StartDoor with --zone.
func (c *Cluster) StartDoorIn(zone string) *RealDoor {
	d := c.startDoorOn(c.ClientHost(), zone)
	c.ClientOptions = append(c.ClientOptions, kgo.SeedBrokers(d.Address()))
	return d
}

func (c *Cluster) startDoorOn(host *network.Host, zone string) *RealDoor {
	life, sigterm := context.WithCancel(context.Background())
	d := &RealDoor{cluster: c, host: host, zone: zone, sigterm: sigterm, exited: make(chan struct{})}
	config := door.Config{
		Listen: d.Address(), Zone: zone, MaxConnections: 100, LanesPerBroker: 1, Machine: doorMachine{d},
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("door", host.IP),
	}
	for ip := nodeRange.Addr().Next(); len(config.Nodes) < doorSeeds; ip = ip.Next() {
		config.Nodes = append(config.Nodes, net.JoinHostPort(ip.String(), doorListenPort))
	}
	go func() {
		defer close(d.exited)
		if err := door.Run(life, config); err != nil && life.Err() == nil {
			c.t.Errorf("the door exited: %v", err)
		}
	}()
	c.t.Cleanup(d.Kill)
	return d
}

// Address is for clients.
func (d *RealDoor) Address() string { return netip.AddrPortFrom(d.host.IP, Door.Port()).String() }

// Kill is SIGKILL.
func (d *RealDoor) Kill() {
	d.host.Kill()
	d.sigterm()
}

// Restart kills the door, and starts another at its address.
func (d *RealDoor) Restart() *RealDoor {
	d.cluster.note("restarts the door", d.host.IP)
	d.Kill()
	return d.cluster.startDoorOn(d.cluster.Network.Host(d.host.IP), d.zone)
}

// Freeze is as [Node.Freeze].
func (d *RealDoor) Freeze() (thaw func()) {
	d.cluster.note("freezes the door", d.host.IP)
	d.frozenAt.Store(new(time.Now()))
	thawSockets := d.host.Freeze()
	return func() {
		d.frozenAt.Store(nil)
		thawSockets()
	}
}

type doorMachine struct{ *RealDoor }

func (m doorMachine) Listen(address string) (door.Listener, error) {
	listener, err := m.host.Listen(address)
	if err != nil {
		return nil, err
	}
	return listener, nil
}

func (m doorMachine) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return m.host.Dial(ctx, network, address)
}

func (m doorMachine) DialForClient(ctx context.Context, address string) (net.Conn, error) {
	return m.host.Dial(ctx, "tcp", address)
}

func (doorMachine) NewRelay() (door.Relay, error) { return memoryRelay{}, nil }

func (m doorMachine) Now() time.Time {
	if at := m.frozenAt.Load(); at != nil {
		return *at
	}
	return time.Now()
}

// A memoryRelay keeps the promises of package relay, which needs the kernel's sockets.
type memoryRelay struct{}

func (memoryRelay) Totals() relay.Totals { return relay.Totals{} }
func (memoryRelay) Stop()                {}

func (memoryRelay) Join(toClient, toNode relay.Conn, hooks relay.Hooks) (relay.Pair, error) {
	p := &memoryPair{client: toClient, node: toNode, hooks: hooks, joined: relay.Now()}
	go p.pass(toClient, toNode, &p.fromClient)
	go p.pass(toNode, toClient, &p.fromNode)
	return p, nil
}

type memoryPair struct {
	client, node         relay.Conn
	hooks                relay.Hooks
	joined               time.Duration
	fromClient, fromNode atomic.Int64
	writing, finished    atomic.Int32
	held                 atomic.Bool
	ending               sync.Once
}

func (p *memoryPair) Reset() { p.end(false) }
func (p *memoryPair) Close() { p.end(p.writing.Load() == 0) }
func (p *memoryPair) Hold()  { p.held.Store(true) }

func (p *memoryPair) Activity() relay.Activity {
	return relay.Activity{Joined: p.joined, FromClient: time.Duration(p.fromClient.Load()), FromNode: time.Duration(p.fromNode.Load()), Waiting: p.writing.Load() > 0}
}

func (p *memoryPair) pass(from, to relay.Conn, spoke *atomic.Int64) {
	for buffer := make([]byte, 16<<10); ; {
		n, err := from.Read(buffer)
		switch {
		case from == p.client && p.held.Load():
			return
		case err == io.EOF:
			if to.CloseWrite(); p.finished.Add(1) == 2 {
				p.end(true)
			}
			return
		case err != nil:
			p.fail(from)
			return
		case from == p.client && p.hooks.Stale():
			p.end(false)
			return
		case from == p.node && n < len(buffer):
			p.hooks.Flowed.Store(true)
		}
		if spoke.Swap(int64(relay.Now())) == 0 && from == p.node {
			p.hooks.Greeted.Store(true)
		}
		p.writing.Add(1)
		_, err = to.Write(buffer[:n])
		if p.writing.Add(-1); err != nil {
			p.fail(to)
			return
		}
	}
}

func (p *memoryPair) fail(side relay.Conn) {
	p.ending.Do(func() {
		if side == p.node {
			p.hooks.Broken()
		}
		p.close(false)
	})
}

func (p *memoryPair) end(onPurpose bool) { p.ending.Do(func() { p.close(onPurpose) }) }

func (p *memoryPair) close(onPurpose bool) {
	if onPurpose {
		p.node.SetLinger(-1)
	}
	if onPurpose || p.hooks.NeverReset {
		p.client.SetLinger(-1)
	}
	p.client.Close()
	p.node.Close()
	p.hooks.Ended()
}
