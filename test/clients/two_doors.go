//go:build clients || apps

package clients

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"driftlog/internal/door"
	"driftlog/internal/door/relay"
	"driftlog/internal/tools/localcluster"
)

// DoubleDoor gives the door's address to a balancer, with that door and another behind it, as the Helm chart has them.
func DoubleDoor(t testing.TB, cluster *localcluster.Cluster) {
	first := cluster.Doors()[0]
	name := netip.MustParseAddrPort(first.KafkaAddr)
	second, err := cluster.NewDoor(int(name.Port()))
	must(t, err)
	must(t, first.Terminate())
	hosts := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}
	for i, d := range []*localcluster.Door{first, second} {
		d.Flags = []string{"--listen", netip.AddrPortFrom(hosts[i], name.Port()).String(), "--advertise", name.String(), "--source", hosts[i].String()}
		must(t, d.Restart(t.Context()))
	}
	balance(t, name, hosts)
}

// balance deals the connections to each of a door's ports among some hosts, in turn.
func balance(t testing.TB, name netip.AddrPort, hosts []netip.Addr) {
	pairs, err := relay.New()
	must(t, err)
	var accepting sync.WaitGroup
	t.Cleanup(func() { accepting.Wait(); pairs.Stop() })
	var turn atomic.Int64
	hooks := relay.Hooks{Flowed: new(atomic.Bool), Greeted: new(atomic.Bool), Ended: func() {}, Broken: func() {}, Stale: func() bool { return false }}
	for port := name.Port(); port < name.Port()+door.Ports; port++ {
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(name.Addr(), port)))
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		accepting.Go(func() {
			for client, err := listener.AcceptTCP(); err == nil; client, err = listener.AcceptTCP() {
				relay.Prepare(client)
				chosen, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.AddrPortFrom(hosts[int(turn.Add(1))%len(hosts)], port)))
				if err != nil {
					client.Close()
					continue
				}
				relay.Prepare(chosen)
				_, _ = pairs.Join(client, chosen, hooks) // if it fails, it has closed both
			}
		})
	}
}

func must(t testing.TB, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}
