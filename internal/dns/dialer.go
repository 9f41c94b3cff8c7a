// Package dns keeps a node's new connections from depending on a name server.
//
// S3 closes a connection after about 100 requests, so a busy node dials all the time. A [Dialer] remembers what each
// name led to, and goes on with that for as long as lookups fail. It also spreads connections over all of a name's addresses.
package dns

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// headStart is how long an address is given before the next is tried beside it (RFC 8305).
const headStart = 250 * time.Millisecond

// A Dialer makes TCP connections. Its zero value uses this machine's resolver and network.
type Dialer struct {
	// LocalAddr is as [net.Dialer.LocalAddr].
	LocalAddr net.Addr

	// lookup and connect stand in for those in tests.
	lookup  func(ctx context.Context, host string) ([]string, error)
	connect func(ctx context.Context, network, address string) (net.Conn, error)

	mu    sync.Mutex
	names map[string]*name
}

// DialContext is [net.Dialer.DialContext].
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, isName := netip.ParseAddr(host); err != nil || isName == nil || host == "" {
		return d.dial(ctx, network, address)
	}
	hosts, turn, err := d.resolve(ctx, host, lookupInterval)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return d.firstToAnswer(ctx, network, inTurn(hosts, turn), port)
}

func (d *Dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if d.connect != nil {
		return d.connect(ctx, network, address)
	}
	return (&net.Dialer{LocalAddr: d.LocalAddr}).DialContext(ctx, network, address)
}

// inTurn begins with another address at each turn, but always one of the family that the resolver prefers.
// The families alternate, since a network may drop all packets of either.
func inTurn(hosts []string, turn int) (order []string) {
	is6 := func(host string) bool {
		address, _ := netip.ParseAddr(host) // a resolver's answers are addresses
		return address.Is6()
	}
	preferred := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return is6(host) != is6(hosts[0]) })
	others := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return is6(host) == is6(hosts[0]) })
	for i := range hosts {
		for _, family := range [][]string{preferred, others} {
			if i < len(family) {
				order = append(order, family[(turn+i)%len(family)])
			}
		}
	}
	return order
}

// firstToAnswer fails only if every address does, and then with the first error.
func (d *Dialer) firstToAnswer(ctx context.Context, network string, hosts []string, port string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, over := make(chan outcome), make(chan struct{})
	defer close(over)
	try := func(host string) {
		conn, err := d.dial(ctx, network, net.JoinHostPort(host, port))
		select {
		case outcomes <- outcome{conn, err}:
		case <-over:
			if err == nil {
				conn.Close()
			}
		}
	}

	var firstErr error
	for tried, failed := 0, 0; failed < len(hosts); {
		var next <-chan time.Time
		if tried < len(hosts) {
			go try(hosts[tried])
			tried, next = tried+1, time.After(headStart)
		}
		select {
		case o := <-outcomes:
			if o.err == nil {
				return o.conn, nil
			}
			failed, firstErr = failed+1, cmp.Or(firstErr, o.err)
		case <-next:
		}
	}
	return nil, firstErr
}
