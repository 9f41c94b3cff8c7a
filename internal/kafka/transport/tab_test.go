package transport

import (
	"io"
	"net"
	"sync/atomic"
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
		s.admit(&arrival{conn: accepted, notBefore: time.Now()}, newStreamSocket)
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

func TestAPressedServerReadsFewerConnectionsAndKnowsSinceWhenTheyWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 8 << 20
		var pressed atomic.Bool
		protocol, wokeAt := dated{ages: make(chan Age, 1), goOn: make(chan struct{})}, time.Now().Add(time.Second)
		close(protocol.goOn)
		s := NewServer(Config{
			Open: func(*Conn) Protocol { return protocol }, PromiseTimeout: time.Second, ConnectionBytes: capacity,
			Pressed: pressed.Load, WokeAt: func() time.Time { return wokeAt },
		})
		defer s.Shutdown(t.Context())
		others, dialled := tab{all: s.tabs}, time.Now()
		defer others.settle()
		others.borrow(capacity / 2)
		time.Sleep(time.Until(wokeAt))
		pressed.Store(true)
		client, accepted := net.Pipe()
		s.admit(&arrival{conn: accepted, notBefore: dialled}, newStreamSocket)
		go client.Write(framed("x"))
		time.Sleep(2 * time.Second)
		if len(protocol.ages) > 0 {
			t.Fatal("it was read")
		}
		pressed.Store(false)
		if age := <-protocol.ages; age.Resumed.Sub(wokeAt).Abs() > time.Millisecond {
			t.Errorf("it passes for a connection that was silent for %v after the pause", age.Resumed.Sub(wokeAt))
		}
	})
}
