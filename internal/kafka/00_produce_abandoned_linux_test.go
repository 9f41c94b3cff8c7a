package kafka

import (
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sys/unix"
)

// A client's kernel goes on sending after it has given up, so such a batch comes in one packet with the end of its connection.
func TestABatchWithoutIdempotenceThatComesWithItsSendersHangUpIsNotStored(t *testing.T) {
	s := startOn(t, Config{}, plainListener{listenTCP(t)})
	c, req := s.dial(), produceRequest(13, "events", eventOf(1))
	tcp := c.Conn.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	if failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) }); failed != nil || err != nil {
		t.Fatal(failed, err)
	}
	c.send(req)
	if err := tcp.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	expectCode(t, "the abandoned batch", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
}
