package forward

import (
	"cmp"
	"errors"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

var errFenced = errors.New("the caller has opened a newer link")

// Lanes gives appends to one of this node's lanes under one lock, or reports that it has no such lane.
// It keeps the appends until their waiters are told, but not the slice.
type Lanes func(format.LaneID, []*lane.Append) (owned bool)

// Submit refuses the appends if their lane is not here. They are never passed on again.
func (lanes Lanes) Submit(id format.LaneID, appends []*lane.Append) {
	if !lanes(id, appends) {
		for _, a := range appends {
			a.Err = lane.ErrNotOwner
			a.Waiter.Done()
		}
	}
}

// An Intake is the owner's end of all links. It is safe for concurrent use.
type Intake struct {
	lanes Lanes
	now   func() time.Time
	began time.Time
	// plain counts the batches without idempotence that are with the lanes.
	plain atomic.Int32

	mu      sync.Mutex
	callers map[format.NodeID]*caller
}

// A caller is a node that has links open. It need not be remembered for longer: a link that is opened
// late, after a newer one has come and gone, carries nothing, since its hello is not answered in time.
type caller struct {
	// open and last, which is the newest of them or nil, are guarded by Intake.mu.
	open int
	last *Inlet

	// mu is held while a frame goes into the lanes, so that none of an older link's can follow a newer one's.
	mu     sync.Mutex
	newest uint64
	run    []*lane.Append
}

// An Inlet is the owner's end of one link.
type Inlet struct {
	intake *Intake
	from   format.NodeID
	caller *caller
	serial uint64
	wake   func()

	mu sync.Mutex
	// frames has the outcomes that have not been gathered. The last frame is open: it begins at last, and has count of them.
	frames      []byte
	last, count int
	// due says that the shell has been woken, and has not gathered since.
	due bool
}

// NewIntake takes the clock that the lanes go by.
func NewIntake(lanes Lanes, now func() time.Time) *Intake {
	return &Intake{lanes: lanes, now: now, began: now(), callers: map[format.NodeID]*caller{}}
}

// Open takes the body of a link's first frame, and fences the caller's older links. The shell is
// to write a frame at once, and whenever wake is called, which must not block.
func (in *Intake) Open(from format.NodeID, hello []byte, wake func()) (*Inlet, error) {
	if len(hello) != helloBytes {
		return nil, errDamaged
	}
	in.mu.Lock()
	if in.callers[from] == nil {
		in.callers[from] = new(caller)
	}
	i := &Inlet{intake: in, from: from, caller: in.callers[from], serial: wire.Uint64(hello), wake: wake, frames: beginOutcomes(nil), due: true}
	if i.caller.open++; i.caller.last == nil || i.caller.last.serial < i.serial {
		i.caller.last = i
	}
	in.mu.Unlock()

	i.caller.mu.Lock()
	defer i.caller.mu.Unlock()
	i.caller.newest = max(i.caller.newest, i.serial)
	return i, nil
}

// HangUpOn tells every caller that a producer has been swept. That goes by the links, with a reading of
// the clock, since a connection that is made before a caller's next reading looks as old as its last.
func (in *Intake) HangUpOn(producerID int64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, id := range slices.SortedFunc(maps.Keys(in.callers), cmp.Compare) {
		if i := in.callers[id].last; i != nil {
			i.answer(sweptTicket, outcome{offset: producerID})
		}
	}
}

// Drained reports whether every caller has hung up.
func (in *Intake) Drained() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.callers) == 0
}

// Close is called once, after the last Take.
func (i *Inlet) Close() {
	i.intake.mu.Lock()
	defer i.intake.mu.Unlock()
	if i.caller.last == i {
		i.caller.last = nil
	}
	if i.caller.open--; i.caller.open == 0 {
		delete(i.intake.callers, i.from)
	}
}

// Take gives a frame's appends to their lanes. After an error the link is to be closed.
func (i *Inlet) Take(f *Frame) error {
	defer f.Release()
	if err := f.decode(i); err != nil {
		return err
	}
	c := i.caller
	c.mu.Lock()
	defer c.mu.Unlock()
	if i.serial < c.newest {
		return errFenced
	}
	f.users.Add(int32(len(f.requests)))
	for n := range f.requests {
		r := &f.requests[n]
		if r.Err == nil {
			if r.plain = !r.Batch.Idempotent(); r.plain {
				i.intake.plain.Add(1)
			}
			c.run = append(c.run, &r.Append)
		} else {
			r.Done()
		}
		if len(c.run) > 0 && (n+1 == len(f.requests) || f.requests[n+1].lane != r.lane) {
			i.intake.lanes.Submit(r.lane, c.run)
			clear(c.run)
			c.run = c.run[:0]
		}
	}
	return nil
}

// Gather returns one frame or more, with the outcomes so far. It keeps the buffer for the next ones.
func (i *Inlet) Gather(buffer []byte) (frames []byte) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.endOutcomes()
	frames, i.frames, i.last, i.count, i.due = i.frames, beginOutcomes(buffer[:0]), 0, 0, false
	return frames
}

func beginOutcomes(frames []byte) []byte {
	return append(frames, make([]byte, HeaderBytes+clockBytes)...)
}

func (i *Inlet) endOutcomes() {
	frame := endFrame(i.frames[i.last:], i.count)
	wire.PutUint64(frame[HeaderBytes:], uint64(i.intake.now().Sub(i.intake.began)))
}

func (i *Inlet) answer(t ticket, o outcome) {
	i.mu.Lock()
	if len(i.frames)-i.last >= GatherBytes {
		i.endOutcomes()
		i.last, i.count, i.frames = len(i.frames), 0, beginOutcomes(i.frames)
	}
	woken := i.due
	i.frames, i.count, i.due = appendOutcome(i.frames, t, o), i.count+1, true
	i.mu.Unlock()
	if !woken {
		i.wake()
	}
}

// A Frame is pooled memory for the requests in one. It is freed once they all have their outcomes.
type Frame struct {
	// Body is for the shell to fill.
	Body []byte

	requests []request
	inlet    *Inlet
	users    atomic.Int32
	cost     int
	freed    func(cost int)
}

// A request is a forwarded append.
type request struct {
	lane.Append
	ticket ticket
	lane   format.LaneID
	plain  bool
	frame  *Frame
}

func (r *request) Done() {
	r.frame.inlet.answer(r.ticket, outcomeOf(&r.Append))
	if r.plain {
		r.frame.inlet.intake.plain.Add(-1)
	}
	r.frame.Release()
}

// maxPooledBytes keeps a rare giant from lingering outside the bound.
const minFrameBytes, maxPooledBytes = 512, 2 << 20

var framePools [4 * bits.UintSize]sync.Pool

// frameClass has four capacities to a doubling, so at most a fifth is wasted.
func frameClass(size int) (class, capacity int) {
	size = max(size, minFrameBytes)
	shift := bits.Len(uint(size-1)) - 3
	steps := (size-1)>>shift + 1
	return 4*shift + steps - 5, steps << shift
}

// Cost is the memory that the frame takes at the owner.
func (h Header) Cost() int {
	_, capacity := frameClass(h.BodyBytes)
	return capacity + h.Count*int(unsafe.Sizeof(request{}))
}

// NewFrame returns one that is to be given to Take, or else released. It calls freed with its cost in the end.
func NewFrame(h Header, freed func(cost int)) *Frame {
	class, capacity := frameClass(h.BodyBytes)
	f, pooled := framePools[class].Get().(*Frame)
	if !pooled {
		f = &Frame{Body: make([]byte, capacity)}
	}
	if cap(f.requests) < h.Count || cap(f.requests) > 2*h.Count+8 {
		f.requests = make([]request, h.Count, h.Count+h.Count/4)
	}
	f.Body, f.requests, f.cost, f.freed = f.Body[:h.BodyBytes], f.requests[:h.Count], h.Cost(), freed
	f.users.Store(1)
	return f
}

// Release gives up one use of the frame.
func (f *Frame) Release() {
	if f.users.Add(-1) > 0 {
		return
	}
	f.freed(f.cost)
	clear(f.requests)
	f.inlet, f.freed = nil, nil
	if class, capacity := frameClass(cap(f.Body)); capacity <= maxPooledBytes {
		framePools[class].Put(f)
	}
}

// decode checks only what damage could break. The caller has validated each batch, and its client's rights.
func (f *Frame) decode(i *Inlet) error {
	f.inlet = i
	rest, whole := f.Body, true
	for n := range f.requests {
		r := &f.requests[n]
		if rest, whole = i.cutRequest(rest, r); !whole {
			return errDamaged
		}
		if r.frame = f; !r.Batch.Intact() {
			r.Err = batch.ErrCorrupt
		}
	}
	if len(rest) > 0 {
		return errDamaged
	}
	return nil
}
