package roster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

func TestNoClusterIsFoundedOnWhatAnotherWroteIntoItsEmptiedBucket(t *testing.T) {
	late := format.Position{Slot: 20}
	for name, c := range map[string]struct {
		keys    []string
		founded bool
	}{
		"nothing":              {nil, true},
		"what does no harm":    {[]string{format.TrialKey(1), format.HeartbeatKey(1), format.BrokerKey(1), format.CatalogKey(0), "segments/"}, true},
		"all but the record":   {[]string{format.CatalogKey(0), format.OpenKey(0, 0), format.SlotKey(0, late)}, true},
		"a segment":            {[]string{format.SlotKey(0, late)}, false},
		"a checkpoint":         {[]string{format.CheckpointKey(2, late)}, false},
		"a pack":               {[]string{format.PackID{Number: 3}.Key()}, false},
		"a later open record":  {[]string{format.OpenKey(0, 3)}, false},
		"a later catalog slot": {[]string{format.CatalogKey(5)}, false},
	} {
		client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
		for _, key := range c.keys {
			store.Do(t.Context(), client, store.Request{Op: store.Put, Key: key})
		}
		_, err := Found(t.Context(), client, "")
		if written := !store.Do(t.Context(), client, getRequest(format.ClusterKey)).Absent(); written != c.founded || (err == nil) != c.founded {
			t.Errorf("with %s: %v; the record is there: %v", name, err, written)
		}
	}
}

func TestOnlyAnUnusedBucketIsGivenAMark(t *testing.T) {
	const theirs = format.Mark("0123456789abcdef")
	for name, c := range map[string]struct {
		key             string
		marked, refused bool
	}{
		"what does no harm":           {format.BrokerKey(1), true, false},
		"an earlier build's record":   {format.ClusterKey, false, false},
		"an earlier build's catalog":  {format.CatalogKey(0), false, false},
		"an earlier build's lane":     {format.OpenKey(0, 0), false, false},
		"a lane whose mark is lost":   {theirs.Stored(format.OpenKey(0, 0)), false, true},
		"a catalog whose mark is too": {theirs.Stored(format.CatalogKey(0)), false, true},
	} {
		client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
		store.Do(t.Context(), client, store.Request{Op: store.Put, Key: c.key})
		mark, err := ClaimMark(t.Context(), client)
		if again, _ := ClaimMark(t.Context(), client); again != mark || (mark != "") != c.marked || (err != nil) != c.refused {
			t.Errorf("with %s: %q and then %q, %v", name, mark, again, err)
		}
	}
}

func TestABuildThatKnowsNoMarksStopsAtOne(t *testing.T) {
	if _, err := format.DecodeCatalogSlot(format.EncodeMark(format.NewNonce())); !errors.Is(err, format.ErrTooNew) {
		t.Errorf("as a catalog slot it gave %v", err)
	}
}

// A refusing bucket serves everything but one object.
type refusing struct {
	store.Bucket
	key string
}

func (b refusing) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if key == b.key {
		return nil, errors.New("not served")
	}
	return b.Bucket.Get(ctx, key, r)
}

// found does what a node's start does.
func found(ctx context.Context, bucket store.Bucket) (format.Mark, error) {
	client := driver.NewDriver(bucket, driver.DriverOptions{})
	mark, err := ClaimMark(ctx, client)
	if err == nil {
		client.UseMark(mark, nil)
		_, err = Found(ctx, client, mark)
	}
	return mark, err
}

func TestNoFaultOfTheMarksObjectStopsAStartOrChangesTheMark(t *testing.T) {
	for _, marked := range []bool{true, false} {
		for _, fault := range []string{"lost", "damaged", "not served", "the record is lost"} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var bucket store.Bucket = driver.NewMemory()
			if !marked {
				bucket.Put(ctx, format.CatalogKey(0), nil)
			}
			mark, err := found(ctx, bucket)
			if err != nil || (mark != "") != marked {
				t.Fatalf("%q, %v", mark, err)
			}
			for _, key := range []string{format.CatalogKey(0), format.CatalogKey(1), format.OpenKey(0, 0), format.PacksPrefix(0)} {
				bucket.Put(ctx, mark.Stored(key), nil)
			}
			switch fault {
			case "lost":
				bucket.Delete(ctx, []string{format.MarkKey})
			case "damaged":
				bucket.Put(ctx, format.MarkKey, [][]byte{[]byte("rot")})
			case "not served":
				bucket = refusing{bucket, format.MarkKey}
			default:
				bucket.Delete(ctx, []string{format.ClusterKey})
			}
			if again, err := found(ctx, bucket); again != mark || err != nil {
				t.Errorf("%s: the mark %q is now %q, %v", fault, mark, again, err)
			}
		}
	}
}

func TestAMarkedBucketIsNotTakenForUnmarkedBecauseOfOneStrayKey(t *testing.T) {
	const mark = format.Mark("0123456789abcdef")
	bucket := driver.NewMemory()
	bucket.Put(t.Context(), format.ClusterKey, [][]byte{format.Cluster{}.Encode()})
	bucket.Put(t.Context(), mark.Stored(format.CatalogKey(0)), nil)
	bucket.Put(t.Context(), format.PacksPrefix(0), nil) // a folder's marker
	if got, err := found(t.Context(), bucket); err == nil {
		t.Errorf("a node would begin afresh, with the mark %q", got)
	}
}

func TestANodeDoesNotJoinAClusterWithAnotherMark(t *testing.T) {
	bucket := driver.NewMemory()
	if _, err := found(t.Context(), bucket); err != nil {
		t.Fatal(err)
	}
	for _, earlier := range []format.Mark{"", "0123456789abcdef"} {
		if _, err := Found(t.Context(), driver.NewDriver(bucket, driver.DriverOptions{}), earlier); err == nil {
			t.Errorf("a node that read %q before the bucket was emptied has joined", earlier)
		}
	}
}

func TestFoundersThatRaceAgreeOnOneMark(t *testing.T) {
	for range 50 {
		bucket, marks := driver.NewMemory(), [8]format.Mark{}
		var founders sync.WaitGroup
		for i := range marks {
			founders.Go(func() {
				var err error
				if marks[i], err = found(t.Context(), bucket); err != nil {
					t.Error(err)
				}
			})
		}
		if founders.Wait(); marks[0] == "" || len(slices.Compact(marks[:])) != 1 {
			t.Fatalf("the marks are %q", marks)
		}
	}
}

func TestAnEarlierBuildsLateSlotDoesNotHideAMark(t *testing.T) {
	for _, earlierBuildsRecord := range []bool{false, true} {
		bucket := driver.NewMemory()
		mark, err := ClaimMark(t.Context(), driver.NewDriver(bucket, driver.DriverOptions{}))
		if err != nil {
			t.Fatal(err)
		}
		bucket.Put(t.Context(), format.CatalogKey(1), nil)
		if earlierBuildsRecord {
			bucket.Put(t.Context(), format.ClusterKey, [][]byte{format.Cluster{}.Encode()})
		}
		if second, err := found(t.Context(), bucket); second != mark || err != nil {
			t.Errorf("the first node has the mark %q, and the second %q, %v", mark, second, err)
		}
	}
}
