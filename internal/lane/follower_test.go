package lane

import (
	"testing"

	"driftlog/internal/fold"
	"driftlog/internal/format"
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
