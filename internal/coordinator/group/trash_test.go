package group

import "testing"

func TestAPatternFollowsATopicOutOfTheTrashUnderAnyName(t *testing.T) {
	r := newRig(t)
	payouts := r.topics.create("payouts", 2)
	r.topics.create("later", 1)
	r.topics.delete("payouts")
	r.topics.trashed = payouts.ID
	a := r.newReader("a")
	a.pattern = new("pay.*")
	wantEqual(r, a.beat(), 6)

	r.topics.topics, r.topics.trashed = append(r.topics.topics, payouts), 0
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, a.beat(), 8)

	payouts.Name, payouts.UUID = "old-payouts", [16]byte{99} // in and out again, between two looks
	r.pass(ConsumerHeartbeatInterval)
	wantEqual(r, a.beat(), 6)
}
