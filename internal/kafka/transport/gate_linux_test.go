package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/admission"
)

// A lettered echo goes by a frame's first letter: m is no append, and u is one that wants no ack.
type lettered struct{ echo }

func (l lettered) Plan(frameBytes int, opening []byte) (Plan, error) {
	plan, err := l.echo.Plan(frameBytes, opening)
	plan.Bulk = opening[0] != 'm'
	return plan, err
}

func (lettered) Patience(beginning []byte) time.Duration {
	if beginning[0] == 'u' {
		return Endless
	}
	return time.Hour
}

// A saturated server has real sockets, and no processor to spare until relieve is called.
type saturated struct {
	*Server
	started <-chan *echoRequest
	dial    func() net.Conn
	relieve func()
}

func whileSaturated(t *testing.T, test func(*testing.T, saturated)) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", secure), func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			address, protocol, spare := listener.Addr().String(), lettered{echo{make(chan *echoRequest, 100)}}, make(chan struct{})
			if secure {
				listener = WithTLS(listener, &tls.Config{Certificates: web.TLS.Certificates})
			}
			s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Hour, AwaitSpare: func() { <-spare }})
			relieve := sync.OnceFunc(func() { close(spare) })
			defer s.Shutdown(t.Context())
			defer s.HangUp()
			defer relieve()
			go s.Serve(listener)
			const all = 1 << 40
			s.gate.TryEnter(all, false)
			s.gate.Leave(admission.Pass{Bytes: all})
			test(t, saturated{s, protocol.started, func() net.Conn {
				conn, err := net.Dial("tcp", address)
				if err != nil {
					t.Fatal(err)
				}
				if t.Cleanup(func() { conn.Close() }); secure {
					return tls.Client(conn, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}) // which leaves no ticket unread, to reset it
				}
				return conn
			}, relieve})
		})
	}
}

func (s saturated) answerNext() string {
	r := <-s.started
	said := strings.TrimSpace(string(r.said))
	r.promise.Keep(false)
	return said
}

func TestOtherRequestsPassTheAppendsThatWaitForAProcessor(t *testing.T) {
	whileSaturated(t, func(t *testing.T, s saturated) {
		const producers = 5
		for range producers {
			s.dial().Write(framed("append"))
		}
		eventually(t, "all are in the queue", func() bool { return s.gate.Waiting() == producers })
		if s.dial().Write(framed("metadata")); s.answerNext() != "metadata" || len(s.started) > 0 {
			t.Fatal("an append was started")
		}
		s.relieve()
		for range producers {
			s.answerNext()
		}
	})
}

func TestAConnectionsRequestsKeepTheirOrderThroughTheQueue(t *testing.T) {
	whileSaturated(t, func(t *testing.T, s saturated) {
		client, want := s.dial(), []string{"first"}
		client.Write(framed("first"))
		eventually(t, "it is in the queue", func() bool { return s.gate.Waiting() == 1 })
		var frames []byte
		for i, padding := range slices.Repeat([]int{0, 300, InboxBytes / 2, InboxBytes, 40 * InboxBytes}, 4) {
			want = append(want, fmt.Sprint(string("aam"[i%3]), i))
			frames = append(frames, framed(want[i+1]+strings.Repeat(" ", padding))...)
		}
		client.Write(frames[:100])
		go client.Write(frames[100:])
		s.relieve()
		for _, name := range want {
			if said := s.answerNext(); said != name {
				t.Fatalf("%s was started in place of %s", said, name)
			}
		}
	})
}

func TestOnlyAppendsThatWantNoAckOutliveTheirClientInTheQueue(t *testing.T) {
	whileSaturated(t, func(t *testing.T, s saturated) {
		for _, name := range []string{"acked", "unacked"} {
			client := s.dial()
			client.Write(framed(name+" 1", name+" 2"))
			eventually(t, "it is in the queue", func() bool { return s.gate.Waiting() == 1 })
			if client.Close(); name == "acked" {
				eventually(t, "it is dropped", func() bool { return s.connections() == 0 })
			}
		}
		eventually(t, "the hang-up is seen", s.allConns()[0].HungUp)
		s.sweepGate()
		s.relieve()
		if first, second := <-s.started, <-s.started; string(first.said) != "unacked 1" || string(second.said) != "unacked 2" {
			t.Errorf("%s and %s were started", first.said, second.said)
		} else {
			first.promise.Keep(false)
			second.promise.Keep(false)
		}
	})
}
