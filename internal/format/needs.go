package format

import (
	"cmp"
	"fmt"
	"slices"
)

// Needs say how far other lanes had committed when a lane recorded something of a transaction. A bucket in which one of
// them ends sooner may have half of that transaction, as a copy does that was made while nodes ran.
// Each has the first slot that is not needed. They are in the order of their lanes, and never change.
type Needs []LaneSlot

func (n Needs) find(lane LaneID) (int, bool) {
	return slices.BinarySearchFunc(n, lane, func(need LaneSlot, lane LaneID) int { return cmp.Compare(need.Lane, lane) })
}

// Of is before every slot, for a lane that is not needed.
func (n Needs) Of(lane LaneID) Position {
	if i, found := n.find(lane); found {
		return n[i].At
	}
	return Position{Epoch: NoEpoch}
}

// With returns the further of each lane's.
func (n Needs) With(more ...LaneSlot) Needs {
	if len(more) > 0 {
		n = slices.Clone(n)
	}
	for _, need := range more {
		if i, found := n.find(need.Lane); found {
			n[i].At = Later(n[i].At, need.At)
		} else {
			n = slices.Insert(n, i, need)
		}
	}
	return n
}

// After returns a lane's needs once it has folded a segment. One that names only its own lane drops them all.
func (n Needs) After(segment *Segment) Needs {
	if len(segment.Needs) == 1 && segment.Needs[0].Lane == segment.Lane {
		return nil
	}
	return n.With(segment.Needs...)
}

// NeedHeadBytes is the most that one adds to a segment's head.
const NeedHeadBytes = 32

// taggedNeeds is a hint, which earlier builds drop.
func taggedNeeds(tag uint64, needs *Needs) tagged {
	return taggedList(tag, Transactions, (*[]LaneSlot)(needs),
		func(e *Encoder, need LaneSlot) { e.laneSlot(&need) }, func(d *Decoder) LaneSlot { return *d.laneSlot() })
}

// DependentsPrefix has an object for each lane that has [Needs], so that a cluster without transactions need not look for any.
// It sorts after the lanes' own keys, so a copy that is made in the order of keys has it if it has those needs.
const DependentsPrefix = "transactional/"

func DependentKey(lane LaneID) string { return fmt.Sprintf("%s%05d", DependentsPrefix, lane) }

// ParseDependentKey is the inverse of DependentKey.
func ParseDependentKey(key string) (lane LaneID, err error) {
	if _, err := fmt.Sscanf(key, DependentsPrefix+"%d", &lane); err != nil || lane < 0 || key != DependentKey(lane) {
		return 0, strayKey(key)
	}
	return lane, nil
}

// firstTransactionalIDKind parts the kinds of [Transactions] into those of groups and those of transactional ids.
const firstTransactionalIDKind = 16

// OfTransaction reports whether the record is of a kind of [Transactions].
func (r ShardRecord) OfTransaction() bool {
	return r.Key != "" && r.Key[0] >= FirstTransactionKind && r.Key[0] <= LastTransactionKind
}

// AddsToPart reports whether the record stores something of a transaction in a group.
func (r ShardRecord) AddsToPart() bool {
	return r.OfTransaction() && r.Key[0] < firstTransactionalIDKind && len(r.Value) > 0
}
