package group

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/log/part"
)

func TestACommitThatWasHeldDoesNotReplaceOneThatCameLater(t *testing.T) {
	r, began := newRig(t), time.Now()
	commit := func(connection uint64, cameAt time.Duration, index int32, offset int64) shard.Pending[[]error] {
		origin := &deputy.Origin{Caller: auth.Unrestricted, Connection: part.Connection{ID: connection, Since: began.Add(cameAt)}}
		return r.For(origin).Commit(CommitRequest{Group: testGroup, From: outsider, Commits: []Commit{{Partition: payments(index), Offset: offset}}})
	}
	for round := range 6 {
		at := time.Duration(round) * 3 * time.Second
		answer(r, commit(2, at+time.Second, 0, 20))
		r.pass(3 * time.Second)
		answer(r, commit(3, at, 1, 5))
		wantRefusal(r, commit(1, at, 0, 10), kerr.CoordinatorLoadInProgress)
		wantEqual(r, answer(r, r.fetch())[0].Offset, 20)
		answer(r, commit(1, at+3*time.Second, 0, 10)) // a client that is still there sends it again
		wantEqual(r, answer(r, r.fetch())[0].Offset, 10)
	}
}

func TestAMemberThatWasRevokedWhileAskingMovesBackOnlyItsOwnCommits(t *testing.T) {
	for latency, want := range map[time.Duration]error{0: nil, time.Hour: errStray} {
		r := newRig(t)
		a, b := r.newReader("a"), r.newReader("b")
		a.slow = true
		wantEqual(r, []int{a.beat(), b.beat(), a.beat()}, []int{6, 0, 6})
		r.latency = latency
		wantEqual(r, a.beat(), 6)
		r.pass(maxSettlingTime)
		wantEqual(r, []int{a.beat(), a.beat(), b.beat()}, []int{3, 3, 3})
		r.latency = 0
		moved := payments(b.owned[0].Index)
		answer(r, r.commit(b.Identity, moved, 7))
		b.Generation = LeaveEpoch
		answer(r, b.sendBare())
		wantEqual(r, a.beat(), 6)

		wantEqual(r, answer(r, r.commit(a.Identity, moved, 1)), []error{want})
		for _, offset := range []int64{8, 2} {
			wantEqual(r, answer(r, r.commit(a.Identity, moved, offset)), []error{nil})
		}
	}
}

func TestAClassicMemberWhoseWaitAnExpulsionCutShortMovesNoCommitBack(t *testing.T) {
	for asksFor, want := range map[time.Duration]error{0: nil, 2 * time.Second: nil, sessionTimeout: errStray} {
		r := newRig(t)
		members := r.settlingCooperators()
		survivor := members[0]
		answer(r, r.commit(members[1], payments(0), 7))
		for second := range sessionTimeout / time.Second {
			if answer(r, r.heartbeat(survivor)); second*time.Second < asksFor {
				r.ReportAskers([]Asker{Client{ID: "client"}.Asker()})()
			}
			r.pass(time.Second)
		}
		wantRefusal(r, r.heartbeat(survivor), kerr.RebalanceInProgress)
		survivor.Generation = answer(r, r.Join(joinRequest(survivor, cooperativeProtocol))).Generation
		answer(r, r.Sync(SyncRequest{Group: testGroup, From: survivor}))
		wantEqual(r, answer(r, r.commit(survivor, payments(0), 1)), []error{want})
	}
}
