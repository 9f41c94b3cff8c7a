package laneio

import (
	"context"
	"encoding/binary"
	"log/slog"
	"sync"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/budget"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/tail"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

type endings int

func (*endings) Committed(*Lane, lane.Commit) {}
func (e *endings) Ended(*Lane, chain.End)     { *e++ }

var payments = format.Partition{Topic: 1}

type keepAll struct{}

func (keepAll) TopicDeleted(format.TopicID) bool    { return false }
func (keepAll) RefreshTopics(context.Context) error { return nil }
func (keepAll) Retention(format.TopicID) archive.Retention {
	return archive.Retention{Millis: -1, Bytes: -1}
}

// waiter is a [lane.Waiter].
type waiter func()

func (w waiter) Done() { w() }

// event is a batch with one event of producer 7, and no records.
func event(sequence int32) batch.Batch {
	b := make(batch.Batch, batch.HeaderBytes)
	binary.BigEndian.PutUint32(b[8:], batch.HeaderBytes-12)
	binary.BigEndian.PutUint64(b[43:], 7)
	binary.BigEndian.PutUint32(b[53:], uint32(sequence))
	binary.BigEndian.PutUint32(b[57:], 1)
	return b
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// found opens a lane with one partition, in a store in memory. It does not start it.
func found(t testing.TB, tailBytes int64, observer Observer) *Lane {
	return foundIn(t, driver.NewMemory(), tailBytes, observer)
}

func foundIn(t testing.TB, bucket store.Bucket, tailBytes int64, observer Observer) *Lane {
	driver, logger := driver.NewDriver(bucket, driver.DriverOptions{}), slog.New(slog.DiscardHandler)
	config := Config{
		Store: driver, Tail: tail.New(driver, tailBytes, logger), Limits: lane.DefaultLimits, Logger: logger, Topics: keepAll{},
		Cold: archive.NewReader(t.Context(), archive.Index{Client: driver, Cache: archive.NewIndexCache(1 << 20)}, 1<<20),
	}
	config.Limits.FlushInterval = time.Millisecond
	config.Metrics, config.Budget = NewMetrics(nil, config.Tail, config.Cold), budget.New(config.Limits.FlushInterval, store.TwinsAuto, driver)
	state, err := fold.NewFollower(driver, 0).TakeOver(t.Context(), 1, format.NewNonce())
	must(t, err)
	placed := &format.Segment{At: state.Next, Nonce: state.Nonce, Placement: format.Placement{CatalogSlots: 1, Partitions: []format.Partition{payments}}}
	must(t, state.Apply(placed))
	return New(config, state, observer)
}

// An observer that heard of the end while it was still announcing the lane would announce it for ever.
func TestAnObserverHearsNothingBeforeStart(t *testing.T) {
	var heard endings
	l := found(t, 1<<20, &heard)
	if l.Abandon(); heard != 0 {
		t.Fatal("the observer was called before Start")
	}
	if l.Start(); heard != 1 {
		t.Fatalf("the observer heard of the end %d times", heard)
	}
}

func TestAPackedRunIsForgottenOnceItsBodyHasLeftTheTail(t *testing.T) {
	const bodies = 3
	l := found(t, bodies*batch.HeaderBytes, new(endings))
	defer l.Abandon()
	l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().Next)
	l.stepper.Start() // and start no chores
	for sequence := range int32(4 * bodies) {
		l.Append([]*lane.Append{{Partition: payments, Batch: event(sequence), Waiter: waiter(func() {})}})
		must(t, l.await(t.Context(), (*lane.Owner).Confirm))
		_, err := l.chores.Pack(t.Context(), archive.PackBytes, archive.PackBytes)
		must(t, err)
	}
	l.Inspect(func(*fold.State) {
		if runs := l.owner.PackedRuns(payments); runs != bodies {
			t.Errorf("it has %d runs, for %d bodies", runs, bodies)
		}
	})
}

func TestABurstOfAppendsIsAcceptedOnlyAsPackingMakesRoom(t *testing.T) {
	const tailBytes, batchBytes, batches = 4 << 20, 1 << 20, 16
	l := found(t, tailBytes, new(endings))
	defer l.Abandon()
	l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().Next)
	l.stepper.Start() // and start no chores
	var burst []*lane.Append
	answered := make(chan struct{}, batches)
	for sequence := range int32(batches) {
		b := append(event(sequence), make([]byte, batchBytes-batch.HeaderBytes)...)
		binary.BigEndian.PutUint32(b[8:], batchBytes-12)
		burst = append(burst, &lane.Append{Partition: payments, Batch: b, Waiter: waiter(func() { answered <- struct{}{} })})
	}
	for l.Append(burst); len(answered) < batches; {
		must(t, l.await(t.Context(), (*lane.Owner).Confirm))
		if unpacked := l.config.Tail.UnpackedBytes(); unpacked > tailBytes+batchBytes {
			t.Fatalf("%d bytes wait to be packed", unpacked)
		}
		_, err := l.chores.Pack(t.Context(), archive.PackBytes, archive.PackBytes)
		must(t, err)
	}
	for i, a := range burst {
		if a.Err != nil || a.Offset != int64(i) {
			t.Errorf("batch %d got offset %d: %v", i, a.Offset, a.Err)
		}
	}
}

// BenchmarkAppend is the way of a batch from Append to its answer, with a store that takes no time.
func BenchmarkAppend(b *testing.B) {
	l := found(b, 1<<20, new(endings))
	defer l.Abandon()
	l.stepper.Start()
	var answered sync.WaitGroup
	appends := make([]lane.Append, 4096)
	for i := range appends {
		appends[i] = lane.Append{Partition: payments, Batch: event(0), Waiter: &answered}
	}
	b.ReportAllocs()
	for sequence := 0; b.Loop(); sequence++ {
		i := sequence % len(appends)
		if i == 0 {
			answered.Wait()
		}
		binary.BigEndian.PutUint32(appends[i].Batch[53:], uint32(sequence))
		answered.Add(1)
		l.Append([]*lane.Append{&appends[i]})
	}
}

// heirOf returns the next owner of a lane whose last has left a batch of a MiB in each of so many segments, and packed none.
func heirOf(t *testing.T, segments int32, tailBytes int64) *Lane {
	const batchBytes = 1 << 20
	old := found(t, 1<<30, new(endings))
	state, err := fold.NewFollower(old.config.Store, 0).TakeOver(t.Context(), 2, format.NewNonce())
	must(t, err)
	old.Abandon()
	old = New(old.config, state, new(endings))
	old.stepper.Start() // and start no chores
	old.step(func(o *lane.Owner) {
		o.Place(format.Placement{CatalogSlots: 1, Partitions: []format.Partition{payments}})
	})
	must(t, old.await(t.Context(), (*lane.Owner).Confirm))
	for sequence := range segments {
		b := append(event(sequence), make([]byte, batchBytes-batch.HeaderBytes)...)
		binary.BigEndian.PutUint32(b[8:], batchBytes-12)
		answered := make(chan struct{})
		a := &lane.Append{Partition: payments, Batch: b, Waiter: waiter(func() { close(answered) })}
		old.Append([]*lane.Append{a})
		<-answered
		must(t, a.Err)
	}
	old.Abandon()
	state, err = fold.NewFollower(old.config.Store, 0).TakeOver(t.Context(), 3, format.NewNonce())
	must(t, err)
	config := old.config
	config.Tail = tail.New(config.Store, tailBytes, config.Logger)
	return New(config, state, new(endings))
}

// Appends may fill the tail meanwhile, and what is read back cannot be dropped until it is packed.
func TestAnHeirReadsBackLittleAtATimeForItsPacksAndItsMoves(t *testing.T) {
	const segments, tailBytes, mostBytes = 40, 12 << 20, 5 << 20
	for name, work := range map[string]func(*Lane){
		"packs": func(l *Lane) {
			for pack := l.packer(); pack().wait == 0; {
			}
		},
		"a move": func(l *Lane) {
			_, err := l.Send(1, fold.Cargo{Partitions: []format.Partition{payments}}, func() {})
			must(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := heirOf(t, segments, tailBytes)
			defer l.Abandon()
			var most int64
			l.config.Tail.Begin(l.ID, l.Epoch, l.owner.State().OldestUnpacked())
			l.stepper = lane.NewStepper(l.owner, peakShell{shell{l}, &most}, l.config.Budget, l.began)
			l.timer = time.AfterFunc(lane.Never, l.stepper.Wake)
			l.stepper.Start()
			work(l)
			l.Inspect(func(s *fold.State) {
				if s.UnpackedBytes() > 0 || most == 0 || most > mostBytes {
					t.Errorf("it has held %d bytes at once, and left %d unpacked", most, s.UnpackedBytes())
				}
			})
		})
	}
}

// A peakShell notes the most that the tail has had to keep.
type peakShell struct {
	shell
	most *int64
}

func (s peakShell) Stepped(effects lane.Effects) {
	*s.most = max(*s.most, s.l.config.Tail.UnpackedBytes())
	s.shell.Stepped(effects)
}
