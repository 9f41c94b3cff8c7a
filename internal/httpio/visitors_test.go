package httpio

import (
	"container/list"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/auth"
)

func TestTheQuietestVisitorMakesWayForANewOne(t *testing.T) {
	v := &visitors{places: map[net.Conn]*list.Element{}}
	var ours, theirs []net.Conn
	for i := range maxVisitors + 1 {
		server, client := net.Pipe()
		ours, theirs = append(ours, server), append(theirs, client)
		if i == maxVisitors {
			v.note(ours[0], http.StateActive)
		}
		v.note(server, http.StateNew)
	}
	if _, err := theirs[1].Read(make([]byte, 1)); err != io.EOF || len(v.places) != maxVisitors || v.places[ours[0]] == nil {
		t.Errorf("the second got %v, and %d are kept", err, len(v.places))
	}
}

// A oneCaller is a listener that ends after one connection.
type oneCaller struct {
	net.Listener
	conn net.Conn
}

func (l *oneCaller) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		err = net.ErrClosed
	}
	return conn, err
}

func (l *oneCaller) Close() error { return nil }

func TestAVisitorThatNeverSendsItsBodyIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, theirs := net.Pipe()
		defer ours.Close()
		NewServer(http.NotFoundHandler()).Serve(&oneCaller{conn: theirs})
		io.WriteString(ours, "GET / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
		ours.SetReadDeadline(time.Now().Add(2 * auth.LoginTimeout))
		if _, err := io.Copy(io.Discard, ours); err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyAFewVisitorsMayLeaveLongRequestsUnfinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next, server := &oneCaller{}, NewServer(http.NotFoundHandler())
		listener := &weighingListener{Listener: next}
		visit := func(headerBytes int) (ours net.Conn) {
			ours, next.conn = net.Pipe()
			t.Cleanup(func() { ours.Close() })
			server.Serve(listener)
			io.WriteString(ours, "GET / HTTP/1.1\r\nCookie: "+strings.Repeat("x", headerBytes))
			synctest.Wait()
			return ours
		}
		slim, oldest := visit(slimBytes/2), visit(slimBytes)
		for range maxBulky {
			visit(slimBytes)
		}
		_, slimErr := io.WriteString(slim, "x")
		if _, err := io.WriteString(oldest, "x"); err == nil || slimErr != nil {
			t.Errorf("the oldest long one got %v, and a short one %v", err, slimErr)
		}
	})
}
