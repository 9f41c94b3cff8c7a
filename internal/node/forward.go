package node

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/kafka/api"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/laneio"
	"driftlog/internal/serve/forward"
)

// deleteService is DeleteRecords, from a node that does not own the partitions.
const deleteService mesh.Service = "driftlog-delete"

func (n *Node) newForwarder() *forward.Forwarder {
	crossZone := n.metrics.crossZone.WithLabelValues("append")
	return forward.New(forward.Config{
		Routes: func() forward.Routes {
			return forward.ViewRoutes{View: n.cluster.View(), Lingering: n.before(&n.lingering.passesUntil)}
		},
		Lanes: n.appendToLane, HangUpOn: n.hangUpOn,
		Members: func() int {
			view := n.cluster.View()
			return len(view.Lane(view.Self.Seat.Lane).Crew)
		},
		Dial: func(ctx context.Context, owner *format.Statement) (net.Conn, error) {
			return n.cluster.Mesh.Call(ctx, owner, forward.Service)
		},
		Stranded: func(stranded bool) {
			if n.cluster.Update(func(c *cluster.Core) { c.SetStranded(stranded) }); stranded {
				n.logger.Warn("cannot pass appends to this crew's owner, so clients are sent elsewhere; check the path to its peer port")
			}
		},
		Sent: func(to *format.Statement, bytes int) {
			if n.metrics.forwardedBytes.Add(float64(bytes)); to.Zone != n.self.Zone {
				crossZone.Add(float64(bytes))
			}
		},
	})
}

func (n *Node) addAppendCounts(factory promauto.Factory) {
	counter := func(name, help string, count func(forward.Counts) int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			if !n.serving.Load() { // its parts may not exist yet
				return 0
			}
			return float64(count(n.forwarder.Counts()))
		})
	}
	counter("driftlog_forwarded_appends_total", "Batches that this node has sent to owners.",
		func(c forward.Counts) int64 { return c.Forwarded })
	counter("driftlog_forwarded_group_requests_total", "Requests about groups and transactions that this node has sent to their shards' owners.",
		func(forward.Counts) int64 { return n.deputy.Passed() })
	counter("driftlog_held_appends_total", "Batches that had to wait at this node, for an owner or for a link to one.",
		func(c forward.Counts) int64 { return c.Held })
	counter("driftlog_resent_appends_total", "Idempotent batches that this node has sent again, so that their clients saw no error.",
		func(c forward.Counts) int64 { return c.Resent })
	counter("driftlog_unforwarded_appends_total", "Batches that this node has refused, because it could not get them to an owner or learn what became of them.",
		func(c forward.Counts) int64 { return c.Refused })
}

func (n *Node) forward(ctx context.Context) { n.forwarder.Run(ctx, &n.cluster.Changed) }

func (n *Node) Append(appends []lane.Append) {
	n.noteClient()
	n.forwarder.Append(appends)
}

func (n *Node) NewProducerID(ctx context.Context) (int64, error) { return n.producerIDs.New(ctx) }

// appendToLane is [forward.Lanes].
func (n *Node) appendToLane(id format.LaneID, appends []*lane.Append) (owned bool) {
	l := (*n.owned.Load())[id]
	if l != nil {
		l.Append(appends)
	}
	return l != nil
}

// sendProducersAway is for a node that is leaving. It goes on refusing appends for as long as they come, because a
// refusal makes a client ask where to go. One that finds its connection closed dials again, and backs off.
func (n *Node) sendProducersAway(ctx context.Context, server *api.Server) {
	if v := n.cluster.View(); v.Able == 0 || n.now()-time.Duration(n.askedAt.Load()) >= servingWindow {
		return
	}
	count := func() int64 { return n.forwarder.Counts().Refused + server.RefusedEarly() }
	for refused := int64(-1); refused != count() && ctx.Err() == nil; {
		refused = count()
		sleep(ctx, n.budget.PutTarget()) // a producer may wait for an ack before it sends more
	}
}

// A lingering is a stopping node's time for the appends that are [lane.Append.Reversible]. Both instants are 0 until then.
type lingering struct {
	// A producer may begin until takesUntil, and is paused by its first ack. What it has sent by then is passed on until passesUntil.
	takesUntil, passesUntil atomic.Int64
}

// begin leaves an append's target time between the two, and again before the node must exit: a batch that is stored
// and not answered comes twice, which is worse than a refusal. So with a slow store the node does not linger at all.
func (l *lingering) begin(now, target time.Duration) {
	exit := now + cluster.LeaveWithin + drainTimeout
	if passesUntil := exit - target - lingerMargin; passesUntil-target > now {
		l.passesUntil.Store(int64(passesUntil))
		l.takesUntil.Store(int64(passesUntil - target))
	}
}

// watch ends the lingering if the hand-over is late. The store has then turned slow, and what is held for the next owner would get no ack in time.
func (l *lingering) watch(target time.Duration, handOver func()) {
	late := time.AfterFunc(target+target/2, func() {
		l.takesUntil.Store(0)
		l.passesUntil.Store(0)
	})
	defer late.Stop()
	handOver()
}

// before reads no clock while the node is not stopping.
func (n *Node) before(instant *atomic.Int64) bool {
	until := time.Duration(instant.Load())
	return until != 0 && n.now() < until
}

// Lingers is for [steer.Cluster].
func (n *Node) Lingers() bool {
	return forward.ViewRoutes{View: n.cluster.View(), Lingering: n.before(&n.lingering.takesUntil)}.Lingers()
}

// stopLingering lets no more producers begin, and waits for those that have.
func (n *Node) stopLingering(ctx context.Context, server *api.Server) {
	if n.lingering.takesUntil.Swap(0) != 0 {
		server.AwaitProducers(ctx)
		n.lingering.passesUntil.Store(0)
	}
}

// A deletion is a [lane.Deletion] between nodes.
type deletion struct {
	Partition     format.Partition
	Before, Start int64
	Failure       forward.Failure
}

// DeleteRecords asks each owner for its share, side by side.
func (n *Node) DeleteRecords(ctx context.Context, deletions []lane.Deletion) {
	atOwners(ctx, n, pointers(deletions), func(d *lane.Deletion) format.Partition { return d.Partition }, n.deleteAt, n.deleteHere)
}

func (n *Node) deleteHere(ctx context.Context, deletions []*lane.Deletion) {
	atOwnLanes(ctx, n, deletions, func(d *lane.Deletion) (format.Partition, *error) { return d.Partition, &d.Err }, (*laneio.Lane).DeleteRecords)
}

// atOwners gives each other owner its share of some requests, side by side. The rest are for this node.
func atOwners[R any](ctx context.Context, n *Node, requests []*R, partitionOf func(*R) format.Partition,
	there func(context.Context, *format.Statement, []*R), here func(context.Context, []*R)) {
	routes := forward.ViewRoutes{View: n.cluster.View()}
	var own []*R
	shares := map[*format.Statement][]*R{}
	for _, r := range requests {
		if to := routes.Destination(partitionOf(r)); to.Owner != nil && !to.Here && routes.Forwards() {
			shares[to.Owner] = append(shares[to.Owner], r)
		} else {
			own = append(own, r)
		}
	}
	var owners sync.WaitGroup
	defer owners.Wait()
	for owner, share := range shares {
		owners.Go(func() { there(ctx, owner, share) })
	}
	here(ctx, own)
}

// atOwnLanes gives each of this node's lanes its share, side by side, and refuses the rest.
func atOwnLanes[R any](ctx context.Context, n *Node, requests []*R, fields func(*R) (format.Partition, *error), do func(*laneio.Lane, context.Context, []*R)) {
	shares := map[*laneio.Lane][]*R{}
	for _, r := range requests {
		p, err := fields(r)
		if l := n.reads.Owner(p); l != nil {
			shares[l] = append(shares[l], r)
		} else {
			*err = lane.ErrNotOwner
		}
	}
	var lanes sync.WaitGroup
	for l, share := range shares {
		lanes.Go(func() { do(l, ctx, share) })
	}
	lanes.Wait()
}

func (n *Node) deleteAt(ctx context.Context, owner *format.Statement, deletions []*lane.Deletion) {
	if deletions = n.pin(ctx, deletions); len(deletions) == 0 {
		return
	}
	var question, answer []deletion
	for _, d := range deletions {
		question = append(question, deletion{Partition: d.Partition, Before: d.Before})
	}
	err := n.cluster.Mesh.Ask(ctx, owner, deleteService, question, &answer)
	for i, d := range deletions {
		if d.Err = lane.ErrNotOwner; err == nil && len(answer) == len(deletions) {
			d.Start, d.Err = answer[i].Start, answer[i].Failure.Err()
		}
	}
}

// pin holds deletions to their partitions' present ends, and returns those that stand. However long one then
// takes to reach the owner, it deletes no event that is appended from now on.
func (n *Node) pin(ctx context.Context, deletions []*lane.Deletion) (pinned []*lane.Deletion) {
	ends := make([]lane.Lookup, len(deletions))
	for i, d := range deletions {
		ends[i] = lane.Lookup{Partition: d.Partition, LeaderEpoch: lane.AnyLeaderEpoch, Question: lane.Latest}
	}
	n.Lookup(ctx, ends)
	for i, d := range deletions {
		if d.Err = ends[i].Err; d.Err == nil {
			d.Before, d.Err = d.Within(ends[i].Offset)
		}
		if d.Err == nil {
			pinned = append(pinned, d)
		}
	}
	return pinned
}

// deleteForPeer answers deleteAt.
func (n *Node) deleteForPeer(ctx context.Context, asked []deletion) ([]deletion, error) {
	deletions := make([]lane.Deletion, len(asked))
	for i, d := range asked {
		deletions[i] = lane.Deletion{Partition: d.Partition, Before: d.Before}
	}
	n.deleteHere(ctx, pointers(deletions))
	for i, d := range deletions {
		asked[i].Start, asked[i].Failure = d.Start, forward.FailureOf(d.Err)
	}
	return asked, nil
}

func pointers[R any](requests []R) []*R {
	all := make([]*R, len(requests))
	for i := range requests {
		all[i] = &requests[i]
	}
	return all
}
