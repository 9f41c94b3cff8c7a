package mesh

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// A way leads from one mesh to another, which echoes.
type way struct {
	caller    *Mesh
	roundTrip time.Duration
	// cut loses for good all that is sent on the connections which are made meanwhile.
	cut  atomic.Bool
	open atomic.Int32
}

func newWay(t *testing.T, roundTrip time.Duration) *way {
	w, listeners := &way{roundTrip: roundTrip}, map[format.NodeID]pipeListener{}
	for _, id := range []format.NodeID{2, 1} {
		m, err := New(Config{
			Self: id, WriteVersion: func() format.Version { return format.Newest }, Pauses: pause.NewWatch(time.Now),
			MayCall:   func(context.Context, *format.Statement) error { return nil },
			MayAnswer: func(context.Context, format.NodeID, func() error) error { return nil },
			Services:  map[Service]Handler{Feed: func(_ context.Context, _ format.NodeID, conn net.Conn) { io.Copy(conn, conn) }},
			Dial:      func(ctx context.Context, _, _ string) (net.Conn, error) { return w.dial(ctx, listeners[2]) },
		})
		if err != nil {
			t.Fatal(err)
		}
		w.caller, listeners[id] = m, pipeListener{backlog: make(chan net.Conn, 64)}
		go m.Accept(t.Context(), listeners[id])
	}
	return w
}

func (w *way) dial(ctx context.Context, to pipeListener) (net.Conn, error) {
	select {
	case <-time.After(w.roundTrip):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ours, near := net.Pipe()
	w.open.Add(1)
	if w.cut.Load() {
		go func() {
			io.Copy(io.Discard, near)
			w.open.Add(-1)
		}()
		return ours, nil
	}
	far, theirs := net.Pipe()
	to.backlog <- theirs
	go w.carry(near, far)
	go func() {
		w.carry(far, near)
		w.open.Add(-1)
	}()
	return ours, nil
}

func (w *way) carry(to, from net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 64)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	defer close(packets)
	for buffer := make([]byte, 16<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{bytes.Clone(buffer[:n]), time.Now().Add(w.roundTrip / 2)}
	}
}

// call gives up after some time, as the callers of several services do.
func (w *way) call(t *testing.T, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	conn, err := w.caller.Call(ctx, &format.Statement{ID: 2}, Feed)
	if err != nil {
		return false
	}
	defer conn.Close()
	echo := []byte{0}
	if _, err = conn.Write([]byte{7}); err == nil {
		_, err = conn.Read(echo)
	}
	if err != nil || echo[0] != 7 {
		t.Errorf("the connection echoes %v: %v", echo, err)
	}
	return true
}

func (w *way) wantAllClosed(t *testing.T) {
	if time.Sleep(2 * handshakeLimit); w.open.Load() != 0 || len(w.caller.late.byCallee) != 0 {
		t.Errorf("%d connections are left open", w.open.Load())
	}
}

func TestAFarPeerIsReachedByCallersThatEachGiveUpSooner(t *testing.T) {
	for _, roundTrip := range []time.Duration{330 * time.Millisecond, 550 * time.Millisecond, 1400 * time.Millisecond, 4 * time.Second} {
		for _, patience := range []time.Duration{900 * time.Millisecond, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				w := newWay(t, roundTrip)
				defer w.wantAllClosed(t)
				for began := time.Now(); !w.call(t, patience); time.Sleep(timing.KeepAlive) {
					if time.Since(began) > 3*roundTrip {
						t.Errorf("at a round trip of %v, callers that wait %v have no connection after %v", roundTrip, patience, time.Since(began))
						return
					}
				}
			})
		}
	}
}

func TestASilentPeerIsGivenUpAsSoonAsEverAndReachedAtOnceWhenItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWay(t, 0)
		defer w.wantAllClosed(t)
		w.cut.Store(true)
		for range 40 {
			began := time.Now()
			reached := w.call(t, time.Hour)
			if synctest.Wait(); reached || time.Since(began) != timing.PeerAnswer || w.open.Load() > 1 {
				t.Fatalf("a call ends after %v, and leaves %d connections", time.Since(began), w.open.Load())
			}
		}
		w.cut.Store(false)
		if began := time.Now(); !w.call(t, time.Hour) || time.Since(began) > 0 {
			t.Errorf("after the cut a call takes %v", time.Since(began))
		}
	})
}

func TestALateHandshakeThatNobodyWantsIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWay(t, 100*time.Millisecond)
		if w.call(t, time.Millisecond) {
			t.Fatal("the handshake took no time")
		}
		if time.Sleep(3*w.roundTrip + unclaimedFor + w.roundTrip); w.open.Load() != 0 {
			t.Error("its connection is still open")
		}
	})
}
