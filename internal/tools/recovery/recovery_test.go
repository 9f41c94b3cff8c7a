package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/catalog"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// The simulator tests what becomes of logs, commits and transactions: see test/sim/recovery.go.

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var (
	payments = format.Partition{Topic: 1}
	create   = format.CatalogChange{Action: format.CreateTopic, Topic: 1, Name: "payments", Lanes: []format.LaneID{0}, Overrides: map[string]string{"retention.ms": "-1"}}
	logins   = format.Security{Passwords: true}
	secure   = format.CatalogChange{Action: format.ChangeAccess, Access: format.AccessChange{Security: &logins}}
	addUser  = format.CatalogChange{Action: format.ChangeAccess, Access: format.AccessChange{Stored: []format.Credential{{
		User: "ann", Mechanism: 2, Iterations: 4096, Salt: make([]byte, 16), StoredKey: make([]byte, 64), ServerKey: make([]byte, 64),
	}}}}
	notArrived = format.CatalogChange{}
)

// bucketWith has a catalog with one slot for each change.
func bucketWith(t *testing.T, changes ...format.CatalogChange) *driver.Memory {
	bucket := driver.NewMemory()
	for i, change := range slices.Concat([]format.CatalogChange{{Action: format.RaiseVersion, Version: 2}}, changes) {
		slot := format.CatalogSlot{Slot: int64(i), Lanes: 1, Changes: []format.CatalogChange{change}}
		if i == 0 {
			slot.Shards = make([]format.LaneID, format.Shards)
		}
		if change.Action != format.CreateTopic || change.Topic != 0 {
			must(t, bucket.Put(t.Context(), format.CatalogKey(slot.Slot), [][]byte{slot.Encode()}))
		}
	}
	return bucket
}

func beat(t *testing.T, bucket store.Bucket, number uint64, offered format.Security) {
	heartbeat := format.Heartbeat{Statement: &format.Statement{ID: 7}, Beat: number, Build: format.Build{Newest: format.Newest, Offered: offered}}
	must(t, bucket.Put(t.Context(), format.HeartbeatKey(7), [][]byte{heartbeat.Encode()}))
}

func TestASecuredClusterIsNeverOpened(t *testing.T) {
	for name, c := range map[string]struct {
		changes          []format.CatalogChange
		options          Options
		offered          format.Security
		secured, refused bool
	}{
		"the catalog says so":           {changes: []format.CatalogChange{addUser, secure}, secured: true},
		"a slot past a gap says so":     {changes: []format.CatalogChange{addUser, notArrived, secure}, secured: true},
		"only a heartbeat says so":      {changes: []format.CatalogChange{addUser}, offered: logins, secured: true},
		"the missing slot may say so":   {changes: []format.CatalogChange{addUser, notArrived, create}, refused: true},
		"a slot at the end may say so":  {changes: []format.CatalogChange{addUser}, refused: true},
		"the operator says so":          {changes: []format.CatalogChange{addUser, notArrived, create}, options: Options{Security: logins}, secured: true},
		"the operator says that it was": {changes: []format.CatalogChange{addUser, notArrived, create}, options: Options{NoSecurity: true}},
		"the operator is wrong":         {changes: []format.CatalogChange{addUser, secure}, options: Options{NoSecurity: true}, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := bucketWith(t, c.changes...)
			beat(t, bucket, 1, c.offered)
			c.options.MaxLag = DefaultMaxLag
			plan, err := Examine(t.Context(), bucket, c.options)
			if (err != nil) != c.refused {
				t.Fatalf("got %v", err)
			} else if c.refused {
				return
			}
			must(t, plan.Apply(t.Context()))
			mark, _, err := roster.ReadMark(t.Context(), plan.raw)
			topics := catalog.New(clientOf(bucket, mark), func() catalog.Layout { return catalog.Layout{} }, func() {})
			must(t, errors.Join(err, topics.ReadToEnd(t.Context())))
			policy := topics.Snapshot().Policy()
			if refusal := policy.Admits(format.Security{}); (refusal != nil) != c.secured || plan.Report.Secured != c.secured || len(policy.AsChange().Stored) != 1 {
				t.Errorf("an open node gets %v, with the users %v and the report %+v", refusal, policy.AsChange().Stored, plan.Report)
			}
		})
	}
}

func TestAClusterOfTokensIsRecoveredFromACopyThatEndsBeforeTheRaise(t *testing.T) {
	tokens := format.Security{Tokens: true}
	byToken := format.CatalogChange{Action: format.ChangeAccess, Access: format.AccessChange{Security: &tokens}}
	for name, c := range map[string]struct {
		changes              []format.CatalogChange
		flags, offered, want format.Security
		raisedTo             format.Version
	}{
		"a slot past a gap says so": {changes: []format.CatalogChange{notArrived, byToken}, want: tokens, raisedTo: 3},
		"a heartbeat says so":       {offered: tokens, want: tokens, raisedTo: 3},
		"the operator says so":      {flags: tokens, want: tokens, raisedTo: 3},
		"passwords need no raise":   {flags: logins, want: logins},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := bucketWith(t, append([]format.CatalogChange{create}, c.changes...)...)
			beat(t, bucket, 1, c.offered)
			plan, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag, Security: c.flags})
			must(t, err)
			must(t, plan.Apply(t.Context()))
			mark, _, err := roster.ReadMark(t.Context(), plan.raw)
			topics := catalog.New(clientOf(bucket, mark), func() catalog.Layout { return catalog.Layout{} }, func() {})
			must(t, errors.Join(err, topics.ReadToEnd(t.Context())))
			recovered := topics.Snapshot()
			must(t, recovered.Admits(c.want))
			if recovered.Admits(format.Security{}) == nil {
				t.Error("an open node is admitted")
			}
			if got := recovered.WriteVersion(); got != max(2, c.raisedTo) || plan.Report.RaisedTo != c.raisedTo {
				t.Errorf("the write version is %d, and the report %+v", got, plan.Report)
			}
		})
	}
}

func TestOnlyAHeartbeatThatChangesIsALiveNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := bucketWith(t)
		beat(t, bucket, 1, format.Security{})
		must(t, AwaitStillness(t.Context(), bucket, func(time.Duration) {}))
		time.AfterFunc(10*time.Second, func() { beat(t, bucket, 2, format.Security{}) })
		if err := AwaitStillness(t.Context(), bucket, func(time.Duration) {}); !errors.Is(err, ErrLive) {
			t.Errorf("got %v", err)
		}
	})
}

// A counted bucket counts reads, and fails them for one key.
type counted struct {
	store.Bucket
	reads  atomic.Int64
	broken string
}

func (c *counted) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	if c.reads.Add(1); key == c.broken {
		return nil, errors.New("500")
	}
	return c.Bucket.Get(ctx, key, r)
}

func (c *counted) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	c.reads.Add(1)
	return c.Bucket.List(ctx, prefix, after, limit)
}

// agedBucket has a lane that has written a segment, a pack and a checkpoint each minute, and from which no delete was copied.
func agedBucket(t *testing.T, minutes int) *driver.Memory {
	bucket, state, now := bucketWith(t, create), fold.NewState(0), time.Now().Add(-time.Duration(minutes)*time.Minute)
	client := store.Dated(driver.NewDriver(bucket, driver.DriverOptions{}), func() time.Time { return now })
	packer := archive.NewPacker(archive.Index{Client: client, Cache: archive.NewIndexCache(0)}, 0, 0)
	must(t, errors.Join(state.Open(format.Open{Owner: 7}), put(t.Context(), client, format.OpenKey(0, 0), format.Open{Owner: 7}.Encode())))
	commit := func(s format.Segment, body []byte) {
		s.At, s.Committed, s.ClockMillis = state.Next, state.Next.Slot, int64(state.Next.Slot)*30_000
		must(t, errors.Join(put(t.Context(), client, format.SlotKey(0, s.At), append(s.Head(), body...)), state.Apply(&s)))
	}
	placement := format.Placement{CatalogSlots: 2, Partitions: []format.Partition{payments}, Version: 2}
	for shard := range format.Shard(format.Shards) {
		placement.Shards = append(placement.Shards, shard)
	}
	commit(format.Segment{Placement: placement}, nil)
	for offset := range int64(minutes) {
		b := batchtest.Of([]byte("paid"))
		b.Place(offset, 0)
		run := format.Run{Partition: payments, Base: offset, Count: 1, MaxTimestamp: b.MaxTimestamp(), Bytes: int32(len(b)), Checksum: format.Checksum(b)}
		commit(format.Segment{Runs: []format.Run{run}}, b)
		now = now.Add(time.Minute)
		notices, err := packer.Pack(t.Context(), state.History(), []archive.Run{{Partition: payments, Batches: b}}, func(format.Partition) archive.Retention { return archive.Retention{} }, 1<<20)
		must(t, err)
		commit(format.Segment{Upkeep: format.Upkeep{Packs: notices}}, nil)
		_, err = fold.WriteCheckpoint(t.Context(), client, format.DefaultBounds, new(sync.Mutex), state)
		must(t, err)
	}
	return bucket
}

func TestRequestsFollowTheLagAndNotTheLogsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := func(minutes int) int64 {
			bucket := &counted{Bucket: agedBucket(t, minutes)}
			plan, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag, TrustOldPacks: true})
			must(t, err)
			if must(t, plan.Apply(t.Context())); plan.Report.Partitions[0].End != int64(minutes) {
				t.Fatalf("%d events become %+v", minutes, plan.Report.Partitions)
			}
			return bucket.reads.Load()
		}
		young, old := reads(200), reads(200+30*128)
		if t.Logf("%d reads, and %d at twenty times the age", young, old); old > young*3/2 {
			t.Fail()
		}
	})
}

func TestAnOldPackThatWasDeletedComesBackFromItsVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, old := driver.NewVersionedMemory(time.Now), format.PackID{Number: 20}.Key()
		fill(t, bucket, agedBucket(t, 300))
		must(t, bucket.Delete(t.Context(), []string{old}))
		plan, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag})
		if must(t, err); plan.Report.Partitions[0].End != 20 || plan.Report.SetAsidePacks != 279 {
			t.Errorf("without versions: %+v", plan.Report)
		}
		plan, err = Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag, Versions: bucket})
		must(t, err)
		must(t, plan.Apply(t.Context()))
		if _, err := bucket.Get(t.Context(), old, store.Range{}); err != nil || plan.Report.Partitions[0].End != 300 {
			t.Errorf("with versions: %v, %+v", err, plan.Report)
		}
	})
}

func TestAPackThatIsMissingFromBeforeTheLagIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := agedBucket(t, 300)
		must(t, bucket.Delete(t.Context(), []string{format.PackID{Number: 20}.Key()}))
		plan, err := Examine(t.Context(), bucket, Options{MaxLag: DefaultMaxLag})
		if must(t, err); plan.Report.Partitions[0].End != 20 {
			t.Errorf("got %+v", plan.Report)
		}
	})
}

func TestABucketThatLacksObjectsIsNotTakenForComplete(t *testing.T) {
	if plan, err := Examine(t.Context(), bucketWith(t, create, notArrived, addUser), Options{NoSecurity: true}); err == nil {
		t.Errorf("got %+v", plan.Report)
	}
}

func TestAReadThatFailsIsNotTakenForALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, key := range []string{format.PackID{Number: 2}.Key(), format.SlotKey(0, format.Position{Slot: 3}), format.CatalogKey(1)} {
			if plan, err := Examine(t.Context(), &counted{Bucket: agedBucket(t, 3), broken: key}, Options{MaxLag: DefaultMaxLag}); err == nil {
				t.Errorf("without %s: %+v", key, plan.Report)
			}
		}
	})
}

func TestAnEmptyBucketIsRefused(t *testing.T) {
	if _, err := Examine(t.Context(), driver.NewMemory(), Options{}); !errors.Is(err, ErrEmpty) {
		t.Errorf("got %v", err)
	}
}
