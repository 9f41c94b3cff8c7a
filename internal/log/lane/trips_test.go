package lane

import (
	"context"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// A tripCounter's time is in round trips to the store. A request takes one, and a claim that loses takes two.
type tripCounter struct {
	*stage
	now int
	// began is when the last request for each key did.
	began map[string]int
}

type trip struct {
	store.Pending
	counter *tripCounter
	ends    int
}

func (c *tripCounter) Start(ctx context.Context, r store.Request) store.Pending {
	t := trip{c.stage.Start(ctx, r), c, c.now + 1}
	if c.began[r.Key] = c.now; r.Op == store.Claim && !t.Pending.Wait().Won {
		t.ends++
	}
	return t
}

func (t trip) Wait() store.Result {
	t.counter.now = max(t.counter.now, t.ends)
	return t.Pending.Wait()
}

func TestAStandbySealsChecksAndOpensInOneTripEach(t *testing.T) {
	const inFlight = 5
	for landed := range 1 << inFlight { // one bit for each put
		s := newStage(t)
		owner, counter := s.found(), &tripCounter{stage: s, began: map[string]int{}}
		standby := fold.NewFollower(counter, 0)
		_, err := standby.CatchUp(t.Context())
		s.must(err)
		owner.commit(0)
		s.must(standby.Offer(owner.heads[len(owner.heads)-1]))
		var puts []chain.Request
		for i := range int32(inFlight) {
			owner.event(1 + i)
			puts = append(puts, owner.tick())
		}
		end, unbroken := int64(1), true
		for i, put := range puts {
			if unbroken = unbroken && landed>>i&1 == 1; unbroken {
				end++
			}
			if landed>>i&1 == 1 {
				owner.land(put)
			}
		}
		counter.now = 0
		s.wantEnd(s.takeOver(standby), end)
		checked, opened := counter.began[format.CheckpointsPrefix(0)], counter.began[format.OpenKey(0, 1)]
		if checked != 1 || opened != 2 || counter.now != 3 {
			t.Errorf("with %05b landed, it checked after %d trips, opened after %d, and took %d", landed, checked, opened, counter.now)
		}
	}
}

func TestAStandbySealsInOneTripAnOwnerThatHasHadManyPutsInFlight(t *testing.T) {
	const inFlight = 12
	s := newStage(t)
	owner, counter := s.found(), &tripCounter{stage: s, began: map[string]int{}}
	standby := fold.NewFollower(counter, 0)
	_, err := standby.CatchUp(t.Context())
	s.must(err)
	var puts []chain.Request
	for i := range int32(2 * inFlight) {
		owner.event(i)
		puts = append(puts, owner.tick())
		if len(puts) == inFlight && i < inFlight {
			for _, put := range puts {
				owner.decide(put)
				s.must(standby.Offer(owner.heads[len(owner.heads)-1]))
			}
			puts = nil
		}
	}
	for _, put := range puts {
		owner.land(put)
	}
	counter.now = 0
	if s.wantEnd(s.takeOver(standby), 2*inFlight); counter.now != 3 {
		t.Errorf("it took %d trips", counter.now)
	}
}

// Its node's replica turns to the store before a frozen owner is given up. Slots that it has seen are read before any is sealed.
func TestAStandbyThatHasReadAheadLosesNoTripToItsReplica(t *testing.T) {
	const inFlight = 5
	for readsAhead, want := range map[bool]int{false: 4, true: 3} {
		s := newStage(t)
		owner, counter := s.found(), &tripCounter{stage: s, began: map[string]int{}}
		standby := fold.NewFollower(counter, 0)
		_, err := standby.CatchUp(t.Context())
		s.must(err)
		owner.commit(0)
		s.must(standby.Offer(owner.heads[len(owner.heads)-1]))
		for i := range int32(inFlight) {
			owner.event(1 + i)
			owner.land(owner.tick())
		}
		if readsAhead {
			standby.ReadInFlight(t.Context())
		}
		standby.Witness(owner.Drafting())
		counter.now = 0
		if s.wantEnd(s.takeOver(standby), 1+inFlight); counter.now != want {
			t.Errorf("it took %d trips, if it read ahead (%v)", counter.now, readsAhead)
		}
	}
}
