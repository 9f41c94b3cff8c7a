package door

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"driftlog/internal/door/keeper"
	"driftlog/internal/door/protocol"
	"driftlog/internal/door/relay"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/timing"
)

const (
	// holdPatience is how long a client waits for some node to answer. A refusal would cost it seconds of back-off.
	holdPatience = 10 * time.Second
	// minIdle is how long a connection must have been quiet to make room for another. A node has answered an append by then.
	minIdle = timing.Request

	// A stopping door takes all of a client's requests to be answered once the node has spoken last, and settleTime has
	// passed since the last of them. After drainPatience it waits no longer.
	settleTime    = 300 * time.Millisecond
	drainPatience = 1500 * time.Millisecond
)

// A client is a connection that has been accepted. It has a pair once it has been given a node.
type client struct {
	broker int
	// made is by the [stallClock], and stale reports whether the door has been paused since then.
	made  time.Duration
	stale func() bool
	pair  relay.Pair
	ended bool
}

// An idleList has the connections that could make room, longest idle last. Finding them takes a look at all, so it serves many arrivals.
type idleList struct {
	clients              []*client
	searches, complaints every
}

func (d *door) accept(ctx context.Context, waiting *backlog, broker int) {
	var complaints every
	for {
		conn, notBefore, err := waiting.accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			if complaints.due(complaintInterval) {
				d.logger.Warn("a client cannot be accepted", "error", err)
			}
			sleep.For(ctx, timing.Tick)
			continue
		}
		relay.Prepare(conn)
		d.mu.Lock()
		c := &client{broker: broker, made: d.stalls.look(d.clock.Elapsed()), stale: func() bool { return d.clock.PausedSince(notBefore) }}
		d.mu.Unlock()
		if !d.admit() {
			conn.Close()
			continue
		}
		d.arriving.Go(func() {
			if !d.lead(ctx, conn, c) {
				conn.Close()
				d.mu.Lock()
				d.connections--
				d.mu.Unlock()
			}
		})
	}
}

// admit counts a new connection if there is room for it, or room can be made.
func (d *door) admit() bool {
	d.mu.Lock()
	for d.connections >= d.config.MaxConnections {
		victim := d.longestIdle()
		complain := victim == nil && d.idle.complaints.due(complaintInterval)
		d.mu.Unlock()
		if complain {
			d.logger.Warn("clients are refused: the door is at its limit, and no connection is idle; raise --max-connections and ulimit -n, or add a door",
				"max_connections", d.config.MaxConnections)
		}
		if victim == nil {
			d.metrics.refused.WithLabelValues(refusedFull).Inc()
			return false
		}
		victim.Close()
		d.metrics.evicted.Inc()
		d.mu.Lock()
	}
	d.connections++
	d.mu.Unlock()
	d.metrics.accepted.Inc()
	return true
}

func (d *door) longestIdle() relay.Pair {
	isIdle := func(a relay.Activity) bool { return a.Answered() && relay.Now()-a.Last() >= minIdle }
	for {
		if len(d.idle.clients) == 0 && d.idle.searches.due(timing.Tick) {
			last := map[*client]time.Duration{}
			for _, c := range d.clients() {
				if activity := c.pair.Activity(); isIdle(activity) {
					d.idle.clients, last[c] = append(d.idle.clients, c), activity.Last()
				}
			}
			slices.SortFunc(d.idle.clients, func(a, b *client) int { return cmp.Compare(last[b], last[a]) })
		}
		n := len(d.idle.clients)
		if n == 0 {
			return nil
		}
		c := d.idle.clients[n-1]
		if d.idle.clients = slices.Delete(d.idle.clients, n-1, n); !c.ended && isIdle(c.pair.Activity()) {
			return c.pair
		}
	}
}

func (d *door) clients() (all []*client) {
	for _, w := range d.watches {
		for c := range w.clients {
			all = append(all, c)
		}
	}
	return all
}

// lead finds a client a node. It returns false if there was none, and the connection is still the caller's.
func (d *door) lead(ctx context.Context, conn relay.Conn, c *client) bool {
	header := d.header(conn, c.broker)
	ctx, cancel := context.WithTimeout(ctx, holdPatience)
	defer cancel()
	var tried []*keeper.Path
	for round := time.Duration(1); ctx.Err() == nil; {
		d.mu.Lock()
		d.countGreetings()
		seat := d.keeper.Choose(relay.Now(), header.Client, c.broker, tried, rand.Uint64())
		if seat == nil {
			d.mu.Unlock()
			if len(tried) > 0 { // all dials were slow or failed, so the next get longer
				tried, round = nil, round+1
			}
			sleep.For(ctx, keeper.TickInterval)
			continue
		}
		w := d.watches[seat.Path] // a path that has answered has one
		remote, doubted, patience, g := w.remote, w.doubtedAt(), round*w.path.DialPatience(), &greeting{began: relay.Now()}
		w.greetings = append(w.greetings, g)
		d.mu.Unlock()

		var toNode relay.Conn
		err := d.awaitSignOfLife(ctx, w, doubted, patience)
		if err == nil {
			toNode, err = d.dialNode(ctx, remote, patience, header, c.made)
		}
		if err == nil && d.hasGivenUp(conn, c) {
			toNode.Close()
		} else if err == nil && d.join(conn, toNode, w, seat, c, g) {
			return true
		}
		g.over.Store(true)
		d.mu.Lock()
		seat.Leave()
		d.mu.Unlock()
		if err == nil {
			return false
		}
		tried = append(tried, w.path)
		d.metrics.failedDials.Inc()
	}
	d.metrics.refused.WithLabelValues(refusedNoNode).Inc()
	return false
}

func (d *door) header(conn relay.Conn, broker int) protocol.Header {
	from, to := conn.RemoteAddr().(*net.TCPAddr).AddrPort(), conn.LocalAddr().(*net.TCPAddr).AddrPort()
	return protocol.Header{
		Client:  netip.AddrPortFrom(from.Addr().Unmap(), from.Port()),
		Dialled: netip.AddrPortFrom(to.Addr().Unmap(), uint16(int(d.port)+1+broker)),
		Host:    d.host, Port: d.port, LanesPerBroker: uint8(d.config.LanesPerBroker), Zone: d.config.Zone,
	}
}

func (d *door) dialNode(ctx context.Context, address string, patience time.Duration, header protocol.Header, made time.Duration) (relay.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	dialled, err := d.config.Machine.DialForClient(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := dialled.(relay.Conn)
	relay.Prepare(conn)
	header.Age = d.clock.Elapsed() - made // after the dial, since the node counts on from there
	encoded, err := header.Encode()
	if err == nil {
		_, err = conn.Write(encoded) // a new socket has room for it
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (d *door) join(toClient, toNode relay.Conn, w *watch, seat *keeper.Seat, c *client, g *greeting) bool {
	solo := c.broker == format.SoloBroker // KafkaJS's consumer doubles its back-off for good at each reset, and not at a FIN
	broken := func() { w.broke.Store(int64(relay.Now())) }
	pair, err := d.relay.Join(toClient, toNode, relay.Hooks{Flowed: &w.flowed, Greeted: &g.over, Stale: c.stale, Broken: broken, NeverReset: solo, Ended: func() {
		g.over.Store(true)
		if c.stale() {
			d.metrics.resets.WithLabelValues(pausedReason).Inc()
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		c.ended = true
		delete(w.clients, c)
		seat.Leave()
		d.connections--
	}})
	if err != nil {
		d.metrics.refused.WithLabelValues(refusedFull).Inc()
		return false
	}
	d.mu.Lock()
	if c.pair = pair; !c.ended {
		w.clients[c] = struct{}{}
	}
	d.mu.Unlock()
	if c.stale() {
		pair.Reset()
	}
	return true
}

// cut resets the connections on a path.
func (d *door) cut(cut keeper.Cut) {
	var pairs []relay.Pair
	d.mu.Lock()
	if w := d.watches[cut.Path]; w != nil {
		for c := range w.clients {
			pairs = append(pairs, c.pair)
		}
	}
	node := cut.Path.Node
	d.mu.Unlock()
	for _, pair := range pairs {
		pair.Reset()
	}
	if len(pairs) > 0 {
		d.metrics.resets.WithLabelValues(string(cut.Reason)).Add(float64(len(pairs)))
		d.logger.Warn("a node's clients were reset", "node", node, "address", cut.Path.Address, "reason", cut.Reason, "connections", len(pairs))
	}
}

// drain ends each connection when its requests have been answered, so that no client need send one twice.
// A client is held back only once an answer has come: one that awaits none, with acks=0, would lose what it sent meanwhile.
func (d *door) drain() {
	began := relay.Now()
	d.mu.Lock()
	d.stopping = true
	d.mu.Unlock()
	d.arriving.Wait()
	for ; ; time.Sleep(keeper.TickInterval) {
		d.mu.Lock()
		clients := d.clients()
		d.mu.Unlock()
		if len(clients) == 0 {
			return
		}
		for _, c := range clients {
			switch a, now := c.pair.Activity(), relay.Now(); {
			case a.FromNode == 0 && a.FromClient == 0, now-began >= drainPatience:
				c.pair.Reset()
			case a.Answered() && now-a.FromClient >= settleTime && now-a.FromNode >= timing.Tick:
				c.pair.Close()
			case a.FromNode > began:
				c.pair.Hold()
			}
		}
	}
}
