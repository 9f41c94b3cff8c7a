package group

import (
	"testing"
	"time"

	"driftlog/test/known"
)

// The coordinator cannot see the questions: see journal/bug-l13-revoked-while-asking.md.
func TestAMemberKeepsItsPartitionsForAsLongAsItsAnswersTake(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.slow = true
	wantEqual(r, []int{a.beat(), b.beat(), a.beat()}, []int{6, 0, 6})
	r.latency = time.Hour
	r.pass(maxSettlingTime)
	if kept := a.beat(); kept == 3 {
		known.Shows(t, "revoked-while-asking", "it is left with 3 partitions of 6, while the store takes an hour")
	} else {
		wantEqual(r, kept, 6)
	}
}

// The question is at a frozen node, say. To the coordinator, that is a member which has had its answers.
func TestAMemberKeepsItsPartitionsWhileItsQuestionWaitsWhereNobodyReportsIt(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	a.slow = true
	wantEqual(r, []int{a.beat(), b.beat(), a.beat()}, []int{6, 0, 6})
	r.pass(settlingTime)
	if kept := a.beat(); kept == 3 {
		known.Shows(t, "revoked-while-asking", "it is left with 3 partitions of 6, 3 s after it gained them")
	} else {
		wantEqual(r, kept, 6)
	}
}
