package transport

import (
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdOfKeptPromisesIsAnsweredInOrderThoughOneClientDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 10 * connsPerWriter
		protocol := echo{make(chan *echoRequest, 3*clients)}
		s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Hour})
		defer s.Shutdown(t.Context())
		defer s.HangUp()
		var conns []net.Conn
		requestsOf := func(i int) []byte { return framed(fmt.Sprint("first ", i), "second", "third") }
		for i := range clients {
			client, accepted := net.Pipe()
			s.admit(&arrival{conn: accepted, notBefore: time.Now()}, newStreamSocket)
			client.Write(requestsOf(i))
			conns = append(conns, client)
		}
		for range 3 * clients {
			(<-protocol.started).promise.Keep(false)
		}
		for i := 1; i < clients; i++ {
			want := requestsOf(i)
			got := make([]byte, len(want))
			if _, err := io.ReadFull(conns[i], got); err != nil || string(got) != string(want) {
				t.Fatalf("got %q and %v, want %q", got, err, want)
			}
		}
		if synctest.Wait(); s.writers.running != 0 || s.writers.queued != 0 {
			t.Errorf("%d writers are left, for %d connections", s.writers.running, s.writers.queued)
		}
	})
}
