package fitness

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
		return decided(store.Got(s.object))
	case r.Op == store.Claim && s.object != nil:
		result, _ := (&store.Call{Request: r}).Observe(store.ReadBack, store.Answer{Data: s.object})
		return decided(result)
	case s.putsHang:
		return decided{Err: context.Canceled}
	}
	s.object = bytes.Join(r.Body, nil)
	return decided{Won: r.Op == store.Claim}
}

func TestAProbeThatWasNeverDeletedNeitherPassesNorFailsTheNext(t *testing.T) {
	bucket := &oneObject{}
	for i, hang := range []bool{false, true, true, false, true} {
		bucket.putsHang = hang
		if err := (Probe{Bytes: minProbeBytes}).Make(t.Context(), bucket, "trial", uint64(i), func() {}); (err != nil) != hang {
			t.Fatalf("probe %d: puts hang is %v, and its outcome is %v", i, hang, err)
		}
	}
}

func TestALargeProbesRestDoesNotKeepAStuckNeighbourWaiting(t *testing.T) {
	const large = 100 << 20
	for asked, wantMade := range map[int64]bool{minProbeBytes: true, large: false} {
		j, asking := new(Judge), sound
		j.ProbeBegan(Probe{Bytes: large})
		j.ProbeEnded(true)
		asking.Asks = asked
		j.Tick(2*probeRest, Work{Awake: tick, Store: soundStore}, Company{Nodes: 2, Neighbours: []Neighbour{{Signs: asking, Owns: true}}})
		if made := j.Verdict().Probe.Bytes == asked; made != wantMade {
			t.Errorf("a probe of %d bytes, just after a large one: made is %v", asked, made)
		}
	}
}
