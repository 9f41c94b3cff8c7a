package recovery

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/verify"
)

// recovered returns a client of the new cluster.
func recovered(t *testing.T, bucket store.Bucket, options Options) (*Plan, *driver.Driver) {
	t.Helper()
	plan, err := Examine(t.Context(), bucket, options)
	must(t, err)
	must(t, plan.Apply(t.Context()))
	mark, _, err := roster.ReadMark(t.Context(), plan.raw)
	must(t, err)
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	client.UseMark(mark, nil)
	return plan, client
}

func catalogOf(t *testing.T, client store.Client) *catalog.Snapshot {
	t.Helper()
	topics := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
	must(t, topics.ReadToEnd(t.Context()))
	return topics.Snapshot()
}

// appendSegment adds one to the lane of an agedBucket.
func appendSegment(t *testing.T, bucket store.Bucket, s format.Segment) {
	follower := fold.NewFollower(clientOf(bucket, ""), 0)
	_, err := follower.CatchUp(t.Context())
	must(t, err)
	s.At, s.Committed, s.ClockMillis = follower.State().Next, follower.State().Next.Slot, follower.State().ClockMillis
	must(t, bucket.Put(t.Context(), format.SlotKey(0, s.At), [][]byte{s.Head()}))
}

func TestAClusterThatMergedIsRecoveredAtAVersionThatEarlierBuildsRefuse(t *testing.T) {
	// The process keeps its encoder, whose channel would belong to the bubble that made it.
	first, second := batchtest.Of([]byte("paid")), batchtest.Of([]byte("refunded"))
	first.Place(3, 0)
	second.Place(4, 0)
	run := archive.Run{Partition: payments, Batches: batch.Merging{Codec: batch.Zstd, MaxBytes: 1000}.Merge(slices.Concat(first, second))}
	for name, leave := range map[string]func(*testing.T, store.Bucket){
		"a segment": func(t *testing.T, bucket store.Bucket) {
			appendSegment(t, bucket, format.Segment{Placement: format.Placement{CatalogSlots: 3, Version: format.MergedBatches.Since()}})
		},
		"only a pack": func(t *testing.T, bucket store.Bucket) {
			index := archive.Index{Client: store.Dated(clientOf(bucket, ""), time.Now), Cache: archive.NewIndexCache(0)}
			_, err := archive.NewPacker(index, 0, 1).Pack(t.Context(), new(archive.History), []archive.Run{run}, func(format.Partition) archive.Retention { return archive.Retention{} }, 1<<20)
			must(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bucket := agedBucket(t, 3)
				leave(t, bucket)
				plan, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag})
				must(t, err)
				if must(t, plan.Apply(t.Context())); plan.Report.RaisedTo != format.MergedBatches.Since() {
					t.Errorf("the report is %+v", plan.Report)
				}
			})
		})
	}
}

func TestNoNewTopicGetsTheNumberOfAnOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secrets := create
		secrets.Topic, secrets.Name = 2, "secrets"
		purged, lost := bucketWith(t, create, secrets, format.CatalogChange{Action: format.DeleteTopic, Topic: 2}), agedBucket(t, 1)
		appendSegment(t, lost, format.Segment{Placement: format.Placement{CatalogSlots: 3, Partitions: []format.Partition{{Topic: 2}}}})
		for _, bucket := range []store.Bucket{purged, lost} {
			_, client := recovered(t, bucket, Options{MaxLag: DefaultMaxLag})
			if topics := catalogOf(t, client); !topics.Deleted(2) || len(topics.AllKept()) != 1 {
				t.Errorf("the catalog is %+v", topics.Checkpoint())
			}
		}
	})
}

func TestALaneThatIsKnownToHaveGoneFurtherIsNotTakenForComplete(t *testing.T) {
	further := format.Position{Slot: 100}
	for name, prove := range map[string]func(*testing.T, store.Bucket){
		"by a milestone": func(t *testing.T, bucket store.Bucket) {
			must(t, bucket.Put(t.Context(), format.MilestoneKey(0, further), [][]byte{format.EncodeMilestone(0, further)}))
		},
		"by another lane's needs": func(t *testing.T, bucket store.Bucket) {
			grown := format.CatalogSlot{Slot: 2, Lanes: 2}
			segment := format.Segment{Lane: 1, Placement: format.Placement{Version: 2}, Needs: format.Needs{{Lane: 0, At: further}}}
			must(t, errors.Join(
				bucket.Put(t.Context(), format.CatalogKey(2), [][]byte{grown.Encode()}),
				bucket.Put(t.Context(), format.OpenKey(1, 0), [][]byte{format.Open{Lane: 1, Owner: 7}.Encode()}),
				bucket.Put(t.Context(), format.SlotKey(1, segment.At), [][]byte{segment.Head()}),
			))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bucket := agedBucket(t, 3)
				_, err := Examine(t.Context(), bucket, Options{})
				must(t, err)
				prove(t, bucket)
				if _, err := Examine(t.Context(), bucket, Options{}); !errors.Is(err, errIncomplete) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestTheNewClusterOutlivesTheLossOfAnObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := agedBucket(t, 3)
		_, client := recovered(t, bucket, Options{MaxLag: DefaultMaxLag})
		if shown, known := client.ShowsMark(t.Context()); !shown || !known {
			t.Error("without the cluster's record, a node would take the bucket for an emptied one")
		}
		last, err := roster.LastRecovery(t.Context(), client)
		must(t, err)
		_, err = store.DeleteAll(t.Context(), client, []string{format.CatalogKey(0), format.IDBlockKey(last.FirstIDBlock)})
		must(t, err)
		if block, err := catalog.NewestBlock(t.Context(), client); err != nil || block != last.FirstIDBlock || catalogOf(t, client).TopicByName("payments") == nil {
			t.Errorf("the newest block of ids is %d, after %+v: %v", block, last, err)
		}
		if milestone, err := chain.FindMilestone(t.Context(), client, 0)(); err != nil || milestone != (format.Position{Epoch: last.Epoch, Slot: 1}) {
			t.Errorf("the lane's milestone is %v: %v", milestone, err)
		}
	})
}

func TestTheNewClustersProducersFollowAllThatTheOldOneCanHaveHad(t *testing.T) {
	bucket, before := bucketWith(t, create), catalog.BlockAt(time.Now())
	for range 2 {
		_, client := recovered(t, bucket, Options{MaxLag: DefaultMaxLag})
		last, err := roster.LastRecovery(t.Context(), client)
		if must(t, err); last.FirstIDBlock < before+skippedIDBlocks {
			t.Errorf("block %d follows %d", last.FirstIDBlock, before)
		}
		before = last.FirstIDBlock
		must(t, bucket.Delete(t.Context(), []string{format.IDBlockKey(before), format.IDBlockCopyKey(before)}))
	}
}

func TestAGapBeforeTheStartIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, gap := agedBucket(t, 5), format.Gap{Hidden: 2}
		appendSegment(t, bucket, format.Segment{Upkeep: format.Upkeep{Trims: []format.Trim{{Partition: payments, Start: 3, Gap: gap}}}})
		_, client := recovered(t, bucket, Options{})
		follower := fold.NewFollower(client, 0)
		_, err := follower.CatchUp(t.Context())
		if must(t, err); follower.State().Partition(payments).Parts.Gap != gap {
			t.Errorf("got %+v", follower.State().Partition(payments))
		}
	})
}

func TestNewEventsBeginPastEveryOffsetThatMayBeLost(t *testing.T) {
	for _, c := range []struct {
		options Options
		next    int64
	}{
		{Options{MaxLag: DefaultMaxLag}, 1e9},
		{Options{MaxLag: 2 * time.Hour}, 8e9},
		{Options{}, 3},
		{Options{MaxLag: DefaultMaxLag, ReuseOffsets: true}, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			plan, client := recovered(t, agedBucket(t, 3), c.options)
			follower := fold.NewFollower(client, 0)
			_, err := follower.CatchUp(t.Context())
			if must(t, err); follower.State().Partition(payments).End != c.next || plan.Report.Partitions[0].Next != c.next {
				t.Errorf("with %+v it ends at %d, and the report is %+v", c.options, follower.State().Partition(payments).End, plan.Report)
			}
		})
	}
}

func TestSecurityIsKeptThoughOnlyASlotsCopyPastAGapHasIt(t *testing.T) {
	bucket, slot := bucketWith(t, create), format.CatalogSlot{Slot: 3, Lanes: 1, Changes: []format.CatalogChange{secure}}
	must(t, bucket.Put(t.Context(), format.CatalogCopyKey(slot.Slot), [][]byte{slot.Encode()}))
	if plan, _ := recovered(t, bucket, Options{MaxLag: DefaultMaxLag}); !plan.Report.Secured || !plan.Report.CatalogShort {
		t.Errorf("the report is %+v", plan.Report)
	}
}

func TestATopicThatIsMadeAgainHasLeaderEpochsAboveAllThatItHadBefore(t *testing.T) {
	for _, oldEpoch := range []int32{0, 1_500_000} {
		synctest.Test(t, func(t *testing.T) {
			bucket, remade := agedBucket(t, 1), create
			remade.Topic, remade.Name = 2, "remade"
			slot, placement := format.CatalogSlot{Slot: 2, Lanes: 1, Changes: []format.CatalogChange{remade}}, format.Placement{CatalogSlots: 3}
			must(t, bucket.Put(t.Context(), format.CatalogKey(2), [][]byte{slot.Encode()}))
			placement.Add(format.Partition{Topic: 2}, oldEpoch)
			appendSegment(t, bucket, format.Segment{Placement: placement})
			_, client := recovered(t, bucket, Options{})
			follower, before := fold.NewFollower(client, 0), catalogOf(t, client)
			_, err := follower.CatchUp(t.Context())
			must(t, err)

			remade.Topic = 3
			after, err := before.With(
				&format.CatalogSlot{Slot: before.Slots(), Lanes: 1, Changes: []format.CatalogChange{{Action: format.DeleteTopic, Topic: 2}}},
				&format.CatalogSlot{Slot: before.Slots() + 1, Lanes: 1, Changes: []format.CatalogChange{remade}},
			)
			must(t, err)
			first := after.Placement(0, before.Slots()).FirstEpochs[3]
			for _, had := range []int32{follower.State().LeaderEpoch(format.Partition{Topic: 2}), int32(follower.State().Next.Epoch)} {
				if !catalog.OfEarlierNamesake(had, first) {
					t.Errorf("a namesake's epoch %d follows %d", first, had)
				}
			}
			if report, err := verify.Run(t.Context(), client, func(verify.Progress) {}); err != nil || len(report.Problems) > 0 {
				t.Errorf("verify reports %+v, %v", report, err)
			}
		})
	}
}

func TestVerifyCountsNoSkippedOffsetAndMissesNoClaimOfTheOldCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := agedBucket(t, 3)
		must(t, bucket.Put(t.Context(), format.IDBlockCopyKey(5), [][]byte{format.EncodeIDBlock(format.NewNonce(), format.Anybody)}))
		_, client := recovered(t, bucket, Options{MaxLag: 2 * time.Hour})
		if report, err := verify.Run(t.Context(), client, func(verify.Progress) {}); err != nil || len(report.Problems) > 0 || report.Events != 3 {
			t.Errorf("verify reports %+v, %v", report, err)
		}
	})
}
