package transport

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A muteConn sends its hello, and then nothing.
type muteConn struct {
	net.Conn
	greeted bool
	mute    func()
}

func (c *muteConn) Write(b []byte) (int, error) {
	if c.greeted {
		c.mute()
		return 0, net.ErrClosed
	}
	c.greeted = true
	return c.Conn.Write(b)
}

func TestHandshakesTakeTurnsAndNoClientKeepsOne(t *testing.T) {
	const clients = 64
	web := httptest.NewTLSServer(nil)
	web.Close()
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	var working, begun atomic.Int32
	var listener *tlsListener
	open := make(chan struct{})
	listener = WithTLS(tcp, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		begun.Add(1)
		if n := working.Add(1); int(n) > listener.turns.Capacity() {
			t.Errorf("%d handshakes are at work", n)
		}
		defer working.Add(-1)
		<-open
		return &tls.Config{Certificates: web.TLS.Certificates}, nil
	}}).(*tlsListener)
	s := NewServer(Config{Open: func(*Conn) Protocol { return echo{} }})
	defer s.Shutdown(t.Context())
	go s.Serve(listener)

	var answered sync.WaitGroup
	answered.Add(clients)
	for range clients {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		go tls.Client(&muteConn{Conn: conn, mute: sync.OnceFunc(answered.Done)}, &tls.Config{InsecureSkipVerify: true}).Handshake()
	}
	for int(begun.Load())+listener.turns.Waiting() < clients {
		runtime.Gosched()
	}
	close(open)
	answered.Wait()
}

func TestWhatTLSKeepsOfAHugeHelloIsOnTheTab(t *testing.T) {
	const connectionBytes, strangers = 2 << 20, 40
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	s := NewServer(Config{Open: func(*Conn) Protocol { return echo{} }, ConnectionBytes: connectionBytes, Logger: slog.New(slog.DiscardHandler)})
	defer s.Shutdown(t.Context())
	go s.Serve(WithTLS(tcp, new(tls.Config)))

	// Four records have nearly all of a hello of 64 KB.
	hello := slices.Repeat(append([]byte{22, 3, 1, 0x3f, 0}, make([]byte, 0x3f00)...), 4)
	copy(hello[5:], []byte{1, 0, 0xff, 0xff})
	ended := make(chan struct{}, strangers)
	for range strangers {
		conn, err := net.Dial("tcp", tcp.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		go func() {
			conn.Write(hello)
			conn.Read(make([]byte, 1))
			ended <- struct{}{}
		}()
	}
	for range strangers - connectionBytes/(streamBytes+len(hello)) {
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatalf("more are kept than fit: %+v", s.Usage())
		}
	}
}

func TestHandshakesGetHalfOfABusyNode(t *testing.T) {
	const handshakes, each, otherWork = 1000, 500 * time.Microsecond, 5 * time.Millisecond
	for processors, want := range map[int]time.Duration{1: 2 * handshakes * each, 4: handshakes * each} {
		synctest.Test(t, func(t *testing.T) {
			turns, began := newTurns(processors), time.Now()
			for range handshakes {
				turns.share(func() { time.Sleep(otherWork) })
				time.Sleep(each)
			}
			if took := time.Since(began); took != want {
				t.Errorf("with %d processors, one turn's handshakes took %v, want %v", processors, took, want)
			}
		})
	}
}
