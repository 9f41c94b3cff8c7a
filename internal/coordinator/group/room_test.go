package group

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/test/known"
)

// neighbours yields the names of other groups in the test's shard.
func neighbours(yield func(string) bool) {
	for i := 0; ; i++ {
		if name := fmt.Sprint("job-", i); format.ShardOf(name) == testShard && !yield(name) {
			return
		}
	}
}

func TestAGroupResumesAndCommitsAfterOthersHaveTakenAllThatTheyCan(t *testing.T) {
	const nodeBytes = 2 << 20
	for name, successorBytes := range map[string]int{"at one node": 0, "at a successor that they overfill": nodeBytes / 2} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.maxBytes = nodeBytes
			r.takeOver()
			r.pass(time.Second)
			answer(r, r.commit(outsider, payments(0), 7))
			commit := func(group string, index int32) error {
				return answer(r, r.Commit(CommitRequest{Group: group, From: outsider, Commits: []Commit{{Partition: payments(index)}}}))[0]
			}
			var last string
			for job := range neighbours {
				if commit(job, 0) != nil {
					break
				}
				last = job
			}
			if successorBytes > 0 {
				r.maxBytes = successorBytes
				r.takeOver()
				r.pass(time.Second)
			}
			wantEqual(r, answer(r, r.commit(outsider, payments(1), 1)), []error{nil})

			for index := int32(1); commit(last, index) == nil; index++ {
				continue
			}
			leader, _ := r.stablePair("", "")
			wantEqual(r, answer(r, r.commit(leader, payments(0), 8)), []error{nil})
			wantEqual(r, commit(last, 1<<20), error(kerr.InvalidCommitOffsetSize))
		})
	}
}

func TestAShardThatClosesGivesItsRoomBack(t *testing.T) {
	r := newRig(t)
	r.maxBytes = 64 << 10
	r.takeOver()
	fill := func() (index int32) {
		r.Open(testShard, nil, r.chain)
		for answer(r, r.commit(outsider, payments(index), 1))[0] == nil {
			index++
		}
		return index
	}
	wantEqual(r, fill(), fill())
}

func TestAssignmentsAreChargedForTheirMemoryAtEveryOwner(t *testing.T) {
	const nodeBytes, partitions, partitionBytes = 1 << 20, 1000, 60 // at the least
	join := func(r *rig, group string) error {
		request := r.newReader("a").request()
		request.Group, request.Topics = group, []string{"refunds"}
		_, err := outcome(r, r.ConsumerHeartbeat(request))
		return err
	}
	for name, topicFirst := range map[string]bool{"groups come to a topic": true, "a topic comes to groups": false} {
		t.Run(name, func(t *testing.T) {
			r, groups := newRig(t), 0
			r.maxBytes = nodeBytes
			r.takeOver()
			if topicFirst {
				r.topics.create("refunds", partitions)
			}
			for group := range neighbours {
				if join(r, group) != nil || groups == 100 {
					break
				}
				groups++
			}
			if !topicFirst {
				r.topics.create("refunds", partitions)
			}
			for range 2 {
				r.pass(2 * ConsumerHeartbeatInterval)
				assigned := 0
				for _, g := range r.machine().groups {
					assigned += len(g.membership.(*consumer).members["a"].target)
				}
				if assigned == 0 || assigned*partitionBytes > nodeBytes || topicFirst && assigned != groups*partitions {
					t.Fatalf("%d groups have %d partitions", groups, assigned)
				}
				r.takeOver()
			}

			r.pass(ConsumerSessionTimeout + maxOverdue + time.Second)
			empty := r.machine().state.Bytes()
			r.takeOver()
			wantEqual(r, empty, r.machine().state.Bytes())
		})
	}
}

func TestOneGroupsMembersLeaveRoomForANewGroup(t *testing.T) {
	for name, nodeBytes := range map[string]int{"they fill their shard": 0, "they fill the node": 4 << 20} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.maxBytes = nodeBytes
			r.takeOver()
			crowd := func() {
				for greedy := range neighbours {
					for i := range shard.MaxBytes / maxMemberBytes * 4 {
						request := joinRequest(Identity{Instance: fmt.Sprint(i)})
						request.Group, request.Protocols[0].Metadata = greedy, make([]byte, maxMemberBytes/4)
						r.Join(request)
						r.chain.finishAll()
					}
					break
				}
			}
			crowd()
			full := r.machine().state.Bytes()
			wantEqual(r, answer(r, r.commit(outsider, payments(0), 1)), []error{nil})
			r.takeOver()
			leader, _ := r.stablePair("", "")
			wantEqual(r, answer(r, r.commit(leader, payments(1), 1)), []error{nil})

			// What others get on top is bounded, and the greedy group gets none of it.
			for index := int32(2); answer(r, r.Commit(CommitRequest{Group: testGroup, From: leader, Commits: []Commit{{Partition: payments(index), Metadata: strings.Repeat("m", 4000)}}}))[0] == nil; index++ {
				continue
			}
			crowd()
			if bytes, room := r.machine().state.Bytes(), min(cmp.Or(nodeBytes, shard.MaxBytes), shard.MaxBytes); bytes > full+room/8 {
				t.Errorf("the shard went from %d bytes to %d", full, bytes)
			}
		})
	}
}

// The successor has half the memory of the node that admitted the groups.
func TestASuccessorLoadsNoMoreGroupsThanItHasRoomFor(t *testing.T) {
	const nodeBytes = 256 << 10
	r := newRig(t)
	r.maxBytes = nodeBytes
	r.takeOver()
	r.pass(time.Second)
	for job := range neighbours {
		if answer(r, r.Commit(CommitRequest{Group: job, From: outsider, Commits: []Commit{{Partition: payments(0)}}}))[0] != nil {
			break
		}
	}
	admitted := r.machine().state.Bytes()
	r.maxBytes = nodeBytes / 2
	r.takeOver()
	r.pass(time.Second)
	switch loaded := r.machine().state.Bytes(); {
	case admitted > nodeBytes || loaded > admitted:
		t.Errorf("with room for %d bytes it took %d, and its successor %d", nodeBytes, admitted, loaded)
	case loaded > r.maxBytes:
		known.Shows(t, "inherited-groups", "it holds %d bytes, with room for %d", loaded, r.maxBytes)
	}
}

// A larger node has admitted the groups.
func TestAnIdleGroupResumesHoweverFullTheClusterIs(t *testing.T) {
	r := newRig(t)
	for p := range int32(2000) {
		r.topics.create(fmt.Sprint("topic-", p), 1)
		answer(r, r.commit(outsider, format.Partition{Topic: format.TopicID(2 + p)}, 1))
	}
	r.maxBytes = 2 << 20
	r.elsewhere = func() []format.ShardSize { return []format.ShardSize{{Shard: testShard ^ 2, Bytes: 10 << 20}} }
	r.takeOver()
	r.pass(time.Second)
	if state := r.machine().state; state.Bytes() < r.maxBytes/int(format.Shards) || !state.HasRoom(r.maxBytes/int(format.Shards)/4) {
		t.Errorf("a shard with %d bytes of commits has no room for members", state.Bytes())
	}
}

// Any node may come to hold the shards that are elsewhere.
func TestNoNumberOfTakeoversLetsMembersFillMoreThanANodeCanHold(t *testing.T) {
	for _, elsewhereBytes := range []int32{0, 4 << 20} {
		r := newRig(t)
		r.maxBytes = 2 << 20
		r.elsewhere = func() []format.ShardSize { return []format.ShardSize{{Shard: testShard ^ 2, Bytes: elsewhereBytes}} }
		r.takeOver()
		r.pass(time.Second)
		answer(r, r.commit(outsider, payments(0), 1))
		state := r.machine().state
		for range 2000 {
			for r.Open(testShard^1, nil, r.chain); state.HasRoom(1000); {
				state.Hold(1000)
			}
		}
		if taken := state.Bytes() + int(elsewhereBytes); taken > r.maxBytes*19/8 {
			t.Errorf("with %d bytes elsewhere, the groups take %d of %d", elsewhereBytes, taken, r.maxBytes)
		}
		if state.Hold(-1000); !state.HasRoom(1000) {
			t.Error("a member that has left cannot come back")
		}
	}
}
