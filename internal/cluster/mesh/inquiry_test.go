package mesh

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/pause"
)

// A hookedListener calls a function before each write to one of its connections.
type hookedListener struct {
	net.Listener
	wrote func()
}

type hookedConn struct {
	net.Conn
	wrote func()
}

func (l hookedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return hookedConn{conn, l.wrote}, err
}

func (c hookedConn) Write(p []byte) (int, error) {
	c.wrote()
	return c.Conn.Write(p)
}

func TestAQuestionHasNoEffectIfEitherEndIsPausedDuringItsHandshake(t *testing.T) {
	for _, paused := range []string{"neither", "caller", "callee"} {
		var slept atomic.Bool
		watchOf := func(end string) *pause.Watch {
			began := time.Now()
			return pause.NewWatch(func() time.Time {
				if end == paused && slept.Load() {
					return began.Add(time.Hour)
				}
				return began
			})
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		newest := func() format.Version { return format.Newest }
		callee, _ := New(Config{
			MayCall:   func(context.Context, *format.Statement) error { return nil },
			MayAnswer: func(context.Context, format.NodeID, func() error) error { return nil },
			Self:      1, Dial: new(net.Dialer).DialContext, WriteVersion: newest, Pauses: watchOf("callee"), Services: map[Service]Handler{
				Report: Answer(func(ctx context.Context, _ struct{}) (acted bool, err error) {
					return pause.PermitOf(ctx).Check() == nil, nil
				}),
			}})
		go callee.Accept(t.Context(), hookedListener{listener, func() { slept.Store(true) }})

		caller, _ := New(Config{
			MayCall:   func(context.Context, *format.Statement) error { return nil },
			MayAnswer: func(context.Context, format.NodeID, func() error) error { return nil },
			Self:      2, Dial: new(net.Dialer).DialContext, WriteVersion: newest})
		acted := false
		ctx := pause.With(t.Context(), watchOf("caller").Permit(time.Now()))
		err = caller.Ask(ctx, &format.Statement{ID: 1, PeerAddress: listener.Addr().String()}, Report, struct{}{}, &acted)
		if acted != (paused == "neither") || (err != nil) != (paused == "caller") {
			t.Errorf("with %s paused, the peer's acting is %v: %v", paused, acted, err)
		}
	}
}
