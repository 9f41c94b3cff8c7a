package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"driftlog/internal/auth"
)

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
		newHTTPServer(http.NotFoundHandler()).Serve(&oneCaller{conn: theirs})
		io.WriteString(ours, "GET / HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
		ours.SetReadDeadline(time.Now().Add(2 * auth.LoginTimeout))
		if _, err := io.Copy(io.Discard, ours); err != nil {
			t.Error(err)
		}
	})
}

func TestAnOpenConsoleOnLoopbackAnswersToNoOtherSitesName(t *testing.T) {
	for _, c := range []struct {
		listener, host string
		served         bool
	}{
		{"127.0.0.1", "localhost:8080", true}, {"127.0.0.1", "127.0.0.1:8080", true}, {"::1", "[::1]:8080", true},
		{"127.0.0.1", "rebound.example:8080", false}, {"::", "node.example:8080", true},
	} {
		n, w := &Node{listeners: listeners{http: listenerAt{ip: c.listener}}}, httptest.NewRecorder()
		n.byLocalName(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest("GET", "http://"+c.host+"/api/events", nil))
		if served := w.Code != http.StatusForbidden; served != c.served {
			t.Errorf("%+v got %d", c, w.Code)
		}
	}
}

func TestOnlyAFewVisitorsMayLeaveLongRequestsUnfinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		next, server := &oneCaller{}, newHTTPServer(http.NotFoundHandler())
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
