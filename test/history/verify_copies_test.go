package history

import (
	"slices"
	"strings"
	"testing"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

func TestVerifyNamesEachLostSlotOrClaimAndTheCopyThatMendsIt(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		for _, partitions := range []string{"2", "3"} { // of which no lane hears
			r.must(r.catalog.Change(r.Context(), catalog.ConfigureCluster(func(o map[string]string) { o["num.partitions"] = partitions })))
			_, err := catalog.NewProducerIDs(r.client()).NewProducerID(r.Context())
			r.must(err)
		}
		copyOf := map[string]string{}
		for _, key := range slices.Concat(r.keys(format.CatalogCopiesPrefix), r.keys(format.IDBlockCopiesPrefix)) {
			copyOf[format.OriginalOf(key)] = key
		}
		for _, key := range slices.Concat(r.keys(format.CatalogPrefix), r.keys(format.IDBlocksPrefix)) {
			r.must(r.bucket.Delete(r.Context(), []string{key}))
			if reason := r.wantOnly(key).Reason; !strings.Contains(reason, copyOf[key]) {
				r.Errorf("%s is %s", key, reason)
			}
			r.replace(key, r.object(copyOf[key]))
		}
		if report := r.verify(); len(report.Problems)+len(report.Doubts) > 0 {
			r.Errorf("once all is put back: %+v", report)
		}
	})
}

func TestVerifyNamesALastSlotOfWhichOnlyALaneKnows(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		last := r.catalog.Snapshot().Slots() - 1
		r.must(r.bucket.Delete(r.Context(), []string{format.CatalogKey(last), format.CatalogCopyKey(last)}))
		r.wantOnly(format.CatalogKey(last))
	})
}

func TestVerifyBlamesACopyThatHoldsAnotherSlot(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		r.topic(1)
		r.replace(format.CatalogCopyKey(1), r.object(format.CatalogKey(0)))
		r.wantOnly(format.CatalogCopyKey(1))
	})
}
