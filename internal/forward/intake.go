package forward

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// BeatInterval is how often an owner writes to a link that it is reading, with outcomes or without.
const BeatInterval = 100 * time.Millisecond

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

	mu      sync.Mutex
	callers map[format.NodeID]*caller
}

// A caller is a node that has links open. It need not be remembered for longer: a link that is opened
// late, after a newer one has come and gone, carries nothing, since its hello is not answered in time.
type caller struct {
	open int // guarded by Intake.mu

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

func NewIntake(lanes Lanes) *Intake {
	return &Intake{lanes: lanes, callers: map[format.NodeID]*caller{}}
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
	i := &Inlet{intake: in, from: from, caller: in.callers[from], serial: wire.Uint64(hello), wake: wake, frames: beginFrame(nil), due: true}
	i.caller.open++
	in.mu.Unlock()

	i.caller.mu.Lock()
	defer i.caller.mu.Unlock()
	i.caller.newest = max(i.caller.newest, i.serial)
	return i, nil
}

// Close is called once, after the last Take.
func (i *Inlet) Close() {
	i.intake.mu.Lock()
	defer i.intake.mu.Unlock()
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
	endFrame(i.frames[i.last:], i.count)
	frames, i.frames, i.last, i.count, i.due = i.frames, beginFrame(buffer), 0, 0, false
	return frames
}

func (i *Inlet) answer(t ticket, o outcome) {
	i.mu.Lock()
	if len(i.frames)-i.last >= GatherBytes {
		endFrame(i.frames[i.last:], i.count)
		i.last, i.count, i.frames = len(i.frames), 0, append(i.frames, make([]byte, HeaderBytes)...)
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
	frame  *Frame
}

func (r *request) Done() {
	r.frame.inlet.answer(r.ticket, outcome{r.Offset, r.Start, r.AppendTime, r.Err})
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
		if rest, whole = cutRequest(rest, r); !whole {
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
