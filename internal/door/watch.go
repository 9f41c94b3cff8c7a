package door

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"driftlog/internal/door/keeper"
	"driftlog/internal/door/protocol"
	"driftlog/internal/door/relay"
	"driftlog/internal/sleep"
	"driftlog/internal/timing"
)

const (
	// While some node answers, seeds are looked up and failed watches are dialled every calmInterval. While none does, at every ping.
	calmInterval = time.Second
	// A watch that has been silent for stalePatience is dialled anew, since TCP would wait ever longer to try again.
	stalePatience = 3 * time.Second
	// introductionInterval is how often the door tells a node about itself.
	introductionInterval = 2 * time.Second
	// complaintInterval is how often one trouble is logged.
	complaintInterval = 10 * time.Second
)

// A watch follows one path, and has the clients that were given it. The door's lock guards all but the atomics.
type watch struct {
	path *keeper.Path
	stop context.CancelFunc
	// remote is where the path's address led when a node last answered, so that clients wait for no lookup.
	remote  string
	clients map[*client]struct{}
	// greetings are in the order of their clients' arrival.
	greetings []*greeting
	flowed    atomic.Bool
	failure   error
	foreign   bool // which has been logged

	// broke is when the node last broke a client's connection, and answered when the last ping that it has answered was sent.
	broke    atomic.Int64
	answered time.Duration
	// urged has a token if a ping is to be sent. news is closed at the next report or failure, unless it is nil.
	urged, news chan struct{}
}

// matchWatches starts and stops watches, so that there is one for each of the keeper's paths.
func (d *door) matchWatches(ctx context.Context) {
	paths := d.keeper.Paths()
	for _, path := range paths {
		if d.watches[path] == nil {
			ctx, stop := context.WithCancel(ctx)
			w := &watch{path: path, stop: stop, clients: map[*client]struct{}{}, urged: make(chan struct{}, 1)}
			d.watches[path] = w
			d.watching.Go(func() { d.follow(ctx, w) })
		}
	}
	if len(d.watches) == len(paths) {
		return
	}
	for path, w := range d.watches {
		if !slices.Contains(paths, path) {
			w.stop()
			delete(d.watches, path)
		}
	}
}

func (d *door) answering() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	nodes, _ := d.keeper.Answering()
	return nodes
}

// rest waits for the calm interval, or until no node answers. It returns false if the context has ended.
func (d *door) rest(ctx context.Context, calm time.Duration) bool {
	for waited := keeper.PingInterval; sleep.For(ctx, keeper.PingInterval); waited += keeper.PingInterval {
		if waited >= calm || d.answering() == 0 {
			return true
		}
	}
	return false
}

func (d *door) followSeeds(ctx context.Context) {
	complaints := every{next: relay.Now() + calmInterval}
	for again := true; again; again = d.rest(ctx, calmInterval) {
		addresses, err := d.lookUpSeeds(ctx)
		d.mu.Lock()
		d.keeper.SetSeeds(addresses)
		d.matchWatches(ctx)
		for _, w := range d.watches {
			err = cmp.Or(err, w.failure)
		}
		d.mu.Unlock()
		if d.answering() > 0 {
			continue
		}
		if len(addresses) > 0 {
			d.watching.Go(func() { d.scout(ctx, addresses[rand.IntN(len(addresses))]) })
		}
		if complaints.due(complaintInterval) {
			d.logger.Warn("no node answers; --nodes must lead to nodes' --door-listen ports", "nodes", d.config.Nodes, "error", err)
		}
	}
}

// scout asks a seed for a view on a connection of its own. A seed may be a balancer that still lists frozen nodes,
// and its watch takes stalePatience to give up on each.
func (d *door) scout(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	defer cancel()
	conn, err := d.config.Machine.Dial(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	io.WriteString(conn, protocol.WatchPrefix) // if a write fails, so does the read
	protocol.Write(conn, protocol.Ping{Number: 1, WantsView: true, Cornered: true})
	if report, err := protocol.NewReader[protocol.Report](conn, protocol.MaxReportBytes).Read(); err == nil && report.View != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		if report.View.Cluster == cmp.Or(d.keeper.Cluster(), report.View.Cluster) {
			d.keeper.Scouted(report.View)
		}
	}
}

// lookUpSeeds leaves out a name that has never been found. A lookup that takes longer goes on, and serves a later call.
func (d *door) lookUpSeeds(ctx context.Context) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, keeper.PingInterval)
	defer cancel()
	found, errs := make([][]string, len(d.config.Nodes)), make([]error, len(d.config.Nodes))
	var wg sync.WaitGroup
	for i, seed := range d.config.Nodes {
		host, port, _ := net.SplitHostPort(seed) // it was checked at the start
		if _, err := netip.ParseAddr(host); err == nil {
			found[i] = []string{seed}
			continue
		}
		wg.Go(func() {
			var hosts []string
			hosts, errs[i] = d.dialer.LookupHost(ctx, host, keeper.PingInterval)
			for _, host := range hosts {
				found[i] = append(found[i], net.JoinHostPort(host, port))
			}
		})
	}
	wg.Wait()
	return slices.Concat(found...), errors.Join(errs...)
}

// follow keeps a watch open. One that has worked is dialled again at once, to learn whether its node has died.
func (d *door) follow(ctx context.Context, w *watch) {
	for wait := keeper.PingInterval; ctx.Err() == nil; wait = min(2*wait, calmInterval) {
		began := relay.Now()
		err := d.converse(ctx, w)
		how := keeper.Closed
		if errors.Is(err, syscall.ECONNREFUSED) {
			how = keeper.Refused
		} else if errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
			how = keeper.Reset
		}
		d.mu.Lock()
		d.keeper.Ended(w.path, how)
		worked := w.failure == nil
		w.failure = err
		w.announce()
		d.mu.Unlock()
		d.logger.Debug("a watch has ended", "address", w.path.Address, "error", err)
		if lasted := relay.Now() - began; worked && lasted > keeper.PingInterval {
			wait = keeper.PingInterval / 2
		} else {
			d.rest(ctx, wait-lasted)
		}
	}
}

// converse returns why the watch ended.
func (d *door) converse(ctx context.Context, w *watch) error {
	dialling, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	conn, err := d.config.Machine.Dial(dialling, "tcp", w.path.Address)
	cancel()
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	var wg sync.WaitGroup
	wg.Go(func() { end(d.ping(ctx, conn, w)) })
	wg.Go(func() { end(d.hear(conn, w)) })
	<-ctx.Done()
	conn.Close()
	wg.Wait()
	return context.Cause(ctx)
}

// ping numbers each by the time at which it was sent, so that nothing need be kept to measure its round trip.
func (d *door) ping(ctx context.Context, conn net.Conn, w *watch) error {
	_, err := io.WriteString(conn, protocol.WatchPrefix)
	var introductions every
	for again := err == nil; again; again = err == nil && w.awaitNextPing(ctx) {
		d.mu.Lock()
		ping := d.keeper.Ping(w.path)
		if ping.Number = uint64(relay.Now().Microseconds()) + 1; introductions.due(introductionInterval) {
			ping.Door = d.introduction()
		}
		d.mu.Unlock()
		err = protocol.Write(conn, ping)
	}
	return err
}

// awaitNextPing returns false if the context has ended.
func (w *watch) awaitNextPing(ctx context.Context) bool {
	select {
	case <-w.urged:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (w *watch) urge() {
	select {
	case w.urged <- struct{}{}:
	default:
	}
}

func (w *watch) announce() {
	if w.news != nil {
		close(w.news)
		w.news = nil
	}
}

// doubtedAt is when the node last broke a connection, or about now if it has rested. It needs d.mu. A killed process's sockets are closed
// one by one, and its listener takes calls meanwhile. A client that dialled again at once would be reset twice, and back off for longer.
func (w *watch) doubtedAt() time.Duration {
	broke := time.Duration(w.broke.Load())
	if w.path.Rested() {
		return max(broke, relay.Now()-keeper.TickInterval) // so that a crowd shares one ping
	}
	return broke
}

// awaitSignOfLife fails unless the node answers a ping from after some time.
func (d *door) awaitSignOfLife(ctx context.Context, w *watch, since, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		news, err := d.askAfter(w, since)
		if news == nil {
			return err
		}
		select {
		case <-news:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// askAfter returns nothing to wait for if the node has answered a ping from after some time, or its watch has failed.
func (d *door) askAfter(w *watch, since time.Duration) (news <-chan struct{}, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if w.answered >= since {
		return nil, nil
	} else if w.failure != nil {
		return nil, w.failure
	}
	if w.news == nil { // so that a crowd shares one ping
		w.news = make(chan struct{})
		w.urge()
	}
	return w.news, nil
}

func (d *door) introduction() *protocol.Door {
	nodes, _ := d.keeper.Answering()
	return &protocol.Door{
		ID: d.id, Address: cmp.Or(d.config.Advertise, d.config.Listen), Zone: d.config.Zone,
		Connections: d.connections, MaxConnections: d.config.MaxConnections, Nodes: nodes,
	}
}

func (d *door) hear(conn net.Conn, w *watch) error {
	reports, remote := protocol.NewReader[protocol.Report](patientReader{conn}, protocol.MaxReportBytes), conn.RemoteAddr().String()
	for {
		report, err := reports.Read()
		if err != nil {
			return err
		} else if report.Node == "" {
			return errors.New(remote + " is no node's --door-listen port")
		}
		d.mu.Lock()
		before := d.keeper.Cluster()
		asked := time.Duration(report.Ping) * time.Microsecond
		replaced := d.keeper.Heard(relay.Now(), w.path, report, asked)
		w.answered = max(w.answered, asked)
		w.announce()
		cluster, theirs, wasForeign := d.keeper.Cluster(), w.path.Cluster, w.foreign
		w.remote, w.failure, w.foreign = remote, nil, d.keeper.Foreign(w.path)
		foreign := w.foreign
		d.mu.Unlock()
		if replaced {
			d.cut(keeper.Cut{Path: w.path, Reason: keeper.Replaced})
		}
		if cluster != before {
			d.logger.Info("the door leads to a cluster", "cluster", cluster, "through", w.path.Address)
		}
		if foreign && !wasForeign {
			d.logger.Warn("a node of another cluster gets no clients; to change clusters, restart the door", "address", w.path.Address, "its_cluster", theirs, "cluster", cluster)
		}
	}
}

// A patientReader fails once nothing has come for stalePatience. A large view on a slow link may take longer in all.
type patientReader struct{ net.Conn }

func (r patientReader) Read(p []byte) (int, error) {
	r.SetReadDeadline(time.Now().Add(stalePatience))
	return r.Conn.Read(p)
}
