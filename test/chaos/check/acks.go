package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftlog/test/chaos/history"
)

// A proof is when an event or a commit was first acknowledged, and when the store first had it. Each is 0 for never.
type proof struct{ acked, landed time.Duration }

func earliest(was, at time.Duration) time.Duration { return min(cmp.Or(was, at), at) }

func (p *proof) ack(at time.Duration)  { p.acked = earliest(p.acked, at) }
func (p *proof) land(at time.Duration) { p.landed = earliest(p.landed, at) }

func (p proof) isFalse() bool { return p.acked > 0 && (p.landed == 0 || p.landed > p.acked) }

func (p proof) String() string {
	if p.landed == 0 {
		return "and the store never had it"
	}
	return fmt.Sprintf("%v before the store had it", p.landed-p.acked)
}

// A commitKey names all commits of one offset, since a node need not store the same one twice.
type commitKey struct {
	groupKey
	offset int64
}

func (c *checker) commitProof(g groupKey, offset int64) *proof {
	key := commitKey{g, offset}
	if c.commits[key] == nil {
		c.commits[key] = &proof{}
	}
	return c.commits[key]
}

func (c *checker) landed(e history.Entry) {
	if e.Group != "" {
		c.commitProof(groupKey{e.Group, e.Partition}, e.Offset).land(e.Asked)
	}
	for _, id := range e.Events {
		if sent := c.event(id); sent != nil {
			sent.proof.land(e.Asked)
		}
	}
}

// checkProofs holds every ack to the store's own record, whoever gave it. A true one is not counted, since
// it takes an outage to put the promise to the test. A run on someone else's cluster has no such record.
func (c *checker) checkProofs() {
	if slices.Contains(c.lacks, history.OwnFaults) {
		return
	}
	for _, producer := range slices.Sorted(maps.Keys(c.producers)) {
		for n, sent := range c.producers[producer] {
			if p := sent.proof; p.isFalse() {
				c.broken(NoFalseAcks, p.acked, "event %v was acknowledged in %s, %v", history.NewEventID(producer, uint32(n)), sent.topic, p)
			}
		}
	}
	byAck := func(a, b commitKey) int { return cmp.Compare(c.commits[a].acked, c.commits[b].acked) }
	for _, key := range slices.SortedFunc(maps.Keys(c.commits), byAck) {
		if p := c.commits[key]; p.isFalse() {
			c.broken(NoFalseAcks, p.acked, "group %s had its commit of %d in partition %d acknowledged, %v", key.group, key.offset, key.partition, p)
		}
	}
}

// checkAckInOutage allows no ack while no node has the store, not even of a commit that it holds already.
// A node that is alone without the store may pass on another's ack, but only until it must know of its own state.
func (c *checker) checkAckInOutage(e history.Entry) {
	during := span{e.Asked, e.At}
	if c.conditions.storeless("", during) {
		c.broken(NoFalseAcks, e.At, "%s%s got an ack for %s%s/%d, asked for and given while the store was out of every node's reach",
			e.Client, e.Node, e.Group, e.Topic, e.Partition)
		return
	}
	if !c.conditions.storeless(e.Node, during) {
		return
	}
	c.kept(NoFalseAcks)
	if c.conditions.storeless(e.Node, span{e.Asked - refusalBound, e.At}) {
		c.broken(Refuses, e.At, "%s took an append after %v without the store", e.Node, refusalBound)
	} else if c.conditions.running(e.Node, during) {
		c.within(Refuses, during, refusalBound, e, "answering an append")
	}
}
