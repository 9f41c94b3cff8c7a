package transport

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPostponedProducerKeepsItsLeeway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8 << 20
		protocol := echo{make(chan *echoRequest, 1)}
		s := NewServer(Config{Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Second, ConnectionBytes: capacity})
		defer s.Shutdown(t.Context())
		client, accepted := net.Pipe()
		s.admit(accepted, time.Now(), newStreamSocket)
		go io.Copy(io.Discard, client)
		client.Write(framed("x"))
		(<-protocol.started).promise.Keep(false)
		synctest.Wait()

		others := tab{all: s.tabs}
		defer others.settle()
		others.borrow(capacity * 3 / 2)
		go client.Write(framed("y"))
		if synctest.Wait(); s.tabs.waiting.Load() != 1 {
			t.Error("it was not postponed")
		}
		others.borrow(-capacity * 5 / 16) // a producer that came now would be read
		if synctest.Wait(); len(protocol.started) == 0 {
			t.Error("it waits while other producers may pass")
		}
		others.settle()
		(<-protocol.started).promise.Keep(false)
	})
}
