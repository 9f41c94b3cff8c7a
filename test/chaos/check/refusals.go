package check

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// checkAbandoned holds the cluster to what its error codes mean to clients. An earlier release's meant less.
func (c *checker) checkAbandoned() {
	if slices.Contains(c.lacks, history.OneRelease) {
		return
	}
	for _, e := range c.abandoned {
		if sent := c.event(e.Event); sent != nil && sent.partition != nil {
			c.broken(NotStored, e.At, "%s%s got %s for event %v, which is at %v@%d",
				e.Client, e.Node, kerr.TypedErrorForCode(e.Code).Message, e.Event, sent.partition, sent.offset)
		} else {
			c.kept(NotStored)
		}
	}
}

// checkReused looks for an event that was taken for a retry of the one that had its sequence before.
func (c *checker) checkReused() {
	for _, e := range c.reused {
		p := c.partition(e)
		holds := e.Offset >= 0 && e.Offset < int64(len(p.cells)) && p.cells[e.Offset].event == e.Event && (p.cells[e.Offset].audited || !p.audited)
		c.expect(ReusedSequences, holds, e.At, "%s gave up on an event, and its next, %v, was acknowledged at %v@%d and is not there", e.Client, e.Event, p, e.Offset)
	}
}

// checkMappedOrder is for a producer with several connections and no idempotence. Only its acknowledged events count, since one
// that it timed out on may arrive at any later time. It is an Overtaken entry that puts the promise to the test.
func (c *checker) checkMappedOrder(p *partition) {
	last := map[uint32]history.EventID{}
	for offset, cell := range p.cells {
		id, sent := cell.event, c.event(cell.event)
		if id.Producer()&history.MappedProducer == 0 || sent.ackedAt == 0 {
			continue
		}
		if before := last[id.Producer()]; before > id {
			c.broken(MappedOrder, sent.ackedAt, "%v@%d holds event %v, after %v, and both were acknowledged", p, offset, id, before)
		}
		last[id.Producer()] = id
	}
}
