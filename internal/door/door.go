// Package door is "driftlog door": a TCP relay beside the clients, which leads each virtual broker's port to a living node.
//
// It keeps nothing, has no secret, and does not read what it relays. Package keeper makes its decisions, and package
// relay moves its bytes. This one has the sockets and the clock: watch.go follows the nodes, and clients.go takes clients in and ends them.
package door

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	mathrand "math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"driftlog/internal/dns"
	"driftlog/internal/door/keeper"
	"driftlog/internal/door/protocol"
	"driftlog/internal/door/relay"
	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/sleep"
)

const (
	// Ports is how many a door listens on: its own, and one for each virtual broker.
	Ports = 1 + protocol.Brokers
	// spareFiles are for all but clients' connections: listeners, the relay, watches, lookups and visitors of the HTTP port.
	spareFiles = Ports + relay.FilesPerRelay + 400
)

// Config is the flags of "driftlog door".
type Config struct {
	Listen, Advertise string
	Nodes             []string
	Zone, HTTP        string
	// MaxConnections is 0 for as many as the open-file limit allows.
	MaxConnections int
	// LanesPerBroker above 1 divides a client's connections by as much, down to four, and spreads a failed node's
	// clients over as many crews. It is 1 by default because a lane that stalls then holds up all that share its broker, and each node must keep
	// all those lanes for its readers. Raise it at doors that only producers use, if nodes are short of files. See journal/doors-at-full-size.md and calmer-doors.md.
	LanesPerBroker int
	// Source is the address from which nodes are dialled, unless it is nil. With it, doors on one machine look to nodes as if on several.
	Source net.IP
	Logger *slog.Logger
	// Machine is nil for this one.
	Machine Machine
}

type door struct {
	config Config
	logger *slog.Logger
	id     string
	// host and port are what nodes are told. An empty host stands for the address that each client dialled.
	host    string
	port    uint16
	dialer  dns.Dialer
	relay   Relay
	metrics *metrics
	clock   *pause.Watch
	// arriving counts the goroutines that accept clients or find them nodes, and watching all others.
	arriving, watching sync.WaitGroup

	mu      sync.Mutex
	keeper  keeper.Keeper
	watches map[*keeper.Path]*watch
	// connections are all that have been accepted and not ended, with a node or not.
	connections int
	idle        idleList
	stalls      stallClock
	pauses      int // that the clients have been reset for
	stopping    bool

	greetingCounts every
}

// Run serves until the context ends, and then ends its connections within two seconds.
func Run(ctx context.Context, config Config) error {
	d, err := newDoor(config)
	if err != nil {
		return err
	}
	if d.relay, err = d.config.Machine.NewRelay(); err != nil {
		return err
	}
	defer d.relay.Stop()
	opened := time.Now()
	listeners, err := d.listen(config.Listen)
	if err != nil {
		return err
	}
	stopHTTP, err := d.serveHTTP()
	if err != nil {
		closeAll(listeners)
		return err
	}
	defer stopHTTP()
	d.logger.Info("the door is open", "listen", config.Listen, "ports", Ports, "nodes", d.config.Nodes, "max_connections", d.config.MaxConnections)

	watching, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
	d.watching.Go(func() { d.followSeeds(watching) })
	d.watching.Go(func() {
		for sleep.For(watching, keeper.TickInterval) {
			d.tick(watching)
		}
	})
	for i, listener := range listeners {
		d.arriving.Go(func() { d.accept(ctx, &backlog{listener, d.clock, opened}, i-1) })
	}
	<-ctx.Done()
	closeAll(listeners)
	d.drain()
	stopWatching()
	d.watching.Wait()
	return nil
}

func newDoor(config Config) (*door, error) {
	d := &door{config: config, logger: config.Logger, id: rand.Text()[:12], keeper: keeper.Keeper{Zone: config.Zone, LanesPerBroker: config.LanesPerBroker}, watches: map[*keeper.Path]*watch{}}
	if config.Machine == nil {
		d.config.Machine = thisMachine{&d.dialer}
	}
	d.clock = pause.NewWatch(d.config.Machine.Now)
	if config.Source != nil {
		d.dialer.LocalAddr = &net.TCPAddr{IP: config.Source}
	}
	var err error
	if _, d.port, err = splitAddress("--listen", config.Listen, protocol.Brokers); err != nil {
		return nil, err
	}
	if config.Advertise != "" {
		if d.host, d.port, err = splitAddress("--advertise", config.Advertise, protocol.Brokers); err != nil {
			return nil, err
		} else if d.host == "" || net.ParseIP(d.host).IsUnspecified() {
			return nil, fmt.Errorf("--advertise %s names no host that clients could dial", config.Advertise)
		}
	}
	if len(config.Nodes) == 0 {
		return nil, fmt.Errorf("--nodes is needed: the --door-listen address of a node, or a name that leads to some")
	}
	d.config.Nodes = nil
	for _, seed := range config.Nodes {
		seed = strings.TrimSpace(seed)
		d.config.Nodes = append(d.config.Nodes, seed)
		if host, _, err := splitAddress("--nodes", seed, 0); err != nil {
			return nil, err
		} else if host == "" {
			return nil, fmt.Errorf("--nodes %s names no host", seed)
		}
	}
	if len(config.Zone) > protocol.MaxZoneBytes {
		return nil, fmt.Errorf("--zone may have %d bytes at most", protocol.MaxZoneBytes)
	}
	if config.LanesPerBroker < 0 || config.LanesPerBroker > format.MaxLanesPerBroker {
		return nil, fmt.Errorf("--lanes-per-broker %d must be from 1 to %d", config.LanesPerBroker, format.MaxLanesPerBroker)
	}
	d.metrics = newMetrics(d)
	d.config.MaxConnections, err = connectionLimit(config.MaxConnections)
	return d, err
}

func splitAddress(flag, address string, portsAfter uint64) (host string, port uint16, err error) {
	const maxHostBytes = 253
	host, digits, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(digits, 10, 16)
	if err != nil || portErr != nil || number == 0 || number+portsAfter > math.MaxUint16 || len(host) > maxHostBytes {
		return "", 0, fmt.Errorf("%s %q must be HOST:PORT, with a port from 1 to %d", flag, address, math.MaxUint16-portsAfter)
	}
	return host, uint16(number), nil
}

func connectionLimit(asked int) (int, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 0, err
	}
	switch most := (int(min(files.Cur, math.MaxInt32)) - spareFiles) / 2; {
	case asked < 0:
		return 0, fmt.Errorf("--max-connections %d is negative", asked)
	case max(asked, 1) > most:
		return 0, fmt.Errorf("the door needs %d open files, two for each connection and %d more, and may have %d; raise ulimit -n, or lower --max-connections",
			2*max(asked, 1)+spareFiles, spareFiles, files.Cur)
	case asked == 0:
		return most, nil
	}
	return asked, nil
}

// listen opens the door's own port last, so that whoever waits for that finds the others open. It is first in the result.
func (d *door) listen(address string) ([]Listener, error) {
	first, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	listeners := make([]Listener, Ports)
	for i := Ports - 1; i >= 0; i-- {
		at := net.TCPAddr{IP: first.IP, Zone: first.Zone, Port: first.Port + i}
		if listeners[i], err = d.config.Machine.Listen(at.String()); err != nil {
			closeAll(listeners[i+1:])
			return nil, fmt.Errorf("a door needs all ports from %d to %d: %w", first.Port, first.Port+Ports-1, err)
		}
	}
	return listeners, nil
}

func closeAll(listeners []Listener) {
	for _, listener := range listeners {
		listener.Close()
	}
}

// tick carries out the keeper's judgement.
func (d *door) tick(ctx context.Context) {
	d.resetAfterPause()
	d.mu.Lock()
	d.stalls.look(d.clock.Elapsed())
	for path, w := range d.watches {
		if w.flowed.Swap(false) {
			path.Flowed()
		}
	}
	cuts := d.keeper.Tick(relay.Now(), mathrand.Uint64())
	d.matchWatches(ctx)
	for path, w := range d.watches {
		if path.Due() {
			w.urge()
		}
	}
	d.mu.Unlock()
	for _, cut := range cuts {
		d.cut(cut)
	}
}

// every lets something happen once in an interval at most.
type every struct{ next time.Duration }

func (e *every) due(interval time.Duration) bool {
	now := relay.Now()
	if now < e.next {
		return false
	}
	e.next = now + interval
	return true
}
