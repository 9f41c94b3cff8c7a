package lane

import (
	"context"
	"testing"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// When a lane's owner or receiver dies with no warm standby, these rounds are most of the takeover.
func TestAColdFollowerReadsTenBusySecondsInFourRounds(t *testing.T) {
	const slots = 430
	s := newStage(t)
	owner := s.found()
	owner.checkpoint()
	for sequence := range int32(slots) {
		owner.commit(sequence)
	}
	end := owner.State().Next
	rounds := 0
	s.before = func(r store.Request) {
		if r.Key == format.OpenKey(0, end.Epoch+1) { // each round asks for it once
			rounds++
		}
	}
	follower := fold.NewFollower(s, 0)
	_, err := follower.CatchUp(t.Context())
	s.must(err)
	if got := follower.State().Next; got != end || rounds > 4 {
		t.Errorf("it reached %v of %v in %d rounds", got, end, rounds)
	}
}

// An unserving store gives up the first impatient get of one key, after something else has happened.
type unserving struct {
	*stage
	key       string
	meanwhile func()
}

func (u *unserving) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Key != u.key || !r.Impatient {
		return u.stage.Start(ctx, r)
	}
	u.key = ""
	u.meanwhile()
	return decided{Err: store.ErrGivenUp}
}

// The segments after it are gone, which the follower would report as damage.
func TestAFollowerDoesNotFallBackOnACheckpointThatAZombiePutLate(t *testing.T) {
	s := newStage(t)
	zombie, owner := s.found(), s.successor().tenant()
	goOn := func() {
		for range 3 {
			s.must(owner.Checkpoint(t.Context()))
			owner.keep(format.Upkeep{})
			_, err := owner.Collect(t.Context())
			s.must(err)
		}
	}
	goOn()
	owner = s.successor().tenant()
	goOn()
	newest, err := chain.NewestCheckpoint(t.Context(), s, 0)
	s.must(err)
	follower := fold.NewFollower(&unserving{s, format.CheckpointKey(0, newest), func() {
		goOn()
		zombie.checkpoint()
	}}, 0)
	s.must(follower.SkipAhead(t.Context()))
	if got := follower.State().Next; got.Before(newest) {
		t.Errorf("it fell back from %v to %v", newest, got)
	}
}
