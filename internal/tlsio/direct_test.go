package tlsio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func directPair(t *testing.T) (near net.Conn, far *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); accepted.Close() })
	return Direct(near), accepted.(*net.TCPConn)
}

// moreThanBuffers cannot be written unless the other end reads.
const moreThanBuffers = 64 << 20

func TestADirectConnectionCarriesMoreThanItsBuffersAndThenEnds(t *testing.T) {
	near, far := directPair(t)
	sent := make([]byte, moreThanBuffers)
	rand.Read(sent)
	go func() {
		near.Write(sent)
		near.Close()
	}()
	if got, err := io.ReadAll(Direct(far)); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes came, and then %v", len(got), err)
	}
}

func TestADirectConnectionKeepsItsDeadlines(t *testing.T) {
	near, far := directPair(t)
	near.SetDeadline(time.Now().Add(10 * time.Millisecond))
	if n, err := near.Write(make([]byte, moreThanBuffers)); n == moreThanBuffers || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a write gave %d and %v", n, err)
	}
	var timeout net.Error // which TLS asks of an error, before it reads on
	if n, err := near.Read(make([]byte, 1)); n != 0 || !errors.As(err, &timeout) || !timeout.Timeout() {
		t.Errorf("a read gave %d and %v", n, err)
	}
	near.SetDeadline(time.Time{})
	far.Write([]byte{1})
	if n, err := near.Read(make([]byte, 2)); n != 1 || err != nil {
		t.Errorf("the next read gave %d and %v", n, err)
	}
}

func TestADirectConnectionTellsAResetFromAnEnd(t *testing.T) {
	near, far := directPair(t)
	far.SetLinger(0)
	far.Close()
	if _, err := near.Read(make([]byte, 1)); err == nil || err == io.EOF {
		t.Errorf("a read gave %v", err)
	}
	if _, err := near.Write([]byte{1}); err == nil {
		t.Error("a write succeeded")
	}
}

func TestClosingADirectConnectionEndsItsRead(t *testing.T) {
	near, _ := directPair(t)
	go near.Close()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the read gave %v", err)
	}
}
