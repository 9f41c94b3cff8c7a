package network

import (
	"context"
	"maps"
	"net"
	"sync"
)

// Clients is the party of every connection that no node dialled.
const Clients = "clients"

// A Cut is how bytes fail to get from one party to another.
type Cut string

const (
	// Blackhole holds them until the cut ends, as TCP does by sending them again.
	Blackhole Cut = "blackhole"
	// Reset ends every connection between the two, and every new one at once.
	Reset Cut = "reset"
)

// A Path is one direction between two parties.
type Path struct{ From, To string }

// A Network is the cuts and narrow links in force among proxies. Its zero value has none.
type Network struct {
	mu      sync.Mutex
	cuts    map[Path]Cut
	changed chan struct{}

	narrow sync.Map // a *link for each party that has little bandwidth
	drags  sync.Map // a *drag for each slow Path
	flows  sync.Map // the set of every *flow
}

// Cut cuts paths until Heal.
func (n *Network) Cut(cut Cut, paths ...Path) {
	n.change(func(cuts map[Path]Cut) {
		for _, path := range paths {
			cuts[path] = cut
		}
	})
}

// Heal ends the cuts of paths.
func (n *Network) Heal(paths ...Path) { n.Cut("", paths...) }

func (n *Network) change(edit func(map[Path]Cut)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	next := map[Path]Cut{}
	maps.Copy(next, n.cuts)
	edit(next)
	if n.changed != nil {
		close(n.changed)
	}
	n.cuts, n.changed = next, nil
}

func (n *Network) inForce() map[Path]Cut {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cuts
}

// await returns true once the cuts are as wanted, or false when ctx ends.
func (n *Network) await(ctx context.Context, wanted func(map[Path]Cut) bool) bool {
	for {
		n.mu.Lock()
		if n.changed == nil {
			n.changed = make(chan struct{})
		}
		cuts, changed := n.cuts, n.changed
		n.mu.Unlock()
		if wanted(cuts) {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		}
	}
}

// A Proxy stands at the address that a party advertises.
type Proxy struct {
	Party, Address string
	// Target says where a new connection goes.
	Target func() string
	// Caller names the party that dialled a connection.
	Caller func(net.Conn) string
	// Wrap, if set, can watch or decrypt the connections to the caller and the target.
	Wrap func(caller, callee net.Conn) (net.Conn, net.Conn)
	// PassesResets has a reset by either end, or the target's refusal, reach the other as a reset. Otherwise all are FINs.
	PassesResets bool
}

// Listen serves a proxy until the listener is closed, after which callers are refused as they
// would be by a dead process. Connections end with their targets, or with ctx.
func (n *Network) Listen(ctx context.Context, proxy Proxy) (net.Listener, error) {
	listener, err := net.Listen("tcp", proxy.Address)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serve(ctx, conn, proxy)
		}
	}()
	return listener, nil
}

func (n *Network) serve(ctx context.Context, caller net.Conn, proxy Proxy) {
	defer caller.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	party := proxy.Caller(caller)
	forth, back := Path{party, proxy.Party}, Path{proxy.Party, party}
	isReset := func(cuts map[Path]Cut) bool { return cuts[forth] == Reset || cuts[back] == Reset }
	reset := func() {
		resetOnClose(caller)
		cancel()
	}
	if isReset(n.inForce()) { // at once, since no cut holds the TLS handshake of a Wrap
		reset()
		return
	}
	go func() {
		if n.await(ctx, isReset) {
			reset()
		}
	}()
	callee, err := new(net.Dialer).DialContext(ctx, "tcp", proxy.Target())
	if err != nil {
		if proxy.PassesResets {
			reset()
		}
		return
	}
	near := caller
	if proxy.PassesResets {
		near, callee = resetWatch{caller, callee}, resetWatch{callee, caller}
	}
	if proxy.Wrap != nil {
		near, callee = proxy.Wrap(near, callee)
	}
	relay(ctx, near, callee, n.hold(ctx, forth, near), n.hold(ctx, back, callee))
}
