package api

import (
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sys/unix"
)

// A client's kernel goes on sending after it has given up, so such a batch comes in one packet with the end of its connection.
func TestABatchWithoutIdempotenceThatComesWithItsSendersHangUpIsNotStored(t *testing.T) {
	s := startOn(t, Config{}, plainListener{listenTCP(t)})
	c, req := s.dial(), produceRequest(13, "events", eventOf(1))
	c.sendWithHangUp(req)
	expectCode(t, "the abandoned batch", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
}

func TestABatchThatWantsNoAckIsStoredThoughItComesWithItsSendersHangUp(t *testing.T) {
	for _, listener := range []net.Listener{listenTCP(t), plainListener{listenTCP(t)}} {
		s := startOn(t, Config{}, listener)
		s.fake.change(func() { s.fake.holding = true })
		defer s.fake.stopHolding()
		req := produceRequest(13, "events", eventOf(1))
		req.Acks = 0
		s.dial().sendWithHangUp(req, req, req)
		s.eventually("all three are taken", func() bool { return s.fake.heldAppends() == 3 })
	}
}

func (c *rawClient) sendWithHangUp(requests ...kmsg.Request) {
	t, tcp := c.t, c.Conn.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	if failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }); failed != nil || err != nil {
		t.Fatal(failed, err)
	}
	for _, req := range requests {
		c.send(req)
	}
	if err := tcp.CloseWrite(); err != nil {
		t.Fatal(err)
	}
}
