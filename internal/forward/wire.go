package forward

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const (
	// gatherTime is the least between two writes, so that each carries several events.
	gatherTime = time.Millisecond
	// frameBytes is the size at which a frame takes nothing more.
	frameBytes = 1 << 20
)

// outcomeErrors are numbered by their place. Any other is sent as the first that is not nil.
var outcomeErrors = []error{nil, lane.ErrNotOwner, lane.ErrOvertaking, lane.ErrOutOfOrder, lane.ErrDuplicate, lane.ErrOldProducerEpoch}

type request struct {
	id        uint64
	partition format.Partition
	batch     batch.Batch
}

func (r request) encode(e *format.Encoder) {
	e.Uint(r.id)
	e.Partition(r.partition)
	e.Bytes(r.batch)
}

// decodeRequest checks only a batch's shape. The forwarder has validated it.
func decodeRequest(d *format.Decoder) request {
	r := request{d.Uint(), d.Partition(), d.Raw(d.Len())}
	if b := batch.First(r.batch); b == nil || len(b) != len(r.batch) || b.Count() <= 0 {
		d.Fail("not one batch")
	}
	return r
}

type outcome struct {
	id            uint64
	offset, start int64
	err           error
}

func (o outcome) encode(e *format.Encoder) {
	e.Uint(o.id)
	e.Int(o.offset)
	e.Int(o.start)
	number := slices.IndexFunc(outcomeErrors, func(known error) bool { return errors.Is(o.err, known) })
	if number < 0 {
		number = 1
	}
	e.Len(number)
}

func decodeOutcome(d *format.Decoder) outcome {
	return outcome{d.Uint(), d.Int(), d.Int(), outcomeErrors[d.UintUpTo(uint64(len(outcomeErrors)-1))]}
}

func readAll[T any](r io.Reader, decode func(*format.Decoder) T) ([]T, error) {
	return cluster.ReadFrame(r, func(d *format.Decoder) (items []T) {
		for d.More() {
			items = append(items, decode(d))
		}
		return items
	})
}

// An outbox gathers what is to be written to a connection.
type outbox struct {
	wake chan struct{}

	mu     sync.Mutex
	frames []*format.Encoder
}

var encoders = sync.Pool{New: func() any { return new(format.Encoder) }}

func newOutbox() *outbox { return &outbox{wake: make(chan struct{}, 1)} }

func (o *outbox) add(encode func(*format.Encoder)) {
	o.mu.Lock()
	if len(o.frames) == 0 || len(o.frames[len(o.frames)-1].Buf) >= frameBytes {
		o.frames = append(o.frames, encoders.Get().(*format.Encoder))
	}
	encode(o.frames[len(o.frames)-1])
	o.mu.Unlock()
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *outbox) send(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	for ; ; time.Sleep(gatherTime) {
		select {
		case <-o.wake:
		case <-ctx.Done():
			return
		}
		o.mu.Lock()
		frames := o.frames
		o.frames = nil
		o.mu.Unlock()
		for _, content := range frames {
			if _, err := conn.Write(cluster.Frame(func(e *format.Encoder) { e.Raw(content.Buf) })); err != nil {
				return
			}
			content.Buf = content.Buf[:0]
			encoders.Put(content)
		}
	}
}
