package history

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/tools/verify"
)

// leaveUnpacked has an owner write so many segments, each with one event of every partition, and
// die before it packs them. An event's timestamp is its offset. It returns the segments' keys.
func (r *rig) leaveUnpacked(segments int, partitions ...format.Partition) (keys []string) {
	o := r.takeOver()
	for i := range int64(segments) {
		appends, answers := make([]*lane.Append, len(partitions)), make([]<-chan error, len(partitions))
		for j, p := range partitions {
			appends[j] = new(lane.Append)
			answers[j] = o.prepare(appends[j], p, 100, i)
		}
		o.Append(appends)
		for _, answer := range answers {
			r.must(<-answer)
		}
	}
	o.Inspect(func(s *fold.State) {
		for _, run := range s.Partition(partitions[0]).Runs {
			keys = append(keys, format.SlotKey(0, run.Segment))
		}
	})
	time.Sleep(15 * time.Second) // for two checkpoints
	o.Abandon()
	return keys
}

// flood appends several times what the tail holds, and so returns only if packing goes on.
func (o *owner) flood(p format.Partition) {
	for range 10 {
		select {
		case err := <-o.send(p, tailBytes/3):
			o.rig.must(err)
		case <-time.After(time.Minute):
			o.rig.Fatal("appends are held up")
		}
	}
}

func (o *owner) wantDamageAt(p format.Partition, offset int64, key string) {
	o.rig.Helper()
	_, readErr := o.fetch(p, offset, 1)
	seek := lane.Lookup{Partition: p, LeaderEpoch: lane.AnyLeaderEpoch, Question: lane.AtTime, Argument: offset}
	o.Lookup(o.rig.Context(), []*lane.Lookup{&seek})
	for _, err := range []error{readErr, seek.Err} {
		if !errors.Is(err, format.ErrDamaged) || !strings.Contains(err.Error(), key) {
			o.rig.Fatalf("offset %d gave %v", offset, err)
		}
	}
}

func TestALaneCarriesOnPastALostSegmentAndServesItOnceItIsRestored(t *testing.T) {
	run(t, func(r *rig) {
		partitions := r.topic(2)
		hit, other := partitions[0], partitions[1]
		key := r.leaveUnpacked(3, hit)[1]
		segment := r.object(key)
		r.must(r.bucket.Delete(r.Context(), []string{key}))

		o := r.takeOver()
		o.flood(other)
		for range 10 { // so that the stand-in is merged
			o.append(hit, 100)
			time.Sleep(30 * time.Second)
		}
		o.Abandon()
		o = r.takeOver()
		o.wantAll(other)
		o.wantDamageAt(hit, 1, key)
		if next, err := o.fetch(hit, 0, 1<<20); next != 1 || err != nil {
			r.Fatalf("a read from offset 0 went to %d: %v", next, err)
		}
		_, err := o.fetch(hit, 2, 1)
		r.must(err)
		if lost := r.wantOnly(key).Lost; !slices.Equal(lost, offsetsIn(segment)) {
			r.Fatalf("verify says that %v are lost", lost)
		}

		r.replace(key, segment)
		time.Sleep(2 * time.Hour) // of sweeps
		o.wantAll(hit)
		if problems := r.verify().Problems; len(problems) > 0 || o.lookup(hit, lane.AtTime, 1).Offset != 1 {
			r.Fatalf("%+v", problems)
		}
	})
}

func TestADamagedSegmentCostsOnlyItsDamagedRunAndIsNeverCollected(t *testing.T) {
	run(t, func(r *rig) {
		partitions := r.topic(2)
		spared, hit := partitions[0], partitions[1]
		key := r.leaveUnpacked(2, partitions...)[1]
		segment := r.object(key)
		last := len(segment) - 1
		r.replace(key, segment[:last], []byte{^segment[last]})

		o := r.takeOver()
		o.flood(spared)
		time.Sleep(settled)
		o.wantAll(spared)
		o.wantDamageAt(hit, 1, key)
		if lost := r.wantOnly(key).Lost; !slices.Equal(lost, []verify.Offsets{{Topic: "topic0", Partition: 1, First: 1, Last: 1}}) {
			r.Fatalf("verify says that %v are lost", lost)
		}
	})
}

func TestRetentionPassesALostSegment(t *testing.T) {
	run(t, func(r *rig) {
		p := r.topic(1, "retention.ms", "60000")[0]
		r.must(r.bucket.Delete(r.Context(), r.leaveUnpacked(3, p)[1:2]))
		o := r.takeOver()
		time.Sleep(2 * settled)
		if r.wantTidy(); o.start(p) != 3 || len(r.keys("packs/")) > 0 {
			r.Fatalf("%q are left", r.keys("packs/"))
		}
	})
}

// One is set aside, and twenty hold up packing.
func TestDeleteRecordsGivesUpLostSegmentsAndLeavesTheBucketSound(t *testing.T) {
	for _, lost := range []int{1, 20} {
		run(t, func(r *rig) {
			partitions := r.topic(2)
			hit, other := partitions[0], partitions[1]
			keys := r.leaveUnpacked(lost+1, hit)[:lost]
			r.must(r.bucket.Delete(r.Context(), keys))

			o := r.takeOver()
			o.append(other, 100)
			for range 2 { // before any pack, and after some attempts
				o.wantDamageAt(hit, 0, keys[0])
				_, err := o.fetch(hit, int64(lost), 1)
				r.must(err)
				o.wantAll(other)
				time.Sleep(5 * time.Second)
			}
			o.DeleteRecords(r.Context(), []*lane.Deletion{{Partition: hit, Before: int64(lost)}})
			o.flood(other)
			time.Sleep(settled)
			r.wantTidy()
		})
	}
}

func TestManySegmentsThatVanishAtOnceAreWaitedFor(t *testing.T) {
	run(t, func(r *rig) {
		p, segments := r.topic(1)[0], map[string][]byte{}
		keys := r.leaveUnpacked(20, p)
		for _, key := range keys {
			segments[key] = r.object(key)
		}
		r.must(r.bucket.Delete(r.Context(), keys))
		o := r.takeOver()
		time.Sleep(10 * time.Second)
		for key, segment := range segments {
			r.replace(key, segment)
		}
		time.Sleep(settled)
		r.wantTidy()
		o.wantAll(p)
	})
}
