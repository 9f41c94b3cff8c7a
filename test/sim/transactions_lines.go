package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// This file is a transactional client's connections, and stands in for package deputy.

// A purpose is what a client has a connection for. It has separate ones to a node for each, as Java does.
type purpose int

const (
	forBatches purpose = iota
	forID
	forGroup
	// forJoin waits for longer.
	forJoin
)

// A line is a connection. Its requests arrive in order, even after the client has hung up.
type line struct {
	dialer  *dialer
	id      uint64
	node    *node
	purpose purpose
	out     pipe
	// since is what each node's clock showed when it was accepted. One that was paused or not there takes it for very old.
	since map[*node]time.Time
	// busy counts the requests that its client waits for.
	busy int
	// closed is the client's end, and deaf says that no more requests get through.
	closed, deaf bool
}

// An exchange is one request on a line.
type exchange struct {
	on       *line
	sentAt   time.Duration
	answered bool
}

// A dialer is a client's lines, and its idea of where things are.
type dialer struct {
	client       *process
	key          uint64
	lines        []*line
	leaders      map[format.Partition]*node
	coordinators map[format.Shard]*node
	// lagging makes writes arrive at about the time of the next transaction.
	lagging bool
	// news is raised at each answer, and when a line closes.
	news signal
}

func newDialer(client *process) dialer {
	return dialer{client: client, key: client.Uint64(), leaders: map[format.Partition]*node{}, coordinators: map[format.Shard]*node{}}
}

// find keeps to a node that has served, or asks any node's view. While faults last it also strays, and seeks out zombies.
func (d *dialer) find(known *node, has func(*ownership) bool, name func(*routing.View) *format.Statement) *node {
	w := d.client.world
	if zombie := w.claimant(has, true); zombie != nil && w.faulty && w.transactions.mix.zombies && w.chance(0.4) {
		return zombie
	}
	if known != nil && w.chance(0.95) {
		return known
	}
	n := w.anyNode()
	if n == nil || w.faulty && w.chance(w.scenario.traffic.roaming/2) {
		return n
	}
	named := name(n.view())
	if named != nil {
		n.refer(named)
	}
	return w.reach(named)
}

func (d *dialer) dialLeader(p format.Partition) *line {
	d.leaders[p] = d.find(d.leaders[p], holding(p), func(v *routing.View) *format.Statement {
		leader, _ := v.Map(routing.Client{Key: d.key}).Leader(p)
		return leader
	})
	l := d.dial(d.leaders[p], forBatches)
	if l == nil {
		delete(d.leaders, p)
	}
	return l
}

// dial returns nil unless the node greets the client, as it has to before any request.
func (d *dialer) dial(n *node, use purpose) *line {
	w := d.client.world
	open := func() int {
		return slices.IndexFunc(d.lines, func(l *line) bool { return l.node == n && l.purpose == use })
	}
	if open() < 0 {
		d.client.wait(w.between(ms, w.scenario.clientDelay))
	}
	if i := open(); i >= 0 && !n.dead {
		return d.lines[i]
	} else if i >= 0 {
		d.lines[i].close()
		return nil
	} else if n == nil || !n.listening() || n.paused || n.cutFromClients() {
		return nil
	}
	w.transactions.lines++
	l := &line{dialer: d, id: w.transactions.lines, node: n, purpose: use, since: map[*node]time.Time{}}
	for _, other := range w.nodes {
		if other.awake() {
			l.since[other] = other.date()
		}
	}
	d.lines = append(d.lines, l)
	return l
}

// send has a request served when it arrives, which for a straggler is after its client has given up.
func (d *dialer) send(l *line, serve func(reply func())) *exchange {
	w, n := d.client.world, l.node
	x, delay := &exchange{on: l, sentAt: w.now}, w.clientDelay()
	if mix := w.transactions.mix; w.faulty && w.chance(mix.stragglers) {
		delay = mix.patience + w.upTo(6*time.Second) + w.between(0, 2*time.Second)
	}
	if d.lagging && l.purpose != forID {
		delay = w.between(200*ms, time.Second)
	}
	l.busy++
	l.out.send(w, delay, n.process, func() {
		if l.deaf = l.deaf || n.cutFromClients(); l.deaf {
			return
		}
		n.visit()
		n.clients.Grouped = n.clients.Grouped || l.purpose != forBatches
		serve(func() {
			w.after(w.clientDelay(), func() {
				if !l.closed {
					x.answered, l.busy = true, l.busy-1
					d.news.raise()
				}
			})
		})
	})
	return x
}

// awaitReply hangs up if the answer is late.
func (d *dialer) awaitReply(x *exchange) (answered bool) {
	w := d.client.world
	patience := w.transactions.mix.patience
	if !w.faulty || x.on.purpose == forJoin {
		patience = 5 * time.Second
	}
	if d.client.waitFor(patience-(w.now-x.sentAt), &d.news, func() bool { return x.answered || x.on.closed }); !x.answered {
		x.on.close()
	}
	return x.answered
}

func (l *line) close() {
	l.closed = true
	l.dialer.lines = slices.DeleteFunc(l.dialer.lines, func(other *line) bool { return other == l })
	l.dialer.news.raise()
}

// reset is the node's hanging up.
func (l *line) reset() {
	l.deaf = true
	l.node.world.after(l.node.clientDelay(), l.close)
}

// hangUpBusy abandons the requests that are in flight, and reports whether there were any.
func (d *dialer) hangUpBusy() (any bool) {
	for _, l := range slices.Clone(d.lines) {
		if l.busy > 0 {
			any = true
			l.close()
		}
	}
	return any
}

var errGivenUp = errors.New("the client no longer wants an answer")

// askShard repeats a request for as long as a client would. begin hands it to a node's tenant, and returns what waits for the answer.
func askShard[Answer any](d *dialer, id format.Shard, use purpose, wanted func() bool, begin func(*node, *deputy.Origin) func() (Answer, error)) (none Answer, _ error) {
	for ; wanted(); d.client.wait(retryBackoff) {
		d.coordinators[id] = d.find(d.coordinators[id], hosting(id), func(v *routing.View) *format.Statement { return v.Coordinator(id) })
		if l := d.dial(d.coordinators[id], use); l != nil && wanted() {
			var answer Answer
			var err error
			answered := d.awaitReply(d.send(l, func(reply func()) {
				l.passOn(id, func(n *node) {
					wait := begin(n, &deputy.Origin{Connection: part.Connection{ID: l.id, Since: l.since[n]}})
					n.answered.raise() // it may have let others' answers go
					n.spawn(func() {
						if answer, err = wait(); errors.Is(err, deputy.ErrOldConnection) {
							l.reset()
						}
						reply()
					})
				})
			}))
			if answered && !kerr.IsRetriable(err) && !errors.Is(err, kerr.ConcurrentTransactions) {
				return answer, err
			} else if answered && errors.Is(err, kerr.UnstableOffsetCommit) {
				continue
			}
		}
		delete(d.coordinators, id)
	}
	return none, errGivenUp
}

// passOn has a node that lacks a shard send a request, once, to the owner that its view names.
func (l *line) passOn(id format.Shard, serve func(*node)) {
	n := l.node
	if owner := n.reach(n.view().ShardOwner(id)); owner == nil || owner == n || n.shards.IsOpen(id) {
		serve(n)
	} else if !n.isCut(n, owner) {
		n.schedule(n.peerDelay(), owner.process, func() { serve(owner) })
	}
}
