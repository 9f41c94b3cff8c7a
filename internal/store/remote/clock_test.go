package remote

import (
	"net/http"
	"testing"
	"time"
)

func TestOneWrongDateNeverSetsTheClockBack(t *testing.T) {
	const fortnight = 14 * 24 * 3600
	start := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	// Each step is an answer's date and the time that is believed after it, in seconds.
	for name, steps := range map[string][][2]int{
		"a slow answer":             {{0, 0}, {5, 5}, {2, 5}},
		"a long pause":              {{0, 0}, {fortnight, fortnight}},
		"one date in the past":      {{0, 0}, {1, 1}, {-fortnight, 1}, {1, 1}, {-fortnight, 1}, {2, 2}},
		"one date in the future":    {{0, 0}, {fortnight, fortnight}, {1, 1}, {-fortnight, 1}},
		"a clock that was set back": {{0, 0}, {-fortnight, 0}, {1 - fortnight, 1 - fortnight}},
	} {
		var transport Transport
		for i, step := range steps {
			transport.noteDate(start.Add(time.Duration(step[0]) * time.Second).Format(http.TimeFormat))
			if got := int(transport.Time().Sub(start).Seconds()); got != step[1] {
				t.Errorf("%s: after answer %d the time is %d, want %d", name, i, got, step[1])
			}
		}
	}
}
