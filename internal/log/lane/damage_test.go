package lane

import (
	"context"
	"errors"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/chores"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/test/known"
)

func TestAPackThatIsWrittenWhileTheTimeIsInDoubtHasTheLatestStamp(t *testing.T) {
	s, latest := newStage(t), time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	owner := s.found()
	owner.commit(0)
	host := owner.host(nil)
	host.Index.Client, host.Latest = store.Dated(s, func() time.Time { return time.Time{} }), func() time.Time { return latest }
	_, err := chores.New(host).Pack(t.Context(), archive.PackBytes, archive.PackBytes)
	s.must(err)
	pack, err := store.Decode(store.Do(t.Context(), s, store.Request{Op: store.Get, Key: format.PackID{}.Key()}), format.DecodePack)
	if s.must(err); pack.Stamp < latest.UnixMilli() {
		t.Errorf("its stamp is %v", time.UnixMilli(pack.Stamp))
	}
}

// keptForAnHour is a catalog whose topics have that retention.
type keptForAnHour struct{ catalogOf }

func (keptForAnHour) Retention(format.TopicID) archive.Retention {
	return archive.Retention{Millis: time.Hour.Milliseconds(), Bytes: -1}
}

func TestEventsExpireByTheEarliestTimeThatItMayBe(t *testing.T) {
	s := newStage(t)
	owner, earliest := s.found().tenant(), s.Time()
	owner.pack(0)
	host := owner.host(nil)
	host.Topics, host.Earliest = keptForAnHour{}, func() time.Time { return earliest }
	host.Index.Client = store.Dated(s, func() time.Time { return s.Time().Add(5 * time.Hour) })
	for start := range int64(2) {
		_, err := chores.New(host).Expire(t.Context())
		if s.must(err); owner.State().Partition(payments).Start != start {
			t.Errorf("the partition starts at %d, not %d", owner.State().Partition(payments).Start, start)
		}
		earliest = earliest.Add(2 * time.Hour)
	}
}

func TestKeysThatAreNotOursAmongTheCheckpointsStopNoTakeover(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.checkpoint()
	owner.commit(0)
	prefix := format.CheckpointsPrefix(0)
	for _, key := range []string{prefix, prefix + ".DS_Store", prefix + "1/2", format.CheckpointKey(0, format.Position{Epoch: 1}) + ".bak"} {
		s.must(s.bucket.Put(t.Context(), key, nil))
	}
	s.wantEnd(s.successor(), 1)
}

// commitAndLose commits so many events, each in a segment, and deletes the first few of those.
func (a *actor) commitAndLose(events, lost int32) {
	var keys []string
	for sequence := range events {
		keys = append(keys, format.SlotKey(0, a.State().Next))
		a.commit(sequence)
	}
	a.stage.must(a.stage.bucket.Delete(a.stage.Context(), keys[:lost]))
}

// wantNoTakeover tries twice, since the first try leaves seals.
func (s *stage) wantNoTakeover(f *fold.Follower) {
	s.Helper()
	for range 2 {
		if state, err := s.tryTakeOver(f); !errors.Is(err, format.ErrDamaged) {
			s.Fatalf("the takeover gave %v, and a state: %v", err, state != nil)
		}
	}
}

func TestALaneIsNotTakenOverAtAGapThatALaterSegmentVouchesFor(t *testing.T) {
	for _, lost := range []int32{6, 40, 400} {
		s := newStage(t)
		owner, paused := s.found(), fold.NewFollower(s, 0)
		s.must(paused.Offer(owner.heads[0]))
		for range 2 { // it has then watched the chain end
			_, err := paused.CatchUp(t.Context())
			s.must(err)
		}
		owner.commitAndLose(lost+1, lost)
		s.wantNoTakeover(paused)
		s.wantNoTakeover(fold.NewFollower(s, 0))
	}
}

func TestALaneIsNotTakenOverShortOfWhatTheNodeHasServed(t *testing.T) {
	s := newStage(t)
	owner, follower := s.found(), fold.NewFollower(s, 0)
	owner.commitAndLose(1, 1)
	follower.Witness(owner.State().Next)
	s.wantNoTakeover(follower)
}

func TestAReceiptShowsTheLossOfTheLastSegmentBeforeAStop(t *testing.T) {
	for lost := range int32(2) {
		s := newStage(t)
		owner := s.found()
		owner.commitAndLose(1, lost)
		owner.HandOver()
		owner.flush()
		if owner.end == nil || !store.Do(t.Context(), s, owner.State().Receipt()).Won {
			t.Fatal("there is no receipt")
		}
		if lost > 0 {
			s.wantNoTakeover(fold.NewFollower(s, 0))
		} else {
			s.wantEnd(s.successor(), 1)
		}
	}
}

func TestALaneThatHasOnlyItsPacksLeftDoesNotStartAfresh(t *testing.T) {
	for _, prefixes := range [][]string{{format.SlotsPrefix(0)}, {format.SlotsPrefix(0), format.OpensPrefix(0)}} {
		s := newStage(t)
		owner := s.found().tenant()
		owner.pack(0)
		for _, prefix := range prefixes {
			objects, _ := store.Do(t.Context(), s, store.Request{Op: store.List, Key: prefix, Limit: store.MaxListKeys}).Listing()
			for _, object := range objects {
				s.must(s.bucket.Delete(t.Context(), []string{object.Key}))
			}
		}
		follower := fold.NewFollower(s, 0)
		s.wantNoTakeover(follower)
		owner.checkpoint() // as if it were put back
		s.wantEnd(s.takeOver(follower), 1)
	}
}

func TestAReaderLeapsFromTheOlderCheckpointIfTheNewestIsNotServed(t *testing.T) {
	s, gaveUp := newStage(t), false
	owner := s.found()
	for sequence := range int32(2) {
		owner.commit(sequence)
		owner.checkpoint()
	}
	follower := fold.NewFollower(&unserving{s, format.CheckpointKey(0, owner.State().Next), func() { gaveUp = true }}, 0)
	owner.commit(2)
	_, err := follower.Leap(t.Context())
	if s.must(err); !gaveUp || follower.State().Next != owner.State().Next {
		t.Errorf("it reached %v of %v; it gave the newest up: %v", follower.State().Next, owner.State().Next, gaveUp)
	}
}

// An unlisting store gives up the listings of slots.
type unlisting struct{ *stage }

func (u unlisting) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Op == store.List && r.Key == format.SlotsPrefix(0) && r.Impatient {
		return decided{Err: store.ErrGivenUp}
	}
	return u.stage.Start(ctx, r)
}

func TestATakeoverThatCannotListTheSlotsReadsThem(t *testing.T) {
	for _, lost := range []int32{0, 100} {
		s := newStage(t)
		s.found().commitAndLose(101, lost)
		if follower := fold.NewFollower(unlisting{s}, 0); lost > 0 {
			s.wantNoTakeover(follower)
		} else {
			s.wantEnd(s.takeOver(follower), 101)
		}
	}
}

// asking returns a new follower whose peers give that answer.
func (s *stage) asking(seen func() format.Position) *fold.Follower {
	f := fold.NewFollower(s, 0)
	f.AskPeers = func(bool) func() format.Position { return seen }
	return f
}

// loseWhatIsServed has the store lose the lane's last segment, once a node has read it.
func (s *stage) loseWhatIsServed() (other *fold.Follower, restore func()) {
	owner, other := s.found(), fold.NewFollower(s, 0)
	last := format.SlotKey(0, owner.State().Next)
	owner.commit(0)
	segment, _ := store.Do(s.Context(), s, store.Request{Op: store.Get, Key: last}).Bytes()
	_, err := other.CatchUp(s.Context())
	s.must(errors.Join(err, s.bucket.Delete(s.Context(), []string{last})))
	return other, func() { s.must(s.bucket.Put(s.Context(), last, [][]byte{segment})) }
}

func TestALaneIsNotTakenOverShortOfWhatAnotherNodeHasServed(t *testing.T) {
	s := newStage(t)
	other, restore := s.loseWhatIsServed()
	follower := s.asking(other.Seen)
	s.wantNoTakeover(follower)
	restore()
	s.wantEnd(s.takeOver(follower), 1)
}

func TestALaneIsNotTakenOverShortOfWhatANodeHasServedWhileTheSealWasOnItsWay(t *testing.T) {
	s := newStage(t)
	owner, follower := s.found(), fold.NewFollower(s, 0)
	follower.AskPeers = func(bool) func() format.Position {
		seen := owner.State().Next
		return func() format.Position { return seen }
	}
	s.before = func(r store.Request) {
		if r.Op == store.Claim {
			s.before = nil
			owner.commitAndLose(1, 1)
		}
	}
	s.wantNoTakeover(follower)
}

func TestALaneIsNotTakenOverShortOfWhatASilentNodeHasServed(t *testing.T) {
	s := newStage(t)
	other, _ := s.loseWhatIsServed()
	if state, err := s.tryTakeOver(s.asking(func() format.Position { return chain.Nowhere })); err == nil && state.Partition(payments).End < other.State().Partition(payments).End {
		known.Shows(t, "lost-last-segment", "the new owner's partition ends at %d", state.Partition(payments).End)
	} else if err != nil && !errors.Is(err, format.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestAnEpochThatAnotherNodeHasSeenIsNotOpenedAgain(t *testing.T) {
	s := newStage(t)
	s.found()
	second := s.successor()
	seen := func() format.Position { return second.State().Next }
	lost := []string{format.OpenKey(0, seen().Epoch)}
	second.commit(0)
	for slot := range seen().Slot {
		lost = append(lost, format.SlotKey(0, format.Position{Epoch: seen().Epoch, Slot: slot}))
	}
	s.must(s.bucket.Delete(t.Context(), lost))
	s.wantNoTakeover(s.asking(seen))
}

func TestAPeerThatHasSeenALaterEpochOfASoundLaneStopsNoTakeover(t *testing.T) {
	s := newStage(t)
	s.found()
	var second *actor
	follower := s.asking(func() format.Position { return second.State().Next })
	_, err := follower.CatchUp(t.Context())
	s.must(err)
	second = s.successor()
	second.commit(0)
	if _, err := s.tryTakeOver(follower); !errors.Is(err, chain.ErrOvertaken) || errors.Is(err, format.ErrDamaged) {
		t.Fatalf("the takeover gave %v", err)
	}
	_, err = follower.CatchUp(t.Context())
	s.must(err)
	s.wantEnd(s.takeOver(follower), 1)
}

func TestNoTakeoverFindsDamageInALaneThatOnlyMovesOnMeanwhile(t *testing.T) {
	for name, moveOn := range map[string]func(*stage, *actor){
		"its segments are collected": func(s *stage, owner *actor) {
			for sequence := range int32(40) {
				owner.commit(1 + sequence)
			}
			owner.checkpoint()
			for slot := range owner.State().Next.Slot {
				s.must(s.bucket.Delete(t.Context(), []string{format.SlotKey(0, format.Position{Slot: slot})}))
			}
		},
		"its owner stops": func(_ *stage, owner *actor) {
			owner.HandOver()
			if owner.flush(); owner.end.Seal != nil {
				owner.land(chain.Request{Request: owner.State().Receipt()})
			}
		},
		"puts land past an empty slot": func(_ *stage, owner *actor) {
			for sequence := range int32(DefaultLimits.Window) {
				owner.event(1 + sequence)
				if put := owner.tick(); sequence > 0 {
					owner.land(put)
				}
			}
		},
	} {
		for requests, reached := 0, true; reached; requests++ {
			s := newStage(t)
			owner, follower, left := s.found(), fold.NewFollower(s, 0), requests
			owner.commit(0)
			follower.AskPeers = func(bool) func() format.Position {
				return func() format.Position { return owner.State().Next }
			}
			reached, s.before = false, func(store.Request) {
				if left--; left < 0 {
					reached, s.before = true, nil
					moveOn(s, owner)
					follower.Witness(owner.State().Next)
				}
			}
			state, err := s.tryTakeOver(follower)
			if errors.Is(err, chain.ErrOvertaken) {
				state, err = s.tryTakeOver(follower)
			}
			if err != nil || state.Partition(payments).End < owner.State().Partition(payments).End {
				t.Fatalf("%s after %d requests: %v", name, requests, err)
			}
		}
	}
}

func TestARivalThatOvertakesAtAnyStepIsNotTakenForDamage(t *testing.T) {
	for _, collects := range []bool{false, true} {
		for steps, reached := 0, true; reached; steps++ {
			s := newStage(t)
			last, follower, left := s.found(), fold.NewFollower(s, 0), steps
			last.commit(0)
			_, err := follower.CatchUp(t.Context())
			s.must(err)
			step := func(store.Request) {
				if left--; left >= 0 || reached {
					return
				}
				reached, s.before = true, nil
				last = s.successor()
				if last.commit(1); collects {
					last.checkpoint()
					for slot := range format.Slot(32) {
						s.must(s.bucket.Delete(t.Context(), []string{format.SlotKey(0, format.Position{Slot: slot})}))
					}
				}
			}
			follower.AskPeers = func(bool) func() format.Position {
				step(store.Request{})
				return func() format.Position { step(store.Request{}); return last.State().Next }
			}
			reached, s.before = false, step
			state, err := s.tryTakeOver(follower)
			if errors.Is(err, chain.ErrOvertaken) && !errors.Is(err, format.ErrDamaged) {
				state, err = s.tryTakeOver(follower)
			}
			if err != nil || state.Partition(payments).End != last.State().Partition(payments).End {
				t.Fatalf("collects=%v, after %d steps: %v", collects, steps, err)
			}
		}
	}
}
