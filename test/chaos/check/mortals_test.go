package check

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/test/chaos/history"
)

// The member of the sound story dies at 50 s, with a session of 10 s.
func TestAnOutageIsNotCountedAgainstADeadMembersPartitions(t *testing.T) {
	h := soundStory()
	h["inherited"].At = s(90)
	h.add(history.Entry{Kind: history.Fault, Asked: s(55), At: s(55), ID: 3, Effect: history.Storeless},
		history.Entry{Kind: history.Healed, Asked: s(70), At: s(70), ID: 3})
	if report := h.judge(t); len(report.Broken()) > 0 {
		t.Error(text(report))
	}
}

func TestTakeoversAreCountedAgainstADeadMembersPartitions(t *testing.T) {
	h := soundStory()
	h["inherited"].At = s(90)
	for i := range int64(8) {
		at := s(51 + 4*float64(i))
		h.add(history.Entry{Kind: history.Fault, Asked: at, At: at, ID: 3 + i, Node: "n3", Effect: history.Frozen},
			history.Entry{Kind: history.Healed, Asked: at + s(3), At: at + s(3), ID: 3 + i})
	}
	if report := h.judge(t); !slices.Equal(report.Broken(), []Promise{DeadMembersGo}) {
		t.Error(text(report))
	}
}

func TestNoComplaintHidesASecondForgottenMember(t *testing.T) {
	h := soundStory()
	h["kill"].Node = ""
	h.add(history.Entry{Kind: history.Dropped, At: s(2.5), Group: "steady", Code: kerr.UnknownMemberID.Code},
		history.Entry{Kind: history.Dropped, At: s(12), Group: "steady", Code: kerr.UnknownMemberID.Code},
		history.Entry{Kind: history.Dropped, At: s(12.6), Group: "steady"},
		history.Entry{Kind: history.Assigned, At: s(13), Group: "steady"})
	if report := h.judge(t); report.Promises[NoRebalance].Broken != 2 {
		t.Error(text(report))
	}
}
