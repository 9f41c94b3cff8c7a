package cluster

import (
	"bytes"
	"context"
	"testing"

	"driftlog/internal/store"
)

// oneObject is a store that deletes nothing. While its puts hang, a claim is read back, as the real driver's is.
type oneObject struct {
	store.Client
	object   []byte
	putsHang bool
}

type decided store.Result

func (d decided) Wait() store.Result { return store.Result(d) }

func (s *oneObject) Start(_ context.Context, r store.Request) store.Pending {
	switch {
	case r.Op == store.Get:
		return decided{Found: true, Data: s.object}
	case r.Op == store.Claim && s.object != nil:
		result, _ := (&store.Call{Request: r}).Observe(store.ReadBack, store.Answer{Data: s.object})
		return decided(result)
	case s.putsHang:
		return decided{Err: context.Canceled}
	}
	s.object = bytes.Join(r.Body, nil)
	return decided{Won: r.Op == store.Claim}
}

func TestATrialThatWasNeverDeletedNeitherPassesNorFailsTheNext(t *testing.T) {
	node, bucket := newNetwork(t, 1).nodes[0], &oneObject{}
	roster := &Roster{Client: bucket, Update: func(event func(*Core)) { event(node.Core) }}
	for i, hang := range []bool{false, true, true, false, true} {
		bucket.putsHang = hang
		if roster.trial(t.Context(), "trial", minTrialBytes, false); node.health.trial.running != hang {
			t.Fatalf("trial %d: puts hang is %v, and it passed is %v", i, hang, !node.health.trial.running)
		}
	}
}
