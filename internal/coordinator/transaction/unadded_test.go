package transaction

import (
	"testing"

	"driftlog/internal/log/part"
)

// askUnadded speaks for a write of the protocol before KIP-890.
func (r *rig) askUnadded(kind part.Kind, from Epoch, name part.Name) {
	m := message(kind, from, name, 1)
	m.NeedsAdd = true
	r.Hear(home, m)
	r.chain.flush()
}

func TestOnlyAWriteThatCanBeNeitherLateNorForARemadeTopicIsCalledUnadded(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.askUnadded(part.Inquire, p, a)
	r.wantSent(part.Unadded, a)
	answer(r, r.add(p, a))
	r.askUnadded(part.Inquire, p, a)
	r.wantSent(part.Expected, a)

	remade := a
	r.deleted, remade.Partition.Topic = 1, 2
	r.askUnadded(part.Inquire, p, remade)
	r.wantSent(part.Unexpected, remade)

	answer(r, r.end(p, abort))
	r.askUnadded(part.Inquire, p, remade)
	r.wantSent(part.Unexpected, remade)
}

// The refusal may still reach the part, whose acknowledged batches would then be missing from a commit.
func TestAnUnaddedPartStaysRefusedThoughItsNextOwnerDoesNotKnowItsProtocol(t *testing.T) {
	r := newRig(t)
	p := r.start()
	r.askUnadded(part.Enlist, p, a)
	r.wantSent(part.Abort, a)
	r.takeOver()
	r.Hear(home, message(part.Enlist, p, a, 2))
	r.chain.flush()
	r.wantSent(part.Abort, a)
}
