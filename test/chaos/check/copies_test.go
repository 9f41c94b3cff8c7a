package check

import (
	"slices"
	"testing"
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
