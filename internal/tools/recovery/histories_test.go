package recovery

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// fill copies every object, a second after whatever came before.
func fill(t *testing.T, to, from store.Bucket, except ...string) {
	time.Sleep(time.Second)
	for key, data := range contents(t, from) {
		if len(except) == 0 || !strings.HasPrefix(key, except[0]) {
			must(t, to.Put(t.Context(), key, [][]byte{[]byte(data)}))
		}
	}
	time.Sleep(time.Second)
}

func contents(t *testing.T, bucket store.Bucket) map[string]string {
	all := map[string]string{}
	objects, err := bucket.List(t.Context(), "", "", 1<<20)
	must(t, err)
	for _, object := range objects {
		data, err := bucket.Get(t.Context(), object.Key, store.Range{})
		must(t, err)
		all[object.Key] = string(data)
	}
	return all
}

// own has a new owner take the lane of an agedBucket over and append some values. It may then pack them, and write a checkpoint.
func own(t *testing.T, bucket store.Bucket, packs bool, values ...string) {
	ctx, client := t.Context(), clientOf(bucket, "")
	follower := fold.NewFollower(client, 0)
	state, err := follower.TakeOver(ctx, 8, format.NewNonce())
	must(t, err)
	commit := func(s format.Segment, body []byte) {
		s.At, s.Committed, s.Nonce, s.ClockMillis = state.Next, state.Next.Slot, state.Nonce, state.ClockMillis
		must(t, errors.Join(put(ctx, client, format.SlotKey(0, s.At), append(s.Head(), body...)), state.Apply(&s)))
	}
	all := archive.Run{Partition: payments}
	for _, value := range values {
		b, base := batchtest.Of([]byte(value)), state.Partition(payments).End
		b.Place(base, 0)
		all.Batches = append(all.Batches, b...)
		commit(format.Segment{Runs: []format.Run{{Partition: payments, Base: base, Count: 1, MaxTimestamp: b.MaxTimestamp(), Bytes: int32(len(b)), Checksum: format.Checksum(b)}}}, b)
	}
	if packs {
		packer := archive.NewPacker(archive.Index{Client: store.Dated(client, time.Now), Cache: archive.NewIndexCache(0)}, 0, state.Next.Epoch)
		notices, err := packer.Pack(ctx, state.History(), []archive.Run{all}, func(format.Partition) archive.Retention { return archive.Retention{} }, 1<<20)
		must(t, err)
		commit(format.Segment{Upkeep: format.Upkeep{Packs: notices}}, nil)
		_, err = fold.WriteCheckpoint(ctx, client, format.DefaultBounds, new(sync.Mutex), state)
		must(t, err)
	}
}

// foundedBucket has 3 events, and the cluster's record.
func foundedBucket(t *testing.T) *driver.Memory {
	bucket := agedBucket(t, 3)
	must(t, bucket.Put(t.Context(), format.ClusterKey, [][]byte{format.Cluster{}.Encode()}))
	return bucket
}

func wantEnd(t *testing.T, plan *Plan, end int64) {
	t.Helper()
	if got := plan.Report.Partitions[0]; got.End != end || got.KnownEnd != end {
		t.Errorf("the log ends at %d, and the report is %+v", end, plan.Report)
	}
}

func TestADrillThatWasDeletedIsNotRecoveredAgain(t *testing.T) {
	for name, undo := range map[string]func(t *testing.T, replica, live store.Bucket){
		"the replica is emptied and filled": func(t *testing.T, replica, live store.Bucket) {
			deleteAll(t, replica, "")
			fill(t, replica, live)
		},
		"and then emptied by mistake": func(t *testing.T, replica, live store.Bucket) {
			deleteAll(t, replica, "")
			fill(t, replica, live)
			deleteAll(t, replica, "")
		},
		"it is filled, and then the drill is deleted": func(t *testing.T, replica, live store.Bucket) {
			fill(t, replica, live)
			deleteAll(t, replica, "recover", "set-aside/")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				live, replica := foundedBucket(t), driver.NewVersionedMemory(time.Now)
				fill(t, replica, live)
				for range 2 {
					recovered(t, replica, Options{MaxLag: DefaultMaxLag, Versions: replica})
				}
				own(t, live, false, "after", "the drill")
				undo(t, replica, live)
				time.Sleep(time.Second)
				ctx, interrupt := context.WithCancel(t.Context())
				defer interrupt()
				plan, err := Examine(ctx, &watched{Bucket: replica, prefix: "segments/", before: interrupt}, Options{Versions: replica})
				if must(t, err); plan.Apply(ctx) == nil {
					t.Fatal("the run was not interrupted")
				}
				plan, _ = recovered(t, replica, Options{Versions: replica})
				wantEnd(t, plan, 5)
				plan, _ = recovered(t, replica, Options{Versions: replica})
				wantEnd(t, plan, 5)
			})
		})
	}
}

func TestARecoveredClusterThatWasDeletedByMistakeIsNoDrill(t *testing.T) {
	for _, deleted := range []string{"", format.RecoveriesPrefix} {
		synctest.Test(t, func(t *testing.T) {
			bucket := driver.NewVersionedMemory(time.Now)
			fill(t, bucket, foundedBucket(t))
			_, client := recovered(t, bucket, Options{Versions: bucket})
			must(t, bucket.Put(t.Context(), format.ClusterKey, [][]byte{format.Cluster{}.Encode()})) // a late copy
			was := catalogOf(t, client).TopicByName("payments").UUID
			time.Sleep(time.Second)
			deleteAll(t, bucket, deleted)
			plan, err := Examine(t.Context(), bucket, Options{Versions: bucket})
			if must(t, err); plan.catalog.TopicByName("payments").UUID != was {
				t.Errorf("without %q, the cluster before it is recovered: %+v", deleted, plan.Report)
			}
		})
	}
}

// twoHistories has a backup of 3 events, a history that goes on from there through two owners, and one that goes on with 2 events after a restore.
func twoHistories(t *testing.T) (backup, givenUp, restored store.Bucket) {
	backup, givenUp, restored = foundedBucket(t), driver.NewMemory(), driver.NewMemory()
	fill(t, givenUp, backup)
	own(t, givenUp, true, "given up", "given up", "given up")
	own(t, givenUp, true, "given up")
	fill(t, restored, backup)
	own(t, restored, false, "paid", "paid")
	return backup, givenUp, restored
}

func TestAHistoryThatWasGivenUpIsNotMixedIn(t *testing.T) {
	for name, c := range map[string]struct {
		lagging []string
		wiped   bool
	}{"complete": {}, "emptied by mistake": {wiped: true}, "without the open record": {lagging: []string{format.OpenKey(0, 1)}}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				backup, givenUp, restored := twoHistories(t)
				replica := driver.NewVersionedMemory(time.Now)
				fill(t, replica, givenUp)
				deleteAll(t, replica, "")
				fill(t, replica, backup)
				if fill(t, replica, restored, c.lagging...); c.wiped {
					deleteAll(t, replica, "")
				}
				plan, client := recovered(t, replica, Options{MaxLag: DefaultMaxLag, Versions: replica})
				wantEnd(t, plan, 5)
				packs, err := list(t.Context(), client, "packs/", "")
				must(t, err)
				for _, pack := range packs {
					if data, _ := get(t.Context(), client, pack.Key, store.Range{}).Bytes(); strings.Contains(string(data), "given up") {
						t.Errorf("%s has events that were given up", pack.Key)
					}
				}
			})
		})
	}
}

func TestABackupThatIsPutBackAfterAMistakeHidesNothingUntilNodesRunOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup, all, _ := twoHistories(t)
		bucket := driver.NewVersionedMemory(time.Now)
		fill(t, bucket, all)
		deleteAll(t, bucket, "")
		fill(t, bucket, backup)
		plan, _ := recovered(t, bucket, Options{Versions: bucket})
		wantEnd(t, plan, 7)
	})
}

func TestACopyThatHoldsTwoHistoriesIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, replica, restored := twoHistories(t)
		fill(t, replica, restored)
		if plan, err := Examine(t.Context(), replica, Options{MaxLag: DefaultMaxLag}); !errors.Is(err, ErrTwoHistories) {
			t.Errorf("got %v and %+v", err, plan)
		}
	})
}

func TestARecoveryThatARebuildHasFollowedIsNoDrill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := driver.NewVersionedMemory(time.Now)
		fill(t, bucket, foundedBucket(t))
		for _, deleted := range []string{"none", "", "packs/", ""} {
			time.Sleep(time.Second)
			deleteAll(t, bucket, deleted)
			time.Sleep(time.Second)
			plan, _ := recovered(t, bucket, Options{MaxLag: DefaultMaxLag, Versions: bucket})
			if wantEnd(t, plan, 3); plan.Report.Drills > 0 {
				t.Errorf("without %q: %+v", deleted, plan.Report)
			}
		}
	})
}

func TestADrillWhoseFenceASyncHasLeftIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		live, replica := foundedBucket(t), driver.NewVersionedMemory(time.Now)
		fill(t, replica, live)
		recovered(t, replica, Options{Versions: replica})
		reached := format.Position{Slot: 1}
		must(t, live.Put(t.Context(), format.MilestoneKey(0, reached), [][]byte{format.EncodeMilestone(0, reached)}))
		fill(t, replica, live, format.ClusterKey)
		deleteAll(t, replica, "recover", "set-aside/")
		if _, err := Examine(t.Context(), replica, Options{Versions: replica}); err == nil || !strings.Contains(err.Error(), "fence") {
			t.Errorf("got %v", err)
		}
	})
}

func TestADeletionThatWasGivenUpIsNotMadeAgainThoughASyncDeletesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backup, replica := foundedBucket(t), driver.NewVersionedMemory(time.Now)
		fill(t, replica, backup)
		own(t, replica, false)
		slot := format.CatalogSlot{Slot: 2, Lanes: 1, Changes: []format.CatalogChange{{Action: format.DeleteTopic, Topic: 1}}}
		must(t, replica.Put(t.Context(), format.CatalogKey(2), [][]byte{slot.Encode()}))
		own(t, backup, false, "paid")
		fill(t, replica, backup)
		deleteAll(t, replica, format.CatalogKey(2))
		if plan, _ := recovered(t, replica, Options{Versions: replica}); len(plan.Report.Partitions) != 1 {
			t.Errorf("the report is %+v", plan.Report)
		}
	})
}
