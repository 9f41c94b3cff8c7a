package check

import (
	"cmp"
	"sort"

	"driftlog/test/chaos/history"
)

// A Case is something that a run must come upon, or else it says little of crews.
type Case string

const (
	Forwarded      Case = "an append was acknowledged by way of a node that is not its owner"
	ReadFromCopy   Case = "a reader was sent to a member, and served by it in time"
	SeveralMembers Case = "a lane had several members"
	SeveralOwners  Case = "several nodes owned lanes"
	PartitionsMove Case = "a partition moved"
)

var cases = []Case{Forwarded, ReadFromCopy, SeveralMembers, SeveralOwners, PartitionsMove}

func (c *checker) met(what Case, indeed bool) {
	if indeed {
		c.report.Met[what]++
	}
}

func (c *checker) shaped(e history.Entry) {
	c.report.Shapes[e.Value]++
	c.met(SeveralOwners, e.Value > 1)
	c.met(SeveralMembers, e.Members > 1)
}

// ofProducer gives a producer without idempotence a promise of its own, in place of another.
func ofProducer(id history.EventID, p Promise) Promise {
	if id.Producer()&history.PlainProducer != 0 {
		return PlainAppends
	}
	return p
}

// routed keeps only the owners that may be needed to judge an ack in an outage.
func (c *checker) routed(e history.Entry) {
	c.met(Forwarded, e.Server != e.Node)
	if _, needed := c.owners[e.Event]; needed {
		c.owners[e.Event] = e.Server
	}
}

// checkAckInOutage lets a node without the store pass on another's ack, but only until it must know
// of its own state. An ack that no owner is known for is the node's own.
func (c *checker) checkAckInOutage(e history.Entry) {
	during, owner := span{e.Asked, e.At}, cmp.Or(c.owners[e.Event], e.Node)
	if c.conditions.storeless(owner, during) {
		c.broken(NoFalseAcks, e.At, "%s%s got an ack for %s%s/%d, asked for and given while the store was out of reach of its owner %s",
			e.Client, e.Node, e.Group, e.Topic, e.Partition, owner)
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

// caughtUp sets an answer aside if it leaves out an event that had been acknowledged or read for too long.
func (c *checker) caughtUp(e history.Entry) {
	ends := c.partition(e).seen
	n := sort.Search(len(ends), func(i int) bool { return ends[i].value > e.Offset })
	if n == len(ends) || e.Asked-ends[n].at <= readableBound {
		c.kept(CopiesKeepUp)
		return
	}
	e.Asked, e.At = ends[n].at, e.Asked
	c.timed = append(c.timed, e)
}

// checkCaughtUp holds a node to the bound whatever has befallen it or its links, since it can always
// refuse. Only one that reads from an unwell store may be late without knowing.
func (c *checker) checkCaughtUp(e history.Entry) {
	during := span{e.Asked, e.At}
	if c.conditions.any(during, func(f *fault) bool {
		return f.effect == history.Unknown || f.strikes(e.Node) && f.effect == history.StoreTrouble && !f.readsWell
	}) {
		c.report.Promises[CopiesKeepUp].Unbound++
		return
	}
	c.within(CopiesKeepUp, during, readableBound, e, "owning up to more of "+c.partition(e).String())
}
