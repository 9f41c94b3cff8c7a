package lane

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// maxLoads bounds the segments being read back from the store at once.
	maxLoads = 64
	// loadTimeout is how long one is waited for, and failureMemory how long readers are
	// given its error before it is tried again.
	loadTimeout   = 10 * time.Second
	failureMemory = time.Second
)

// A Tail is the bodies of a node's most recent segments, which serve live reads. All its lanes
// share one. A body that is not here, because an earlier owner wrote it or newer ones have
// pushed it out, is loaded from the store.
type Tail struct {
	// Changed is raised when a read may give more than it did.
	Changed Signal

	store    *store.Driver
	logger   *slog.Logger
	maxBytes int64

	mu     sync.RWMutex
	bodies map[segmentID][]byte
	order  []segmentID // oldest first
	bytes  int64
	// loads has nil for those under way, and the error of those that failed.
	loads map[segmentID]error
}

type segmentID struct {
	lane format.LaneID
	at   format.Position
}

func NewTail(driver *store.Driver, maxBytes int64, logger *slog.Logger) *Tail {
	return &Tail{store: driver, logger: logger, maxBytes: maxBytes, bodies: map[segmentID][]byte{}, loads: map[segmentID]error{}}
}

// keep must be given only committed segments: a slot past a closing seal may hold garbage.
func (t *Tail) keep(id segmentID, body []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(body) == 0 || t.bodies[id] != nil {
		return
	}
	t.bodies[id], t.order = body, append(t.order, id)
	t.bytes += int64(len(body))
	for t.bytes > t.maxBytes && len(t.order) > 1 {
		t.bytes -= int64(len(t.bodies[t.order[0]]))
		delete(t.bodies, t.order[0])
		t.order = t.order[1:]
	}
}

// batches returns a run's bytes, or nil if they are not in memory.
func (t *Tail) batches(lane format.LaneID, run *format.StoredRun) []byte {
	t.mu.RLock()
	body := t.bodies[segmentID{lane, run.Segment}]
	t.mu.RUnlock()
	if body == nil {
		return nil
	}
	return body[run.From:][:run.Bytes:run.Bytes]
}

// load begins to read a segment back, if there is room. It returns the error of a recent attempt.
func (t *Tail) load(id segmentID) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err, known := t.loads[id]; known || t.bodies[id] != nil || len(t.loads) >= maxLoads {
		return err
	}
	t.loads[id] = nil
	ctx, cancel := context.WithTimeout(context.Background(), loadTimeout)
	key := format.SlotKey(id.lane, id.at)
	t.store.Go(ctx, store.Request{Op: store.Get, Class: store.Live, Key: key}, func(result store.Result) {
		cancel()
		body, err := decodeResult(result, func(object []byte) ([]byte, error) {
			return format.SegmentBody(object, id.lane, id.at)
		})
		t.loaded(id, body, format.InObject(key, err))
	})
	return nil
}

func (t *Tail) loaded(id segmentID, body []byte, err error) {
	forget := func() {
		t.mu.Lock()
		delete(t.loads, id)
		t.mu.Unlock()
		t.Changed.Raise()
	}
	if err == nil {
		t.keep(id, body)
		forget()
		return
	}
	t.logger.Error("cannot read a segment", "err", err)
	t.mu.Lock()
	t.loads[id] = err
	t.mu.Unlock()
	t.Changed.Raise()
	time.AfterFunc(failureMemory, forget)
}

// await returns a run's bytes, loading them if need be.
func (t *Tail) await(ctx context.Context, lane format.LaneID, run *format.StoredRun) ([]byte, error) {
	for {
		changed := t.Changed.Next()
		if data := t.batches(lane, run); data != nil {
			return data, nil
		}
		if err := t.load(segmentID{lane, run.Segment}); err != nil {
			return nil, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
