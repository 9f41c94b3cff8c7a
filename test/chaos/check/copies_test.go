package check

import (
	"slices"
	"testing"

	"driftlog/test/chaos/history"
)

func TestEachLagOfACopyBreaksItsOwnPromiseAndNoOther(t *testing.T) {
	for want, doctor := range map[Promise]func(story){
		CopiesAreClose: func(h story) { h["caught up"].Asked, h["caught up"].At = s(4.15), s(4.16) },
		ListedIsServed: func(h story) { h.listsAhead("n2", 9) },
	} {
		h := soundStory()
		doctor(h)
		if report := h.judge(t); !slices.Equal(report.Broken(), []Promise{want}) {
			t.Errorf("only %q should be broken:\n%s", want, text(report))
		}
	}
}

func TestAFalseNothingMoreFailsARunWithSafetyOnly(t *testing.T) {
	starved := func(victim string) history.Entry {
		return history.Entry{Kind: history.Starved, Asked: s(2.2), At: s(2.7), Value: int64(s(0.5)), Text: victim}
	}
	askedAt := func(at float64, meanwhile ...history.Entry) func(story) {
		return func(h story) {
			h["caught up"].Asked, h["caught up"].At = s(at), s(at+0.01)
			h.add(meanwhile...)
		}
	}
	for name, c := range map[string]struct {
		doctor func(story)
		fails  Promise
	}{
		"it is over 2 s behind":               {askedAt(4.3), CopiesKeepUp},
		"it is over 600 ms behind":            {askedAt(2.85), CopiesAreClose},
		"it is, on a starved node":            {askedAt(2.85, starved("n3")), CopiesAreClose},
		"it is, and the tool is starved":      {askedAt(2.85, starved(history.TheTool)), CopiesAreClose},
		"its own ListOffsets is ahead":        {func(h story) { h.listsAhead("n3", 6.2) }, ListedIsServed},
		"another's ListOffsets is far ahead":  {func(h story) { h.listsAhead("n2", 8.2) }, ListedIsServed},
		"the store is slower than usual":      {askedAt(2.85, starved(history.TheStore)), ""},
		"a true answer takes seconds to come": {func(h story) { h["caught up"].At = s(9) }, ""},
		"the tool hears of the ack very late": {func(h story) { askedAt(3.5)(h); h["ack c"].At = s(3.4) }, ""},
	} {
		h := soundStory()
		c.doctor(h)
		report := h.judge(t)
		report.Gate.SafetyOnly = true
		if err := report.Err(); c.fails == "" && err != nil || c.fails != "" && !failsFor(report, c.fails) {
			t.Errorf("%s, and the verdict is %v:\n%s", name, err, text(report))
		}
	}
}
