package transaction

import (
	"slices"
	"testing"

	"driftlog/internal/log/part"
)

func TestPartsHearOfACommitAsItArrivesAndOnlyOnce(t *testing.T) {
	r := newRig(t)
	p, offsets := r.start(), part.Name{Place: part.Place{Group: "readers"}, Opened: 1}
	r.enlist(p, a, offsets)
	r.endEpoch(p, commit)
	wantEqual(r, slices.Equal(r.endings, []part.Name{a, offsets}), true)
	r.wantSilence()
	r.finish(part.Commit, p, a, offsets)

	next := answer(r, r.endEpoch(p, commit))
	r.enlist(next, b)
	r.endEpoch(p, commit) // a late copy must not close the next transaction's part
	wantEqual(r, len(r.endings), 2)
}
