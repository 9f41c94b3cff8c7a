package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A slowBucket takes 100 ms over each request, and fails a share of its claims, half of them after they have landed.
type slowBucket struct {
	store.Bucket
	failing  atomic.Int32 // percent
	requests atomic.Int64
}

func (b *slowBucket) travel() {
	b.requests.Add(1)
	time.Sleep(50*time.Millisecond + rand.N(100*time.Millisecond))
}

func (b *slowBucket) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	b.travel()
	if failing := b.failing.Load(); rand.Int32N(100) < failing {
		if failing < 100 && rand.N(2) == 0 {
			_ = b.Bucket.PutIfAbsent(ctx, key, body)
		}
		return errors.New("internal error")
	}
	return b.Bucket.PutIfAbsent(ctx, key, body)
}

func (b *slowBucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	b.travel()
	return b.Bucket.Get(ctx, key, r)
}

func (b *slowBucket) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	b.travel()
	return b.Bucket.List(ctx, prefix, after, limit)
}

func withBucket(t *testing.T, test func(t *testing.T, b *slowBucket, newLog func() *Log)) {
	synctest.Test(t, func(t *testing.T) {
		b := &slowBucket{Bucket: driver.NewMemory()}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t, b, func() *Log {
			l := New(Config{Store: driver.NewDriver(b, driver.DriverOptions{}), Nodes: func() int { return 1 }})
			t.Cleanup(l.Close)
			return l
		})
	})
}

func readAll(t *testing.T, l *Log) (records []Record) {
	t.Helper()
	end, err := l.End(t.Context())
	if err == nil {
		err = l.Each(t.Context(), 0, end, func(offset int64, encoded []byte) error {
			if offset != int64(len(records)) {
				t.Errorf("offset %d follows %d records", offset, len(records))
			}
			records = append(records, Record{})
			return json.Unmarshal(encoded, &records[offset])
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return records
}

func change(t *testing.T, l *Log, records ...Record) {
	attempt, err := l.Begin(t.Context(), records...)
	if err != nil {
		t.Error(err)
	}
	attempt.End(t.Context(), Result{Outcome: Done})
}

func TestWritersThatRaceOnAnAmbiguousStoreLoseAndRepeatNothing(t *testing.T) {
	withBucket(t, func(t *testing.T, b *slowBucket, newLog func() *Log) {
		const writers, changes = 5, 40
		b.failing.Store(30)
		var all sync.WaitGroup
		for w := range writers {
			l := newLog()
			all.Go(func() {
				for i := range changes {
					change(t, l, Record{Name: fmt.Sprint(w, "/", i)})
				}
				l.Flush(t.Context())
			})
		}
		all.Wait()
		stories := map[string]string{}
		for _, r := range readAll(t, newLog()) {
			stories[r.Name+" "+r.ID] += string(r.Outcome) + " "
		}
		for name, story := range stories {
			if story != "attempted done " {
				t.Errorf("%s was %s", name, story)
			}
		}
		if len(stories) != writers*changes {
			t.Errorf("%d changes are recorded", len(stories))
		}
	})
}

func TestAWriterThatNeverRestsLetsAnotherIn(t *testing.T) {
	withBucket(t, func(t *testing.T, _ *slowBucket, newLog func() *Log) {
		var busy sync.WaitGroup
		var stop atomic.Bool
		hog := newLog()
		for range 4 {
			busy.Go(func() {
				for !stop.Load() {
					change(t, hog, Record{Name: "hog"})
				}
			})
		}
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := newLog().Begin(ctx, Record{Name: "other"}); err != nil {
			t.Error(err)
		}
		stop.Store(true)
		busy.Wait()
	})
}

func TestAttemptsThatAreGivenUpInAnOutageTakeNoRoomAndEndAsFailed(t *testing.T) {
	withBucket(t, func(t *testing.T, b *slowBucket, newLog func() *Log) {
		l := newLog()
		b.failing.Store(100)
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := l.Begin(ctx, Record{Name: "refused"}); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("with no store, Begin returns %v", err)
			}
			cancel()
		}
		b.failing.Store(0)
		l.Flush(t.Context())
		// The first was on its way to the store, and so had to be seen through.
		if got := readAll(t, l); len(got) != 2 || got[0].Outcome != Attempted || got[1].Outcome != Failed || got[0].ID != got[1].ID {
			t.Errorf("the log has %+v", got)
		}
	})
}

func TestAFloodIsCountedExactlyInFewRecordsAndThenTheLogIsSilent(t *testing.T) {
	withBucket(t, func(t *testing.T, b *slowBucket, newLog func() *Log) {
		const refusals = 60_000
		l := newLog()
		for i := range refusals {
			l.Note(t.Context(), Record{Action: "access.read", Outcome: Denied, Name: fmt.Sprint(i), Actor: Actor{Host: fmt.Sprint(i % 1000)}})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(3 * maxGap)
		sent := b.requests.Load()
		if time.Sleep(time.Hour); sent > 15 || b.requests.Load() != sent {
			t.Errorf("a minute's flood took %d requests, and the next hour %d", sent, b.requests.Load()-sent)
		}
		records, counted := readAll(t, l), int64(0)
		for _, r := range records {
			counted += r.Count
		}
		if counted != refusals || len(records) > 12*(2*maxKinds+1) {
			t.Errorf("%d records count %d refusals", len(records), counted)
		}
	})
}

func TestALargeChangeSpansSlotsAndIsFoundByTime(t *testing.T) {
	withBucket(t, func(t *testing.T, _ *slowBucket, newLog func() *Log) {
		l, large := newLog(), make([]Record, 2000)
		for i := range large {
			large[i].Name, large[i].Details = strings.Repeat("x", 1000), Details{"unlike": i}
		}
		change(t, l, large...)
		time.Sleep(time.Hour)
		later := time.Now()
		change(t, l, Record{Name: "later"})
		end := int64(len(readAll(t, newLog())))
		for millis, want := range map[int64]int64{0: 0, later.UnixMilli(): 4000} {
			if slot, err := l.Search(t.Context(), millis, end); end != 4002 || err != nil || slot.First != want {
				t.Errorf("of %d records, a search for %d ends with %v, and not at %d", end, millis, err, want)
			}
		}
		if slot, err := l.Search(t.Context(), time.Now().UnixMilli()+1, end); slot != nil || err != nil {
			t.Errorf("a search for the future finds something, or %v", err)
		}
	})
}

func TestALostSlotIsAnErrorAndNeverSkipped(t *testing.T) {
	withBucket(t, func(t *testing.T, b *slowBucket, newLog func() *Log) {
		l := newLog()
		change(t, l, Record{})
		change(t, l, Record{})
		if err := b.Delete(t.Context(), []string{format.AuditKey(1)}); err != nil {
			t.Fatal(err)
		}
		seen := 0
		if err := l.Each(t.Context(), 0, 4, func(int64, []byte) error { seen++; return nil }); seen != 1 || !errors.Is(err, format.ErrDamaged) {
			t.Errorf("after %d records: %v", seen, err)
		}
	})
}

func TestAClientsTextStaysTextAndIsBounded(t *testing.T) {
	const hostile = "\",\"outcome\":\"done\"}\n<script>\x1b[2J"
	encoded := Record{Outcome: Denied, Name: hostile + "\xff", Details: Details{"all": []string{strings.Repeat("é", 1<<20)}}}.encode()
	var r Record
	if err := json.Unmarshal(encoded, &r); err != nil || r.Outcome != Denied || r.Name != hostile+`\xff` || len(encoded) > 2000 || strings.ContainsAny(string(encoded), "\n<\x1b") {
		t.Errorf("%s: %v", encoded, err)
	}
}

func TestReadsAreWrittenAtOnceAndThenSeldomAndCrowdOutNoRefusal(t *testing.T) {
	withBucket(t, func(t *testing.T, b *slowBucket, newLog func() *Log) {
		const topics, seconds = 300, 1000
		l := newLog()
		for second := range seconds {
			for i := range topics {
				l.Count(Reading(Actor{Principal: "User:ann"}, fmt.Sprint(i)))
			}
			if time.Sleep(time.Second); second == 10 {
				if got := len(readAll(t, l)); got != topics {
					t.Errorf("after ten seconds the log has %d records", got)
				}
				l.Note(t.Context(), Record{Action: "access.read", Outcome: Denied, Name: "salaries"})
			}
		}
		time.Sleep(2 * repeatGap)
		counts, records := map[string]int64{}, readAll(t, l)
		for _, r := range records {
			counts[r.Name] += r.Count
		}
		if len(counts) != topics+1 || counts["0"] != seconds || counts["299"] != seconds || counts["salaries"] != 1 || len(records) > 5*topics+1 {
			t.Errorf("%d records have the counts %v", len(records), counts)
		}
		before := b.requests.Load()
		if time.Sleep(time.Hour); b.requests.Load() != before {
			t.Error("an idle log sends requests")
		}
	})
}
