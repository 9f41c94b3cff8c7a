package lane

import (
	"strings"
	"testing"
)

// refusedRounds has a producer store some batches and then begin an epoch with another, over and over, each time with a later timestamp.
func refusedRounds(t *testing.T, millis int64, stored []string, next, trouble string) (rounds int16) {
	s, h := newStage(t), hasty{connection: 1}
	owner := s.found()
	for ; rounds < 3*mostIdleRounds; rounds++ {
		h.start += millis
		var sequence int32
		for _, letters := range stored {
			s.must(h.send(owner, 2*rounds, sequence, letters).Err)
			sequence += int32(len(letters))
		}
		switch {
		case trouble == "retries" && rounds%4 == 0:
			s.must(h.send(owner, 2*rounds, 0, stored[0]).Err)
		case trouble == "cuts":
			h.connection++
		case trouble == "late puts":
			owner.noteWait(troubledPut)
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
		trouble      string
		want         int16
	}{
		"a repeat in the new batch":   {1, "A", "ABB", "", 1},
		"a repeat in the log":         {1, "A B C B", "A", "", 1},
		"timestamps in whole seconds": {1000, "A", "A", "", mostIdleRounds / coarseRounds},
		"no sign at all":              {1, "A", "A", "", mostIdleRounds},
		"copies between retries":      {1000, "A", "A", "retries", 3 * mostIdleRounds},
		"copies after cuts":           {1000, "A", "A", "cuts", 3 * mostIdleRounds},
		"copies after late puts":      {1000, "A", "A", "late puts", 3 * mostIdleRounds},
		"a repeater's copies":         {1, "ABB", "ABB", "cuts", mostIdleRounds},
		"copies after long epochs":    {1000, "A B C D E F G", "F", "", 3 * mostIdleRounds},
	} {
		t.Run(name, func(t *testing.T) {
			if got := refusedRounds(t, c.millis, strings.Fields(c.stored), c.next, c.trouble); got != c.want {
				t.Errorf("%d rounds are refused, want %d", got, c.want)
			}
		})
	}
}
