package node

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"
)

// These bound the memory that the HTTP port's visitors take.
const (
	// maxVisitors is how many connections are kept. Beyond it the one that has been quiet for longest
	// is closed, so that a crowd which holds its connections cannot keep a probe of /healthz out.
	maxVisitors = 512
	// maxAnswers is how many pages, and how many scrapes, are made or sent at once. The others wait.
	maxAnswers = 8
	// sendTimeout is how long a visitor may take to read an answer.
	sendTimeout = 5 * time.Second
)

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
}

// inTurns has visitors wait for one of maxAnswers turns.
func inTurns(next http.Handler) http.Handler {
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
