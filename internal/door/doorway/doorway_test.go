package doorway

import (
	"net"
	"net/netip"
	"testing"

	"driftlog/internal/door/protocol"
)

type fromLoopback struct{ net.Conn }

func (fromLoopback) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func TestADoorBringsANodeThatKeepsToLoopbackNoClientFromBeyondIt(t *testing.T) {
	for _, test := range []struct {
		client, dialled string
		local           bool
	}{
		{"127.0.0.5:4000", "127.0.0.1:9092", true},
		{"[::1]:4000", "[::1]:9092", true},
		{"192.0.2.7:4000", "192.0.2.1:9092", false},
		{"192.0.2.7:4000", "127.0.0.1:9092", false},
		{"127.0.0.1:4000", "192.0.2.1:9092", false},
	} {
		for _, loopbackOnly := range []bool{false, true} {
			header, err := protocol.Header{Client: netip.MustParseAddrPort(test.client), Dialled: netip.MustParseAddrPort(test.dialled), Port: 9092}.Encode()
			if err != nil {
				t.Fatal(err)
			}
			door, node := net.Pipe()
			go door.Write(header)
			arrival, err := (&Doorway{LoopbackOnly: loopbackOnly}).Greet(fromLoopback{node})
			if door.Close(); (arrival != nil) != (test.local || !loopbackOnly) {
				t.Errorf("with LoopbackOnly %v, %+v gives %v and %v", loopbackOnly, test, arrival, err)
			}
		}
	}
}
