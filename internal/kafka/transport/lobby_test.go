package transport

import (
	"net"
	"runtime"
	"testing"
	"time"
)

type namedConn struct {
	net.Conn
	name byte
}

func TestALobbyAdmitsTheOldestOnceInATurnAndOtherwiseTheNewest(t *testing.T) {
	l := &lobby{arrived: make(chan struct{}, 1)}
	for _, name := range []byte("abcdefghijkl") {
		l.enter(&arrival{conn: namedConn{name: name}, at: time.Now(), notBefore: time.Time{}})
	}
	close(l.arrived)
	var order []byte
	l.empty(func(a *arrival) { order = append(order, a.conn.(namedConn).name) })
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
		l.waiting.PushBack(&arrival{conn: accepted, at: time.Now().Add(-staleAfter)})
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
	l.empty(func(a *arrival) { admitted = append(admitted, a.conn) })
	if len(admitted) != 1 || admitted[0] != awaited {
		t.Errorf("it admitted %v, and not just %v", admitted, awaited)
	}
}
