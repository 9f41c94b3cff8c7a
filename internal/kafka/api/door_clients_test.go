package api

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/door/protocol"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// dialThrough connects a client at one address through a door, untrusted, at another.
func (d *doorPort) dialThrough(s *testServer, door byte, client string) *rawClient {
	s.connect = func() (net.Conn, error) {
		conn := d.dialFrom(door)
		header, err := protocol.Header{Client: netip.MustParseAddrPort(client), Dialled: netip.MustParseAddrPort("192.0.2.1:9093"), Port: 9092}.Encode()
		if err == nil {
			_, err = conn.Write(header)
		}
		return conn, err
	}
	return s.dialNamed("librdkafka")
}

// Markers are held for a fetch until the member with its id and address has committed.
func TestAClientIsOneThroughAnyDoorAndItsRightsAreThoseOfTheDoorsAddress(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		d.dialThrough(s, doorHost, "192.0.2.7:4000")
		d.dialThrough(s, doorHost+1, "192.0.2.7:4001")
		conns := s.conns()
		if len(conns) != 2 || conns[0].Host() == conns[1].Host() {
			t.Fatalf("the node does not see two doors in %d connections", len(conns))
		}
		for _, c := range conns {
			if host := (&call{conn: c}).client().Host; host != "/192.0.2.7" || c.Host() == "192.0.2.7" {
				t.Errorf("groups know it at %s, and ACLs at %s", host, c.Host())
			}
		}
		clientOf := func(c *conn) compat.Client { return compat.Request{Conn: c.client}.Client() }
		if s.sleepers.Note(clientOf(conns[0]), s.now()); !s.sleepers.Has(clientOf(conns[1]), s.now()) {
			t.Error("a producer is woken only through the door at which it got stuck")
		}
	})
}

func TestAHostThatIsDeniedDoesNotGetInThroughADoor(t *testing.T) {
	d := new(doorPort)
	guardedWith(t, Config{Doors: d}, d.before(func(t *testing.T, s *testServer, _ *doorPort) {
		s.grant(auth.Write, auth.Topic("events"))
		clerk := s.loginAs("clerk")
		for _, c := range []struct {
			denied string
			want   error
		}{{"192.0.2.8", nil}, {"192.0.2.7", kerr.TopicAuthorizationFailed}} {
			denial := clerkMay(auth.Write, auth.Topic("events"))
			denial[0].Host, denial[0].Permission = c.denied, kmsg.ACLPermissionTypeDeny
			s.changeAccess(format.AccessChange{Granted: denial})
			code := ask[*kmsg.ProduceResponse](clerk, produceRequest(13, "events", eventOf(1))).Topics[0].Partitions[0].ErrorCode
			if got := kerr.ErrorForCode(code); got != c.want {
				t.Errorf("with %s denied, an append from 192.0.2.7 gets %v", c.denied, got)
			}
		}
	}))
}

// Doors beside their clients give them all one address, and an owner keeps a producer's batches to one route.
func TestTwoUsersBehindDoorsAreNotTakenForOneProducer(t *testing.T) {
	d := new(doorPort)
	guardedWith(t, Config{Doors: d}, d.before(func(t *testing.T, s *testServer, _ *doorPort) {
		s.grant(auth.Write, auth.Topic("events"))
		keyOf := func(user string) uint64 { return s.senderOf(s.loginAs(user), -1).Client }
		if first, again, other := keyOf("root"), keyOf("root"), keyOf("clerk"); again != first || other == first {
			t.Errorf("the owner is told of one user as %x and %x, and of the other as %x", first, again, other)
		}
	}))
}

func TestARollCallLeavesOutDoorsConnections(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, _ *doorPort) {
		ask[*kmsg.FetchResponse](s.dial(), fetchRequestAt(11, 0))
		if synctest.Wait(); len(s.visitors()) > 0 {
			t.Error("a door is asked whether direct clients reach the node")
		}
	})
}

func TestAProxyThatSpeaksForItselfIsServedAsADirectClient(t *testing.T) {
	const local = "\r\n\r\n\x00\r\nQUIT\n\x20"
	for _, header := range []string{local + "\x00\x00\x00", local + "\x11\x00\x0c" + "its addresses"[:12]} {
		behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
			s.connect = func() (net.Conn, error) {
				conn := d.dialFrom(doorHost)
				_, err := conn.Write([]byte(header))
				return conn, err
			}
			expectCode(t, header, ask[*kmsg.ApiVersionsResponse](s.dial(), &kmsg.ApiVersionsRequest{}).ErrorCode, nil)
			if len(s.doorConns()) > 0 {
				t.Error("it is taken for a door's client")
			}
		})
	}
}
