package sim

import (
	"errors"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/feed"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// copyLag is the promise: a copy that serves a reader has all that its owner had acknowledged so long ago.
const copyLag = 600 * time.Millisecond

// A consumer reads one partition on and on, where its map says or it is steered, and now and then seeks or strays.
type consumer struct {
	*world
	client      cluster.Client
	rack        string
	partition   format.Partition
	leaderEpoch int32
	offset      int64
	server      *format.Member
}

func (w *world) newConsumer(id uint64) *consumer {
	return &consumer{world: w, client: cluster.Client{Key: id}, rack: oneOf(w, "", zoneOf(0), zoneOf(1), zoneOf(2))}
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
	reads := []lane.Read{{Partition: c.partition, LeaderEpoch: c.leaderEpoch, Offset: c.offset, MaxBytes: oneOf(c.world, 1, 1<<20)}}
	if n := c.reach(c.server); n != nil && (!n.paused || c.chance(0.3)) && c.chance(0.98) {
		c.ask(n, func() { c.fetchAt(n, reads) })
	} else {
		c.refresh()
	}
}

func (c *consumer) fetchAt(n *node, reads []lane.Read) {
	r := &reads[0]
	place, known := n.view().Partition(r.Partition)
	if t := n.ownershipOf(r.Partition); t != nil {
		t.visited = true
		t.owner.Read(t, reads, r.MaxBytes, true)
	} else if r.Err = lane.ErrNotOwner; known && feed.Admits(n.view(), place, r.LeaderEpoch) {
		if held := n.useCopy(place.Lane); held != nil {
			held.read(reads)
		}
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
	server := feed.NewZones(n.view()).Server(id, c.rack, c.client.Key)
	if c.count(readerSteered, server != nil && server.ID != n.id) {
		if c.server = server; server.Zone != c.rack {
			c.failf("wrong zone: %v steers a reader in %s to %s", n, c.rack, server.Zone)
		}
	}
}

// errAwaited is a fetch that ends with nothing to tell.
var errAwaited = errors.New("the reader is kept waiting")

// read refuses what a node would serve from a mirror, since those are judged by themselves.
func (c *heldCopy) read(reads []lane.Read) {
	n, r := c.node, &reads[0]
	switch c.Way(n.clock(), n.view()) {
	case feed.Awaiting:
		r.Err = errAwaited
	case feed.FromCopy:
		if c.Read(n.clock(), reads, r.MaxBytes, true); r.Err == lane.ErrOutOfRange {
			c.judgeRange(r)
		} else if r.Err == nil {
			c.judgeLag(r)
		}
	}
}

func (c *heldCopy) judgeLag(r *lane.Read) {
	n := c.node
	n.tracef("%v's copy serves %v from offset %d, of %d to %d", n, r.Partition, r.Offset, r.Start, r.End)
	if end := n.truth.log(r.Partition).acknowledgedBy(c.State().Owner, n.now-copyLag); r.End < end && !n.scenario.has(badClocks) {
		n.failf("stale copy: %v says that %v ends at %d, and its owner acknowledged up to %d over %v ago", n, r.Partition, r.End, end, copyLag)
	}
	n.count(copyRead, r.Bytes > 0)
	n.count(copyLeftToPacks, r.Cold())
}

// judgeRange may tell a consumer that its offset is out of range, which would make it skip or repeat events.
func (c *heldCopy) judgeRange(r *lane.Read) {
	n := c.node
	q, asked := n.question(r.Partition, "'s copy"), n.clock()
	c.await(feed.MaxStaleness, func() bool { return c.Has(asked) })
	if lane.Finder(c.Sight).JudgeRanges([]*lane.Read{r}); r.Err != lane.ErrOutOfRange {
		n.count(feedAwaited, r.Err == nil)
		return
	}
	find, confirmed := c.confirmed()
	if r.Err = errAwaited; !confirmed {
		return
	}
	if find.JudgeRanges([]*lane.Read{r}); r.Err != nil && r.Err != lane.ErrOutOfRange {
		return
	}
	if q.judgeBounds(r.Start, r.End); (r.Err == nil) != (r.Start <= r.Offset && r.Offset <= r.End) {
		n.failf("wrong range: %v's copy holds offsets %d to %d of %v, and answers %v for %d", n, r.Start, r.End, r.Partition, r.Err, r.Offset)
	}
}

// listOffsetsCopied asks any node that does not own a partition, paused or not.
func (w *world) listOffsetsCopied() {
	partitions, n := w.truth.partitions(), oneOf(w, w.nodes...)
	if len(partitions) == 0 || !n.listening() {
		return
	}
	p := oneOf(w, partitions...)
	w.ask(n, func() {
		if place, known := n.view().Partition(p); known && n.useCopy(place.Lane) != nil {
			q := n.question(p, "'s copy")
			if find, confirmed := n.copies[place.Lane].confirmed(); confirmed {
				n.count(copyConfirmed, q.listOffsets(func(lookups []*lane.Lookup) { find.LookUp(background, stored{node: n}, lookups) }) != nil)
			}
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
