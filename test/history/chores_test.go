package history

import (
	"errors"
	"flag"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
)

func TestAQuietLaneIsPackedAndItsSegmentsCollected(t *testing.T) {
	run(t, func(r *rig) {
		partitions, o := r.topic(3), r.takeOver()
		for i := range 600 {
			o.append(partitions[i%3], 100)
			time.Sleep(time.Second)
		}
		time.Sleep(settled)
		r.wantTidy()
		if packs := r.keys("packs/"); len(packs) > 10 {
			r.Fatalf("ten minutes left %q", packs)
		}
		o.Abandon()
		successor := r.takeOver()
		listings := func() int {
			return successor.link.count(store.List, "packs/") + successor.link.count(store.List, "segments/")
		}
		if n := listings(); n != 2 || successor.link.count(store.List, "packs/") > 0 {
			r.Fatalf("%d listings to take over, which needs one before its seal and one after, and none of packs", n)
		}
		successor.wantAll(partitions...)
		if n := listings() - 2; n > 0 {
			r.Fatalf("%d listings to serve a reader", n)
		}
	})
}

func TestAnIdleLaneWritesNothingAndListsAFewTimesAnHour(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1)[0], r.takeOver()
		o.append(p, 100)
		time.Sleep(2 * time.Hour)
		o.link.set(func() { o.link.requests = nil })
		time.Sleep(time.Hour)
		if writes, lists := o.link.count(store.Put, "")+o.link.count(store.Claim, ""), o.link.count(store.List, ""); writes > 0 || lists > 4 {
			r.Fatalf("%d puts and %d listings", writes, lists)
		}
	})
}

func TestTenSecondsOfRetentionTakeEffectWithinAMinuteAndNoOffsetIsReused(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1, "retention.ms", "10000")[0], r.takeOver()
		var appended []time.Time
		for began := time.Now(); time.Since(began) < 3*time.Minute; time.Sleep(700 * time.Millisecond) {
			if time.Since(began) < 2*time.Minute {
				appended = append(appended, time.Now())
				o.append(p, 100, 0) // a timestamp from 1970
			}
			start := o.start(p)
			if start > 0 && time.Since(appended[start-1]) < 10*time.Second {
				r.Fatalf("offset %d went early", start-1)
			} else if start < int64(len(appended)) && time.Since(appended[start]) > time.Minute {
				r.Fatalf("offset %d is still there", start)
			}
		}
		if _, err := o.fetch(p, 0, 1); !errors.Is(err, lane.ErrOutOfRange) || len(r.keys("packs/")) > 0 {
			r.Fatalf("reading offset 0 gave %v, and %q are left", err, r.keys("packs/"))
		}
		o.Abandon()
		r.takeOver().append(p, 100) // which fails if its offset was acknowledged before
	})
}

func TestRetentionFollowsTheNewestSettingEvenIfTheOwnerHasNotHeardOfIt(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1, "retention.ms", "60000")[0], r.takeOver()
		o.append(p, 100)
		r.must(r.catalog.Change(r.Context(), catalog.Configure(p.Topic, func(s map[string]string) { s["retention.ms"] = "-1" })))
		time.Sleep(10 * time.Minute)
		o.wantAll(p)

		r.change(catalog.Configure(p.Topic, func(s map[string]string) { s["retention.bytes"] = "0" }))
		if time.Sleep(time.Minute); o.start(p) != 1 || len(r.keys("packs/")) > 0 {
			r.Fatalf("%q are left", r.keys("packs/"))
		}
	})
}

func TestOneDateInTheFutureExpiresNothing(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1)[0], r.takeOver()
		o.append(p, 100)
		for range 10 {
			time.Sleep(settled)
			o.link.set(func() { o.link.dateError = 365 * 24 * time.Hour })
		}
		o.wantAll(p)
	})
}

func TestADeletedTopicLeavesNothingBehind(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1)[0], r.takeOver()
		o.append(p, 100)
		time.Sleep(2 * time.Hour) // so that sweeps have become rare
		o.append(p, 100)
		r.change(catalog.Delete(p.Topic))
		time.Sleep(time.Minute)
		if r.wantTidy(); len(r.keys("packs/")) > 0 {
			r.Fatalf("%q are left", r.keys("packs/"))
		}
	})
}

func TestDeleteRecordsMovesTheStartForEveryKindOfQuestion(t *testing.T) {
	for name, wait := range map[string]time.Duration{"in segments": 0, "in packs": settled} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				p, o := r.topic(1)[0], r.takeOver()
				o.append(p, 10, 50, 10)
				o.append(p, 10, 90, 20, 40)
				time.Sleep(wait)
				o.append(p, 10, 30)
				deletions := []*lane.Deletion{{Partition: p, Before: 3}, {Partition: p, Before: 7}}
				if o.DeleteRecords(r.Context(), deletions); deletions[0].Start != 3 || deletions[0].Err != nil || deletions[1].Err != lane.ErrOutOfRange {
					r.Fatalf("got %+v and %+v", deletions[0], deletions[1])
				}
				o.Abandon()
				o = r.takeOver()
				got := []int64{
					o.start(p), o.lookup(p, lane.AtTime, 0).Offset, o.lookup(p, lane.AtTime, 25).Offset,
					o.lookup(p, lane.AtTime, 45).Offset, o.lookup(p, lane.NewestTime, 0).Offset,
				}
				if want := []int64{3, 3, 4, -1, 4}; !slices.Equal(got, want) {
					r.Fatalf("got %v, want %v", got, want)
				}
				o.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: p, Before: lane.AllEvents}})
				time.Sleep(settled)
				if r.wantTidy(); o.start(p) != 6 || len(r.keys("packs/")) > 0 {
					r.Fatalf("%q are left", r.keys("packs/"))
				}
			})
		})
	}
}

func TestALiveReaderAndThePackerReadNothingBack(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1, "retention.ms", "10000")[0], r.takeOver() // too short for merging
		time.Sleep(3 * time.Second)                                  // for the first sweep, which would read packs' heads
		before := o.link.count(store.Get, "")
		var offset int64
		for range 100 {
			o.append(p, tailBytes/50)
			o.append(p, tailBytes/50)
			var err error
			offset, err = o.fetch(p, offset, tailBytes)
			r.must(err)
		}
		if packs, gets := o.link.count(store.Put, "packs/"), o.link.count(store.Get, "")-before; packs < 8 || gets > 0 {
			r.Fatalf("%d packs, and %d gets", packs, gets)
		}
	})
}

func TestASlowReaderMovesFromSegmentsToPacksAndBackToMemory(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1)[0], r.takeOver()
		const inherited, later = 100, 300
		for range inherited {
			o.append(p, 1000)
		}
		o.Abandon()
		o = r.takeOver()
		go func() {
			for range later {
				o.send(p, tailBytes/100)
				time.Sleep(200 * time.Millisecond)
			}
		}()
		for offset, err := int64(0), error(nil); offset < inherited+later; r.must(err) {
			if offset, err = o.fetch(p, offset, 1); offset < inherited {
				time.Sleep(500 * time.Millisecond)
			}
		}
		if o.link.count(store.Get, "packs/") == 0 || o.link.count(store.Delete, "segments/") == 0 {
			r.Fatal("the reader never left memory")
		}
	})
}

func TestAppendsWaitInOrderWhilePackingIsBehind(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1)[0], r.takeOver()
		o.link.set(func() {
			o.link.delay = func(_ store.Op, key string) time.Duration {
				if strings.HasPrefix(key, "packs/") {
					return 10 * time.Second
				}
				return 0
			}
		})
		const valueBytes, waiting = tailBytes / 50, 5
		var answers []<-chan error
		for i := range 300 {
			if answers = append(answers, o.send(p, valueBytes, int64(i))); i >= waiting {
				r.must(<-answers[i-waiting])
			}
			if unpacked := o.tail.UnpackedBytes(); unpacked > tailBytes+2*(waiting+1)*valueBytes {
				r.Fatalf("%d bytes wait to be packed", unpacked)
			}
		}
		r.must(<-answers[len(answers)-1])
		o.link.set(func() { o.link.delay = nil })
		o.wantAll(p)
		for offset, b := range r.acked[p] {
			if b.MaxTimestamp() != offset {
				r.Fatalf("batch %d is at offset %d", b.MaxTimestamp(), offset)
			}
		}
	})
}

var stride = flag.Int("stride", 11, "pause the zombie only at every so many of its steps")

// The first owner is paused at one step after another: just before a request takes effect, or
// just after. It wakes when all that it knew has been packed, merged, expired and collected,
// and its requests land then. Until then it is the same as one that has crashed.
func TestAZombieAtAnyStepLosesNothingAndLeaksNothing(t *testing.T) {
	t.Parallel()
	for step, reached := 0, true; reached && !t.Failed(); step += *stride {
		run(t, func(r *rig) { reached = zombieAt(r, step) })
		if !reached || t.Failed() {
			t.Log("last step:", step)
		}
	}
}

func zombieAt(r *rig, step int) (reached bool) {
	kept, brief := r.topic(2), r.topic(1, "retention.ms", "10000")
	zombie := r.takeOver()
	zombie.link.set(func() {
		zombie.link.freezes = func(op store.Op, key string) bool {
			if op != store.Get { // which changes nothing, so a pause there is one before the next step
				step--
			}
			return step < 0
		}
	})
	// Enough for a merge, the expiry of several packs, and sweeps.
	for i := 0; i < 9 && !zombie.link.isFrozen(); i++ {
		zombie.send(kept[i%2], 100)
		zombie.send(brief[0], 100)
		time.Sleep(27 * time.Second)
	}
	reached = zombie.link.isFrozen()
	zombie.link.freeze()
	time.Sleep(2 * time.Second)
	unacknowledged := zombie.send(kept[0], 100)

	successor := r.takeOver()
	successor.wantAll(kept...)
	successor.append(kept[0], 100)
	time.Sleep(settled)
	r.wantTidy()

	zombie.link.thaw()
	if <-unacknowledged == nil {
		r.Fatal("the zombie acknowledged")
	}
	time.Sleep(3 * time.Minute)
	r.wantTidy()
	successor.Abandon()
	r.takeOver().wantAll(kept...)
	return reached
}

// The trim frees the merge's sources, and not its pack. The next sweep is most of an hour away.
func TestAMergedPackGoesAtOnceIfItsEventsWereTrimmedMeanwhile(t *testing.T) {
	const sources, mergeTakes = 8, 8 * time.Second
	for name, trimTakes := range map[string]time.Duration{"the trim is committed first": 0, "the merge is": mergeTakes} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				p, o := r.topic(1)[0], r.takeOver()
				time.Sleep(3 * time.Hour)
				packs, merging := map[string]bool{}, make(chan struct{})
				lands := sync.OnceValue(func() time.Time { close(merging); return time.Now().Add(mergeTakes) }) // with its twins
				o.link.set(func() {
					o.link.delay = func(op store.Op, key string) time.Duration {
						if op == store.Put && strings.HasPrefix(key, "packs/") {
							if packs[key] = true; len(packs) > sources {
								return time.Until(lands())
							}
						} else if len(packs) > sources && strings.HasPrefix(key, "catalog/") {
							return trimTakes
						}
						return 0
					}
				})
				for range sources - 1 {
					o.append(p, 100)
					time.Sleep(30 * time.Second)
				}
				o.append(p, 100)
				<-merging
				o.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: p, Before: sources}})
				time.Sleep(settled)
				r.wantTidy()
			})
		})
	}
}
