package group

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

// A cooperator is the only member of a group under the cooperative protocol.
type cooperator struct {
	r *rig
	Identity
	librdkafka bool
	owned      []int32
	// beforeSync happens in each round, unless it is nil.
	beforeSync func()
}

// round joins, assigns itself some partitions, and returns those that it is told.
func (c *cooperator) round(assigned ...int32) []int32 {
	request := joinRequest(c.Identity, cooperativeProtocol)
	request.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{
		Version: 1, Topics: []string{"payments"},
		OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: "payments", Partitions: c.owned}},
	}).AppendTo(nil)
	joining := c.r.Join(request)
	c.r.pass(gatherDelay)
	joined := answer(c.r, joining)
	c.Member, c.Generation = joined.Member, joined.Generation
	if c.beforeSync != nil {
		c.beforeSync()
	}

	assignment := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "payments", Partitions: assigned}}}
	synced := answer(c.r, c.r.Sync(SyncRequest{
		Group: testGroup, From: c.Identity, Assignments: map[string][]byte{c.Member: assignment.AppendTo(nil)}, SlowToSettle: c.librdkafka,
	}))
	wantEqual(c.r, assignment.ReadFrom(synced.Assignment), nil)
	if c.owned = nil; len(assignment.Topics) > 0 {
		c.owned = assignment.Topics[0].Partitions
	}
	return c.owned
}

func (r *rig) growPayments() {
	topic := r.topics.TopicByName("payments")
	topic.Lanes = append(topic.Lanes, format.LaneID(0))
}

func TestLibrdkafkaGivesUpOnePartitionMoreIfItsTopicGrewWhileItGaveUpOthers(t *testing.T) {
	r := newRig(t)
	c := &cooperator{r: r, librdkafka: true}
	c.round(0, 1, 2)
	c.round(0, 1)
	r.growPayments()
	wantEqual(r, c.round(6, 0, 1), []int32{6, 1})
	wantEqual(r, c.round(6, 0, 1), []int32{6, 0, 1})
	wantEqual(r, c.round(6, 0, 1), []int32{6, 0, 1})
}

func TestAnyOtherMemberIsToldJustWhatItsLeaderAssigned(t *testing.T) {
	for name, test := range map[string]struct {
		librdkafka, grows bool
		second, third     []int32
	}{
		"another client":          {false, true, []int32{0, 1}, []int32{0, 1}},
		"no growth":               {true, false, []int32{0, 1}, []int32{0, 1}},
		"it gave up nothing":      {true, true, []int32{0, 1, 2}, []int32{0, 1, 2}},
		"it gives up more anyway": {true, true, []int32{0, 1}, []int32{0}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			c := &cooperator{r: r, librdkafka: test.librdkafka}
			c.round(0, 1, 2)
			if c.round(test.second...); test.grows {
				r.growPayments()
			}
			wantEqual(r, c.round(test.third...), test.third)
		})
	}
}

func TestANewOwnerMendsLibrdkafkaOnlyIfItsTopicGrewWhileItGaveUpPartitions(t *testing.T) {
	for grows, want := range map[bool][]int32{true: {1}, false: {0, 1}} {
		r := newRig(t)
		c := &cooperator{r: r, librdkafka: true}
		c.round(0, 1, 2, 3, 4, 5)
		if c.round(0, 1); grows {
			r.growPayments()
		}
		r.takeOver()
		wantEqual(r, c.round(0, 1), want)
		wantEqual(r, c.round(0, 1), []int32{0, 1})
	}
}

func TestLibrdkafkaIsMendedThoughATakeoverComesBetweenEachJoinAndItsSync(t *testing.T) {
	for grows, want := range map[bool][]int32{true: {1}, false: {0, 1}} {
		r := newRig(t)
		c := &cooperator{r: r, librdkafka: true, beforeSync: func() { r.takeOver() }}
		c.round(0, 1, 2)
		if c.round(0, 1); grows {
			r.growPayments()
		}
		wantEqual(r, c.round(0, 1), want)
		for range 2 {
			wantEqual(r, c.round(0, 1), []int32{0, 1})
		}
	}
}

func TestLibrdkafkaIsMendedThoughTheAnswerToItsSyncIsLost(t *testing.T) {
	for _, takesOver := range []bool{false, true} {
		r := newRig(t)
		c := &cooperator{r: r, librdkafka: true}
		c.round(0, 1, 2)
		owned := c.round(0, 1)
		r.growPayments()
		c.round(0, 1)
		if c.owned = owned; takesOver {
			r.takeOver()
		}
		wantEqual(r, c.round(0, 1), []int32{1})
		wantEqual(r, c.round(0, 1), []int32{0, 1})
	}
}
