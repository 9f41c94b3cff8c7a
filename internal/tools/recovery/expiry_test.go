package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

func deleteAll(t *testing.T, bucket store.Bucket, prefixes ...string) {
	for _, prefix := range prefixes {
		objects, err := bucket.List(t.Context(), prefix, "", 1<<20)
		must(t, err)
		for _, object := range objects {
			must(t, bucket.Delete(t.Context(), []string{object.Key}))
		}
	}
}

// The log has a pack for each of 200 minutes, and keeps them for 210. The recovery comes 30 minutes after its end, when 20 have expired.
func TestPacksThatALifecycleRuleHasTakenCostNoOthers(t *testing.T) {
	for name, c := range map[string]struct {
		missing    []int64
		also       []string
		start, end int64
	}{
		"the oldest":                     {missing: []int64{0, 1, 2}, start: 3, end: 200},
		"not in order":                   {missing: []int64{0, 5, 9}, start: 10, end: 200},
		"and every checkpoint":           {missing: []int64{0, 5, 9}, also: []string{"segments/", "checkpoints/"}, start: 10, end: 200},
		"and one that has not expired":   {missing: []int64{0, 50}, start: 1, end: 50},
		"and one of no known age":        {missing: []int64{0, 50}, also: []string{"segments/", "checkpoints/"}, start: 1, end: 50},
		"only one that has not expired ": {missing: []int64{50}, start: 0, end: 50},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bucket := agedBucket(t, 200)
				limit := format.CatalogChange{Action: format.ConfigureTopic, Topic: 1, Overrides: map[string]string{"retention.ms": fmt.Sprint(210 * 60_000)}}
				slot := format.CatalogSlot{Slot: 2, Lanes: 1, Changes: []format.CatalogChange{limit}}
				must(t, bucket.Put(t.Context(), format.CatalogKey(2), [][]byte{slot.Encode()}))
				time.Sleep(30 * time.Minute)
				for _, number := range c.missing {
					deleteAll(t, bucket, format.PackID{Number: number}.Key())
				}
				deleteAll(t, bucket, c.also...)
				plan, _ := recovered(t, bucket, Options{MaxLag: DefaultMaxLag})
				if got := plan.Report.Partitions[0]; got.Start != c.start || got.Expired != c.start || got.End != c.end || got.KnownEnd != 200 {
					t.Errorf("got %+v", got)
				}
			})
		})
	}
}
