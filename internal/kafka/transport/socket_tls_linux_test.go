package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"time"
)

// A dribbler writes a few bytes at a time, so that records arrive in parts.
type dribbler struct{ net.Conn }

func (d dribbler) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, 3) {
		if _, err := d.Conn.Write(part); err != nil {
			return 0, err
		}
		runtime.Gosched()
	}
	return len(p), nil
}

func withEachTLSVersion(t *testing.T, test func(t *testing.T, s *Server, client *tls.Conn, protocol echo), wrap func(net.Conn) net.Conn) {
	web := httptest.NewTLSServer(nil) // for its certificate
	web.Close()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		t.Run(tls.VersionName(version), func(t *testing.T) {
			tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			protocol := echo{make(chan *echoRequest, 8)}
			s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Hour})
			defer s.Shutdown(t.Context())
			go s.Serve(WithTLS(tcp, &tls.Config{Certificates: web.TLS.Certificates}))
			conn, err := net.Dial("tcp", tcp.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			test(t, s, tls.Client(wrap(conn), &tls.Config{InsecureSkipVerify: true, MaxVersion: version}), protocol)
		})
	}
}

func expectEcho(t *testing.T, client io.Reader, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the reply differs, or ends with %v", err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestATLSConnectionIsParkedBetweenRecordsThatComeInParts(t *testing.T) {
	withEachTLSVersion(t, func(t *testing.T, s *Server, client *tls.Conn, protocol echo) {
		for _, text := range []string{"first", string(make([]byte, 3*InboxBytes)), "third"} {
			go client.Write(framed(text, "x"))
			(<-protocol.started).promise.Keep(false)
			(<-protocol.started).promise.Keep(false)
			expectEcho(t, client, framed(text, "x"))
			socket := s.allConns()[0].socket.(*tlsSocket)
			eventually(t, "it has no goroutine", func() bool {
				socket.mu.Lock()
				defer socket.mu.Unlock()
				return socket.parked != nil
			})
		}
	}, func(conn net.Conn) net.Conn { return dribbler{conn} })
}

func TestATLSClientThatReadsLateGetsEveryByteAndThenAFarewell(t *testing.T) {
	withEachTLSVersion(t, func(t *testing.T, s *Server, client *tls.Conn, protocol echo) {
		large := make([]byte, 20<<20) // more than sockets hold
		rand.Read(large)
		frames := framed("first", string(large), "", "last")
		go client.Write(frames)
		requests := []*echoRequest{<-protocol.started, <-protocol.started, <-protocol.started, <-protocol.started}
		for _, r := range slices.Backward(requests) {
			r.promise.Keep(false)
		}
		conn := s.allConns()[0]
		conn.Finish()
		eventually(t, "the writer waits", func() bool { return conn.writing.since.Load() != 0 })
		expectEcho(t, client, frames)
		if _, err := client.Read(large); err != io.EOF {
			t.Errorf("it ends with %v", err)
		}
		eventually(t, "the tab is settled", func() bool { return s.Usage().ConnectionBytes == 0 })
	}, func(conn net.Conn) net.Conn { return conn })
}
