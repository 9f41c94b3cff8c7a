package group

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// rigs are nodes that have a shard each, and hear of each other's.
type rigs []*rig

func newRigs(t *testing.T, nodes, nodeBytes int) rigs {
	all := make(rigs, nodes)
	for i := range all {
		r := newRig(t)
		r.shard, r.maxBytes = (testShard+format.Shard(i))%format.Shards, nodeBytes
		r.elsewhere = func() (sizes []format.ShardSize) {
			for _, other := range all {
				if other != r && other != nil {
					sizes = append(sizes, other.Sizes()...)
				}
			}
			return sizes
		}
		r.takeOver()
		all[i] = r
	}
	all.pass(time.Second)
	return all
}

func (all rigs) pass(d time.Duration) {
	const step = 100 * time.Millisecond
	for ; d > 0; d -= step {
		for _, r := range all {
			if r != nil {
				r.pass(step)
			}
		}
	}
}

// newGroup names one that the rig's shard does not have.
func (r *rig) newGroup() string {
	for i := len(r.machine().groups) * 1000; ; i++ {
		if name := fmt.Sprint("job-", i); format.ShardOf(name) == r.shard && r.machine().groups[name] == nil {
			return name
		}
	}
}

func (r *rig) startGroup() error {
	errs, err := outcome(r, r.Commit(CommitRequest{Group: r.newGroup(), From: outsider, Commits: []Commit{{Partition: payments(0)}}}))
	return errors.Join(append(errs, err)...)
}

// fill has all nodes take what they can in the same instant, again and again, until each has refused for good.
func (all rigs) fill(t *testing.T, add func(*rig) error) {
	for range 10_000 {
		waits := false
		for _, r := range all {
			var err error
			for r != nil && err == nil {
				err = add(r)
			}
			waits = waits || errors.Is(err, kerr.CoordinatorLoadInProgress)
		}
		if all.pass(100 * time.Millisecond); !waits {
			return
		}
	}
	t.Fatal("a request is put off for ever")
}

// inherited is what one node holds once it has taken over from all.
func (all rigs) inherited(t *testing.T) (bytes int) {
	successor := newRig(t)
	successor.topics, successor.maxBytes = all[0].topics, all[0].maxBytes
	successor.takeOver()
	for _, r := range all {
		successor.Open(r.shard, maps.Clone(r.stored), &fakeChain{stored: r.stored})
	}
	successor.machines.Inspect(func(m *machine) { bytes += m.state.Bytes() })
	return bytes
}

func TestOneNodeHasRoomForTheGroupsOfSeveralFullOnes(t *testing.T) {
	const nodeBytes = 256 << 10
	for _, nodes := range []int{2, 8} {
		all := newRigs(t, nodes, nodeBytes)
		all.fill(t, (*rig).startGroup)
		var admitted int
		for _, r := range all {
			admitted += r.machine().state.Bytes()
		}
		if loaded := all.inherited(t); loaded > nodeBytes || loaded > admitted || admitted < nodeBytes*2/3 {
			t.Errorf("%d nodes with room for %d bytes took %d, and their successor %d", nodes, nodeBytes, admitted, loaded)
		}
	}
}

func (r *rig) startLargeGroup() error {
	request := r.newReader("a").request()
	request.Group, request.Topics = r.newGroup(), []string{"refunds"}
	_, err := outcome(r, r.ConsumerHeartbeat(request))
	return err
}

func TestNodesDoNotAllGiveTheSameRoomToLargeGroups(t *testing.T) {
	const nodeBytes = 1 << 20
	all := newRigs(t, 3, nodeBytes)
	for _, r := range all {
		r.topics.create("refunds", nodeBytes/2/80)
	}
	all.fill(t, (*rig).startLargeGroup)
	if loaded := all.inherited(t); loaded > nodeBytes {
		t.Errorf("their successor holds %d bytes", loaded)
	}

	all.pass(11 * time.Second)
	all[:1].fill(t, (*rig).startLargeGroup)
	if loaded := all.inherited(t); loaded > nodeBytes || loaded < nodeBytes/2 {
		t.Errorf("once one has asked alone, their successor holds %d bytes", loaded)
	}
}

func TestAShardBetweenOwnersKeepsItsRoomAndADeletedGroupDoesNot(t *testing.T) {
	const nodeBytes = 256 << 10
	all := newRigs(t, 2, nodeBytes)
	full, other := all[0], all[1]
	for full.machine().state.Bytes() < nodeBytes*2/3 {
		_ = full.startGroup()
		all.pass(100 * time.Millisecond)
	}
	all.pass(time.Second)
	all[0] = nil
	all.pass(time.Second)
	all.fill(t, (*rig).startGroup)
	if all[0] = full; all.inherited(t) > nodeBytes {
		t.Errorf("their successor holds %d bytes", all.inherited(t))
	}

	full.Open(full.shard, nil, full.chain)
	all.pass(time.Second)
	wantEqual(other, other.startGroup(), nil)
}

func TestGrowthThatIsPutOffGetsThroughWhenAskedAgain(t *testing.T) {
	all := newRigs(t, 2, shard.MaxBytes)
	r := all[0]
	commits := make([]Commit, 5000)
	for i := range commits {
		commits[i].Partition = payments(int32(i))
	}
	request := CommitRequest{Group: testGroup, From: outsider, Commits: commits}
	wantRefusal(r, r.Commit(request), kerr.CoordinatorLoadInProgress)
	for range 10 {
		all.pass(time.Second)
		if errs, err := outcome(r, r.Commit(request)); err == nil {
			wantEqual(r, slices.Compact(errs), []error{nil})
			r.takeOver()
			wantEqual(r, len(answer(r, r.fetch())), len(commits))
			return
		}
	}
	t.Error("it is still put off")
}

// A leader may take longer over its assignments than the nodes remember that they were put off.
func TestARebalanceWithLargeAssignmentsAndASlowLeaderEnds(t *testing.T) {
	all := newRigs(t, 2, shard.MaxBytes)
	r := all[0]
	leader, follower := r.joinedPair("", "")
	for range 5 {
		for range 11 {
			r.heartbeat(leader)
			r.heartbeat(follower)
			all.pass(time.Second)
		}
		assignments := map[string][]byte{leader.Member: make([]byte, 100<<10), follower.Member: make([]byte, 100<<10)}
		_, err := outcome(r, r.Sync(SyncRequest{Group: testGroup, From: leader, Assignments: assignments}))
		if err == nil {
			return
		}
		wantEqual(r, err, error(kerr.RebalanceInProgress))
		first, second := r.join(leader), r.join(follower)
		leader.Generation, follower.Generation = answer(r, first).Generation, answer(r, second).Generation
	}
	t.Error("it starts over every time")
}

func TestAGroupResumesOnceNodesThatFilledTheirRoomsSeparatelyHearOfEachOther(t *testing.T) {
	const nodeBytes = 256 << 10
	all := newRigs(t, 2, nodeBytes)
	r, both := all[0], slices.Clone(all)
	clear(all) // so that they hear nothing
	for _, r := range both {
		r.takeOver()
		r.pass(time.Second)
	}
	answer(r, r.commit(outsider, payments(0), 7))
	both.fill(t, (*rig).startGroup)

	copy(all, both)
	all.pass(2 * time.Second)
	leader, _ := r.stablePair("", "")
	wantEqual(r, answer(r, r.commit(leader, payments(0), 8)), []error{nil})
	wantEqual(r, errors.Is(r.startGroup(), kerr.InvalidCommitOffsetSize), true)
}

func TestNodesDoNotAllGiveTheSameRoomToLeadersThatAskAgain(t *testing.T) {
	const nodeBytes = 1 << 20
	for _, secondsToAssign := range []int{0, 11} {
		all := newRigs(t, 3, nodeBytes)
		leaders := make([]HeartbeatRequest, len(all))
		for i, r := range all {
			leaders[i].Group = r.newGroup()
		}
		for range 2 {
			for i, r := range all {
				request := joinRequest(leaders[i].From)
				request.Group = leaders[i].Group
				joining := r.Join(request)
				if leaders[i].From.Member == "" {
					all.pass(gatherDelay)
				}
				joined := answer(r, joining)
				leaders[i].From = Identity{Member: joined.Member, Generation: joined.Generation}
			}
			for range secondsToAssign {
				for i, r := range all {
					r.Heartbeat(leaders[i])
				}
				all.pass(time.Second)
			}
			for i, r := range all {
				assignments := map[string][]byte{leaders[i].From.Member: make([]byte, nodeBytes/2)}
				_, _ = outcome(r, r.Sync(SyncRequest{Group: leaders[i].Group, From: leaders[i].From, Assignments: assignments}))
			}
		}
		if loaded := all.inherited(t); loaded > nodeBytes {
			t.Errorf("with leaders that take %d s, their successor holds %d bytes", secondsToAssign, loaded)
		}
	}
}

func TestANodeWithMuchRoomStatesWhatWouldFillASmallOne(t *testing.T) {
	const shardBytes = 100 << 10 // in all shards, the room of a node with 128 MiB
	all := newRigs(t, 1, 1<<30)
	r := all[0]
	for r.machine().state.Bytes() < shardBytes {
		wantEqual(r, r.startGroup(), nil)
	}
	if all.pass(time.Second); r.Sizes()[0].Bytes < shardBytes/2 {
		t.Errorf("it states %v", r.Sizes())
	}
}
