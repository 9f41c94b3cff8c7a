package feed

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/tail"
	"driftlog/internal/timing"
)

// Mates passes bodies between the nodes that keep replicas of one lane. A body is asked for by its slot, and only once
// that is committed, so any answer is the right one. A mate that is slow or gone costs a wait, and then a get from the store.
// The owner is asked last.
type Mates struct {
	view    func() *routing.View
	call    mesh.Caller
	tail    *tail.Tail
	metrics *Metrics

	mu    sync.Mutex
	lines map[format.NodeID]*line
}

// A line is the connection to one lender, which answers in order.
type line struct {
	wake mesh.Bell
	// loans have not been answered, and the last unsent of them not been sent.
	loans  []*loan
	unsent int
	broken bool
}

type loan struct {
	fold.Load
	// answered takes the body, or nil. It is called once, as ended is set.
	answered func(body []byte)
	ended    atomic.Bool
	timer    *time.Timer
}

func (l *loan) end(body []byte) (first bool) {
	if first = !l.ended.Swap(true); first {
		l.answered(body)
	}
	return first
}

func NewMates(view func() *routing.View, call mesh.Caller, tail *tail.Tail, metrics *Metrics) *Mates {
	return &Mates{view: view, call: call, tail: tail, metrics: metrics, lines: map[format.NodeID]*line{}}
}

// patience is as long as the store would take, and as long again for a lender that must itself read the body from there.
func patience(from Lender, storeLatency time.Duration) time.Duration {
	if from.Fed {
		return min(timing.Tick+storeLatency, timing.Hiccup)
	}
	return min(timing.Tick+2*storeLatency, timing.Brief)
}

// Borrow brings a body into the tail, and calls done once it is there or has been left to the store. It does not wait.
// The lender may be this node, which then has only the store to ask.
func (m *Mates) Borrow(ctx context.Context, load fold.Load, from Lender, storeLatency time.Duration, done func()) {
	settle := m.tail.Borrow(load)
	if settle == nil {
		m.borrowWithoutRoom(ctx, load, from, storeLatency)
		done()
		return
	}
	end := func(body []byte) {
		if settle(body); body == nil {
			time.AfterFunc(timing.Brief, func() { m.askOwner(ctx, load) })
		}
		done()
	}
	if from.Node == m.view().Self.ID {
		end(nil)
		return
	}
	m.ask(ctx, from.Node, load, patience(from, storeLatency), func(body []byte) {
		if body == nil {
			m.metrics.unlent.Inc()
		}
		end(body)
	})
}

// borrowWithoutRoom is for a body that the tail will not load now, since slow gets have all its room for that. A loan needs none, for a line
// brings one body at a time. Without it the segment may be packed before any reader has asked for it, and they would all have to go to the packs.
func (m *Mates) borrowWithoutRoom(ctx context.Context, load fold.Load, from Lender, storeLatency time.Duration) {
	if from.Node == m.view().Self.ID || m.tail.Body(load.Segment) != nil {
		m.askOwner(ctx, load)
		return
	}
	m.ask(ctx, from.Node, load, patience(from, storeLatency), func(body []byte) {
		if m.keep(load.Segment, body); body == nil {
			m.askOwner(ctx, load)
		}
	})
}

// askOwner is for a body that the store is slow to give. Without it, sparing the owner would make readers depend on the store.
func (m *Mates) askOwner(ctx context.Context, load fold.Load) {
	view := m.view()
	if owner := view.Lane(load.Segment.Lane).Owner; owner != nil && owner.ID != view.Self.ID && m.tail.Body(load.Segment) == nil {
		m.ask(ctx, owner.ID, load, timing.Hiccup, func(body []byte) { m.keep(load.Segment, body) })
	}
}

// keep is for a body that may be ahead of the store's.
func (m *Mates) keep(id format.LaneSlot, body []byte) {
	if body != nil {
		m.tail.Keep(id, body)
		m.tail.Changed.Raise()
	}
}

// ask calls answered once, with nil if the body does not come in time.
func (m *Mates) ask(ctx context.Context, from format.NodeID, load fold.Load, patience time.Duration, answered func(body []byte)) {
	l := &loan{Load: load, answered: answered}
	l.timer = time.AfterFunc(patience, func() { l.end(nil) })
	if !m.queue(ctx, from, l) {
		l.timer.Stop()
		l.end(nil)
	}
}

// queue refuses while the lender owes an answer that has been given up. So a slow one costs one wait, and not one for each body.
func (m *Mates) queue(ctx context.Context, lender format.NodeID, l *loan) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	to := m.lines[lender]
	if to == nil {
		nodes := m.view().Nodes
		i, known := slices.BinarySearchFunc(nodes, lender, format.CompareID)
		if !known {
			return false
		}
		to = &line{wake: mesh.NewBell()}
		m.lines[lender] = to
		go m.connect(ctx, nodes[i], to)
	} else if to.broken || len(to.loans) > 0 && to.loans[0].ended.Load() {
		return false
	}
	to.loans, to.unsent = append(to.loans, l), to.unsent+1
	to.wake.Ring()
	return true
}

// connect is the life of a line, which ends when it has been silent for a while.
func (m *Mates) connect(ctx context.Context, lender *format.Statement, to *line) {
	m.call.Connect(ctx, lender, mesh.Stream{
		Halves: []mesh.Half{
			func(ctx context.Context, conn net.Conn) { m.send(ctx, conn, to) },
			func(_ context.Context, conn net.Conn) { m.receive(conn, to) },
		},
		Ended: func() {
			m.mu.Lock()
			loans := to.loans
			to.loans, to.broken = nil, true
			m.mu.Unlock()
			for _, l := range loans {
				l.end(nil)
			}
		},
		RedialAfter: timing.KeepAlive,
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.lines, lender.ID)
}

func (m *Mates) send(ctx context.Context, conn net.Conn, to *line) {
	for to.wake.Await(ctx) {
		var frames []byte
		m.mu.Lock()
		for _, l := range to.loans[len(to.loans)-to.unsent:] {
			frames = append(frames, encodeWant(l.Segment)...)
		}
		to.unsent = 0
		m.mu.Unlock()
		conn.SetDeadline(time.Now().Add(timing.PeerGone))
		if _, err := conn.Write(frames); err != nil {
			return
		}
	}
}

func (m *Mates) receive(conn net.Conn, from *line) {
	for answers := mesh.Sized(format.MaxObjectBytes).Of(bufio.NewReaderSize(conn, bufferBytes)); ; {
		body, err := answers.Next(nil)
		m.mu.Lock()
		if err != nil || len(from.loans) == from.unsent {
			m.mu.Unlock()
			return
		}
		l := from.loans[0]
		from.loans = slices.Delete(from.loans, 0, 1)
		m.mu.Unlock()
		if int64(len(body)) != l.Bytes {
			body = nil
		}
		if l.timer.Stop(); !l.end(body) {
			m.keep(l.Segment, body)
		}
	}
}

// Serve is the handler of [mesh.Bodies]. It answers with no bytes for a body that it lacks.
func (m *Mates) Serve(ctx context.Context, conn net.Conn) {
	wants, w := bufio.NewReader(conn), bufio.NewWriterSize(conn, bufferBytes)
	for {
		conn.SetReadDeadline(time.Now().Add(timing.KeepIdle))
		id, err := readWant(wants)
		if err != nil {
			return
		}
		body := m.await(ctx, id)
		conn.SetWriteDeadline(time.Now().Add(timing.PeerGone))
		if writeLent(w, body) != nil || w.Flush() != nil {
			return
		}
		m.metrics.lent.Add(float64(len(body)))
	}
}

// await is for a body that is still on its way here: the owner names a lender to all at once, and a head is quicker than a body.
func (m *Mates) await(ctx context.Context, id format.LaneSlot) []byte {
	timer := time.NewTimer(timing.Brief)
	defer timer.Stop()
	for {
		changed := m.tail.Changed.Next()
		if body := m.tail.Body(id); body != nil {
			return body
		}
		select {
		case <-changed:
		case <-timer.C:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func encodeWant(id format.LaneSlot) []byte {
	return mesh.Frame(func(e *format.Encoder) {
		e.Lane(id.Lane)
		e.Position(id.At)
	})
}

func readWant(r io.Reader) (format.LaneSlot, error) {
	return mesh.ReadFrame(r, func(d *format.Decoder) format.LaneSlot { return format.LaneSlot{Lane: d.Lane(), At: d.Position()} })
}

// writeLent makes a [mesh.Sized] frame without a copy of the body.
func writeLent(w io.Writer, body []byte) error {
	_, err := w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(body))))
	if err == nil {
		_, err = w.Write(body)
	}
	return err
}
