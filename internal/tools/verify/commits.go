package verify

import (
	"bytes"
	"fmt"
	"slices"

	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/format"
)

// A commit's record may be written before its coordinator has heard how far its parts' lanes had come, so needs.go can miss a
// lane that ends too soon. Once a part's marker is confirmed it cannot. Until then nothing shows that the part is all there.
// In the bucket that nodes wrote to it always is, and so it is in a copy that has the end of a cluster which was stopped.

// An UnconfirmedPart belongs to a transaction that has committed, and is not known to have its marker.
type UnconfirmedPart struct {
	Producer int64 `json:"producer"`
	// Place is its partition or its group.
	Place string `json:"place"`
}

func (a *audit) findUnconfirmedParts() {
	if a.showsStop() {
		return
	}
	for _, c := range a.chains {
		for _, shard := range c.state.Shards() {
			a.findUnconfirmedIn(c, c.state.Records(shard))
		}
		if release := c.state.Moves().Outgoing; release != nil {
			for _, moved := range c.releasedShards(release.At) {
				a.findUnconfirmedIn(c, moved.Records)
			}
		}
	}
}

// showsStop reports whether every node has left in order, and each lane that holds anything ends with the receipt that its owner then wrote.
func (a *audit) showsStop() bool {
	for _, c := range a.chains {
		if len(c.state.Partitions())+len(c.state.Shards()) == 0 && c.state.Moves().Outgoing == nil {
			continue
		}
		end := c.state.Next
		seal, sealed := c.slots[end]
		receipt := c.slots[format.Position{Epoch: end.Epoch, Slot: end.Slot + 1}].segment
		if !c.whole || !sealed || !seal.sealed() || receipt == nil || !bytes.Equal(receipt.Head(), c.state.Receipt().Body[0]) {
			return false
		}
	}
	for _, data := range a.read(a.list(format.HeartbeatsPrefix)) { // a node's last may land after it has deleted it
		if heartbeat, err := format.DecodeHeartbeat(data); err != nil || heartbeat.Statement.Condition != format.Leaving {
			return false
		}
	}
	return true
}

// releasedShards are those of a release whose segment has been read.
func (c *laneAudit) releasedShards(at format.Position) []format.ShardState {
	if s := c.slots[at].segment; s != nil && s.Upkeep.Release != nil {
		return s.Upkeep.Release.Parcel.Shards
	}
	return nil
}

func (a *audit) findUnconfirmedIn(c *laneAudit, records map[string][]byte) {
	witness, err := transaction.NewWitness(records)
	if err != nil {
		a.doubt("lane %d has a record of a transaction that cannot be read: %v", c.id, err)
		return
	}
	for _, due := range witness.Inherited {
		place := fmt.Sprintf("group %q", due.Group)
		if !due.IsGroup() {
			topic := a.catalog.Kept(due.Partition.Topic)
			if topic == nil || a.showsMarker(due) {
				continue
			}
			place = fmt.Sprintf("partition %d of %q", due.Partition.Index, topic.Label())
		}
		a.report.UnconfirmedParts = append(a.report.UnconfirmedParts, UnconfirmedPart{due.Producer, place})
	}
}

func (a *audit) showsMarker(due transaction.Due) bool {
	return slices.ContainsFunc(a.chains, func(c *laneAudit) bool {
		p := c.state.Partition(due.Partition)
		return p != nil && p.End > due.First && !slices.ContainsFunc(p.Parts.Open, func(open format.OpenPart) bool { return open.First == due.First })
	})
}
