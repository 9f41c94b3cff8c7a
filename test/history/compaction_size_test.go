package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/log/lane"
)

func TestCleaningKeepsBatchesThatJustMeetTheTopicsLimitWithinIt(t *testing.T) {
	run(t, func(r *rig) {
		const apart, survivors = 70, 3
		event := func(key int) batch.Batch {
			return batchtest.Seal(batchtest.Draft(kmsg.Record{Key: fmt.Append(nil, key), Value: make([]byte, 100)}))
		}
		limit := len(event(0))
		tb, o := r.compacted("max.message.bytes", fmt.Sprint(limit)), r.takeOver()
		for i := range apart * survivors {
			o.Append([]*lane.Append{{Partition: tb.p, Batch: event(i / apart), Waiter: waiter(func() {})}})
		}
		time.Sleep(2 * settled)
		reads := []lane.Read{{Partition: tb.p, LeaderEpoch: lane.AnyLeaderEpoch, MaxBytes: 1 << 20}}
		for ; reads[0].Bytes == 0; time.Sleep(time.Second) {
			if o.Read(r.Context(), reads, 1<<20, true); reads[0].Cold() {
				o.config.ReadCold(o.ID, []*lane.Read{&reads[0]}, 1<<20, true)
			}
			r.must(reads[0].Err)
		}
		if got := reads[0]; got.Bytes != survivors*limit || len(batch.First(got.Batches[0])) != limit {
			r.Errorf("with a limit of %d, a reader gets %d bytes, of which the first batch has %d", limit, got.Bytes, len(batch.First(got.Batches[0])))
		}
		r.wantTidy()
	})
}
