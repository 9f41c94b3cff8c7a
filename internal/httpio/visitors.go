package httpio

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/auth"
)

// These bound the memory that the HTTP port's visitors take.
const (
	// maxVisitors is how many connections are kept. Beyond it the one that has been quiet for longest
	// is closed, so that a crowd which holds its connections cannot keep a probe of /healthz out.
	maxVisitors = 512
	// A request of short headers takes 25 times its size once it is parsed. So only maxBulky visitors are kept
	// that have sent more than slimBytes for one request, and the oldest makes way. A probe sends less, with its TLS handshake.
	slimBytes, maxBulky = 4 << 10, 32
	// maxAnswers is how many pages, and how many scrapes, are made or sent at once. The others wait.
	maxAnswers = 8
	// sendTimeout is how long a visitor may take to read an answer.
	sendTimeout = 5 * time.Second
)

// maxHeaderBytes is ample for a browser, and little for a stranger to make us hold.
const maxHeaderBytes = 16 << 10

type visitors struct {
	mu     sync.Mutex
	byUse  list.List // of net.Conn, the quietest first
	places map[net.Conn]*list.Element
}

// note is for [http.Server.ConnState].
func (v *visitors) note(conn net.Conn, state http.ConnState) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch place := v.places[conn]; {
	case state == http.StateNew:
		if v.places[conn] = v.byUse.PushBack(conn); v.byUse.Len() > maxVisitors {
			quietest := v.byUse.Remove(v.byUse.Front()).(net.Conn)
			delete(v.places, quietest)
			go quietest.Close() // which with TLS may wait
		}
	case place == nil:
	case state == http.StateClosed || state == http.StateHijacked:
		v.byUse.Remove(place)
		delete(v.places, conn)
	default:
		v.byUse.MoveToBack(place)
	}
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	if c, weighed := conn.(*weighedConn); weighed && state == http.StateIdle {
		c.read.Store(0)
	}
}

// A weighingListener goes below any TLS.
type weighingListener struct {
	net.Listener
	mu    sync.Mutex
	bulky []*weighedConn // the oldest first
}

type weighedConn struct {
	net.Conn
	listener *weighingListener
	read     atomic.Int64 // since the last answer
}

func (l *weighingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &weighedConn{Conn: conn, listener: l}, nil
}

func (c *weighedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.read.Add(int64(n)) > slimBytes {
		if oldest := c.listener.addBulky(c); oldest != nil {
			oldest.Conn.Close()
		}
	}
	return n, err
}

func (c *weighedConn) Close() error {
	err, l := c.Conn.Close(), c.listener
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bulky = slices.DeleteFunc(l.bulky, func(other *weighedConn) bool { return other == c })
	return err
}

// addBulky returns the one that must make way, if any.
func (l *weighingListener) addBulky(c *weighedConn) (oldest *weighedConn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.bulky, c) {
		l.bulky = append(l.bulky, c)
	}
	if len(l.bulky) > maxBulky {
		oldest = l.bulky[0]
		l.bulky = slices.Delete(l.bulky, 0, 1)
	}
	return oldest
}

// InTurns has visitors wait for one of maxAnswers turns.
func InTurns(next http.Handler) http.Handler {
	turns := make(chan struct{}, maxAnswers)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
			next.ServeHTTP(&hurriedWriter{ResponseWriter: w}, r)
		case <-r.Context().Done():
		}
	})
}

// A hurriedWriter starts the clock when there is something to send. The server stops it after each request.
type hurriedWriter struct {
	http.ResponseWriter
	began bool
}

func (w *hurriedWriter) Write(p []byte) (int, error) {
	if !w.began {
		w.began = true
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(sendTimeout)) // if it is closed, Write says so
	}
	return w.ResponseWriter.Write(p)
}

// NewServer gives a stranger no longer for a body than for its headers.
func NewServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadTimeout: auth.LoginTimeout, IdleTimeout: time.Minute, MaxHeaderBytes: maxHeaderBytes,
		ConnState: (&visitors{places: map[net.Conn]*list.Element{}}).note,
	}
}

// Limit bounds the memory that unfinished requests take, for a server from [NewServer]. It goes below any TLS.
func Limit(listener net.Listener) net.Listener { return &weighingListener{Listener: listener} }
