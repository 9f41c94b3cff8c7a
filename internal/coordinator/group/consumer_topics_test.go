package group

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
)

func TestASubscriptionKeepsNoRoomForNamesThatItHasDropped(t *testing.T) {
	r := newRig(t)
	for i := range 1000 {
		r.topics.create(fmt.Sprint("hidden-", i), 1)
	}
	request := r.newReader("a").request()
	request.Topics, request.Pattern = slices.Repeat([]string{"payments"}, 1000), new(".*")
	request.MaySee = func(topic string) bool { return topic == "payments" }
	answer(r, r.ConsumerHeartbeat(request))
	if member := r.machine().groups[testGroup].membership.(*consumer).members["a"]; cap(member.names) > 2 || cap(member.visible) > 2 {
		t.Errorf("one topic takes the room of %d names, and of %d matches", cap(member.names), cap(member.visible))
	}
}

func TestAPatternIsScreenedAgainOnlyWhenSomethingHasChanged(t *testing.T) {
	r := newRig(t)
	a, asked, hidden := r.newReader("a"), 0, ""
	a.pattern, a.maySee = new("pay.*"), func(topic string) bool { asked++; return topic != hidden }
	beat := func() []int {
		request := a.request()
		request.Sight, asked = hidden, 0
		a.accept(answer(r, r.ConsumerHeartbeat(request)))
		return []int{len(a.owned), min(asked, 1)}
	}
	beat()
	beat()
	wantEqual(r, beat(), []int{6, 0})
	r.topics.create("payouts", 2)
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, [][]int{beat(), beat()}, [][]int{{8, 1}, {8, 0}})
	hidden = "payments"
	wantEqual(r, [][]int{beat(), beat()}, [][]int{{2, 1}, {2, 0}})
	r.takeOver()
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, [][]int{beat(), beat()}, [][]int{{2, 1}, {2, 0}})
	a.pattern = new("paym.*")
	wantEqual(r, beat(), []int{0, 1})
}

func TestAMembersLastCommitInADeletedTopicIsNotFiledUnderItsNamesake(t *testing.T) {
	r := newRig(t)
	a := r.newReader("a")
	a.beat()
	a.beat()
	r.topics.delete("payments")
	byName := []Commit{{Partition: format.Partition{Topic: r.topics.create("payments", 1).ID}, Offset: 10, ByName: true}}
	for _, want := range []error{kerr.UnknownTopicOrPartition, kerr.UnknownTopicOrPartition, nil} {
		wantEqual(r, answer(r, r.Commit(CommitRequest{Group: testGroup, From: a.Identity, Commits: byName})), []error{want})
		r.pass(ConsumerHeartbeatInterval)
		a.beat()
	}
}
