package sim

import (
	"errors"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/replica"
)

// replicaLag is the promise: a replica that is current, or that says that there is nothing more, has all that its owner had acknowledged so long ago.
const replicaLag = 600 * time.Millisecond

// A consumer reads one partition on and on, where its map says or it is steered, and now and then seeks or strays.
type consumer struct {
	*world
	client      routing.Client
	rack        string
	partition   format.Partition
	leaderEpoch int32
	offset      int64
	server      *format.Statement
}

func (w *world) newConsumer(id uint64) *consumer {
	return &consumer{world: w, client: routing.Client{Key: id}, rack: oneOf(w, "", zoneOf(0), zoneOf(1), zoneOf(2))}
}

// refresh asks any node, and like Java ignores an answer from an earlier leader epoch.
func (c *consumer) refresh() {
	if n := c.anyNode(); n != nil {
		if leader, epoch := n.view().Map(c.client).Leader(c.partition); leader != nil && epoch >= c.leaderEpoch {
			n.refer(leader)
			c.server, c.leaderEpoch = leader, epoch
		}
	}
}

func (c *consumer) fetch() {
	if c.truth.catalog.TopicByID(c.partition.Topic) == nil {
		partitions := c.truth.partitions()
		if len(partitions) == 0 {
			return
		}
		c.partition, c.leaderEpoch, c.offset, c.server = oneOf(c.world, partitions[0], oneOf(c.world, partitions...)), 0, 0, nil
	}
	if l := c.truth.log(c.partition); c.chance(0.05) {
		c.offset = oneOf(c.world, l.toldEnd, l.toldEnd, c.Int64N(l.toldEnd+2))
	}
	if n := oneOf(c.world, c.nodes...); c.chance(0.02) && n.listening() {
		c.server = n.view().Self
	}
	reads := []lane.Read{{Partition: c.partition, LeaderEpoch: c.leaderEpoch, Offset: c.offset, MaxBytes: oneOf(c.world, 1, 1<<20), Committed: c.readsCommitted()}}
	if n := c.reach(c.server); n != nil && (!n.paused || c.chance(0.3)) && c.chance(0.98) {
		c.ask(n, func() { c.fetchAt(n, reads) })
	} else {
		c.refresh()
	}
}

func (c *consumer) fetchAt(n *node, reads []lane.Read) {
	r := &reads[0]
	place, known := n.view().Partition(r.Partition)
	if t := n.ownershipOf(r.Partition); t != nil && !n.count(replicaAheadOfOwner, n.replicas.Ahead(t.lane)) {
		t.visited = true
		t.owner.Read(t, reads, r.MaxBytes, true)
		n.judgeListed(t.lane, r)
	} else if t != nil {
		t.visited = true
		n.readReplica(t.lane, reads)
	} else if r.Err = lane.ErrNotOwner; known && replica.Admits(n.view(), place, r.LeaderEpoch) {
		n.readReplica(place.Lane, reads)
	}
	switch next := n.judgeRead(r); {
	case r.Partition != c.partition || r.Err == errAwaited:
	case r.Err == nil:
		if c.offset = next; c.rack != "" {
			c.steer(n, place.Lane)
		}
	case r.Err == lane.ErrOutOfRange:
		c.offset = oneOf(c.world, r.Start, r.End)
	default:
		c.count(readerSentBack, true)
		c.refresh()
	}
}

func (c *consumer) steer(n *node, id format.LaneID) {
	server := n.replicas.Zones().Server(id, c.rack, c.client.Key)
	if c.count(readerSteered, server != nil && server.ID != n.id) {
		if c.server = server; server.Zone != c.rack {
			c.failf("wrong zone: %v steers a reader in %s to %s", n, c.rack, server.Zone)
		}
	}
}

// errAwaited is a fetch that ends with nothing to tell.
var errAwaited = errors.New("the reader is kept waiting")

func (n *node) readReplica(id format.LaneID, reads []lane.Read) {
	r := &reads[0]
	switch n.replicas.Read(id, reads, r.MaxBytes, true); {
	case r.Err == lane.ErrOutOfRange:
		n.judgeRange(id, r)
	case r.Err == nil && r.End < 0:
		r.Err = errAwaited
	case r.Err == nil:
		n.tracef("%v's replica serves %v from offset %d, of %d to %d", n, r.Partition, r.Offset, r.Start, r.End)
		n.count(replicaRead, r.Bytes > 0)
		n.count(replicaLeftToPacks, r.Cold())
		n.judgeLag(id, r)
		n.judgeListed(id, r)
	}
}

func (n *node) judgeLag(id format.LaneID, r *lane.Read) {
	end := n.truth.log(r.Partition).acknowledgedBy(n.replicaDrivers[id].Tip().Owner, n.now-replicaLag)
	if r.End < end && (r.Offset == r.End || n.replicas.Age(id) <= replica.MaxAge) && !n.scenario.has(badClocks) {
		n.failf("stale replica: %v says that %v ends at %d, and its owner acknowledged up to %d over %v ago", n, r.Partition, r.End, end, replicaLag)
	}
}

func (n *node) judgeListed(id format.LaneID, r *lane.Read) {
	if end := n.listed[listing{id, r.Partition}]; r.Err == nil && r.Offset == r.End && r.End < end {
		n.failf("listed and not served: %v says that %v ends at %d, after it gave %d as the latest", n, r.Partition, r.End, end)
	}
}

// judgeRange may tell a consumer that its offset is out of range, which would make it skip or repeat events.
func (n *node) judgeRange(id format.LaneID, r *lane.Read) {
	q := n.question(r.Partition, "'s replica")
	if len(n.replicas.Overtake(background, id, []*lane.Read{r})) == 0 {
		n.count(feedAwaited, r.Err == nil)
		return
	}
	if n.replicas.Confirmed(background, id).JudgeRanges([]*lane.Read{r}); r.Err != nil && r.Err != lane.ErrOutOfRange {
		return
	}
	if q.judgeBounds(r.Start, r.End); n.misjudgesRange(r) {
		n.failf("wrong range: %v's replica holds offsets %d to %d of %v, and answers %v for %d", n, r.Start, r.End, r.Partition, r.Err, r.Offset)
	}
}

// listOffsetsAtReplica asks any node that does not own a partition, paused or not.
func (w *world) listOffsetsAtReplica() {
	partitions, n := w.truth.partitions(), oneOf(w, w.nodes...)
	if len(partitions) == 0 || !n.listening() {
		return
	}
	p := oneOf(w, partitions...)
	w.ask(n, func() {
		if place, known := n.view().Partition(p); known && replica.Follows(n.view()) && n.ownerships[place.Lane] == nil {
			q := n.question(p, "'s replica")
			n.count(replicaConfirmed, n.listOffsetsFrom(q, n.replicas.Confirmed(background, place.Lane)))
		}
	})
}

// An ack says that an owner had all of a partition up to some end.
type ack struct {
	by  format.NodeID
	at  time.Duration
	end int64
}

func (t *truth) acknowledged(p format.Partition, by format.NodeID, end int64) {
	t.log(p).acks = append(t.log(p).acks, ack{by, t.now, end})
}

// acknowledgedBy is how far a node had acknowledged before some time.
func (l *log) acknowledgedBy(by format.NodeID, before time.Duration) (end int64) {
	for _, a := range l.acks {
		if a.by == by && a.at < before {
			end = max(end, a.end)
		}
	}
	return end
}
