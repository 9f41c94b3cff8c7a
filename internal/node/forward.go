package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/forward"
	"driftlog/internal/lane"
	"driftlog/internal/laneio"
)

// deleteService is DeleteRecords, from a node that does not own the partitions.
const deleteService cluster.Service = "driftlog-delete"

// producersGoneAfter outlasts an ack, which a producer may wait for before it sends more.
const producersGoneAfter = 300 * time.Millisecond

func (n *Node) newForwarder() *forward.Forwarder {
	crossZone := n.metrics.crossZone.WithLabelValues("append")
	return forward.New(forward.Config{
		Routes: func() forward.Routes { return forward.ViewRoutes{View: n.cluster.View()} },
		Lanes:  n.appendToLane,
		Members: func() int {
			view := n.cluster.View()
			return len(view.Lane(view.Self.Seat.Lane).Crew)
		},
		Dial: func(ctx context.Context, owner *format.Member) (net.Conn, error) {
			return n.cluster.Call(ctx, owner, forward.Service)
		},
		Stranded: func(stranded bool) {
			if n.cluster.Update(func(c *cluster.Core) { c.SetStranded(stranded) }); stranded {
				n.logger.Warn("cannot pass appends to this crew's owner, so clients are sent elsewhere; check the path to its peer port")
			}
		},
		Sent: func(to *format.Member, bytes int) {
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
func (n *Node) sendProducersAway(ctx context.Context) {
	if v := n.cluster.View(); !v.Crews || v.Able == 0 || n.now()-time.Duration(n.askedAt.Load()) >= servingWindow {
		return
	}
	for refused := int64(-1); refused != n.forwarder.Counts().Refused && ctx.Err() == nil; {
		refused = n.forwarder.Counts().Refused
		sleep(ctx, producersGoneAfter)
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
	routes := forward.ViewRoutes{View: n.cluster.View()}
	var own []*lane.Deletion
	shares := map[*format.Member][]*lane.Deletion{}
	for _, d := range pointers(deletions) {
		if to := routes.Destination(d.Partition); to.Owner != nil && !to.Here && routes.Forwards() {
			shares[to.Owner] = append(shares[to.Owner], d)
		} else {
			own = append(own, d)
		}
	}
	var owners sync.WaitGroup
	defer owners.Wait()
	for owner, share := range shares {
		owners.Go(func() { n.deleteAt(ctx, owner, share) })
	}
	n.deleteHere(ctx, own)
}

func (n *Node) deleteHere(ctx context.Context, deletions []*lane.Deletion) {
	onLanes(ctx, n, deletions, (*laneio.Lane).DeleteRecords, func(d *lane.Deletion) (format.Partition, *error) { return d.Partition, &d.Err })
}

func (n *Node) deleteAt(ctx context.Context, owner *format.Member, deletions []*lane.Deletion) {
	var question, answer []deletion
	for _, d := range deletions {
		question = append(question, deletion{Partition: d.Partition, Before: d.Before})
	}
	err := n.cluster.Ask(ctx, owner, deleteService, question, &answer)
	for i, d := range deletions {
		if d.Err = lane.ErrNotOwner; err == nil && len(answer) == len(deletions) {
			d.Start, d.Err = answer[i].Start, answer[i].Failure.Err()
		}
	}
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
