package transport

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAHangUpDoesNotPassToADescriptorsNextUser(t *testing.T) {
	p, err := newPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()

	client, old := adoptOne(t, p)
	client.Close()
	events := make([]unix.EpollEvent, 1)
	for events[0].Events&unix.EPOLLRDHUP == 0 {
		unix.EpollWait(p.epoll, events, -1)
	}
	old.close()

	_, live := adoptOne(t, p)
	defer live.close()
	events[0].Fd = int32(live.fd) // as it is whenever the kernel hands out the same number
	p.dispatch(events[0], 0)

	for range 2 {
		live.readNow(make([]byte, 1))
		if live.park(&Conn{}) {
			return
		}
	}
	t.Error("an idle connection cannot be parked, so its reader would spin")
}

func adoptOne(t *testing.T, p *poller) (net.Conn, *polledSocket) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	adopted, err := p.adopt(accepted.(*net.TCPConn))
	if err != nil {
		t.Fatal(err)
	}
	return client, adopted.(*polledSocket)
}

func TestTheTableOfFilesHasGrownBeforeClientsCome(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	s := NewServer(Config{MaxConnections: 5000})
	defer s.Shutdown(t.Context())
	if _, err := s.register(listener); err != nil {
		t.Fatal(err)
	}
	status, _ := os.ReadFile("/proc/self/status")
	_, size, _ := strings.Cut(string(status), "FDSize:")
	var files int
	if fmt.Sscan(size, &files); files < s.config.MaxConnections {
		t.Errorf("it has room for %d of %d", files, s.config.MaxConnections)
	}
}

func TestARoundEndsOnlyWhenItsReadersHaveDispatchedEveryEvent(t *testing.T) {
	for _, readers := range []int{1, 2, 7} {
		p, ready := new(poller), []unix.EpollEvent{}
		for fd := range int32(1000) {
			p.sockets = append(p.sockets, &polledSocket{readable: make(chan struct{}, 2)})
			ready = append(ready, unix.EpollEvent{Events: unix.EPOLLIN, Fd: fd})
		}
		p.serveRound(ready, readers, time.Now())
		for fd, s := range p.sockets {
			if len(s.readable) != 1 {
				t.Fatalf("with %d readers, socket %d was told %d times", readers, fd, len(s.readable))
			}
		}
	}
}
