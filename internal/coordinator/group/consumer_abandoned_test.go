package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/log/part"
)

func nthConnection(n int) part.Connection {
	return part.Connection{ID: uint64(n), Since: time.Unix(int64(n), 0)}
}

func (r *rig) over(c part.Connection) *Coordinator {
	return r.For(&deputy.Origin{Caller: auth.Unrestricted, Connection: c})
}

func (r *rig) addPartition() {
	topic := r.topics.TopicByName("payments")
	topic.Lanes = append(topic.Lanes, 0)
	r.pass(ConsumerHeartbeatInterval)
}

func TestAMemberIsNotFencedForAnEpochThatOnlyAnAbandonedHeartbeatWasTold(t *testing.T) {
	r := newRig(t)
	a := r.newReader("a")
	a.beat()
	a.beat()
	r.addPartition()
	answer(r, a.sendBare())
	a.accept(answer(r, a.sendBare()))
	wantEqual(r, len(a.owned), 7)

	abandoned := a.request()
	r.addPartition()
	a.beat()
	r.addPartition()
	answer(r, r.ConsumerHeartbeat(abandoned))
	wantEqual(r, a.beat(), 9)
}

func TestAMemberThatMissedTheLossOfAPartitionIsFenced(t *testing.T) {
	r := newRig(t)
	a, b := r.newReader("a"), r.newReader("b")
	wantEqual(r, []int{a.beat(), a.beat(), b.beat(), a.beat()}, []int{6, 6, 0, 3})
	answer(r, a.send())
	wantRefusal(r, a.sendBare(), kerr.FencedMemberEpoch)
}

func TestAMemberThatGoesBackToAnOlderConnectionIsRefusedOnce(t *testing.T) {
	r := newRig(t)
	a := r.newReader("a")
	older, newer := r.over(nthConnection(1)), r.over(nthConnection(2))
	answer(r, newer.ConsumerHeartbeat(a.request()))
	a.accept(answer(r, older.ConsumerHeartbeat(a.request()))) // a join that follows only joins undoes nothing
	answer(r, newer.ConsumerHeartbeat(a.request()))
	for range 2 {
		wantRefusal(r, older.ConsumerHeartbeat(a.request()), kerr.CoordinatorLoadInProgress)
		answer(r, older.ConsumerHeartbeat(a.request()))
		answer(r, newer.ConsumerHeartbeat(a.request()))
	}
	a.Generation = LeaveEpoch
	answer(r, older.ConsumerHeartbeat(a.request()))
}
