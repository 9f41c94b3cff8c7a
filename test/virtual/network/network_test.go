package network

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const serverAddress = "10.0.0.1:80"

func connected(t *testing.T, test func(t *testing.T, n *Network, client, server *Conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := New()
		listener, err := n.Host(netip.MustParseAddr("10.0.0.1")).Listen(serverAddress)
		if err != nil {
			t.Fatal(err)
		}
		client, err := n.Host(netip.MustParseAddr("10.0.0.2")).Dial(t.Context(), "tcp", serverAddress)
		if err != nil {
			t.Fatal(err)
		}
		server, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		test(t, n, client.(*Conn), server.(*Conn))
	})
}

// wantRest reads to the end, which is a nil error if it is an orderly one.
func wantRest(t *testing.T, c *Conn, want string, wantErr error, after time.Duration) {
	t.Helper()
	began := time.Now()
	if got, err := io.ReadAll(c); string(got) != want || !errors.Is(err, wantErr) || time.Since(began) != after {
		t.Errorf("got %.20q and %v after %v, want %.20q and %v after %v", got, err, time.Since(began), want, wantErr, after)
	}
}

func everyone(_, _ netip.Addr) bool { return true }

func TestAHalfClosedConnectionStillCarriesTheAnswer(t *testing.T) {
	connected(t, func(t *testing.T, _ *Network, client, server *Conn) {
		io.WriteString(client, "question")
		client.CloseWrite()
		if time.Sleep(2 * Latency); !server.HasHungUp() || client.HasHungUp() {
			t.Error("only the server should know of a hang-up, though it has read nothing")
		}
		wantRest(t, server, "question", nil, 0)
		io.WriteString(server, "answer")
		server.Close()
		wantRest(t, client, "answer", nil, Latency)
	})
}

func TestAWriterWaitsOnceBothBuffersAreFull(t *testing.T) {
	connected(t, func(t *testing.T, _ *Network, client, server *Conn) {
		client.SetWriteDeadline(time.Now().Add(time.Second))
		if n, err := client.Write(make([]byte, 3*BufferBytes)); n != 2*BufferBytes || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("wrote %d bytes: %v", n, err)
		}
		client.Close()
		wantRest(t, server, string(make([]byte, 2*BufferBytes)), nil, Latency)
	})
}

func TestAKilledHostResetsWhatItHadNotReadAndRefusesDials(t *testing.T) {
	connected(t, func(t *testing.T, _ *Network, client, server *Conn) {
		io.WriteString(client, "unread")
		time.Sleep(2 * Latency)
		io.WriteString(server, "last words")
		server.host.Kill()
		wantRest(t, client, "last words", syscall.ECONNRESET, Latency)
		if _, err := client.host.Dial(t.Context(), "tcp", serverAddress); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial gave %v", err)
		}
	})
}

func TestLostPacketsComeWithTheFirstResendAfterTheCut(t *testing.T) {
	connected(t, func(t *testing.T, n *Network, client, server *Conn) {
		time.AfterFunc(2*time.Second, n.Cut(everyone))
		io.WriteString(client, "late")
		client.Close()
		wantRest(t, server, "late", nil, Latency+(1+2+4+8)*firstResend)
	})
}

func TestALostResetIsFoundOnlyByWriting(t *testing.T) {
	connected(t, func(t *testing.T, n *Network, client, server *Conn) {
		time.AfterFunc(time.Second, n.Cut(everyone))
		server.SetLinger(0)
		server.Close()
		if time.Sleep(time.Hour); client.HasHungUp() {
			t.Error("the client knows")
		}
		io.WriteString(client, "hello?")
		wantRest(t, client, "", syscall.ECONNRESET, 2*Latency)
	})
}

func TestAFrozenHostTakesConnectionsAndReadsNothing(t *testing.T) {
	connected(t, func(t *testing.T, _ *Network, client, server *Conn) {
		thaw := server.host.Freeze()
		if _, err := client.host.Dial(t.Context(), "tcp", serverAddress); err != nil {
			t.Error(err)
		}
		time.AfterFunc(time.Minute, thaw)
		io.WriteString(client, "waiting")
		client.Close()
		wantRest(t, server, "waiting", nil, time.Minute)
	})
}

func TestANarrowLinkTakesItsTime(t *testing.T) {
	connected(t, func(t *testing.T, _ *Network, client, server *Conn) {
		server.host.Narrow(2)
		io.WriteString(client, "slow")
		client.Close()
		wantRest(t, server, "slow", nil, 2*time.Second+Latency)
	})
}
