package chain_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

// A diary is the least that a chain can be for: a list of words. It is a Fold, and its owner's Content.
type diary struct {
	chain.Tip
	committed []string
	drafted   []format.ShardRecord
}

func (d *diary) Apply(segment *format.Segment) error {
	return d.Advance(segment, func(segment *format.Segment) error {
		for _, record := range segment.ShardRecords {
			d.committed = append(d.committed, record.Key)
		}
		return nil
	})
}

func (d *diary) Drafted() (bool, int) { return len(d.drafted) > 0, 0 }
func (d *diary) Empty() bool          { return false }
func (d *diary) End()                 {}

func (d *diary) Cut(segment *format.Segment) []byte {
	segment.ShardRecords, d.drafted = d.drafted, nil
	return nil
}

func (d *diary) Commit(segment *format.Segment, _, _ []byte) {
	if err := d.Apply(segment); err != nil {
		panic(err)
	}
}

// diaries have no checkpoints.
type diaries struct{}

func (diaries) Strip(*format.Segment) {}

func (diaries) Spare(context.Context, int64) chain.Room { return ample{} }

type ample struct{}

func (ample) Take(int64) bool { return true }
func (ample) Give()           {}

func (diaries) Load(_ context.Context, _ store.Client, lane format.LaneID, next format.Position) (chain.Fold, error) {
	return &diary{Tip: chain.Tip{Lane: lane, Next: next}}, nil
}

// A writer is an owner whose puts reach the store only when the test says so.
type writer struct {
	*chain.Owner
	*diary
	t      *testing.T
	client store.Client
}

func takeOver(t *testing.T, client store.Client, self format.NodeID) *writer {
	won, err := chain.NewFollower(client, 0, diaries{}).TakeOver(t.Context(), self, format.NewNonce())
	if err != nil {
		t.Fatal(err)
	}
	d := won.(*diary)
	return &writer{chain.NewOwner(&d.Tip, d, &chain.Limits{Window: 8, SegmentBytes: 1}, 0), d, t, client}
}

var errUnanswered = errors.New("not answered")

func (w *writer) write(word string) (put chain.Request, outcome *error) {
	heard := errUnanswered
	w.drafted = append(w.drafted, format.ShardRecord{Key: word})
	w.Await(chain.Tell(func(err error) { heard = err }, nil))
	w.Tick(time.Second)
	return w.Effects().Requests[0], &heard
}

func (w *writer) decide(put chain.Request) {
	w.Decided(put, store.Do(w.t.Context(), w.client, put.Request))
	w.Effects().Conclude(func(chain.End) {})
}

// This is the whole protocol in one story, with nothing of Kafka's in it.
func TestASuccessorHasAllThatWasAcknowledgedAndAZombieAcknowledgesNoMore(t *testing.T) {
	client := driver.NewDriver(driver.NewMemory(), driver.DriverOptions{})
	zombie := takeOver(t, client, 1)
	first, acknowledged := zombie.write("acknowledged")
	second, late := zombie.write("late")
	third, early := zombie.write("early")
	zombie.decide(first)
	zombie.decide(third)
	if *acknowledged != nil || *early != errUnanswered {
		t.Fatalf("with the second slot undecided, the first gave %v and the third %v", *acknowledged, *early)
	}

	successor := takeOver(t, client, 2)
	zombie.decide(second)
	if *late != chain.ErrNotOwner || *early != chain.ErrNotOwner || !zombie.Ended() {
		t.Errorf("the slot that was sealed gave %v, and the one that landed after it %v", *late, *early)
	}
	if want := []string{"acknowledged"}; !slices.Equal(successor.committed, want) {
		t.Errorf("the successor has %q, want %q", successor.committed, want)
	}
}
