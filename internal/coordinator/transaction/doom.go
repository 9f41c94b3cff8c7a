package transaction

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A DoomRequest says that one of a transaction's batches, or its group, is refused for good, so that it can only abort.
// Its answer is a struct{}, and comes once that is on record, or the transaction is known to be over.
// If the batch may be a late one of an earlier transaction, it has to come again on a new connection.
type DoomRequest struct {
	ID   string
	From Epoch
	// IfBegun is for a producer that will send no abort. If it has added nothing, the next transaction has nothing to inherit.
	IfBegun bool
}

func (r DoomRequest) apply(m *machine, ticket shard.Ticket, on part.Connection) error {
	if m.overworked(nil) {
		return kerr.CoordinatorLoadInProgress
	}
	if t := m.ids[r.ID]; t.admit(r.From) == nil && t.mayWrite() && (!r.IfBegun || len(t.added) > 0 || t.open()) {
		if t.lastEpoch == t.current && !t.gate.Admits(on) {
			return deputy.ErrOldConnection
		}
		t.doomed = true
		t.save()
	}
	m.state.Reply(shard.Reply{Ticket: ticket, Answer: struct{}{}})
	return nil
}

// mayWrite is false between two transactions of one epoch, when any batch must be a late one.
func (t *id) mayWrite() bool { return len(t.added) > 0 || t.lastEpoch != t.current || t.addsUnknown }

// lacksTopic reports whether some topic has been added and has no part. A partition would prove nothing:
// kafka-python adds one for an event with no key, and then gives that event to another.
func (t *id) lacksTopic() bool {
	written := map[format.TopicID]bool{}
	for name := range t.parts {
		if !name.IsGroup() {
			written[name.Partition.Topic] = true
		}
	}
	for p := range t.added {
		if !p.IsGroup() && !written[p.Partition.Topic] && !t.machine.gone(p) {
			return true
		}
	}
	return false
}
