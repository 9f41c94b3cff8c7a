package check

import "driftlog/test/chaos/history"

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
