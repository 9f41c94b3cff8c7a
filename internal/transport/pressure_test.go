package transport

import (
	"net"
	"runtime"
	"testing"
	"time"
)

func TestRespiteFollowsALastingShortageAmongManyClients(t *testing.T) {
	after := func(p *pressure, d time.Duration, short bool, connections int) time.Duration {
		for range d / lookInterval {
			p.observe(lookInterval, short, connections)
		}
		return time.Duration(p.respite.Load())
	}
	if got := after(new(pressure), time.Minute, true, minPressedConnections-1); got != 0 {
		t.Errorf("a few clients are asked to wait %v", got)
	}
	if got := after(new(pressure), 100*time.Millisecond, true, 10_000); got != 0 {
		t.Errorf("a moment's shortage brings a respite of %v", got)
	}
	var p pressure
	if p.observe(time.Minute, true, 10_000); p.respite.Load() != 0 {
		t.Error("a pause brings a respite")
	}
	if got := after(&p, time.Second, true, 10_000); got < time.Second {
		t.Errorf("after a second, the respite of %v is shorter than the queue", got)
	}
	if got := after(&p, time.Minute, true, 10_000); got != maxRespite {
		t.Errorf("after a minute it is %v", got)
	}
	if got := after(&p, 2*time.Second, false, 10_000); got != 0 {
		t.Errorf("two seconds after the shortage it is still %v", got)
	}
}

type namedConn struct {
	net.Conn
	name byte
}

func TestALobbyAdmitsTheOldestOnceInATurnAndOtherwiseTheNewest(t *testing.T) {
	l := &lobby{arrived: make(chan struct{}, 1)}
	for _, name := range []byte("abcdefghijkl") {
		l.enter(namedConn{name: name})
	}
	close(l.arrived)
	var order []byte
	l.empty(func(c net.Conn) { order = append(order, c.(namedConn).name) })
	if string(order) != "alkjihgfbedc" {
		t.Errorf("they were admitted as %s", order)
	}
}

func TestALobbyServesNoClientThatHasGivenUpWaiting(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l := &lobby{arrived: make(chan struct{}, 1)}
	connect := func() (client, accepted net.Conn) {
		if client, err = net.Dial("tcp", listener.Addr().String()); err == nil {
			accepted, err = listener.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close(); accepted.Close() })
		client.Write([]byte("a request"))
		l.waiting.PushBack(arrival{accepted, time.Now().Add(-staleAfter)})
		return client, accepted
	}
	gone, abandoned := connect()
	_, awaited := connect()
	for gone.Close(); !hasHungUp(abandoned); {
		runtime.Gosched()
	}
	signal(l.arrived)
	close(l.arrived)
	var admitted []net.Conn
	l.empty(func(c net.Conn) { admitted = append(admitted, c) })
	if len(admitted) != 1 || admitted[0] != awaited {
		t.Errorf("it admitted %v, and not just %v", admitted, awaited)
	}
}
