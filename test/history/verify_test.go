package history

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/verify"
)

// layBucket leaves a bucket with a bit of everything: three epochs, packs and index pages, and
// segments before, between and after the checkpoints. Each batch has one event.
func layBucket(r *rig) (partitions []format.Partition) {
	partitions, o := r.topic(2, "retention.ms", "3600000"), r.takeOver()
	for range 130 { // one pack each, which this retention is too short to merge
		o.append(partitions[0], 10)
		time.Sleep(27 * time.Second)
	}
	for range 2 {
		o.Abandon()
		o = r.takeOver()
		for range 7 {
			time.Sleep(3 * time.Second)
			o.send(partitions[0], 10)
			o.append(partitions[1], 10)
		}
	}
	o.HandOver()
	time.Sleep(time.Second)
	return partitions
}

func TestVerifyPassesASoundBucketAndRefusesAnEmptyOne(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		if report := r.verify(); len(report.Problems)+len(report.Doubts) > 0 || report.Events != 130+4*7 || report.Objects != len(r.keys("")) {
			r.Fatalf("%+v", report)
		}
		empty := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
		if _, err := verify.Run(r.Context(), empty, nil); !errors.Is(err, verify.ErrEmpty) {
			r.Fatal(err)
		}
	})
}

func TestVerifyPassesOverTheMarkersOfFolders(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		for _, key := range append(r.keys(""), format.IDBlockKey(1), format.IDBlockCopyKey(1), format.BrokerKey(1)) {
			for folder := path.Dir(key); folder != "."; folder = path.Dir(folder) {
				r.must(r.bucket.Put(r.Context(), folder+"/", nil))
			}
		}
		if report := r.verify(); len(report.Problems) > 0 {
			t.Errorf("%+v", report.Problems)
		}
	})
}

func TestVerifyReadsThePagesOfManyShortRootsTogether(t *testing.T) {
	run(t, func(r *rig) {
		const count, packs = 300, 50
		r.rootBytes = func() int64 { return 0 }
		partitions, o := r.topic(count, "retention.ms", "3600000"), r.takeOver()
		for range packs {
			for _, p := range partitions {
				o.send(p, 10)
			}
			time.Sleep(27 * time.Second)
		}
		o.HandOver()
		time.Sleep(time.Second)

		way := &link{Memory: r.bucket}
		report, err := verify.Run(r.Context(), driver.NewDriver(way, driver.DriverOptions{}), func(verify.Progress) {})
		if r.must(err); len(report.Problems)+len(report.Doubts) > 0 || report.Events != count*packs {
			r.Fatalf("%+v", report)
		}
		if gets := way.count(store.Get, "packs/"); gets > count {
			r.Errorf("it took %d gets", gets)
		}
	})
}

func TestVerifyNamesAnyObjectWithAChangedByteAndNoOther(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		for _, key := range r.sample() {
			whole := r.object(key)
			for _, at := range []int{0, 5, 15, len(whole) / 2, len(whole) - 1} {
				r.replace(key, whole[:at], []byte{^whole[at]}, whole[at+1:])
				r.wantOnly(key)
			}
			r.replace(key, whole[:len(whole)-1])
			r.wantOnly(key)
			r.replace(key, whole)
		}
	})
}

func TestVerifyNamesACatalogCheckpointThatTheChainDoesNotBearOut(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		r.must(r.catalog.WriteCheckpoint(r.Context()))
		if problems := r.verify().Problems; len(problems) > 0 {
			t.Fatal(problems)
		}
		untrue, ahead := r.catalog.Snapshot().Checkpoint(), r.catalog.Snapshot().Checkpoint()
		untrue.Topics = untrue.Topics[1:]
		ahead.Slots++
		for _, c := range []struct {
			slots  int64
			object []byte
		}{{untrue.Slots, untrue.Encode()}, {untrue.Slots, []byte("rot")}, {ahead.Slots, ahead.Encode()}} {
			key := format.CatalogCheckpointKey(c.slots)
			r.replace(key, c.object)
			r.wantOnly(key)
			r.must(r.bucket.Delete(r.Context(), []string{key}))
		}
	})
}

func TestVerifyNamesAMissingObjectAndTheOffsetsThatItHeld(t *testing.T) {
	run(t, func(r *rig) {
		layBucket(r)
		slots := r.keys(format.SlotsPrefix(0))
		inFlightTogether, ownSeal := slots[len(slots)-3:len(slots)-1], slots[len(slots)-1]
		for _, key := range r.sample() {
			whole := r.object(key)
			r.must(r.bucket.Delete(r.Context(), []string{key}))
			switch {
			case key == ownSeal: // the next owner writes another
			case slices.Contains(inFlightTogether, key), strings.HasPrefix(key, format.CatalogCopiesPrefix): // nothing later shows that they ever landed
				if report := r.verify(); len(report.Doubts) != 1 || !strings.Contains(report.Doubts[0], key) {
					r.Errorf("without %s: %+v", key, report)
				}
			case strings.HasPrefix(key, format.CheckpointsPrefix(0)):
				r.wantOnly(format.CheckpointsPrefix(0))
			default:
				if got, want := r.wantOnly(key).Lost, offsetsIn(whole); !slices.Equal(got, want) {
					r.Errorf("%s held %v, not %v", key, want, got)
				}
			}
			r.replace(key, whole)
		}
	})
}

// sample is every key, but of the packs only the first, the last, and that with the page.
func (r *rig) sample() []string {
	return slices.DeleteFunc(r.keys(""), func(key string) bool {
		id, isPack := format.ParsePackKey(key)
		return isPack && id.Epoch == 0 && id.Number != 0 && id.Number != 127
	})
}

func offsetsIn(object []byte) (offsets []verify.Offsets) {
	add := func(p format.Partition, base, end int64) {
		offsets = append(offsets, verify.Offsets{Topic: "topic0", Partition: p.Index, First: base, Last: end - 1})
	}
	if segment, err := format.DecodeSegment(object); err == nil {
		for _, run := range segment.Runs {
			add(run.Partition, run.Base, run.Base+run.Count)
		}
	} else if pack, err := format.DecodePack(object); err == nil {
		for _, section := range pack.Sections {
			if pack.ID.Number == 127 {
				section.Refs[0].Base = 0 // its page leads to all before it
			}
			add(section.Partition, section.Refs[0].Base, section.Refs[len(section.Refs)-1].End)
		}
	}
	return offsets
}

func (r *rig) object(key string) []byte {
	data, err := r.bucket.Get(r.Context(), key, store.Range{})
	r.must(err)
	return data
}

func (r *rig) replace(key string, parts ...[]byte) { r.must(r.bucket.Put(r.Context(), key, parts)) }

func (r *rig) wantOnly(key string) verify.Problem {
	r.Helper()
	problems := r.verify().Problems
	if len(problems) != 1 || problems[0].Key != key {
		r.Fatalf("for %s, verify found %+v", key, problems)
	}
	return problems[0]
}

func TestVerifyFailsALaneThatHasOnlyItsPacksLeft(t *testing.T) {
	run(t, func(r *rig) {
		p, o := r.topic(1)[0], r.takeOver()
		o.append(p, 10)
		time.Sleep(time.Minute)
		o.Abandon()
		time.Sleep(time.Second)
		r.must(r.bucket.Delete(r.Context(), append(r.keys(format.CheckpointsPrefix(0)), r.keys(format.SlotsPrefix(0))...)))
		r.wantOnly(format.CheckpointsPrefix(0))
	})
}

func TestVerifyLeavesANeighboursPrefixAlone(t *testing.T) {
	run(t, func(r *rig) {
		r.topic(1)
		r.replace(format.ClusterKey+"-b/"+format.KnockKey, format.EncodeKnock(format.NewNonce()))
		if report := r.verify(); len(report.Problems) > 0 {
			r.Fatalf("%+v", report.Problems)
		}
	})
}
