package dns

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A world is a name server and a network, neither of them real.
type world struct {
	Dialer
	lock    sync.Mutex
	hosts   []string
	lookups int
	// trouble, if set, is what becomes of a lookup.
	trouble func(context.Context) error
	// An address takes so long to answer, and then refuses or not.
	delays  map[string]time.Duration
	refuses []string
	open    int
}

type fakeConn struct {
	net.Conn
	world *world
	host  string
}

func (c fakeConn) Close() error {
	c.world.change(func() { c.world.open-- })
	return nil
}

func (w *world) change(f func()) {
	w.lock.Lock()
	defer w.lock.Unlock()
	f()
}

func inAWorld(t *testing.T, hosts []string, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{hosts: hosts}
		w.lookup = func(ctx context.Context, _ string) (hosts []string, _ error) {
			var trouble func(context.Context) error
			if w.change(func() { hosts, trouble, w.lookups = w.hosts, w.trouble, w.lookups+1 }); trouble != nil {
				return nil, trouble(ctx)
			}
			return hosts, nil
		}
		w.connect = func(_ context.Context, _, address string) (net.Conn, error) {
			host, _, _ := net.SplitHostPort(address)
			if time.Sleep(w.delays[host]); slices.Contains(w.refuses, host) {
				return nil, syscall.ECONNREFUSED
			}
			w.change(func() { w.open++ })
			return fakeConn{world: w, host: host}, nil
		}
		test(t, w)
		time.Sleep(time.Hour)
		w.lock.Lock()
		defer w.lock.Unlock()
		if w.open != 0 {
			t.Errorf("%d connections were left open", w.open)
		}
	})
}

func (w *world) mustDial(t *testing.T, within time.Duration) (host string) {
	t.Helper()
	began := time.Now()
	conn, err := w.DialContext(t.Context(), "tcp", "store.test:443")
	if err != nil || time.Since(began) > within {
		t.Fatalf("the dial took %v, and gave %v", time.Since(began), err)
	}
	defer conn.Close()
	return conn.(fakeConn).host
}

const a, b, c, six = "127.0.0.1", "127.0.0.2", "127.0.0.3", "::1"

func silence(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func noSuchHost(context.Context) error { return &net.DNSError{IsNotFound: true} }

func TestDialsGoOnWhileLookupsFail(t *testing.T) {
	for _, trouble := range []func(context.Context) error{silence, noSuchHost} {
		inAWorld(t, []string{a}, func(t *testing.T, w *world) {
			began := time.Now()
			w.mustDial(t, 0)
			w.change(func() { w.trouble = trouble })
			for ; time.Since(began) < 10*time.Minute; time.Sleep(100 * time.Millisecond) {
				w.mustDial(t, promptLookup)
			}
			w.change(func() {
				if w.lookups > 601 {
					t.Errorf("there were %d lookups in 600 s", w.lookups)
				}
			})
		})
	}
}

func TestTheFirstDialAfterANameHasMovedGoesToItsNewAddress(t *testing.T) {
	inAWorld(t, []string{a}, func(t *testing.T, w *world) {
		w.mustDial(t, 0)
		w.change(func() { w.hosts = []string{b} })
		time.Sleep(lookupInterval)
		if got := w.mustDial(t, 0); got != b {
			t.Errorf("it went to %s", got)
		}
	})
}

func TestANameThatWasNeverFoundFailsUntilItIs(t *testing.T) {
	inAWorld(t, []string{a}, func(t *testing.T, w *world) {
		w.trouble = noSuchHost
		_, err := w.DialContext(t.Context(), "tcp", "store.test:443")
		if _, ok := errors.AsType[*net.DNSError](err); !ok {
			t.Errorf("the dial gave %v", err)
		}
		w.change(func() { w.trouble = nil })
		time.Sleep(lookupInterval)
		w.mustDial(t, 0)
	})
}

func TestConnectionsAreSpreadOverThePreferredFamily(t *testing.T) {
	inAWorld(t, []string{a, b, c, six}, func(t *testing.T, w *world) {
		counts := map[string]int{}
		for range 30 {
			counts[w.mustDial(t, 0)]++
		}
		if counts[a] != 10 || counts[b] != 10 || counts[c] != 10 {
			t.Errorf("the connections are %v", counts)
		}
	})
}

func TestAnAddressThatFailsIsPassedOver(t *testing.T) {
	inAWorld(t, []string{six, "::2", "::3", a, b}, func(t *testing.T, w *world) {
		w.delays, w.refuses = map[string]time.Duration{six: time.Minute, "::2": time.Minute, "::3": time.Minute}, []string{a}
		for range 6 {
			if got := w.mustDial(t, 2*headStart); got != b {
				t.Errorf("it went to %s", got)
			}
		}
	})
	inAWorld(t, []string{a, b}, func(t *testing.T, w *world) {
		w.refuses = []string{a, b}
		if _, err := w.DialContext(t.Context(), "tcp", "store.test:443"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("with every address refusing, the dial gave %v", err)
		}
	})
}
