package lane

import (
	"strings"
	"testing"
)

// refusedRounds has a producer store some batches and then begin an epoch with another, over and over, each time with a later timestamp.
func refusedRounds(t *testing.T, millis int64, stored []string, next string, retries bool) (rounds int16) {
	s, h := newStage(t), hasty{}
	owner := s.found()
	for ; rounds < 3*mostIdleRounds; rounds++ {
		h.start += millis
		var sequence int32
		for _, letters := range stored {
			s.must(h.send(owner, 2*rounds, sequence, letters).Err)
			sequence += int32(len(letters))
		}
		if retries && rounds%4 == 0 {
			s.must(h.send(owner, 2*rounds, 0, stored[0]).Err)
		}
		again := h.send(owner, 2*rounds+1, 0, next)
		if again.Err == nil {
			break
		}
		s.wantError(again, ErrResent)
	}
	return rounds
}

func TestRefusalsDoNotFeedEachOtherThoughTheRepeatedEventsKeepChanging(t *testing.T) {
	for name, c := range map[string]struct {
		millis       int64
		stored, next string
		retries      bool
		want         int16
	}{
		"a repeat in the new batch":   {1, "A", "ABB", false, 1},
		"a repeat in the log":         {1, "A B C B", "A", false, 1},
		"timestamps in whole seconds": {1000, "A", "A", false, mostIdleRounds / coarseRounds},
		"no sign at all":              {1, "A", "A", false, mostIdleRounds},
		"copies between retries":      {1000, "A", "A", true, 3 * mostIdleRounds},
		"copies after long epochs":    {1000, "A B C D E F G", "F", false, 3 * mostIdleRounds},
	} {
		t.Run(name, func(t *testing.T) {
			if got := refusedRounds(t, c.millis, strings.Fields(c.stored), c.next, c.retries); got != c.want {
				t.Errorf("%d rounds are refused, want %d", got, c.want)
			}
		})
	}
}
