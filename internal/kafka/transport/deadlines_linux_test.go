package transport

import (
	"io"
	"net"
	"testing"
	"time"
)

// untilTrue is for what the kernel does in its own time.
func untilTrue(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// unserved returns a connection that nothing reads or writes, as on a node that gets no processor.
func unserved(t *testing.T) (c *Conn, accepted, client net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if client, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		accepted, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close(); accepted.Close() })
	c = new(Conn)
	c.socket, _ = newStreamSocket(accepted)
	return c, accepted, client
}

func TestAClientThatWaitsForTheNodeHasNotStalled(t *testing.T) {
	c, _, client := unserved(t)
	c.reading.begin(1)
	c.writing.begin(1)
	if notSending, notTaking := c.stalledFor(1 + time.Minute); notSending != time.Minute || notTaking != 0 {
		t.Errorf("with both sockets empty, it has not sent for %v, nor taken for %v", notSending, notTaking)
	}
	client.Write([]byte("more"))
	untilTrue(t, "bytes that wait to be read excuse it", func() bool {
		notSending, _ := c.stalledFor(time.Minute)
		return notSending == 0
	})
}

func TestAClientThatDrainsItsSocketHasNotStalledThoughTheWriterSleeps(t *testing.T) {
	c, accepted, client := unserved(t)
	go accepted.Write(make([]byte, 256<<20))
	c.writing.begin(1)
	now := time.Second
	stalled := func() bool {
		now += time.Second
		_, notTaking := c.stalledFor(now)
		return notTaking > 0
	}
	untilTrue(t, "a client that reads nothing stalls", stalled)
	untilTrue(t, "reading excuses it", func() bool {
		io.CopyN(io.Discard, client, strideBytes)
		return !stalled()
	})
}
