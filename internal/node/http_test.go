package node

import (
	"io"
	"net"
	"net/http"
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
