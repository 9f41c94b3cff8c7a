package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/store"
)

func (r *rig) compacted(settings ...string) *table {
	return r.table(r.topic(1, slices.Concat(soon, settings)...)[0])
}

func (t *table) configure(name, value string) catalog.Plan {
	return catalog.Configure(t.p.Topic, func(s map[string]string) { s[name] = value })
}

func (t *table) churn(o *owner, batches, keys int) {
	for range batches {
		t.put(o, t.changes(100, keys)...)
	}
}

// atRequest runs an action when an owner is about to make the nth request of a kind for a pack, which waits for it.
func (o *owner) atRequest(op store.Op, nth int, action func()) {
	o.link.set(func() {
		o.link.freezes = func(asked store.Op, key string) bool {
			if asked == op && strings.HasPrefix(key, "packs/") {
				nth--
			}
			return nth == 0
		}
	})
	for began := time.Now(); !o.link.isFrozen(); time.Sleep(latency) {
		if time.Since(began) > 10*time.Minute {
			o.rig.Fatal("the owner never got so far")
		}
	}
	action()
}

func TestCleaningLeavesEachKeysLastEvent(t *testing.T) {
	t.Parallel()
	for codec := range batch.Zstd { // whose pooled decoders cannot pass from one virtual time to the next
		run(t, func(r *rig) {
			tb, o := r.compacted("delete.retention.ms", "5000"), r.takeOver()
			tb.codec = codec
			for range 4 {
				tb.churn(o, 20, 1500) // more keys than the map holds
				tb.restore(o)
				o.Abandon()
				o = r.takeOver()
			}
			time.Sleep(2 * settled)
			tb.wantOnlyValues(o)
			if r.wantTidy(); o.start(tb.p) != 0 || o.lookup(tb.p, lane.Latest, 0).Offset != 8000 {
				r.Fatal("cleaning has moved the start or the end")
			}
			if size := o.lookup(tb.p, lane.Size, 0).Bytes; size > r.packBytes() || size < r.packBytes()*9/10 || size > 120_000 {
				r.Fatalf("the partition is said to have %d bytes, and its packs have %d", size, r.packBytes())
			}
		})
	}
}

func TestAnEventIsSafeForAMinuteAndForTheTopicsLag(t *testing.T) {
	for lag, safe := range map[string]time.Duration{"0": time.Minute, "600000": 10 * time.Minute} {
		run(t, func(r *rig) {
			tb, o := r.table(r.topic(1, "cleanup.policy", "compact", "min.compaction.lag.ms", lag)[0]), r.takeOver()
			for range 3 {
				tb.put(o, kmsg.Record{Key: []byte("k"), Value: make([]byte, 500_000)})
			}
			time.Sleep(safe - time.Second)
			if len(tb.restore(o)) != 3 {
				r.Fatal("cleaned early")
			}
			time.Sleep(settled)
			tb.wantOnlyValues(o)
		})
	}
}

func TestAPassWaitsForTheRatioOrADay(t *testing.T) {
	t.Parallel()
	run(t, func(r *rig) {
		tb, o := r.table(r.topic(1, "cleanup.policy", "compact", "retention.ms", "10000", "retention.bytes", "0")[0]), r.takeOver()
		large := func(key int) kmsg.Record { return kmsg.Record{Key: fmt.Append(nil, key), Value: make([]byte, 400_000)} }
		for key := range 10 {
			tb.put(o, large(key))
		}
		time.Sleep(5 * time.Minute)
		cleanTo := tb.root(o).CleanTo()
		for key := range 3 {
			tb.put(o, large(key))
		}
		if time.Sleep(23 * time.Hour); cleanTo < 8 || tb.root(o).CleanTo() != cleanTo {
			r.Fatalf("cleaned up to %d, and then to %d", cleanTo, tb.root(o).CleanTo())
		}
		o.link.set(func() { o.link.requests = nil })
		time.Sleep(2 * time.Hour)
		if tb.wantOnlyValues(o); o.link.count(store.Put, "packs/") > 5 {
			r.Fatal("packs that lost nothing were written again")
		}
	})
}

// A reader has the old value, and then takes nearly the whole of delete.retention.ms to get to the tombstone. That was
// appended long before, and the owner is paused just as it is about to put the tombstone in the base.
func TestATombstoneStaysForItsRetentionAfterItEntersTheBase(t *testing.T) {
	t.Parallel()
	run(t, func(r *rig) {
		tb, o := r.compacted("delete.retention.ms", "600000", "cleanup.policy", "delete"), r.takeOver()
		tb.put(o, tb.value(1))
		tb.put(o, tb.value(2), tombstone(1), tb.value(3))
		time.Sleep(11 * time.Minute)
		records, next := tb.fetch(o, 1, 0, 1)
		r.change(tb.configure("cleanup.policy", "compact"))
		o.atRequest(store.Put, 2, func() {
			time.Sleep(11 * time.Minute)
			o.link.thaw()
		})
		for key := range 59 {
			tb.put(o, tb.value(100+key))
			time.Sleep(10 * time.Second)
		}
		tb.wantState(o, append(tb.offsetsOf(records), tb.read(o, 1, next)...))
		time.Sleep(time.Minute)
		tb.wantOnlyValues(o)
	})
}

func TestTombstonesGoAlthoughEveryPassBringsNewOnes(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted("delete.retention.ms", "300000"), r.takeOver()
		for key := range 200 {
			tb.put(o, tombstone(key))
			time.Sleep(6 * time.Second)
		}
		if left := tb.restore(o); len(left) < 49 || len(left) > 70 || len(tb.root(o).Base.Notes) > 16 {
			r.Fatalf("%d tombstones are left, under the notes %v", len(left), tb.root(o).Base.Notes)
		}
		time.Sleep(10 * time.Minute)
		tb.wantOnlyValues(o) // and a reader gets to the end of a partition that has no events
		r.wantTidy()
	})
}

func TestEventsFromBeforeThePolicyAreKeptIfTheyHaveNoKey(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted("cleanup.policy", "delete", "delete.retention.ms", "0"), r.takeOver()
		empty := kmsg.Record{Key: []byte{}, Value: []byte{}}
		tb.put(o, kmsg.Record{Value: []byte("a")}, kmsg.Record{}, empty, tb.value(1), empty, tb.value(1))
		r.change(tb.configure("cleanup.policy", "compact"))
		time.Sleep(settled)
		r.change(tb.configure("cleanup.policy", "delete"))
		time.Sleep(settled)
		if left := tb.restore(o); !slices.Equal(left, []int64{0, 1, 4, 5}) {
			r.Fatalf("offsets %v are left", left)
		}
		r.wantTidy()
	})
}

func TestCleaningFollowsTheNewestPolicyEvenIfTheOwnerHasNotHeardOfIt(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted(), r.takeOver()
		r.must(r.catalog.Change(r.Context(), tb.configure("cleanup.policy", "delete")))
		tb.put(o, tb.value(1), tb.value(1))
		if time.Sleep(settled); len(tb.restore(o)) != 2 {
			r.Fatal("a topic was cleaned after it had stopped being compacted")
		}
	})
}

func TestWithBothPoliciesOldKeysExpireAlthoughTheBaseIsWrittenAgainAndAgain(t *testing.T) {
	t.Parallel()
	run(t, func(r *rig) {
		tb, o := r.compacted("cleanup.policy", "compact,delete", "retention.ms", "600000"), r.takeOver()
		var appended []time.Time
		for key := range 300 {
			appended = append(appended, time.Now(), time.Now())
			tb.put(o, tb.value(-1), tb.value(key))
			time.Sleep(5 * time.Second)
			if start := o.start(tb.p); start > 0 && time.Since(appended[start-1]) < 10*time.Minute {
				r.Fatalf("offset %d went early", start-1)
			} else if time.Since(appended[start]) > 11*time.Minute {
				r.Fatalf("offset %d is still there", start)
			}
		}
		cleanBy := time.Now().Add(time.Minute)
		time.Sleep(40 * time.Second)
		// Keys are still expiring. Read just after the start has moved, since a read that it overtakes is rightly out of range.
		for start := o.start(tb.p); o.start(tb.p) == start; time.Sleep(latency) {
			if time.Now().After(cleanBy) {
				r.Fatalf("offset %d is still there", start)
			}
		}
		tb.wantOnlyValues(o)
		if time.Sleep(11 * time.Minute); r.packBytes() > 0 {
			r.Fatalf("%q are left", r.keys("packs/"))
		}
		tb.put(o, tb.value(1), tb.value(1))
		time.Sleep(settled)
		tb.wantOnlyValues(o)
		r.wantTidy()
	})
}

func TestRetentionBytesCountWhatCleaningHasLeft(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted("cleanup.policy", "compact,delete"), r.takeOver()
		tb.churn(o, 30, 1000)
		time.Sleep(settled)
		r.change(tb.configure("retention.bytes", "30000"))
		time.Sleep(settled)
		if tb.restore(o); r.packBytes() < 30_000 || r.packBytes() > 42_000 {
			r.Fatalf("%d bytes are left", r.packBytes())
		}
	})
}

// wantSeeks compares lookups by time with the events that a reader is given.
func (t *table) wantSeeks(o *owner) {
	t.Helper()
	offsets, greatest := t.restore(o), int64(math.MinInt64)
	first := func(timestamp int64) int64 {
		if i := slices.IndexFunc(offsets, func(offset int64) bool { return t.events[offset].timestamp >= timestamp }); i >= 0 {
			return offsets[i]
		}
		return -1
	}
	var timestamps []int64
	for _, offset := range offsets {
		greatest = max(greatest, t.events[offset].timestamp)
	}
	for _, e := range t.events {
		timestamps = append(timestamps, e.timestamp)
	}
	slices.Sort(timestamps)
	for _, timestamp := range append(timestamps[len(timestamps)-20:], 0) {
		if got := o.lookup(t.p, lane.AtTime, timestamp).Offset; got != first(timestamp) {
			t.Fatalf("the first event from %d on is said to be at offset %d, and is at %d", timestamp, got, first(timestamp))
		}
	}
	if got := o.lookup(t.p, lane.NewestTime, 0).Offset; got != first(greatest) {
		t.Fatalf("the newest event is said to be at offset %d, and is at %d", got, first(greatest))
	}
}

// The first owner is paused at one step of its passes after another, as in TestAZombieAtAnyStepLosesNothingAndLeaksNothing.
// Its successor looks at the base as it was left, and then cleans so far that every tombstone goes.
func TestAZombieAtAnyStepOfAPassLosesNoValueAndBringsBackNoKey(t *testing.T) {
	t.Parallel()
	for step, reached := 0, true; reached && !t.Failed(); step += *stride {
		run(t, func(r *rig) { reached = cleaningZombieAt(r, step) })
		if !reached || t.Failed() {
			t.Log("last step:", step)
		}
	}
}

func cleaningZombieAt(r *rig, step int) (reached bool) {
	tb, zombie := r.compacted("delete.retention.ms", "0"), r.takeOver()
	tb.put(zombie, tb.values(0, 500)...)
	time.Sleep(30 * time.Second)
	r.change(tb.configure("cleanup.policy", "delete"))
	tb.churn(zombie, 5, 700)
	tb.putAs(zombie, 7, tb.changes(100, 700)...)
	tb.churn(zombie, 5, 700)
	tb.end(zombie, 7, part.Abort)
	r.change(tb.configure("cleanup.policy", "compact"))
	zombie.link.set(func() {
		zombie.link.freezes = func(op store.Op, key string) bool {
			if op != store.Get {
				step--
			}
			return step < 0
		}
	})
	time.Sleep(30 * time.Second)
	reached = zombie.link.isFrozen()
	zombie.link.freeze()

	r.must(r.catalog.Change(r.Context(), tb.configure("cleanup.policy", "delete")))
	successor := r.takeOver()
	tb.restore(successor)
	r.change(tb.configure("cleanup.policy", "compact"))
	tb.churn(successor, 1, 700)
	for range 10 {
		time.Sleep(2 * time.Second)
		tb.restore(successor)
	}
	time.Sleep(settled)
	r.wantTidy()

	zombie.link.thaw()
	time.Sleep(3 * time.Minute)
	r.wantTidy()
	successor.Abandon()
	tb.wantOnlyValues(r.takeOver())
	return reached
}

func TestSeeksByTimeFindOnlySurvivorsWhereverAPassHasStopped(t *testing.T) {
	for puts := 2; puts < 24; puts += 2 {
		run(t, func(r *rig) {
			tb, o := r.compacted(), r.takeOver()
			tb.put(o, tb.values(0, 400)...)
			time.Sleep(30 * time.Second)
			tb.put(o, tb.changes(3000, 900)...)
			o.atRequest(store.Put, puts, o.Abandon)
			r.must(r.catalog.Change(r.Context(), tb.configure("cleanup.policy", "delete")))
			tb.wantSeeks(r.takeOver())
		})
	}
}

func TestOnlyACommittedEventSupersedesAndAnOpenTransactionStopsCleaning(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted("delete.retention.ms", "0"), r.takeOver()
		tb.put(o, tb.values(0, 4)...)
		tb.putAs(o, 7, tb.value(0), tombstone(1))
		tb.putAs(o, 8, tb.value(2))
		tb.put(o, tb.value(3))
		if time.Sleep(settled); tb.root(o).CleanTo() != 4 {
			r.Fatalf("cleaned up to %d", tb.root(o).CleanTo())
		}
		tb.end(o, 7, part.Abort)
		time.Sleep(settled) // so that the marker is beyond the range that has its events
		tb.restore(o)
		tb.end(o, 8, part.Commit)
		tb.putAs(o, 7, tb.value(4))
		tb.end(o, 7, part.Commit)
		time.Sleep(settled)
		if left := tb.restore(o); !slices.Equal(left, []int64{0, 1, 6, 7, 10}) || tb.root(o).CleanTo() != 12 {
			r.Fatalf("offsets %v are left", left)
		}
		r.wantTidy()
	})
}

// There are more aborts than a partition's state keeps, so the only record of the first is in a pack that a pass drops.
func TestReadersThatAreAheadOfAPassAreGivenNoAbortedEventAndMissNoCommittedOne(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted("cleanup.policy", "delete"), r.takeOver()
		for i := range 200 {
			tb.putAs(o, 7, tb.changes(20, 500)...)
			tb.end(o, 7, []part.Kind{part.Abort, part.Commit}[i%2])
		}
		time.Sleep(settled)
		o.Abandon()
		o = r.takeOver()
		type reader struct {
			next    int64
			offsets []int64
		}
		readers, end := make([]reader, 8), o.lookup(tb.p, lane.Latest, 0).Offset
		for round := 0; readers[0].next < end; round++ {
			if round == 10 {
				r.change(tb.configure("cleanup.policy", "compact"))
			}
			for i := range readers {
				for range i + 1 {
					if reader := &readers[i]; reader.next < end && round%2 == i%2 {
						records, next := tb.fetch(o, uint64(i), reader.next, 1)
						reader.next, reader.offsets = next, append(reader.offsets, tb.offsetsOf(records)...)
					}
				}
			}
			time.Sleep(200 * time.Millisecond)
		}
		for i, reader := range readers {
			tb.wantState(o, append(reader.offsets, tb.read(o, uint64(i), reader.next)...))
		}
	})
}

func TestAPassCleansUpToAPackThatCannotBeRead(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted("cleanup.policy", "delete"), r.takeOver()
		for range 3 {
			tb.put(o, tb.value(1), tb.value(1), tb.value(2))
			time.Sleep(settled)
		}
		key := tb.root(o).Refs[1].Pack.Key()
		object, err := r.bucket.Get(r.Context(), key, store.Range{})
		r.must(err)
		r.must(r.bucket.Delete(r.Context(), []string{key}))
		r.change(tb.configure("cleanup.policy", "compact"))
		if time.Sleep(settled); tb.root(o).CleanTo() != 3 {
			r.Fatalf("cleaned up to %d", tb.root(o).CleanTo())
		}
		r.must(r.bucket.Put(r.Context(), key, [][]byte{object}))
		time.Sleep(settled)
		tb.wantOnlyValues(o)
	})
}

func TestVerifyNamesAMissingPackOfABase(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted(), r.takeOver()
		tb.churn(o, 10, 400)
		time.Sleep(settled)
		ref := tb.root(o).Base.Refs[1]
		r.must(r.bucket.Delete(r.Context(), []string{ref.Pack.Key()}))
		if problems := r.verify().Problems; len(problems) != 1 || problems[0].Key != ref.Pack.Key() || problems[0].Lost[0].First != ref.Base || problems[0].Lost[0].Last != ref.End-1 {
			r.Fatalf("%+v", problems)
		}
	})
}

func TestVerifyRejectsABaseInATopicThatWasNeverCompacted(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted(), r.takeOver()
		tb.put(o, tb.value(1), tb.value(1))
		time.Sleep(settled)
		object, err := r.bucket.Get(r.Context(), format.CatalogKey(0), store.Range{})
		r.must(err)
		slot, err := format.DecodeCatalogSlot(object)
		r.must(err)
		clear(slot.Changes[len(slot.Changes)-1].Overrides)
		r.must(r.bucket.Put(r.Context(), format.CatalogKey(0), [][]byte{slot.Encode()}))
		r.must(r.bucket.Put(r.Context(), format.CatalogCopyKey(0), [][]byte{slot.Encode()}))
		if problems := r.verify().Problems; len(problems) != 1 || !strings.Contains(problems[0].Reason, "never compacted") {
			r.Fatalf("%+v", problems)
		}
	})
}

func TestALaneKeepsADepartedPartitionsBaseForAsLongAsItIsNeededAndNoLonger(t *testing.T) {
	run(t, func(r *rig) {
		tb := r.compacted("delete.retention.ms", "0")
		lanes := []*owner{r.takeOver(), r.takeOverLane(1, nil), r.takeOverLane(2, nil)}
		o := lanes[0]
		for step, next := range []int{1, 2, 0, 1, 0, 2} {
			tb.put(o, tb.values(200*step, 200*step+200)...) // which later passes mostly keep
			tb.put(o, tb.changes(5, 200*step+200)...)
			time.Sleep(time.Duration(step%3) * 20 * time.Second)
			r.move(o, lanes[next], tb.p)
			o = lanes[next]
			time.Sleep(time.Duration(step%2) * settled)
			tb.restore(o)
		}
		time.Sleep(3 * settled)
		if r.wantSound(); len(r.keys("packs/")) != len(tb.root(o).Base.Refs) {
			r.Fatalf("%q are left for a base of %d", r.keys("packs/"), len(tb.root(o).Base.Refs))
		}
		tb.put(o, tb.values(0, 1200)...)
		time.Sleep(3 * settled)
		if tb.wantOnlyValues(o); len(r.keys("packs/")) != len(r.keys(format.PacksPrefix(o.ID))) {
			r.Fatalf("%q are left", r.keys("packs/"))
		}
	})
}

func TestAQuietPartitionThatHasMovedDoesNotKeepPacksThatRetentionHasThinnedOut(t *testing.T) {
	t.Parallel()
	for name, rounds := range map[string]int{"in its root": 100, "below a page": 1500} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				partitions := r.topic(4, "retention.ms", "-1")
				first, second, third := r.takeOver(), r.takeOverLane(1, nil), r.takeOverLane(2, nil)
				busy, stays, moves, movesTwice := partitions[0], partitions[1], partitions[2], partitions[3]
				r.change(catalog.Configure(busy.Topic, func(s map[string]string) { s["retention.ms"] = "10000000" })) // too short for merging much
				first.place()
				for range rounds {
					answers := []<-chan error{first.send(busy, 50_000), first.send(stays, 10), first.send(moves, 10), first.send(movesTwice, 10)}
					for _, answer := range answers {
						r.must(<-answer)
					}
					time.Sleep(time.Duration(rounds) * 2 * time.Millisecond)
				}
				r.change(catalog.Configure(busy.Topic, func(s map[string]string) { maps.Copy(s, map[string]string{"retention.ms": "-1"}) }))
				r.move(first, second, moves, movesTwice)
				r.move(second, third, movesTwice)
				first.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: busy, Before: lane.AllEvents}})
				time.Sleep(3 * time.Hour)
				if r.wantSound(); r.packBytes() > int64(rounds)*3000 {
					r.Fatalf("%d bytes are left of %d", r.packBytes(), rounds*50_000)
				}
				first.wantAll(stays)
				second.wantAll(moves)
				third.wantAll(movesTwice)
			})
		})
	}
}

// A sweep takes a pack for an orphan once a later one has been announced.
func TestNoPackOvertakesOneOfABase(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted(), r.takeOver()
		slow := format.PackID{Number: 1}.Key()
		o.link.set(func() {
			o.link.delay = func(op store.Op, key string) time.Duration {
				if op == store.Put && key == slow {
					return 8 * time.Second
				}
				return 0
			}
		})
		tb.put(o, tb.value(1), tb.value(1))
		for o.link.count(store.Put, slow) == 0 {
			time.Sleep(latency)
		}
		tb.put(o, tb.value(2))
		if time.Sleep(7 * time.Second); len(r.keys("packs/")) != 1 {
			r.Fatalf("there are %q", r.keys("packs/"))
		}
		time.Sleep(settled)
		tb.wantOnlyValues(o)
	})
}

// A node makes one pass at a time, and its other partitions wait.
func TestALongLogOfFewKeysTakesSeveralPasses(t *testing.T) {
	run(t, func(r *rig) {
		const events, mostInAPass = 48, 16
		tb, o := r.table(r.topic(1, "cleanup.policy", "compact", "min.compaction.lag.ms", "600000", "max.compaction.lag.ms", "600000")[0]), r.takeOver()
		for range events {
			tb.put(o, kmsg.Record{Key: []byte("k"), Value: make([]byte, archive.RoomOf(passBytes).ReadBytes)})
		}
		for cleanTo, began := int64(0), time.Now(); cleanTo < events; time.Sleep(latency) {
			next := tb.root(o).CleanTo()
			if next > cleanTo+mostInAPass || time.Since(began) > time.Hour {
				r.Fatalf("after %v the base went from offset %d to %d", time.Since(began), cleanTo, next)
			}
			cleanTo = next
		}
		tb.wantOnlyValues(o)
	})
}

// The map has room for less than half of the tombstones.
func TestATombstoneNeverEntersTheBaseAheadOfTheValueThatItDeletes(t *testing.T) {
	run(t, func(r *rig) {
		tb, o := r.compacted("delete.retention.ms", "0"), r.takeOver()
		tb.put(o, tb.values(0, 1500)...)
		time.Sleep(settled)
		var tombstones []kmsg.Record
		for key := 1400; key >= 100; key-- {
			tombstones = append(tombstones, tombstone(key))
		}
		tb.put(o, tombstones...)
		time.Sleep(settled)
		tb.wantOnlyValues(o)
	})
}
