package forward

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

var (
	self, alice, bob = &format.Statement{ID: 1}, &format.Statement{ID: 2}, &format.Statement{ID: 3}
	payments         = format.Partition{Topic: 7, Index: 3}
	// The nodes' clocks are far apart.
	callersZero, ownersZero = time.Unix(1000, 0), time.Unix(5000, 0)
)

// routes send every partition to one owner.
type routes struct {
	owner            *format.Statement
	leaderEpoch      int32
	unready, unheard bool
	lingers          bool
	standby, retired *format.Statement
}

func (r routes) Seat() *format.Statement    { return r.owner }
func (r routes) Forwards() bool             { return !r.unready }
func (r routes) Lingers() bool              { return r.lingers }
func (r routes) Holds() bool                { return false }
func (r routes) Reaches(format.NodeID) bool { return !r.unheard }

func (r routes) Retired(id format.NodeID) bool { return r.retired != nil && r.retired.ID == id }

func (r routes) Destination(format.Partition) Destination {
	return Destination{Owner: r.owner, Here: r.owner == self, LeaderEpoch: r.leaderEpoch}
}

func (r routes) Expected() []*format.Statement {
	if r.standby == nil {
		return nil
	}
	return []*format.Statement{r.standby}
}

// A rig is a core, and the owners' ends of its links. Their lanes keep what they get until the test answers it.
type rig struct {
	*testing.T
	core   *Core
	now    time.Duration
	owners map[*format.Statement]*owner
	sent   []*sent
}

type owner struct {
	intake *Intake
	link   *Link
	inlet  *Inlet
	// silent keeps it from reading or writing.
	silent bool
	got    []*lane.Append
}

type sent struct {
	lane.Append
	answers int
}

func (s *sent) Done() { s.answers++ }

func newRig(t *testing.T, first routes) *rig {
	r := &rig{T: t, owners: map[*format.Statement]*owner{}}
	for _, m := range []*format.Statement{self, alice, bob} {
		o := new(owner)
		o.intake = NewIntake(func(_ format.LaneID, appends []*lane.Append) bool {
			o.got = append(o.got, appends...)
			return true
		}, func() time.Time { return ownersZero.Add(r.now) })
		r.owners[m] = o
	}
	r.core = NewCore(first, callersZero, 0, func(e *Entry) { r.core.Returned(e) })
	r.settle()
	return r
}

// numbered has its number in the place of its sequence, with idempotence or without.
func numbered(number int, idempotent bool) lane.Append {
	draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
	if draft.FirstSequence = int32(number); idempotent {
		draft.ProducerID, draft.ProducerEpoch = 9, 0
	}
	return lane.Append{Partition: payments, Batch: batchtest.Seal(draft)}
}

const idempotent, plain = true, false

// append numbers the batches from 0.
func (r *rig) append(kinds ...bool) {
	for _, kind := range kinds {
		s := &sent{Append: numbered(len(r.sent), kind)}
		s.Waiter, r.sent = s, append(r.sent, s)
		r.core.Append(&s.Append)
	}
	r.settle()
}

func (r *rig) follow(next Routes) {
	r.core.Observe(next, r.now)
	r.settle()
}

func (r *rig) wait(d time.Duration) {
	for end := r.now + d; r.now < end; r.settle() {
		r.now += timing.Tick
		r.core.Observe(r.core.routes, r.now)
		r.core.Tick()
	}
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

// settle carries out effects, and passes frames, until nothing more happens.
func (r *rig) settle() {
	for busy := true; busy; {
		effects := r.core.Effects
		r.core.Effects, busy = Effects{}, len(effects.Write) > 0
		for _, local := range effects.Local {
			r.owners[self].got = append(r.owners[self].got, local.Append)
		}
		for _, a := range effects.Answered {
			a.Waiter.Done()
		}
		for _, l := range effects.Dial {
			r.owners[l.Owner].link, r.owners[l.Owner].inlet = l, nil
		}
		for _, m := range []*format.Statement{alice, bob} {
			busy = r.exchange(r.owners[m]) || busy
		}
	}
}

func (r *rig) exchange(o *owner) (busy bool) {
	if o.link == nil || o.silent {
		return false
	}
	frame := r.core.Gather(o.link, nil)
	switch {
	case len(frame) == 0 && (o.inlet == nil || o.inlet.count == 0):
		return false
	case len(frame) == 0:
	case o.inlet == nil:
		var err error
		o.inlet, err = o.intake.Open(self.ID, frame[HeaderBytes:], func() {})
		r.must(err)
	default:
		r.must(take(o.inlet, frame))
	}
	r.must(r.core.Received(o.link, o.inlet.Gather(nil)[HeaderBytes:]))
	return true
}

func take(inlet *Inlet, frame []byte) error {
	h, err := ParseHeader(frame)
	if err != nil {
		return err
	}
	f := NewFrame(h, func(int) {})
	copy(f.Body, frame[HeaderBytes:])
	return inlet.Take(f)
}

// wantAt checks the numbers of the batches that a node's lane has, and has not answered.
func (r *rig) wantAt(m *format.Statement, want ...int32) {
	var got []int32
	for _, a := range r.owners[m].got {
		got = append(got, a.Batch.BaseSequence())
	}
	if r.Helper(); !slices.Equal(got, want) {
		r.Fatalf("node %d has batches %v, want %v", m.ID, got, want)
	}
}

// answer has a node's lane answer its oldest batches. Each gets its number for an offset.
func (r *rig) answer(m *format.Statement, errs ...error) {
	o := r.owners[m]
	for _, err := range errs {
		a := o.got[0]
		o.got, a.Offset, a.Err = o.got[1:], int64(a.Batch.BaseSequence()), err
		a.Waiter.Done()
		r.settle()
	}
}

var errUnanswered = worded{message: "no answer"}

// wantTold checks what each batch's client has been told.
func (r *rig) wantTold(want ...error) {
	r.Helper()
	for i, s := range r.sent {
		got := s.Err
		if s.answers == 0 {
			got = errUnanswered
		}
		if got != want[i] || s.answers > 1 || got == nil && s.Offset != int64(i) {
			r.Fatalf("batch %d was answered %d times, with offset %d and %v; want %v", i, s.answers, s.Offset, got, want[i])
		}
	}
}
