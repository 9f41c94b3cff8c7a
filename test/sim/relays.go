package sim

import (
	"bufio"
	"bytes"
	"fmt"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/relay"
)

const (
	// relayLag is the promise: a relay that serves a reader has all that its owner had acknowledged so long ago.
	relayLag = 600 * time.Millisecond
	// feedSilence is the real feed's.
	feedSilence = 2 * time.Second
	zones       = 3
)

// relays are a node's two parts in relaying: its copies of others' partitions, and its steering of its own readers.
type relays struct {
	copies    *relay.Copies
	steering  *relay.Steering
	sentBytes int64
}

func zoneOf(at address) string { return fmt.Sprint("zone", at%zones) }

// inZone gives a member a zone, of which only relays know here.
func inZone(m *format.Member) *format.Member {
	zoned := *m
	zoned.Zone = zoneOf(m.Broker)
	return &zoned
}

func (n *node) appointRelays() {
	for {
		n.wait(relay.RollInterval)
		picture := relay.Picture{Self: inZone(n.view().Self), Holds: func(p format.Partition) bool { return n.ownershipOf(p) != nil }}
		for _, m := range n.view().Members {
			if m.ID != n.id && m.Condition == format.Ready {
				picture.Others = append(picture.Others, inZone(m))
			}
		}
		reading := n.relays.steering.Roll(n.clock(), n.relays.sentBytes, picture)
		n.relays.sentBytes = 0
		n.update(func(c *cluster.Core) { c.SetReading(reading) })
	}
}

func (n *node) followAppointments() {
	for ; ; n.wait(lane.Never, &n.changed) {
		started, _ := n.relays.copies.Follow(n.view())
		for _, f := range started {
			n.spawn(func() {
				for ; !f.Ended(); n.wait(redialInterval) {
					n.pollUntilBroken(f)
					f.Broke()
				}
			})
		}
	}
}

func (n *node) pollUntilBroken(f *relay.Feed) {
	owner := n.reach(f.Owner)
	if owner == nil || owner.id != f.Owner.ID {
		return
	}
	for supply := (&relay.Supply{Relay: n.id}); !f.Ended(); {
		var answer []byte
		var answered signal
		polledAt := n.clock()
		poll := f.Poll(polledAt).Encode()
		n.carry(owner, func() {
			sent := owner.answerPoll(supply, poll)
			owner.carry(n, func() {
				answer = sent
				answered.raise()
			})
		})
		if !n.waitFor(feedSilence, &answered, func() bool { return answer != nil }) {
			return
		}
		n.relays.copies.Take(f, must(relay.ReadAnswer(bytes.NewReader(answer), format.Newest)), polledAt)
	}
}

// carry runs a task on another node, once a message has got there.
func (n *node) carry(to *node, arrive func()) {
	if !n.isCut(n, to) {
		n.schedule(n.peerDelay(), to.process, func() { to.spawn(arrive) })
	}
}

func (n *node) answerPoll(supply *relay.Supply, poll []byte) []byte {
	supply.Polled(n.clock(), n.relays.steering, must(relay.ReadPoll(bytes.NewReader(poll))))
	var answer relay.Answer
	n.waitFor(relay.PollHold, &n.answered, func() (news bool) {
		answer, news = supply.Collect(n)
		return news
	})
	n.relays.sentBytes += int64(supply.Tell(n.relays.steering, answer))
	var sent bytes.Buffer
	_ = relay.WriteAnswer(bufio.NewWriterSize(&sent, 64), answer, format.Newest) // which a buffer cannot fail
	return sent.Bytes()
}

// Excerpt makes a node a [relay.Log].
func (n *node) Excerpt(r *lane.Read, atLeastOne bool) lane.Extent {
	if t := n.ownershipOf(r.Partition); t != nil {
		return t.owner.Excerpt(t, r, atLeastOne)
	}
	r.Err = lane.ErrNotOwner
	return lane.Extent{}
}

// A consumer reads one partition on and on, wherever it is steered, and now and then seeks.
type consumer struct {
	router
	id     uint64
	zone   string
	offset int64
	// relay is the node that it has been steered to, or nil.
	relay *node
}

func (w *world) newConsumer(id uint64) *consumer {
	return &consumer{router: router{world: w}, id: id, zone: oneOf(w, "", zoneOf(0), zoneOf(1), zoneOf(2))}
}

func (c *consumer) fetch() {
	if c.truth.catalog.TopicByID(c.partition.Topic) == nil {
		partitions := c.truth.partitions()
		if len(partitions) == 0 {
			return
		}
		c.router, c.offset, c.relay = c.newRouter(oneOf(c.world, partitions[0], oneOf(c.world, partitions...))), 0, nil
	}
	if l := c.truth.log(c.partition); c.chance(0.05) {
		c.offset = oneOf(c.world, l.toldEnd, l.toldEnd, c.Int64N(l.toldEnd+2))
	}
	if c.relay != nil && (c.relay.dead || c.chance(0.01)) {
		c.relay = nil
	}
	read := lane.Read{Partition: c.partition, LeaderEpoch: c.leaderEpoch, Offset: c.offset, MaxBytes: oneOf(c.world, 1, 1<<20), Consumer: c.id}
	if n, owner := c.relay, c.route; n != nil && owner != nil {
		c.ask(n, func() { c.fetchRelayed(n, &read, owner.ID) })
	} else if n := c.leader(); n != nil && !n.paused {
		c.ask(n, func() { c.fetchOwned(n, []lane.Read{read}) })
	} else {
		c.refresh()
	}
}

func (c *consumer) fetchOwned(n *node, reads []lane.Read) {
	r := &reads[0]
	t := n.ownershipOf(r.Partition)
	if t == nil {
		c.refresh()
		return
	}
	t.visited = true
	if broker, steered := n.relays.steering.Steer(n.clock(), c.zone, r); c.count(readerSteered, steered) {
		c.truth.told(r.Partition, r.Start, r.End)
		c.relay = c.nodes[broker]
		return
	}
	switch t.owner.Read(t, reads, r.MaxBytes, true); r.Err {
	case nil:
		n.relays.sentBytes += int64(r.Bytes)
		n.relays.steering.Sent(n.clock(), c.zone, r)
		c.offset = n.judgeRead(r)
	case lane.ErrOutOfRange:
		c.offset = oneOf(c.world, r.Start, r.End)
	default:
		c.refresh()
	}
}

func (c *consumer) fetchRelayed(n *node, r *lane.Read, owner format.NodeID) {
	if n.relays.copies.Read(n.clock(), r, r.MaxBytes, true); c.count(readerSentBack, r.Err == lane.ErrNotOwner) {
		c.relay = nil
		return
	} else if r.Err != nil {
		c.failf("forbidden error: %v, a relay, answers %v", n, r.Err)
	}
	c.tracef("%v relays %v from offset %d, of %d to %d", n, r.Partition, r.Offset, r.Start, r.End)
	if end := c.truth.log(r.Partition).acknowledgedBy(owner, c.now-relayLag); r.End < end && !c.scenario.has(badClocks) {
		c.failf("stale relay: %v says that %v ends at %d, and its owner acknowledged up to %d over %v ago", n, r.Partition, r.End, end, relayLag)
	}
	c.count(relayRead, r.Bytes > 0)
	c.count(relayLeftToPacks, r.Cold())
	n.relays.copies.Sent(r)
	n.relays.sentBytes += int64(r.Bytes)
	c.offset = n.judgeRead(r)
}

// An ack says that a node had all of a partition up to some end.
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
