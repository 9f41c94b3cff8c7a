package transport

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// A dated is a protocol that tells of each request's age, and holds its connection back until the test goes on.
type dated struct {
	echo
	ages chan Age
	goOn chan struct{}
}

func (dated) Plan(frameBytes int, _ []byte) (Plan, error) {
	return Plan{Cost: CallBytes + FrameCost(frameBytes)}, nil
}

func (d dated) NewRequest() Request { return &datedRequest{dated: d} }

type datedRequest struct {
	echoRequest
	dated dated
}

func (r *datedRequest) Start() error {
	r.dated.ages <- r.Age()
	<-r.dated.goOn
	r.Answer()
	return nil
}

// A sleeper is a server that a test says has just woken.
type sleeper struct {
	dated
	t      *testing.T
	wokeAt atomic.Pointer[time.Time]
	tcp    net.Listener
	secure func(net.Conn) net.Conn
	serve  func()
}

func withAndWithoutTLS(t *testing.T, test func(*testing.T, *sleeper)) {
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	trusting := web.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trusting.ServerName = "127.0.0.1"
	for _, name := range []string{"plain", "TLS"} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			s := &sleeper{dated: dated{ages: make(chan Age, 8), goOn: make(chan struct{}, 8)}, t: t, tcp: listener}
			s.wokeAt.Store(new(time.Time))
			if s.secure = func(c net.Conn) net.Conn { return c }; name == "TLS" {
				listener = WithTLS(listener.(*net.TCPListener), &tls.Config{Certificates: web.TLS.Certificates})
				s.secure = func(c net.Conn) net.Conn { return tls.Client(c, trusting) }
			}
			server := NewServer(Config{
				Open: func(*Conn) Protocol { return s.dated }, PromiseTimeout: time.Minute,
				WokeAt: func() time.Time { return *s.wokeAt.Load() },
			})
			defer server.Shutdown(t.Context())
			defer close(s.goOn)
			s.serve = func() { go server.Serve(listener) }
			test(t, s)
		})
	}
}

func (s *sleeper) wake() { s.wokeAt.Store(new(time.Now())) }

func (s *sleeper) dial() net.Conn {
	conn, err := net.Dial("tcp", s.tcp.Addr().String())
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { conn.Close() })
	return s.secure(conn)
}

// nextIsOld lets a request start.
func (s *sleeper) nextIsOld() bool {
	s.goOn <- struct{}{}
	return (<-s.ages).NotBefore.Before(*s.wokeAt.Load())
}

func TestARequestIsOldUntilItsConnectionHasBeenEmptySinceThePause(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, s *sleeper) {
		s.serve()
		client := s.dial()
		client.Write(framed("first"))
		<-s.ages
		halves := framed("half read")
		for _, bytes := range [][]byte{framed("queued"), framed("also queued"), halves[:6]} {
			client.Write(bytes)
		}
		s.wake()
		s.goOn <- struct{}{}
		if first, second := s.nextIsOld(), s.nextIsOld(); !first || !second {
			t.Error("a request that waited behind another is new")
		}
		if client.Write(halves[6:]); !s.nextIsOld() {
			t.Error("a request that was half read is new")
		}
		if client.Write(framed("new")); s.nextIsOld() {
			t.Error("a request is old though its connection had been empty")
		}
		s.wake()
		if client.Write(framed("retransmitted")); !s.nextIsOld() {
			t.Error("an idle connection's first request after a pause is new")
		}
	})
}

func TestARequestThatWaitedInTheListenBacklogIsOld(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, s *sleeper) {
		const waiting = 5
		for range waiting {
			go s.dial().Write(framed("waited"))
		}
		s.wake()
		s.serve()
		for range waiting {
			if !s.nextIsOld() {
				t.Error("it is new")
			}
		}
		for old := true; old; old = s.nextIsOld() { // until the backlog has been seen empty
			s.dial().Write(framed("new"))
		}
	})
}
