package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// soleReader is a static member that has all of payments.
func (r *rig) soleReader(protocol string) Identity {
	joining := r.Join(joinRequest(Identity{Instance: "a"}, protocol))
	r.pass(gatherDelay)
	joined := answer(r, joining)
	member := Identity{Member: joined.Member, Generation: joined.Generation}
	all := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "payments", Partitions: []int32{0, 1, 2, 3, 4, 5}}}}
	answer(r, r.Sync(SyncRequest{Group: testGroup, From: member, Assignments: map[string][]byte{member.Member: all.AppendTo(nil)}}))
	return member
}

func TestAStaticMembersRestartRebalancesOnlyIfSomePartitionWouldHaveNoReader(t *testing.T) {
	for name, test := range map[string]struct {
		protocol          string
		topics            []string
		grows, rebalances bool
	}{
		"nothing has changed":    {"range", []string{"payments", "payments"}, false, false},
		"one more topic":         {"custom", []string{"refunds", "payments"}, false, true},
		"another topic":          {"range", []string{"refunds"}, false, true},
		"one more partition":     {"range", []string{"payments"}, true, true},
		"an assignor of its own": {"custom", []string{"payments"}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if r.soleReader(test.protocol); test.grows {
				r.addPartition()
			}
			again := joinRequest(Identity{Instance: "a"}, test.protocol)
			again.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{Topics: test.topics}).AppendTo(nil)
			wantEqual(r, answer(r, r.Join(again)).Generation > 1, test.rebalances)
		})
	}
}
