package group

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/known"
)

// The coordinator cannot see the questions: see journal/bugs/l13-revoked-while-asking.md.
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

// The other choice is to leave the dead member's partitions unread for longer than is promised.
func TestAMemberThatIsAskingHearsOfNoChangeThoughAnotherIsExpelled(t *testing.T) {
	r := newRig(t)
	if told := r.askBesideADeadMember()(); told == 8 {
		known.Shows(t, "offset-fetch-lost", "it is told of 8 partitions while it asks about 4")
	} else {
		wantEqual(r, told, 4)
	}
}

func TestAClassicMemberThatIsAskingHearsOfNoRebalanceThoughAnotherIsExpelled(t *testing.T) {
	r := newRig(t)
	survivor := r.settlingCooperators()[0]
	for range sessionTimeout / time.Second {
		answer(r, r.heartbeat(survivor))
		r.ReportAskers([]Asker{Client{ID: "client"}.Asker()})()
		r.pass(time.Second)
	}
	if _, err := outcome(r, r.heartbeat(survivor)); errors.Is(err, kerr.RebalanceInProgress) {
		known.Shows(t, "revoked-while-asking", "it is told to join, a second after a node reported its question")
	} else {
		wantEqual(r, err, nil)
	}
}

// A member sends nothing while its join waits, so nothing shows that it has died.
func TestAMemberThatDiesWhileItsJoinWaitsIsGoneInItsSession(t *testing.T) {
	r := newRig(t)
	members := r.settlingCooperators()
	survivor, dead := members[0], members[1]
	r.Join(joinRequest(dead, cooperativeProtocol, "range"))
	joined := false
	for range (sessionTimeout + overrun) / time.Second {
		_, err := outcome(r, r.Heartbeat(HeartbeatRequest{Group: testGroup, From: survivor, SlowToSettle: true, AwaitsCommits: true}))
		if err != nil && !joined {
			survivor.Generation, joined = answer(r, r.Join(joinRequest(survivor, cooperativeProtocol))).Generation, true
		}
		r.pass(time.Second)
	}
	if r.pass(overrun % time.Second); r.isStored(dead.Member) {
		known.Shows(t, "dead-while-joining", "it is a member %v after its death, with a session of %v", sessionTimeout+overrun, sessionTimeout)
		r.passWithHeartbeats(sessionTimeout, survivor)
	}
	wantEqual(r, []bool{r.isStored(survivor.Member), r.isStored(dead.Member)}, []bool{true, false})
}
