package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// An event is what is known of one that was sent.
type event struct {
	topic           string
	sentAt, ackedAt time.Duration
	partition       *partition // where it was first seen, if it was
	offset          int64
	proof           proof
}

type partitionKey struct {
	topic string
	index int32
}

func (k partitionKey) String() string { return fmt.Sprintf("%s/%d", k.topic, k.index) }

func compareKeys(a, b partitionKey) int {
	return cmp.Or(cmp.Compare(a.topic, b.topic), cmp.Compare(a.index, b.index))
}

// A partition is the one log that all acks and reads must agree on.
type partition struct {
	partitionKey
	cells []cell
	// ends says how far some client knew the log to reach, by each time. seen counts only acks and reads:
	// a lookup through the store can also show a put that has landed, before its owner learns of that.
	ends, seen highWater
	// listedEnds counts only ListOffsets, and listedBy only that of one node.
	listedEnds highWater
	listedBy   map[string]highWater
	// audited says that the audit got to the end, which is auditEnd.
	audited  bool
	auditEnd int64
}

type cell struct {
	event   history.EventID
	audited bool
}

// A highWater is a value that only rises, with the times at which it did.
type highWater []mark

type mark struct {
	at    time.Duration
	value int64
}

func (h *highWater) raise(at time.Duration, value int64) {
	if value > h.before(forever) {
		*h = append(*h, mark{at, value})
	}
}

func (h highWater) before(t time.Duration) int64 {
	if n := sort.Search(len(h), func(i int) bool { return h[i].at >= t }); n > 0 {
		return h[n-1].value
	}
	return 0
}

// passed says when it first rose above a value, which may be never.
func (h highWater) passed(value int64) time.Duration {
	if n := sort.Search(len(h), func(i int) bool { return h[i].value > value }); n < len(h) {
		return h[n].at
	}
	return forever
}

func (c *checker) partition(e history.Entry) *partition {
	key := partitionKey{e.Topic, e.Partition}
	if c.partitions[key] == nil {
		c.partitions[key] = &partition{partitionKey: key}
	}
	return c.partitions[key]
}

// event returns nil for one that was never sent.
func (c *checker) event(id history.EventID) *event {
	if events := c.producers[id.Producer()]; int(id.Number()) < len(events) {
		return &events[id.Number()]
	}
	return nil
}

// sent relies on a producer's events being numbered in the order that it sends them.
func (c *checker) sent(e history.Entry) {
	c.report.Sent++
	c.producers[e.Event.Producer()] = append(c.producers[e.Event.Producer()], event{topic: e.Topic, sentAt: e.At})
}

func (c *checker) acked(e history.Entry) {
	c.report.Acked++
	c.kept(NoClientErrors)
	if sent := c.event(e.Event); sent != nil {
		sent.proof.ack(e.At)
	}
	if sent := c.place(e, e.Event, e.Offset); sent != nil {
		sent.ackedAt = e.At
		c.checkAck(e, sent)
	}
}

func (c *checker) refused(e history.Entry) {
	if e.Node != "" {
		c.timed = append(c.timed, e)
	}
	if e.Code != history.NoAnswer {
		err := kerr.ErrorForCode(e.Code)
		c.expect(RetriableErrors, kerr.IsRetriable(err), e.At, "%s%s, partition %d: %v", e.Client, e.Node, e.Partition, err)
	}
}

func (c *checker) read(e history.Entry) {
	p := c.partition(e)
	for i, id := range e.Events {
		offset := e.Offset + int64(i)
		if c.place(e, id, offset) != nil && e.Kind == history.Audited {
			p.cells[offset].audited = true
		}
	}
	c.report.Read += int64(len(e.Events))
	if e.Client != "" {
		c.follow(e)
	}
}

// place takes one client's word that an event is at an offset. It returns the event if that agrees
// with all that came before.
func (c *checker) place(e history.Entry, id history.EventID, offset int64) *event {
	p, sent := c.partition(e), c.event(id)
	witness := func() string { return fmt.Sprintf("%s %s%s", e.Kind, e.Client, e.Node) }
	switch {
	case id == history.Torn:
		c.broken(Whole, e.At, "%v@%d holds bytes that nobody sent (%s)", p, offset, witness())
	case sent == nil || sent.topic != e.Topic:
		c.broken(Whole, e.At, "%v@%d holds event %v, which was not sent to that topic (%s)", p, offset, id, witness())
	case offset < 0 || offset > 2*c.report.Sent: // which also bounds what a wild offset can cost
		c.broken(Dense, e.At, "event %v is at %v@%d, but only %d were sent (%s)", id, p, offset, c.report.Sent, witness())
	case offset < int64(len(p.cells)) && p.cells[offset].event != history.Torn && p.cells[offset].event != id:
		c.broken(Identical, e.At, "%v@%d held event %v, and now %v (%s)", p, offset, p.cells[offset].event, id, witness())
	case sent.partition != nil && (sent.partition != p || sent.offset != offset):
		c.broken(ofProducer(id, Once), e.At, "event %v is at %v@%d and at %v@%d (%s)", id, sent.partition, sent.offset, p, offset, witness())
		p.fill(offset, id)
		p.cells[offset].audited = true // one violation is enough
	default:
		c.kept(Whole)
		c.kept(Identical)
		c.kept(Once)
		if sent.partition == nil {
			reached := p.ends.before(sent.sentAt)
			c.expect(Rising, offset >= reached, e.At, "event %v is at %v@%d, which had reached %d before it was sent", id, p, offset, reached)
		}
		sent.partition, sent.offset = p, offset
		p.fill(offset, id)
		p.ends.raise(e.At, offset+1)
		p.seen.raise(e.At, offset+1)
		return sent
	}
	return nil
}

func (p *partition) fill(offset int64, id history.EventID) {
	if missing := int(offset) + 1 - len(p.cells); missing > 0 {
		p.cells = append(p.cells, make([]cell, missing)...)
	}
	p.cells[offset].event = id
}

func (c *checker) auditEnded(e history.Entry) {
	p := c.partition(e)
	p.audited, p.auditEnd, c.report.Audited = true, e.Offset, true
	promised := p.ends.before(forever)
	c.expect(Durable, e.Offset >= promised, e.At, "%v ends at %d on fresh nodes, and clients knew it to reach %d", p, e.Offset, promised)
}

func (c *checker) checkLogs() {
	for _, key := range slices.SortedFunc(maps.Keys(c.partitions), compareKeys) {
		p := c.partitions[key]
		c.checkOrder(p)
		c.checkMappedOrder(p)
		if p.audited {
			c.checkAudit(p)
		} else if c.report.Audited && key.topic == history.Main {
			c.broken(Durable, c.report.Duration, "fresh nodes do not have %v", p)
		}
	}
}

// checkGaps is for the topics that no audit reads. Each offset that nobody saw needs an event that nobody saw.
func (c *checker) checkGaps() {
	unexplained := map[string]int64{}
	for key, p := range c.partitions {
		unexplained[key.topic] += p.ends.before(forever)
	}
	for _, events := range c.producers {
		for _, sent := range events {
			unexplained[sent.topic]--
		}
	}
	delete(unexplained, history.Main)
	for _, topic := range slices.Sorted(maps.Keys(unexplained)) {
		c.expect(Dense, unexplained[topic] <= 0, c.report.Duration, "%s has %d more offsets than events were sent to it", topic, unexplained[topic])
	}
}

func (c *checker) checkOrder(p *partition) {
	last := map[uint32]history.EventID{}
	for offset, cell := range p.cells {
		if id := cell.event; id != history.Torn && id.Producer()&history.MappedProducer == 0 {
			if before := last[id.Producer()]; before > id {
				c.broken(ofProducer(id, Ordered), c.event(id).sentAt, "%v@%d holds event %v, after %v", p, offset, id, before)
			} else {
				c.kept(ofProducer(id, Ordered))
			}
			last[id.Producer()] = id
		}
	}
}

// checkAudit holds everything that any client saw against what fresh nodes serve.
func (c *checker) checkAudit(p *partition) {
	p.cells = append(p.cells, make([]cell, max(0, min(p.auditEnd, 2*c.report.Sent)-int64(len(p.cells))))...)
	for offset, cell := range p.cells {
		sent := c.event(cell.event)
		switch {
		case cell.audited:
			c.kept(Dense)
			c.kept(OnlyDurableReads)
			c.kept(Durable)
		case sent != nil && sent.ackedAt > 0:
			c.broken(Durable, sent.ackedAt, "event %v was acknowledged at %v@%d, and fresh nodes do not have it", cell.event, p, offset)
		case sent != nil:
			c.broken(OnlyDurableReads, sent.sentAt, "event %v was read at %v@%d, and fresh nodes do not have it", cell.event, p, offset)
		default:
			c.broken(Dense, c.report.Duration, "nothing is at %v@%d", p, offset)
		}
	}
}

// checkBatches needs the audit, since until then a missing event may be one that nobody has read.
func (c *checker) checkBatches() {
	for _, batch := range c.batches {
		first := c.event(batch[0])
		if first == nil || first.topic != history.Main || !c.report.Audited {
			continue
		}
		whole := true
		for i, id := range batch {
			e := c.event(id)
			whole = whole && e != nil && e.partition == first.partition && (e.partition == nil || e.offset == first.offset+int64(i))
		}
		c.expect(Atomic, whole, first.sentAt, "the append of events %v is in the log only in part, or in pieces", batch)
	}
}

// answered checks an answer that claims to be the latest against what was known before the question.
func (c *checker) answered(e history.Entry) {
	p := c.partition(e)
	known := p.ends.before(e.Asked)
	switch e.Kind {
	case history.Latest:
		c.expect(Fresh, e.Offset >= known, e.At, "%s says that %v ends at %d; it had reached %d", e.Node, p, e.Offset, known)
		p.ends.raise(e.At, e.Offset)
		p.listed(e)
	case history.EpochEnd:
		c.expect(Fresh, e.Offset > e.Value, e.At, "%s says that the leader epoch of %v@%d ends at %d", e.Node, p, e.Value, e.Offset)
	case history.OutOfRange:
		c.expect(Fresh, e.Offset > known, e.At, "%s says that %v@%d is out of range; it had reached %d", e.Node, p, e.Offset, known)
	case history.NoTopic:
		c.broken(Fresh, e.At, "%s says that there is no topic %s", e.Node, e.Topic)
	case history.StaleID:
		c.broken(Fresh, e.At, "%s%s has a topic by the id of %s, two lives ago or more", e.Client, e.Node, e.Topic)
	case history.Earliest:
		c.checkStart(e, p, e.Offset)
		c.noteOldest(e, p)
	}
}

// noteOldest sets an answer aside if the event at the start is overdue. It was appended before its ack.
func (c *checker) noteOldest(e history.Entry, p *partition) {
	if e.Topic != history.Brief || e.Offset < 0 || e.Offset >= int64(len(p.cells)) {
		return
	}
	oldest := c.event(p.cells[e.Offset].event)
	if oldest == nil || oldest.ackedAt == 0 {
		return
	}
	e.At, e.Asked = e.Asked, oldest.ackedAt+history.BriefRetention
	if e.At-e.Asked <= history.ExpiryBound/4 { // a longer time may be the margin
		c.kept(ExpiresInTime)
	} else {
		c.timed = append(c.timed, e)
	}
}

// suspendedSince is time in which events have aged, though no process ran.
func (c *checker) suspendedSince(at time.Duration) (total time.Duration) {
	for _, e := range c.suspensions {
		if e.At > at {
			total += time.Duration(e.Value)
		}
	}
	return total
}

// checkStart checks that all below an offset was due to expire. An event is appended after it is
// sent, and the youngest known one below is enough, since appends are in the order of their offsets.
func (c *checker) checkStart(e history.Entry, p *partition, start int64) {
	if e.Topic != history.Brief {
		c.expect(NothingEarly, start == 0, e.At, "%s%s has %v start at %d", e.Node, e.Client, p, start)
		return
	}
	for offset := min(start, int64(len(p.cells))) - 1; offset >= 0; offset-- {
		if sent := c.event(p.cells[offset].event); sent != nil {
			age := e.At - sent.sentAt + c.suspendedSince(sent.sentAt)
			c.expect(NothingEarly, age >= history.BriefRetention, e.At, "%s%s has %v@%d gone after %v", e.Node, e.Client, p, offset, age)
			c.report.SawExpiry = true
			return
		}
	}
}
