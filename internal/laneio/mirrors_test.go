package laneio

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"testing"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/localstore"
	"driftlog/internal/store"
	"driftlog/internal/storeio"
	"driftlog/internal/tail"
)

// A tripCounter counts round trips: a request that is sent after the answer to another belongs to a later one.
type tripCounter struct {
	store.Client
	tally
}

type tally struct{ trips, requests, urgent int }

type trip struct {
	store.Pending
	counter *tripCounter
	number  int
}

func (c *tripCounter) Start(ctx context.Context, r store.Request) store.Pending {
	if c.requests++; r.Class == store.Flush {
		c.urgent++
	}
	return trip{c.Client.Start(ctx, r), c, c.trips + 1}
}

func (t trip) Wait() store.Result {
	t.counter.trips = max(t.counter.trips, t.number)
	return t.Pending.Wait()
}

func (c *tripCounter) take() (sofar tally) {
	sofar, c.tally = c.tally, tally{}
	return sofar
}

// withoutCheckpoints opens lane 0, and returns a way to fill its next slots.
func withoutCheckpoints(t testing.TB, client store.Client) (fill func(slots int)) {
	state, err := fold.NewFollower(client, 0).TakeOver(t.Context(), 1, format.NewNonce())
	must(t, err)
	return func(slots int) {
		for page := range slices.Chunk(make([]store.Pending, slots), store.MaxListKeys) {
			for i := range page {
				segment := &format.Segment{At: state.Next, Nonce: state.Nonce}
				page[i] = client.Start(t.Context(), store.Request{Op: store.Put, Key: format.SlotKey(0, state.Next), Body: [][]byte{segment.Head()}})
				must(t, state.Apply(segment))
			}
			for _, put := range page {
				must(t, put.Wait().Err)
			}
		}
	}
}

func countedMirrors(driver *storeio.Driver) (*Mirrors, *tripCounter) {
	logger := slog.New(slog.DiscardHandler)
	config := Config{Tail: tail.New(driver, 1<<20, logger), Logger: logger}
	config.Metrics = NewMetrics(nil, config.Tail, nil)
	mirrors, counter := NewMirrors(config, 2), &tripCounter{Client: driver}
	mirrors.client = counter
	return mirrors, counter
}

func TestAMirrorThatIsKeptUpReadsEachSlotOnceAndBehindFlushes(t *testing.T) {
	const pages, overhead = 10, 40
	driver := storeio.NewDriver(storeio.NewMemory(), storeio.DriverOptions{})
	fill := withoutCheckpoints(t, driver)
	mirrors, counter := countedMirrors(driver)
	fill(pages*store.MaxListKeys - 1)
	for mirrors.KeepUp(t.Context(), []format.LaneID{0}) {
	}
	kept := counter.take()
	if kept.trips > pages+5 || kept.requests < pages*store.MaxListKeys || kept.requests > pages*store.MaxListKeys+overhead || kept.urgent > 0 {
		t.Errorf("%d pages of slots took %+v", pages, kept)
	}

	fill(1)
	mirrors.confirmed(t.Context(), 0)(payments, 0)
	if asked := counter.take(); asked.requests > overhead || asked.urgent != asked.requests {
		t.Errorf("a reader's look took %+v", asked)
	}
}

// A stalledClient leaves one get unanswered until its sender gives up.
type stalledClient struct {
	store.Client
	key     string
	reached chan struct{}
}

func (c stalledClient) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Key == c.key {
		close(c.reached)
		<-ctx.Done()
	}
	return c.Client.Start(ctx, r)
}

func TestABorrowedImageSparesAMirrorTheSlotsThatItWasReading(t *testing.T) {
	driver, lanes := storeio.NewDriver(storeio.NewMemory(), storeio.DriverOptions{}), []format.LaneID{0}
	fill := withoutCheckpoints(t, driver)
	fill(100)
	lender, _ := countedMirrors(driver)
	lender.KeepUp(t.Context(), lanes)
	image, _ := lender.Whole(0)
	fill(1)

	late, counter := countedMirrors(driver)
	stalled := stalledClient{driver, format.SlotKey(0, format.Position{}), make(chan struct{})}
	counter.Client = stalled
	go func() {
		<-stalled.reached
		if err := late.Borrow(0, image.Lend()); err != nil {
			t.Error(err)
		}
	}()
	late.KeepUp(t.Context(), lanes)
	lender.KeepUp(t.Context(), lanes)
	want, _ := lender.Whole(0)
	if got, _ := late.Whole(0); got == nil || !bytes.Equal(got.Lend(), want.Lend()) || want == image {
		t.Fatal("the borrower is not at the lane's end")
	}
}

// BenchmarkColdMirror is a new node's way to the end of a busy lane that has long had no checkpoint.
// The segments are empty, and the store has its usual latency.
func BenchmarkColdMirror(b *testing.B) {
	const slotsASecond = 43
	server, err := localstore.New(localstore.Config{Latency: localstore.DefaultLatency})
	must(b, err)
	web := httptest.NewServer(server)
	defer web.Close()
	defer server.Close()
	b.Setenv("AWS_ACCESS_KEY_ID", "test")
	b.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket, err := storeio.Open(b.Context(), "s3://"+localstore.DefaultBucket+"/log", storeio.OpenOptions{S3Endpoint: web.URL})
	must(b, err)
	driver := storeio.NewDriver(bucket, storeio.DriverOptions{})
	fill, filled := withoutCheckpoints(b, driver), 0
	for _, seconds := range []int{2, 10, 80, 600, 3600} {
		fill(seconds*slotsASecond - filled)
		filled = seconds * slotsASecond
		run := func(name string, read func(*Mirrors, *fold.Mirror)) {
			b.Run(fmt.Sprintf("%ds/%s", seconds, name), func(b *testing.B) {
				for b.Loop() {
					mirrors, counter := countedMirrors(driver)
					read(mirrors, fold.NewMirror(counter, 0))
					b.ReportMetric(float64(counter.trips), "trips")
				}
			})
		}
		run("looks", func(_ *Mirrors, m *fold.Mirror) { must(b, m.Look(b.Context())) })
		run("leaps", func(_ *Mirrors, m *fold.Mirror) {
			for more := true; more; more = m.Short() {
				must(b, m.Leap(b.Context()))
			}
		})
		run("paced", func(ms *Mirrors, _ *fold.Mirror) {
			for ms.KeepUp(b.Context(), []format.LaneID{0}) {
			}
		})
	}
}
