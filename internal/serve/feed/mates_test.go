package feed

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/tail"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/timing"
)

const (
	borrower, lender, owner format.NodeID = 1, 2, 3

	lentBody     = "body"
	storeLatency = 100 * ms
)

// A hungBucket answers gets only when the test is over.
type hungBucket struct {
	store.Bucket
	over  <-chan struct{}
	asked atomic.Bool
}

func (b *hungBucket) Get(context.Context, string, store.Range) ([]byte, error) {
	b.asked.Store(true)
	<-b.over
	return nil, store.ErrNotFound
}

type mate struct {
	*Mates
	bucket *hungBucket
}

// newMate has its calls answered by the given peers. To any other, they fail.
func newMate(t *testing.T, self format.NodeID, peers map[format.NodeID]func(context.Context, net.Conn)) mate {
	nodes := []*format.Statement{{ID: borrower}, {ID: lender}, {ID: owner}}
	view := &routing.View{Self: nodes[self-1], Nodes: nodes, Lanes: []routing.Route{{Owner: nodes[owner-1]}}}
	call := func(ctx context.Context, peer *format.Statement) (net.Conn, error) {
		if peers[peer.ID] == nil {
			return nil, errors.New("refused")
		}
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			peers[peer.ID](ctx, far)
		}()
		return near, nil
	}
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for its timers
	bucket := &hungBucket{Bucket: driver.NewMemory(), over: t.Context().Done()}
	bodies := tail.New(driver.NewDriver(bucket, driver.DriverOptions{}), 1<<20, slog.New(slog.DiscardHandler))
	return mate{NewMates(func() *routing.View { return view }, call, bodies, NewMetrics(prometheus.NewRegistry())), bucket}
}

func slot(n format.Slot) format.LaneSlot { return format.LaneSlot{At: format.Position{Slot: n}} }

// borrow returns how long readers had to wait before they were woken.
func (m mate) borrow(t *testing.T, n format.Slot) time.Duration {
	began, done := time.Now(), make(chan struct{})
	m.Borrow(t.Context(), fold.Load{Segment: slot(n), Class: store.Live, Bytes: int64(len(lentBody))}, Lender{lender, true}, storeLatency, func() { close(done) })
	<-done
	synctest.Wait()
	return time.Since(began)
}

func TestABodyIsLentAsSoonAsItHasReachedTheLender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := newMate(t, lender, nil)
		m := newMate(t, borrower, map[format.NodeID]func(context.Context, net.Conn){lender: from.Serve})
		time.AfterFunc(10*ms, func() { from.keep(slot(0), []byte(lentBody)) })
		if took := m.borrow(t, 0); took != 10*ms || string(m.tail.Body(slot(0))) != lentBody || m.bucket.asked.Load() {
			t.Errorf("after %v it has %q, and has asked the store: %v", took, m.tail.Body(slot(0)), m.bucket.asked.Load())
		}
	})
}

func TestABodyThatIsNotLentComesFromTheStoreOrElseFromTheOwner(t *testing.T) {
	answers := func(body string) func(context.Context, net.Conn) {
		return func(_ context.Context, conn net.Conn) {
			for _, err := readWant(conn); err == nil; _, err = readWant(conn) {
				writeLent(conn, []byte(body))
			}
		}
	}
	for name, c := range map[string]struct {
		lender func(context.Context, net.Conn)
		wait   time.Duration
	}{
		"refuses the call": {nil, 0},
		"hangs up":         {func(context.Context, net.Conn) {}, 0},
		"lacks it":         {answers(""), 0},
		"has other bytes":  {answers("a longer body"), 0},
		"is silent":        {func(_ context.Context, conn net.Conn) { io.Copy(io.Discard, conn) }, timing.Tick + storeLatency},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newMate(t, borrower, map[format.NodeID]func(context.Context, net.Conn){lender: c.lender, owner: answers(lentBody)})
				if took := m.borrow(t, 0); took != c.wait || m.tail.Body(slot(0)) != nil || !m.bucket.asked.Load() {
					t.Errorf("after %v it has %q, and has asked the store: %v", took, m.tail.Body(slot(0)), m.bucket.asked.Load())
				}
				if took := m.borrow(t, 1); took != 0 {
					t.Errorf("the next body waits for %v too", took)
				}
				time.Sleep(timing.Brief)
				if synctest.Wait(); string(m.tail.Body(slot(0))) != lentBody {
					t.Errorf("while the store hangs it has %q", m.tail.Body(slot(0)))
				}
			})
		})
	}
}

// No reader may ask for it before it is packed, and then none would find it in memory.
func TestABodyIsBorrowedThoughSlowGetsHaveAllTheRoomForLoads(t *testing.T) {
	for _, holder := range []format.NodeID{lender, owner} {
		synctest.Test(t, func(t *testing.T) {
			from := newMate(t, holder, nil)
			from.keep(slot(0), []byte(lentBody))
			m := newMate(t, borrower, map[format.NodeID]func(context.Context, net.Conn){holder: from.Serve})
			for n := range format.Slot(2) {
				_ = m.tail.Load(fold.Load{Segment: slot(1 + n), Class: store.Live, Bytes: m.tail.MaxBytes() / 4})
			}
			if m.borrow(t, 0); string(m.tail.Body(slot(0))) != lentBody {
				t.Errorf("node %d has the body, and this one has %q", holder, m.tail.Body(slot(0)))
			}
		})
	}
}
