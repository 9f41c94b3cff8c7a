package tail

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

const (
	// maxLoads bounds the segments being read back at once in each class. Beyond minLoads they must also
	// fit in a share of the Tail, or they would push each other out. So one that hangs stops no others.
	minLoads, maxLoads = 2, 64
	loadsDivisor       = 4
	// maxLiveBytes are on their way for live readers, who are not paced. It carries a full lane at the store's
	// usual latency. Where the store or the network is full, more would only queue in front of flushes.
	maxLiveBytes = 16 << 20
)

// A Tail is the bodies of a node's most recent segments, which serve live reads. All its lanes
// share one. A body that is not here, because an earlier owner wrote it or newer ones have
// pushed it out, is loaded from the store.
//
// Bodies that are not in a pack yet are never pushed out, so packing reads nothing back. Those on their
// way to the store have their room already. If these two kinds alone fill the Tail, appends wait.
type Tail struct {
	// Changed is raised when any read may give more than it did. Readers at their partitions' ends take a Watch instead.
	Changed lane.Signal
	// ChangedOrLoaded is also raised when part of a pack has arrived, which live readers need not hear.
	ChangedOrLoaded lane.Signal
	// Link may be set before the first use.
	Link timing.Link

	waiters  lane.Waiters
	store    *driver.Driver
	logger   *slog.Logger
	maxBytes atomic.Int64

	mu     sync.RWMutex
	bodies map[format.LaneSlot][]byte
	order  []format.LaneSlot // oldest first
	bytes  int64
	// needs are those of the lanes that the node owns, and neededBytes and expectedBytes their sums.
	needs                      map[format.LaneID]*need
	neededBytes, expectedBytes int64
	// loads has nil for those under way, and the error of those that failed.
	loads   map[format.LaneSlot]error
	loading map[store.Class]int
	// loadingBytes are on their way, and have their room already.
	loadingBytes map[store.Class]int64
}

// A need is the bodies that one lane has yet to pack: all from a position on.
type need struct {
	epoch format.Epoch
	from  format.Position
	bytes int64
	// expectedBytes are those that it has yet to commit.
	expectedBytes int64
}

func New(driver *driver.Driver, maxBytes int64, logger *slog.Logger) *Tail {
	t := &Tail{
		store: driver, logger: logger,
		bodies: map[format.LaneSlot][]byte{}, needs: map[format.LaneID]*need{},
		loads: map[format.LaneSlot]error{}, loading: map[store.Class]int{}, loadingBytes: map[store.Class]int64{},
	}
	t.Changed.Also = &t.ChangedOrLoaded
	t.Resize(maxBytes)
	return t
}

// Watch is taken before a read.
func (t *Tail) Watch() lane.Watch { return t.waiters.Watch(t.Changed.Next()) }

// Wake tells readers that some runs have been committed.
func (t *Tail) Wake(runs []format.Run) {
	t.waiters.Wake(runs)
	t.Changed.Raise()
}

// WakeAll tells them of a change that may matter to any partition.
func (t *Tail) WakeAll() {
	t.waiters.WakeAll()
	t.Changed.Raise()
}

// WakeUnowned tells them of one that cannot matter to the lanes that this node owns.
func (t *Tail) WakeUnowned() {
	t.waiters.WakeUnowned()
	t.Changed.Raise()
}

// Resize changes how much the Tail may hold.
func (t *Tail) Resize(maxBytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.maxBytes.Store(maxBytes)
	t.evict()
}

// MaxBytes is how much it may hold.
func (t *Tail) MaxBytes() int64 { return t.maxBytes.Load() }

// Bytes is how much it holds.
func (t *Tail) Bytes() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.bytes
}

// TakenBytes is how much it holds or expects.
func (t *Tail) TakenBytes() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.bytes + t.expectedBytes
}

// Keep must be given only committed segments: a slot past a closing seal may hold garbage.
func (t *Tail) Keep(id format.LaneSlot, body []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(body) == 0 || t.bodies[id] != nil {
		return
	}
	t.bodies[id], t.order = body, append(t.order, id)
	t.bytes += int64(len(body))
	if n := t.neededBy(id); n != nil {
		n.bytes += int64(len(body))
		t.neededBytes += int64(len(body))
	}
	t.evict()
}

// Oldest is the first of a lane's bodies that is here, if one is before a position.
func (t *Tail) Oldest(lane format.LaneID, otherwise format.Position) format.Position {
	t.mu.RLock()
	defer t.mu.RUnlock()
	oldest := otherwise
	for _, id := range t.order {
		if id.Lane == lane && id.At.Before(oldest) {
			oldest = id.At
		}
	}
	return oldest
}

func (t *Tail) neededBy(id format.LaneSlot) *need {
	if n := t.needs[id.Lane]; n != nil && !id.At.Before(n.from) {
		return n
	}
	return nil
}

// evict drops the oldest bodies that are not needed, but never the newest: someone waits for it.
func (t *Tail) evict() {
	room := t.maxBytes.Load() - t.expectedBytes - t.loadingBytes[store.Live] - t.loadingBytes[store.CatchUp]
	for i := 0; t.bytes > max(room, t.neededBytes) && i < len(t.order)-1; {
		if id := t.order[i]; t.neededBy(id) != nil {
			i++
		} else {
			t.bytes -= int64(len(t.bodies[id]))
			delete(t.bodies, id)
			copy(t.order[1:], t.order[:i]) // the needed ones before it are usually none
			t.order = t.order[1:]
		}
	}
}

// Begin, NeedFrom and NeedNone follow an owner's oldest unpacked segment through its epoch.
func (t *Tail) Begin(lane format.LaneID, epoch format.Epoch, from format.Position) {
	t.changeNeeds(func() { t.needs[lane] = &need{epoch: epoch, from: from} })
}

func (t *Tail) NeedFrom(lane format.LaneID, from format.Position) {
	t.changeNeeds(func() {
		if n := t.needs[lane]; n != nil && n.from.Before(from) {
			n.from = from
		}
	})
}

// Expect says how many bytes an owner has on their way to the store.
func (t *Tail) Expect(lane format.LaneID, epoch format.Epoch, bytes int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.needs[lane]; n != nil && n.epoch == epoch {
		t.expectedBytes += bytes - n.expectedBytes
		n.expectedBytes = bytes
		t.evict()
	}
}

func (t *Tail) NeedNone(lane format.LaneID, epoch format.Epoch) {
	t.changeNeeds(func() {
		if n := t.needs[lane]; n != nil && n.epoch == epoch {
			delete(t.needs, lane)
		}
	})
}

func (t *Tail) changeNeeds(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	t.neededBytes, t.expectedBytes = 0, 0
	for _, n := range t.needs {
		n.bytes = 0
		t.expectedBytes += n.expectedBytes
	}
	for _, id := range t.order {
		if n := t.neededBy(id); n != nil {
			n.bytes += int64(len(t.bodies[id]))
			t.neededBytes += int64(len(t.bodies[id]))
		}
	}
	t.evict()
}

// PackBytes leaves room for a pack that is being written, the next, and some that is packed.
func (t *Tail) PackBytes() int64 { return min(t.Link.Scale(archive.PackBytes), t.maxBytes.Load()/3) }

// RoundBytes is the most that one round of a lane's packs may take on. What an earlier owner wrote must be read
// back even while appends fill the Tail, so all of a node's lanes together take no more of that than one pack's third.
func (t *Tail) RoundBytes(inherited bool) int64 {
	if !inherited {
		return t.maxBytes.Load() * 2 / 3
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.maxBytes.Load() / 3 / int64(max(len(t.needs), 1))
}

// WantsPack reports whether a lane with so much unpacked should pack now: it has enough, or the
// lanes together are running out of room and it has no less than the average. The bodies that it
// keeps here count in full, even if their events have been deleted: one old run keeps all that came after it.
func (t *Tail) WantsPack(lane format.LaneID, unpackedBytes int64) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if n := t.needs[lane]; n != nil && unpackedBytes > 0 {
		unpackedBytes = max(unpackedBytes, n.bytes)
	}
	return unpackedBytes >= t.PackBytes() || t.crowded() && t.isAboveAverage(unpackedBytes)
}

// Crowded reports whether the lanes together are running out of room for what they have yet to pack.
func (t *Tail) Crowded() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.crowded()
}

func (t *Tail) crowded() bool { return t.neededBytes > t.maxBytes.Load()*2/3 }

// Overflowing reports whether a lane's appends must wait for packing. Quiet lanes carry on.
func (t *Tail) Overflowing(lane format.LaneID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	n := t.needs[lane]
	return t.neededBytes+t.expectedBytes > t.roomForAppends() && n != nil && t.isAboveAverage(n.bytes+n.expectedBytes)
}

// roomForAppends leaves out the third that packing holds of what earlier owners wrote, until that is all packed.
func (t *Tail) roomForAppends() int64 {
	for _, n := range t.needs {
		if n.from.Epoch < n.epoch {
			return t.maxBytes.Load() * 2 / 3
		}
	}
	return t.maxBytes.Load()
}

func (t *Tail) isAboveAverage(bytes int64) bool {
	return bytes*int64(len(t.needs)) >= min(t.neededBytes, t.maxBytes.Load())
}

// UnpackedBytes is how much of the Tail is waiting to be packed.
func (t *Tail) UnpackedBytes() int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.neededBytes
}

// UnpackedBytesOf is one lane's part of that.
func (t *Tail) UnpackedBytesOf(lane format.LaneID) int64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if n := t.needs[lane]; n != nil {
		return n.bytes
	}
	return 0
}

// Body returns nil if it is not in memory.
func (t *Tail) Body(id format.LaneSlot) []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.bodies[id]
}

// Await returns a body, loading it if need be.
func (t *Tail) Await(ctx context.Context, load fold.Load) ([]byte, error) {
	for {
		changed := t.Changed.Next()
		if body := t.Body(load.Segment); body != nil {
			return body, nil
		}
		if err := t.Load(load); err != nil {
			return nil, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Load begins to read a segment back, if there is room. It returns the error of a recent attempt.
func (t *Tail) Load(load fold.Load) error {
	begun, err := t.begin(load)
	if begun {
		t.get(load)
	}
	return err
}

// Borrow is Load for a body that is to come from elsewhere, so that no reader sends to the store for it meanwhile.
// It returns nil if no load has begun. Otherwise settle must be called once: with the body, or with nil to have it read from the store after all.
func (t *Tail) Borrow(load fold.Load) (settle func(body []byte)) {
	if begun, _ := t.begin(load); !begun {
		return nil
	}
	return func(body []byte) {
		if body == nil {
			t.get(load)
		} else {
			t.loaded(load, body, nil)
		}
	}
}

func (t *Tail) begin(load fold.Load) (begun bool, _ error) {
	id, class := load.Segment, load.Class
	t.mu.Lock()
	defer t.mu.Unlock()
	if err, known := t.loads[id]; known || t.bodies[id] != nil || !t.admits(load) {
		return false, err
	}
	t.loads[id] = nil
	t.loading[class]++
	t.loadingBytes[class] += load.Bytes
	t.evict()
	return true, nil
}

func (t *Tail) get(load fold.Load) {
	ctx, cancel := context.WithTimeout(context.Background(), store.Patience)
	t.store.Go(ctx, fold.SegmentRequest(load.Segment, load.Class), func(result store.Result) {
		cancel()
		body, err := fold.SegmentBody(load.Segment, result)
		t.loaded(load, body, err)
	})
}

func (t *Tail) admits(load fold.Load) bool {
	count, bytes := t.loading[load.Class], t.loadingBytes[load.Class]+load.Bytes
	room := t.maxBytes.Load() / loadsDivisor
	if load.Class == store.Live {
		room = min(room, maxLiveBytes)
	}
	return count < minLoads || count < maxLoads && bytes <= room
}

func (t *Tail) loaded(load fold.Load, body []byte, err error) {
	id, class := load.Segment, load.Class
	t.mu.Lock()
	t.loadingBytes[class] -= load.Bytes
	t.mu.Unlock()
	forget := func() {
		t.mu.Lock()
		delete(t.loads, id)
		t.loading[class]--
		t.mu.Unlock()
		t.Changed.Raise()
	}
	if err == nil {
		t.Keep(id, body)
		forget()
		return
	}
	t.mu.Lock()
	t.loads[id] = err
	needed := t.neededBy(id) != nil
	t.mu.Unlock()
	if needed { // or else it was packed and collected meanwhile, and its readers have moved on
		t.logger.Error("cannot read a segment", "err", err)
	}
	t.Changed.Raise()
	time.AfterFunc(store.RetrySoon, forget)
}
