package group

import (
	"math"
	"testing"
	"time"

	"driftlog/internal/format"
)

// readAsEarlierBuild is how builds of write version 2 read deadlines before joins and claims were stored.
func readAsEarlierBuild(t *testing.T, value []byte) timers {
	t.Helper()
	d := format.NewDecoder(value)
	d.UintUpTo(1)
	read := timers{session: decodeTimer(d), task: decodeTimer(d)}
	if err := d.Finish(); err != nil {
		t.Fatalf("an earlier build cannot load %x: %v", value, err)
	}
	return read
}

func TestAnEarlierBuildLoadsTheDeadlinesOfAnOpenJoinOrClaim(t *testing.T) {
	for _, want := range []timers{{}, {lastJoin: joinWaiting}, {lastJoin: joinMissed}, {owesClaim: true}} {
		for _, due := range []time.Duration{0, time.Minute, time.Minute + time.Millisecond, time.Minute + 2*time.Millisecond} {
			want.session, want.task = timer{due: time.Hour}, timer{due: due, extended: due != 0}
			value := encodeTimers(want)
			earlier := readAsEarlierBuild(t, value)
			late := earlier.task.due - due
			if due == 0 && want.lastJoin != joinAnswered {
				// It must have a task to end, so that it rewrites the record, and one that never runs out.
				if late < 365*24*time.Hour {
					t.Errorf("of %+v an earlier build reads %+v", want, earlier)
				}
			} else if earlier.session != want.session || earlier.task.running() != (due != 0) || late < 0 || late > 2*joinStates {
				t.Errorf("of %+v an earlier build reads %+v", want, earlier)
			}

			// This build reads that record, and what the earlier one writes in its place.
			for value, want := range map[string]timers{string(value): want, string(encodeTimers(earlier)): {session: want.session, task: want.task}} {
				d := format.NewDecoder([]byte(value))
				got := decodeTimers(d, d.Uint() == markedVersion)
				if got.task.running() && (got.task.due-due).Abs() <= 2*joinStates {
					got.task.due = due
				}
				if got != want {
					t.Errorf("got %+v, want %+v", got, want)
				}
			}
		}
	}
}

func TestAStoredWaitComesBackFromAnEarlierBuild(t *testing.T) {
	for _, owesClaim := range []bool{false, true} {
		earlier := readAsEarlierBuild(t, encodeTimers(timers{settlesBy: time.Minute, owesClaim: owesClaim}))
		d := format.NewDecoder(encodeTimers(earlier))
		if got := decodeTimers(d, d.Uint() == markedVersion); earlier.task.due < 365*24*time.Hour || got != (timers{settlesBy: time.Minute}) {
			t.Errorf("an earlier build reads %+v, and writes %+v", earlier, got)
		}
	}
}

func TestAnEarlierBuildDoesNotWaitForEverForARevocationThatFollowsAWait(t *testing.T) {
	for _, sinceNote := range []time.Duration{0, maxTickGap} {
		r := newRig(t)
		a, b := r.newReader("a"), r.newReader("b")
		a.slow = true
		r.pass(sinceNote)
		wantEqual(r, []int{a.beat(), b.beat(), a.beat()}, []int{6, 0, 6})
		r.pass(settlingTime)
		wantEqual(r, a.beat(), 3)
		for _, when := range []string{"at once", "once the store is slow"} {
			if value := r.stored[memberKey(watchRecord, testGroup, a.Member)]; value != nil {
				if left := readAsEarlierBuild(t, value).task.due - r.machine().now; left > rebalanceTimeout+joinStates {
					t.Errorf("%s, an earlier build would give it %v to let go", when, left)
				}
			}
			r.latency = time.Hour
			r.pass(noteInterval)
		}
	}
}

func TestAnEarlierBuildEndsTheSessionOfAMemberThatIsToldAgain(t *testing.T) {
	r := newRig(t)
	b := r.tellAgain()
	for range 2 * quietTime / time.Second {
		if left := readAsEarlierBuild(t, r.stored[memberKey(watchRecord, testGroup, b.Member)]).session.due - r.machine().now; left > ConsumerSessionTimeout {
			t.Fatalf("an earlier build would give it a session of %v", left)
		}
		r.pass(time.Second)
	}
}

func TestAnEarlierBuildReadsAnEpochThatIsStoredWithAWait(t *testing.T) {
	for _, epoch := range []int32{AwayEpoch, JoinEpoch, 1, math.MaxInt32} {
		for _, wait := range []time.Duration{0, time.Second, 50 * 365 * 24 * time.Hour} {
			e := &format.Encoder{}
			encodeEpochAndWait(e, epoch, wait)
			if earlier := format.NewDecoder(e.Buf).Int(); int32(earlier) != epoch || wait == 0 && earlier != int64(epoch) {
				t.Errorf("of %d and %v an earlier build reads %#x", epoch, wait, earlier)
			}
			if gotEpoch, gotWait := decodeEpochAndWait(format.NewDecoder(e.Buf)); gotEpoch != epoch || gotWait != wait {
				t.Errorf("got %d and %v, want %d and %v", gotEpoch, gotWait, epoch, wait)
			}
		}
	}
}
