package lane

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/budget"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
	"driftlog/internal/timing"
)

// A narrowShell's puts go one after another over a link of linkBytesPerMilli, and all win.
// With connectionBytesPerSecond they go side by side instead, each at that rate.
type narrowShell struct {
	sync.Mutex
	now, timer, linkFree time.Duration
	packRoom             int64
	puts                 []narrowPut
	longestPut           time.Duration
	health               store.Health

	connectionBytesPerSecond float64
}

type narrowPut struct {
	sent, ends time.Duration
	decided    func(store.Result)
}

const linkBytesPerMilli = 10_000

func (s *narrowShell) Now() time.Duration       { return s.now }
func (s *narrowShell) SetTimer(d time.Duration) { s.timer = s.now + d }
func (s *narrowShell) PackRoom() int64          { return s.packRoom }
func (*narrowShell) Stepped(Effects)            {}
func (*narrowShell) Overflowing() bool          { return false }
func (*narrowShell) AwaitRoom()                 {}
func (*narrowShell) Merge(*Merge, func())       {}
func (*narrowShell) Recall(*producers.Recall)   {}
func (*narrowShell) Deliver(e Effects)          { e.Conclude(func(chain.End) {}) }
func (*narrowShell) Billed() int64              { return 0 }
func (s *narrowShell) Health() store.Health     { return s.health }

func (s *narrowShell) Send(r store.Request, decided func(store.Result)) {
	s.linkFree = max(s.linkFree, s.now) + time.Duration(store.BodyBytes(r.Body))*time.Millisecond/linkBytesPerMilli
	if s.connectionBytesPerSecond > 0 {
		s.linkFree = s.now + store.TransferTime(store.BodyBytes(r.Body), s.connectionBytesPerSecond)
	}
	s.puts = append(s.puts, narrowPut{s.now, s.linkFree + 100*time.Millisecond, decided})
	slices.SortStableFunc(s.puts, func(a, b narrowPut) int { return cmp.Compare(a.ends, b.ends) })
}

// A flood is an owner behind a narrowShell, and all that it has been sent.
type flood struct {
	*narrowShell
	*Stepper
	batch      batch.Batch
	from       Sender
	idempotent bool
	sent       []*sent
}

func newFlood(t *testing.T) *flood {
	const batchBytes = 10 * linkBytesPerMilli
	owner, shell := newStage(t).found(), &narrowShell{packRoom: math.MaxInt64, timer: Never, health: store.Health{Latency: 100 * time.Millisecond}}
	f := &flood{narrowShell: shell, batch: append(header(-1, -1, -1, 1), make([]byte, batchBytes-batch.HeaderBytes)...)}
	binary.BigEndian.PutUint32(f.batch[8:], batchBytes-12)
	shell.now, f.Stepper = owner.now, NewStepper(owner.Owner, shell, budget.New(DefaultLimits.FlushInterval, store.TwinsNone, shell), time.Time{})
	f.Start()
	return f
}

// run offers twice what the link carries, and returns the most that was uncommitted.
func (f *flood) run(d time.Duration) (most int64) {
	f.longestPut = 0
	for range d / (5 * time.Millisecond) {
		f.now += 5 * time.Millisecond
		b := &sent{}
		b.Append = Append{Partition: payments, Batch: f.batch, Sender: f.from, Waiter: b}
		if f.idempotent {
			b.Batch = make(batch.Batch, len(f.batch))
			copy(b.Batch, header(7, 0, int32(len(f.sent)), 1))
			copy(b.Batch[8:12], f.batch[8:12])
		}
		f.sent = append(f.sent, b)
		f.Append([]*Append{&b.Append})
		f.advance()
		most = max(most, f.owner.UncommittedBytes())
	}
	return most
}

// advance does what is due by now.
func (f *flood) advance() {
	for len(f.puts) > 0 && f.puts[0].ends <= f.now {
		put := f.puts[0]
		f.puts, f.longestPut = f.puts[1:], max(f.longestPut, f.now-put.sent)
		put.decided(store.Result{Won: true})
	}
	if f.now >= f.timer {
		f.timer = Never
		f.Wake()
	}
}

// acked is how many have been, all of them in order.
func (f *flood) acked(t *testing.T) int64 {
	end := f.owner.state.Held(payments).End
	for i, b := range f.sent[:end] {
		if b.Err != nil || b.Offset != int64(i) {
			t.Fatalf("batch %d got offset %d: %v", i, b.Offset, b.Err)
		}
	}
	return end
}

func TestAnOwnerOnAFullLinkPutsOnlyWhatLandsInTimeAndKeepsTheLinkBusy(t *testing.T) {
	f := newFlood(t)
	f.run(5 * time.Second)
	before := f.acked(t)
	if f.run(3 * time.Second); f.longestPut > 600*time.Millisecond {
		t.Errorf("a put took %v", f.longestPut)
	}
	if acked := f.acked(t) - before; acked < 280 {
		t.Errorf("%d batches were acknowledged, where the link carries 300", acked)
	}
}

func TestAnOwnerKeepsUpOnAStoreThatGivesEachConnectionLittle(t *testing.T) {
	for _, rate := range []float64{3e6, 1.6e6, 1e6, 0.5e6} {
		f := newFlood(t)
		f.connectionBytesPerSecond = rate
		f.run(20 * time.Second)
		for range 10 {
			f.run(time.Second)
			if waiting := int64(len(f.sent)) - f.acked(t); waiting > 200 || f.longestPut > time.Second {
				t.Fatalf("at %.1f MB/s, %d batches are waiting, of 200 a second, and a put took %v", rate/1e6, waiting, f.longestPut)
			}
		}
	}
}

func TestAnAppendThatHasWaitedLongPastItsTimeoutIsNotStored(t *testing.T) {
	t.Run("acks=0", func(t *testing.T) { wantExpiry(t, Sender{}) })
	t.Run("with acks", func(t *testing.T) { wantExpiry(t, Sender{Client: 1}) })
}

func TestAQueueThatHasBegunToExpireKeepsNoBatchWhoseClientHasStoppedWaiting(t *testing.T) {
	for from, want := range map[Sender]time.Duration{{Client: 1}: timing.Request, {}: maxParked, {Client: 1, Spared: true, Unacked: true}: maxParked} {
		f := newFlood(t)
		f.from = from
		wantWait := func(after, want time.Duration) {
			t.Helper()
			f.run(after) // at twice what the link carries
			if waited := f.owner.now - f.owner.parked[0].cameAt; (waited - want).Abs() > time.Second {
				t.Errorf("the oldest batch from %+v has waited %v, want about %v", from, waited, want)
			}
		}
		wantWait(3*maxParked, want)
		for len(f.puts) > 0 || len(f.owner.parked) > 0 { // the trouble passes
			f.now += time.Millisecond
			f.advance()
		}
		wantWait(16*time.Second, 8*time.Second)
	}
}

func TestAnIdempotentBatchIsStoredHoweverLongItHasWaited(t *testing.T) {
	f := newFlood(t)
	f.idempotent = true
	f.run(3 * maxParked)
	if acked := f.acked(t); acked < 2850 {
		t.Errorf("%d were stored, where the link carries 3,000", acked)
	}
}

func wantExpiry(t *testing.T, from Sender) {
	f := newFlood(t)
	f.from = from
	f.run(4 * maxParked) // at twice what the link carries
	stored, refused := int64(0), 0
	for i, b := range f.sent {
		switch waited := time.Duration(len(f.sent)-i) * 5 * time.Millisecond; {
		case b.Err == ErrExpired && !b.InDoubt:
			refused++
		case b.Err == nil && b.Offset == stored:
			stored++
		case waited > maxParked+time.Second:
			t.Fatalf("batch %d is still waiting after %v, or has offset %d where %d is due: %v", i, waited, b.Offset, stored, b.Err)
		}
	}
	if refused == 0 || stored < 3800 {
		t.Errorf("%d were refused and %d stored, where the link carries 4,000", refused, stored)
	}
}

func TestAppendsGiveWayToPacksThatAreBehindButDoNotStop(t *testing.T) {
	f := newFlood(t)
	f.packRoom = -1
	if most := f.run(2 * time.Second); most > 2*DefaultLimits.leastWindow() {
		t.Errorf("%d bytes were uncommitted", most)
	}
	if acked := f.acked(t); acked < 50 {
		t.Errorf("only %d batches were acknowledged", acked)
	}
	f.Step((*Owner).Abandon)
	if last := f.sent[len(f.sent)-1]; last.Err != ErrNotOwner || last.InDoubt {
		t.Errorf("at the end of the epoch, an append that waited got %v", last.Err)
	}
}

func TestAnOwnerThatRefusesAnswersEveryAppendAndKeepsItsLane(t *testing.T) {
	f := newFlood(t)
	f.idempotent, f.packRoom = true, -1 // so that some are parked
	f.run(time.Second)
	f.Step(func(o *Owner) { o.Refuse(true) })
	f.run(time.Second) // in which the puts land after all
	end, doubts := f.owner.state.Held(payments).End, 0
	for i, b := range f.sent {
		if stored := int64(i) < end; b.Err == nil && b.Offset != int64(i) || b.Err != nil && (b.Err != ErrExpired || b.InDoubt != stored) {
			t.Fatalf("batch %d of %d stored got offset %d, %v, in doubt: %v", i, end, b.Offset, b.Err, b.InDoubt)
		} else if b.InDoubt {
			doubts++
		}
	}
	f.Step(func(o *Owner) { o.Refuse(false) })
	f.sent = f.sent[:end]
	if f.run(time.Second); doubts == 0 || f.owner.state.Held(payments).End == end {
		t.Errorf("%d were in doubt, and the end is at %d as before", doubts, end)
	}
}

func TestInAHurryACommitLeavesAtOnceAndAppendsFlushHalfAsOften(t *testing.T) {
	f, interval := newFlood(t), DefaultLimits.FlushInterval
	var puts store.PutMeter
	for ms := range 128 {
		puts.Answered(time.Duration(30+ms) * time.Millisecond)
	}
	f.health.Puts, f.budget = puts.Profile(), budget.New(interval, store.TwinsAuto, f.narrowShell)
	f.budget.Hurry(time.Time{}.Add(time.Hour))
	putsAfter := func(wait time.Duration, event func()) int {
		before := len(f.puts)
		f.now += wait
		event()
		return len(f.puts) - before
	}
	commit := func() {
		f.Step(func(o *Owner) { o.Write([]format.ShardRecord{{Key: "commit", Value: []byte("1")}}, func(error) {}) })
	}
	produce := func() {
		b := &sent{}
		b.Append = Append{Partition: payments, Batch: f.batch, Waiter: b}
		f.Append([]*Append{&b.Append})
	}
	got := []int{putsAfter(time.Second, commit), putsAfter(interval, produce), putsAfter(interval, f.Wake), putsAfter(time.Millisecond, commit)}
	if want := []int{1, 0, 1, 1}; !slices.Equal(got, want) {
		t.Errorf("a commit, an append, a wait and a commit made %v puts, want %v", got, want)
	}
}

func TestWhileMostFlushesAreRefusedAppendsWaitForTheOldestSlot(t *testing.T) {
	f := newFlood(t)
	f.health = store.Health{Latency: 100 * time.Millisecond, Throttling: true, Rationed: true, Refused: 0.6}
	for range 10 {
		b := &sent{}
		b.Append = Append{Partition: payments, Batch: f.batch, Waiter: b}
		f.now, f.sent = f.now+200*time.Millisecond, append(f.sent, b)
		f.Append([]*Append{&b.Append})
		f.Wake()
	}
	if len(f.puts) != 1 {
		t.Fatalf("%d slots are in flight", len(f.puts))
	}
	for range 2 {
		f.advance()
		f.now += time.Second
	}
	if end := f.owner.state.Held(payments).End; end != int64(len(f.sent)) {
		t.Errorf("one more flush has brought the end to %d, of %d", end, len(f.sent))
	}
}

func TestARetryOfWhatIsCommittedDoesNotWaitForRoom(t *testing.T) {
	s := newStage(t)
	owner := s.found()
	owner.commit(0)
	owner.Throttle(true)
	next, retry := owner.event(1), owner.event(0)
	owner.collect()
	s.wantOffset(retry, 0)
	owner.Throttle(false)
	s.wantOffset(owner.finish(next), 1)
}
