package replica

import (
	"bytes"
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/feed"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/localstore"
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

// A storedLane is lane 0 with no checkpoint, whose segments a test puts in the store. Each but the first has one event.
type storedLane struct {
	*rig
	driver  *driver.Driver
	counter *tripCounter
	state   *fold.State
}

func newStoredLane(t testing.TB, bucket store.Bucket) *storedLane {
	s := &storedLane{rig: newRig(t), driver: driver.NewDriver(bucket, driver.DriverOptions{})}
	var err error
	s.state, err = fold.NewFollower(s.driver, 0).TakeOver(t.Context(), 1, format.NewNonce())
	s.must(err)
	s.counter = &tripCounter{Client: s.driver}
	s.fill(1)
	return s
}

// atAnotherNode has no replica yet.
func (s *storedLane) atAnotherNode() *storedLane {
	return &storedLane{newRig(s.TB), s.driver, &tripCounter{Client: s.driver}, s.state}
}

func (s *storedLane) fill(slots int) (last *format.Segment) {
	for page := range slices.Chunk(make([]store.Pending, slots), store.MaxListKeys) {
		for i := range page {
			last = &format.Segment{At: s.state.Next, Nonce: s.state.Nonce}
			if p := s.state.Partition(events); p == nil {
				last.Placement = format.Placement{CatalogSlots: 1, Partitions: []format.Partition{events}, Version: format.Newest}
			} else {
				last.Runs = []format.Run{{Partition: events, Base: p.End, Count: 1, Bytes: 1}}
			}
			page[i] = s.driver.Start(s.Context(), store.Request{Op: store.Put, Key: format.SlotKey(0, s.state.Next), Body: [][]byte{last.Head()}})
			s.must(s.state.Apply(last))
		}
		for _, put := range page {
			s.must(put.Wait().Err)
		}
	}
	return last
}

// runLooks returns how many there were.
func (s *storedLane) runLooks() (count int) {
	for ; len(s.looks) > 0; count++ {
		look := s.looks[0]
		s.looks = s.looks[1:]
		s.must(s.get(0).Look(s.Context(), s.counter, look))
	}
	return count
}

func (s *storedLane) keepUp() {
	s.view.Stale, s.now = []format.LaneID{0}, s.now+cluster.KeepUpInterval
	for s.Tend(); s.runLooks() > 0; s.Tend() {
	}
}

// feed gives the replica an image of the lane as it is now, and an echo.
func (s *storedLane) feed() *Replica {
	s.view.Lanes[0].Owner, s.view.Self.Seat = &format.Statement{ID: 1}, format.Seat{Taken: true, Serving: true}
	r := s.follow(0)
	s.must(r.Take(&feed.Message{Kind: feed.Image, Head: s.state.Bare().Lend()}))
	s.must(r.Take(&feed.Message{Kind: feed.Echo, Number: int64(s.now)}))
	return r
}

func (s *storedLane) end() int64 { return s.state.Partition(events).End }

func TestReadersCostTheStoreNothingWhileTheFeedIsOnTimeAndLittleWhileItIsLate(t *testing.T) {
	const seconds, slotsAStep, step = 5, 2, 50 * ms
	s := newStoredLane(t, driver.NewMemory())
	r := s.feed()
	run := func(each func()) (looks int) {
		for range seconds * time.Second / step {
			s.now += step
			each()
			s.Tend()
			looks += s.runLooks()
		}
		return looks
	}
	readers := func() {
		for range 100 {
			if read := s.read(int64(r.Tip().Next.Slot)-1, 0); read.Err != nil || read.End < s.end()-int64(slotsAStep*MaxAge/step) {
				t.Fatalf("at %v the lane ends at %d, and a reader gets %+v", s.now, s.end(), read)
			}
		}
	}
	if run(func() { s.fill(slotsAStep); s.feed(); readers() }) > 0 {
		t.Error("it looks while its feed is on time")
	}
	late := func() {
		s.fill(slotsAStep)
		s.must(r.Take(&feed.Message{Kind: feed.Echo}))
	}
	looks := run(func() { late(); readers() })
	slots, cost := int(slotsAStep*seconds*time.Second/step), s.counter.take()
	if looks > int(seconds*time.Second/lateAge) || cost.requests > 2*slots || !s.fed {
		t.Errorf("%d slots took %d looks and %+v, and it is in the maps: %v", slots, looks, cost, s.fed)
	}
	if looks := run(late); looks > 1 {
		t.Errorf("it took %d looks for no reader", looks)
	}
}

func TestWhatTheStoreHasConfirmedIsServedAndTheFeedGoesOnBehindIt(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	r, behind := s.feed(), s.state.Bare().Lend()
	landed := s.fill(1)
	s.meanwhile = func() { s.runLooks() }
	if p, err := s.Confirmed(t.Context(), 0)(events, 0); err != nil || p.End != 1 || s.read(0, 0).End != 1 {
		t.Fatalf("the latest is %d (%v), and a reader gets %+v", p.End, err, s.read(0, 0))
	}
	if s.must(r.Take(&feed.Message{Kind: feed.Image, Head: behind})); s.read(0, 0).End != 1 {
		t.Fatal("a new feed from an owner that is behind takes it back")
	}
	for _, segment := range []*format.Segment{landed, s.fill(1)} {
		s.must(r.Take(&feed.Message{Kind: feed.Segment, Head: segment.Head()}))
	}
	if read := s.read(2, 0); read.Err != nil || read.End != 2 {
		t.Errorf("a reader gets %+v", read)
	}
}

// A patient shell notes how long each question may wait, and lets that time pass.
type patient struct {
	rigged
	waits *[]time.Duration
}

func (p patient) Drive(*Replica) Driver { return p }

func (p patient) Await(ctx context.Context, timeout time.Duration, holds func() bool) bool {
	if timeout != lane.Never {
		*p.waits, p.now = append(*p.waits, timeout), p.now+timeout
	}
	return p.rigged.Await(ctx, timeout, holds)
}

func TestAQuestionWaitsForAnOwnerThatHasJustFailedOnlyUntilItsFeedIsLate(t *testing.T) {
	for _, known := range []bool{false, true} {
		s := newStoredLane(t, driver.NewMemory())
		var waits []time.Duration
		s.Set = NewSet(patient{rigged{s.rig}, &waits}, &s.memory, 1)
		s.feed()
		want := []time.Duration{lateAge - 100*ms}
		if known {
			s.view.Lanes[0].Owner, want = nil, nil
		}
		s.now, s.meanwhile = 100*ms, func() { s.runLooks() }
		if _, err := s.Confirmed(t.Context(), 0)(events, 0); err != nil || !slices.Equal(waits, want) {
			t.Errorf("it gives the owner %v, and not %v: %v", waits, want, err)
		}
	}
}

func TestAQuestionDoesNotWaitForAnOwnerThatIsBehindAlready(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	s.feed()
	for _, test := range []struct {
		now   time.Duration
		waits int
	}{{lateAge - ms, 2}, {lateAge, 1}} {
		waits := 0
		s.now, s.meanwhile = test.now, func() { waits++; s.runLooks() }
		if _, err := s.Confirmed(t.Context(), 0)(events, 0); err != nil || waits != test.waits {
			t.Errorf("with a feed that is %v late it waits %d times: %v", test.now, waits, err)
		}
	}
}

func TestAnOwnersReplicaServesOnlyWhileItIsAheadAndIsKeptSoLong(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	s.view.Lanes[0].Owner, s.owned = s.view.Self, s.state.Bare()
	landed := s.fill(1)
	s.meanwhile = func() {
		s.now += 2 * keepUnused
		if s.Tend(); s.get(0) == nil {
			t.Fatal("it is dropped while a question waits")
		}
		s.runLooks()
	}
	if p, err := s.Traced(t.Context(), 0)(events, 0); err != nil || p.End != 1 {
		t.Fatalf("the latest is %d (%v)", p.End, err)
	}
	s.now += 2 * keepUnused
	if s.Tend(); !s.Ahead(0) {
		t.Fatal("it is dropped while it is ahead")
	}
	s.read(0, 0) // it is so old that it must look first
	if s.runLooks(); s.read(0, 0).End != 1 {
		t.Errorf("a reader gets %+v", s.read(0, 0))
	}
	if s.must(s.owned.Apply(landed)); s.Ahead(0) {
		t.Error("it is ahead of an owner that has caught up")
	}
}

func TestHowFarAReplicaCameIsKnownAfterItIsDropped(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	s.fill(1)
	s.Offer(s.state)
	s.now += 2 * keepUnused
	if s.Tend(); s.get(0) != nil || s.Reached(0) != s.state.Next {
		t.Errorf("it reached %v of %v; it is dropped: %v", s.Reached(0), s.state.Next, s.get(0) == nil)
	}
}

func TestALookVouchesOnlyForWhatCameBeforeItBegan(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	r := s.feed()
	s.now = lateAge
	s.read(0, 0)
	var answered func() bool
	s.must(r.Look(t.Context(), slowClient{s.driver, func() {
		if s.now += 100 * ms; answered == nil {
			r.confirm(t.Context(), MaxAge) // which gives up at once, since nothing happens meanwhile
			answered = func() bool { return r.confirmed >= r.ticket }
		}
	}}, s.looks[0]))
	if answered() || s.Age(0) != s.now-lateAge {
		t.Errorf("it took %v, leaves the replica %v old, and answers a later question: %v", s.now-lateAge, s.Age(0), answered())
	}
}

type slowClient struct {
	store.Client
	meanwhile func()
}

func (c slowClient) Start(ctx context.Context, r store.Request) store.Pending {
	c.meanwhile()
	return c.Client.Start(ctx, r)
}

func TestAnEchoFromAnEpochThatTheStoreHasShownToBeOverCountsForNothing(t *testing.T) {
	s := newStoredLane(t, driver.NewMemory())
	r := s.feed()
	_, err := fold.NewFollower(s.driver, 0).TakeOver(t.Context(), 3, format.NewNonce())
	s.must(err)
	s.now += lateAge
	s.read(0, 0)
	s.runLooks()
	s.now += time.Second
	if err := r.Take(&feed.Message{Kind: feed.Echo, Number: int64(s.now)}); err != errZombie || s.Current(0) {
		t.Errorf("it is current, or takes the echo: %v", err)
	}
}

func TestAReplicaThatIsKeptUpReadsEachSlotOnceAndBehindFlushes(t *testing.T) {
	const pages, overhead = 10, 40
	s := newStoredLane(t, driver.NewMemory())
	s.fill(pages*store.MaxListKeys - 2)
	s.keepUp()
	kept := s.counter.take()
	if kept.trips > pages+6 || kept.requests < pages*store.MaxListKeys || kept.requests > pages*store.MaxListKeys+overhead || kept.urgent > 0 {
		t.Errorf("%d pages of slots took %+v", pages, kept)
	}

	s.fill(1)
	s.meanwhile = func() { s.runLooks() }
	_, err := s.Traced(t.Context(), 0)(events, 0)
	if asked := s.counter.take(); err != nil || asked.requests > overhead || asked.urgent != asked.requests {
		t.Errorf("a reader's look took %+v: %v", asked, err)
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

func TestABorrowedImageSparesAReplicaTheSlotsThatItWasReading(t *testing.T) {
	lender := newStoredLane(t, driver.NewMemory())
	lender.fill(100)
	lender.keepUp()
	lent := lender.Lend(0, lane.Never)
	lender.fill(1)

	late := lender.atAnotherNode()
	stalled := stalledClient{late.driver, format.SlotKey(0, format.Position{}), make(chan struct{})}
	late.counter.Client, late.view.Stale = stalled, []format.LaneID{0}
	late.Tend()
	r := late.get(0)
	ctx, interrupt := context.WithCancel(t.Context())
	r.driver = interruptible{r.driver, interrupt}
	go func() {
		<-stalled.reached
		if err := late.Borrow(0, lent); err != nil {
			t.Error(err)
		}
	}()
	_ = r.Look(ctx, late.counter, late.looks[0])
	late.looks = nil
	late.keepUp()
	lender.keepUp()
	if want := lender.Lend(0, ms); !bytes.Equal(late.Lend(0, ms), want) || bytes.Equal(want, lent) {
		t.Fatal("the borrower is not at the lane's end")
	}
}

type interruptible struct {
	Driver
	interrupt func()
}

func (d interruptible) Interrupt() { d.interrupt() }

// BenchmarkColdReplica is a new node's way to the end of a busy lane that has long had no checkpoint.
// The store has its usual latency.
func BenchmarkColdReplica(b *testing.B) {
	const slotsASecond = 43
	server, err := localstore.New(localstore.Config{Latency: localstore.DefaultLatency})
	if err != nil {
		b.Fatal(err)
	}
	web := httptest.NewServer(server)
	defer web.Close()
	defer server.Close()
	b.Setenv("AWS_ACCESS_KEY_ID", "test")
	b.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket, err := driver.Open(b.Context(), "s3://"+localstore.DefaultBucket+"/log", driver.OpenOptions{S3Endpoint: web.URL})
	if err != nil {
		b.Fatal(err)
	}
	s, filled := newStoredLane(b, bucket), 0
	for _, seconds := range []int{2, 10, 80, 600, 3600} {
		s.fill(seconds*slotsASecond - filled)
		filled = seconds * slotsASecond
		b.Run(fmt.Sprint(seconds, "s"), func(b *testing.B) {
			for b.Loop() {
				cold := s.atAnotherNode()
				cold.keepUp()
				b.ReportMetric(float64(cold.counter.trips), "trips")
			}
		})
	}
}

func TestAReplicaGivesNoEventsWhileItIsOlderThanTheReadAllows(t *testing.T) {
	s := newScene(t)
	s.view.Self.Seat = format.Seat{Taken: true, Serving: true}
	s.read(0, 0)
	s.ping()
	s.appendEvent()
	s.deliver()
	want := func(maxAge time.Duration, served bool) {
		t.Helper()
		read := lane.Read{Partition: events, MaxBytes: 1 << 20, MaxAge: maxAge}
		reads := []lane.Read{read, read}
		bytes := s.Read(0, reads[:1], 1<<20, true)
		s.ReadTraced(&reads[1], 0, 1<<20, true)
		for _, r := range reads {
			if r.Err != nil || r.Bytes != bytes || (len(r.Batches) > 0) != served || r.Loading == served || (r.End >= 0) != served {
				t.Errorf("at %v a read gets %+v", s.now, r)
			}
		}
	}
	s.now = DeletionAge
	want(lane.Never, true)
	want(time.Minute, true)
	want(time.Second, false)
	s.now += lateAge
	want(lane.Never, false)
	s.ping()
	want(time.Nanosecond, true)
	s.must(s.take(feed.Message{Kind: feed.Lost}))
	want(time.Second, true)
}

func TestAnEchoStandsInForTheStoreOnlyIfItsOwnerIsSureOfItsLaneAndTheReadHasNoMaxAge(t *testing.T) {
	for _, c := range []struct {
		undecided, maxAge time.Duration
		served            bool
	}{
		{8 * time.Second, lane.Never, true},
		{8 * time.Second, time.Minute, true},
		{8 * time.Second, time.Second, false},
		{feed.UnknownAge, lane.Never, false},
		{feed.UnknownAge, 10 * ms, false},
	} {
		s := newScene(t)
		s.owner.Condition, s.view.Nodes = format.Ready, []*format.Statement{s.owner, s.view.Self}
		s.read(0, 0)
		s.ping()
		s.appendEvent()
		s.deliver()
		s.now, s.undecided = 9*time.Second, c.undecided
		s.ping()
		read := lane.Read{Partition: events, MaxBytes: 1 << 20, MaxAge: c.maxAge}
		reads := []lane.Read{read, read}
		s.Read(0, reads[:1], 1<<20, true)
		s.ReadTraced(&reads[1], 0, 1<<20, true)
		for _, r := range reads {
			if (len(r.Batches) > 0) != c.served {
				t.Errorf("after an echo with %v undecided, a read with a MaxAge of %v gets %d batches", c.undecided, c.maxAge, len(r.Batches))
			}
		}
	}
}
