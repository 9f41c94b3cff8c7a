package network

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type watcher struct {
	net.Conn
	held time.Duration
}

func (w *watcher) Held(d time.Duration) { w.held = d }

func TestAWatcherIsToldHowLongItsBytesWereHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, near := net.Pipe()
		far, callee := net.Pipe()
		w, healAt := &watcher{Conn: far}, time.Now().Add(time.Minute)
		cut := func(ctx context.Context, _ chunk) { sleepUntil(ctx, healAt) }
		go relay(t.Context(), near, w, cut, cut)
		time.Sleep(10 * time.Second)
		if _, err := caller.Write([]byte("x")); err != nil {
			t.Fatal(err)
		}
		if _, err := callee.Read(make([]byte, 1)); err != nil || w.held != 50*time.Second {
			t.Errorf("the bytes were said to be held for %v, and reading them gave %v", w.held, err)
		}
	})
}
