package relay

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const patience = 30 * time.Second

// ends are the far ends of a pair: what a client and a node would have.
type ends struct {
	stale atomic.Bool
	Pair
	conns [2]*net.TCPConn
	ended chan struct{}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRelay(t testing.TB) *Relay {
	r, err := New()
	must(t, err)
	t.Cleanup(r.Stop)
	return r
}

func join(t testing.TB, r *Relay) *ends { return joinWith(t, r, Hooks{}) }

func joinWith(t testing.TB, r *Relay, hooks Hooks) *ends {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	e := &ends{ended: make(chan struct{})}
	var near [2]*net.TCPConn
	for i := range near {
		e.conns[i], err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		must(t, err)
		e.conns[i].SetDeadline(time.Now().Add(patience))
		near[i], err = listener.AcceptTCP()
		must(t, err)
		Prepare(near[i])
	}
	hooks.Flowed, hooks.Ended = new(atomic.Bool), func() { close(e.ended) }
	hooks.Stale, hooks.Broken, hooks.Greeted = e.stale.Load, func() {}, new(atomic.Bool)
	e.Pair, err = r.Join(near[client], near[node], hooks)
	must(t, err)
	t.Cleanup(func() {
		e.Reset()
		e.conns[client].Close()
		e.conns[node].Close()
	})
	return e
}

func (e *ends) awaitEnd(t *testing.T) {
	t.Helper()
	select {
	case <-e.ended:
	case <-time.After(patience):
		t.Fatal("the pair has not ended")
	}
}

func wantReset(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("got %v, want a reset", err)
	}
}

func noise(seed, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	return data
}

// stuff writes until the other end's not reading has held the writer back, and returns what was written.
func stuff(t *testing.T, conn *net.TCPConn) []byte {
	data := noise(0, 128<<20)
	defer conn.SetWriteDeadline(time.Now().Add(patience))
	for sent := 0; sent < len(data); {
		conn.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		n, err := conn.Write(data[sent:])
		if sent += n; n == 0 && sent > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
			return data[:sent]
		}
	}
	t.Fatal("the relay takes whatever it is sent")
	return nil
}

func TestEachPairsBytesArriveWholeInBothDirectionsAndThenItsFIN(t *testing.T) {
	r := newRelay(t)
	const pairs, size = 8, 8 << 20
	var wg sync.WaitGroup
	for i := range pairs {
		e := join(t, r)
		for from, conn := range e.conns {
			data := noise(2*i+from, size)
			wg.Go(func() {
				random := rand.New(rand.NewPCG(uint64(i), uint64(from)))
				for rest := data; len(rest) > 0; {
					n := min(len(rest), 1+random.IntN(1<<random.IntN(21)))
					conn.Write(rest[:n])
					rest = rest[n:]
				}
				conn.CloseWrite()
			})
			wg.Go(func() {
				if got, err := io.ReadAll(e.conns[1-from]); err != nil || !bytes.Equal(got, data) {
					t.Errorf("pair %d, side %d: got %d bytes and %v", i, from, len(got), err)
				}
			})
		}
		defer e.awaitEnd(t)
	}
	wg.Wait()
	if got := r.Totals(); got != (Totals{pairs * size, pairs * size}) {
		t.Errorf("the totals are %v", got)
	}
}

func TestAnAnswerStillComesAfterTheClientsFIN(t *testing.T) {
	e := join(t, newRelay(t))
	e.conns[client].CloseWrite()
	_, err := io.ReadAll(e.conns[node])
	must(t, err)
	io.WriteString(e.conns[node], "answer")
	e.conns[node].Close()
	if got, err := io.ReadAll(e.conns[client]); string(got) != "answer" || err != nil {
		t.Fatalf("got %q and %v", got, err)
	}
	e.awaitEnd(t)
}

func TestAResetPassesAsAResetAfterTheLastWords(t *testing.T) {
	r := newRelay(t)
	for i := range 200 {
		e, from := join(t, r), i%2
		io.WriteString(e.conns[from], "why")
		e.conns[from].SetLinger(0)
		e.conns[from].Close()
		if got, err := io.ReadAll(e.conns[1-from]); string(got) != "why" || !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("got %q and %v", got, err)
		}
		e.awaitEnd(t)
	}
}

// The relay's write takes the socket's error, after which its read sees only an end.
func TestAResetThatAWriteMeetsIsNoFIN(t *testing.T) {
	r := newRelay(t)
	for from := range 2 {
		e := join(t, r)
		stuff(t, e.conns[from])
		e.conns[1-from].SetLinger(0)
		e.conns[1-from].Close()
		wantReset(t, e.conns[from])
	}
}

func TestASideThatDoesNotReadHoldsBackOnlyItsOwnPairAndLosesNothing(t *testing.T) {
	r := newRelay(t)
	for from := range 2 {
		e := join(t, r)
		sent := stuff(t, e.conns[from])
		e.conns[from].Close()
		for range 8 { // one in each loop
			other := join(t, r)
			io.WriteString(other.conns[client], "x")
			_, err := other.conns[node].Read(make([]byte, 1))
			must(t, err)
		}
		if got, err := io.ReadAll(e.conns[1-from]); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("got %d of %d bytes and %v", len(got), len(sent), err)
		}
	}
}

// A producer with acks=0 closes as soon as it has written, and may have asked for Metadata before.
func TestEventsBeforeACloseArriveThoughAnswersFindTheClientGone(t *testing.T) {
	e, sent := join(t, newRelay(t)), noise(1, 48<<10)
	e.conns[node].SetReadBuffer(1)
	e.conns[client].Write(sent)
	e.conns[client].Close()
	for range 5 {
		time.Sleep(10 * time.Millisecond)
		io.WriteString(e.conns[node], "answer")
	}
	e.conns[node].SetReadBuffer(1 << 20)
	if got, err := io.ReadAll(e.conns[node]); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes and %v", len(got), len(sent), err)
	}
	e.conns[node].Close()
	e.awaitEnd(t)
}

func TestAClientThatWritesOnAfterItsNodeHasClosedIsReset(t *testing.T) {
	e := join(t, newRelay(t))
	e.conns[node].Close()
	var err error
	for err == nil {
		_, err = io.WriteString(e.conns[client], "event")
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("its events were swallowed")
	}
	e.awaitEnd(t)
}

func TestResetAndCloseReachBothSides(t *testing.T) {
	r := newRelay(t)
	failed, closed := join(t, r), join(t, r)
	failed.Reset()
	closed.Close()
	for i := range 2 {
		wantReset(t, failed.conns[i])
		_, err := io.ReadAll(closed.conns[i])
		must(t, err)
	}
}

func TestAHeldClientStillGetsAnswersAndSendsNothing(t *testing.T) {
	e := join(t, newRelay(t))
	e.Hold()
	io.WriteString(e.conns[client], "request")
	io.WriteString(e.conns[node], "x")
	_, err := e.conns[client].Read(make([]byte, 1))
	must(t, err)
	if a := e.Activity(); a.FromClient != 0 || a.FromNode == 0 {
		t.Errorf("its activity is %+v", a)
	}
	e.Reset()
	if got, _ := io.ReadAll(e.conns[node]); len(got) > 0 {
		t.Errorf("the node got %q", got)
	}
}

func TestAClientThatIsNeverResetGetsAFINWhileItsNodeIsReset(t *testing.T) {
	e := joinWith(t, newRelay(t), Hooks{NeverReset: true})
	e.Reset()
	_, err := io.ReadAll(e.conns[client])
	must(t, err)
	wantReset(t, e.conns[node])
}

func TestNothingOfAStaleClientsReachesItsNode(t *testing.T) {
	for name, before := range map[string]int{"copied": 1, "spliced": 4 << 20} {
		t.Run(name, func(t *testing.T) {
			e := join(t, newRelay(t))
			go e.conns[client].Write(make([]byte, before))
			_, err := io.ReadFull(e.conns[node], make([]byte, before))
			must(t, err)
			e.stale.Store(true)
			e.conns[client].Write(make([]byte, before)) // which the reset may cut short
			if got, err := io.ReadAll(e.conns[node]); len(got) > 0 || err == nil {
				t.Errorf("the node got %d bytes, and then %v", len(got), err)
			}
		})
	}
}
