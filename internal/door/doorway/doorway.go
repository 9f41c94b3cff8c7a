// Package doorway is a node's end of its --door-listen port. It tells a relayed client from a door's watch, decides whether to
// believe a door about its client, and answers the watches. Package kafka/steer decides what those clients are told.
//
// Whoever can reach the port may watch, and so learn the nodes' ids, zones and door addresses. It learns nothing of topics or users.
package doorway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"

	"driftlog/internal/door/protocol"
	"driftlog/internal/format"
)

// MaxWatches is how many doors a node answers. When it has so many, no address can keep another out.
const MaxWatches = 1024

// A Node is what doors are told of. None of its methods waits.
type Node interface {
	// Open reports whether it wants new clients.
	Open() bool
	// StoreSilent reports whether the store does not answer it.
	StoreSilent() bool
	// View returns one that is never changed.
	View() *protocol.View
	// Changed is closed when any of those may have a new answer.
	Changed() <-chan struct{}
}

// A Doorway serves one node's doors. Its fields are set before its first use.
type Doorway struct {
	ID   format.NodeID
	Node Node
	// Trusted are the networks whose doors are believed about their clients' addresses.
	Trusted []netip.Prefix
	// LoopbackOnly refuses the clients that a door has taken from beyond loopback. It is for a node that would not listen there itself.
	LoopbackOnly bool
	// Move is given each client that a door wants at another node. It must not wait.
	Move func(Client)

	mu      sync.Mutex
	watches map[netip.Addr][]*watch
	count   int
	closed  bool
	running sync.WaitGroup
}

// A Client names a relayed connection: by the door's address as this node sees it, and the door's own name for it.
type Client struct {
	Door netip.Addr
	protocol.Connection
}

// An Arrival is a relayed connection.
type Arrival struct {
	protocol.Header
	Door netip.Addr
	// Trusted says that the header's client is to be believed.
	Trusted bool

	way *Doorway
}

// Cornered reports whether its door has no other node that wants clients. That is not known of a door that does not watch.
func (a *Arrival) Cornered() bool {
	a.way.mu.Lock()
	defer a.way.mu.Unlock()
	watches := a.way.watches[a.Door]
	return len(watches) > 0 && !slices.ContainsFunc(watches, func(w *watch) bool { return w.hasOthers.Load() })
}

// Greet reads the start of a connection. It returns nil for a watch, which it has taken over, and [protocol.ErrLocal] for a proxy that is itself the client.
func (d *Doorway) Greet(conn net.Conn) (*Arrival, error) {
	var prefix [protocol.PrefixBytes]byte
	if n, err := io.ReadFull(conn, prefix[:]); n == 0 && err != nil {
		conn.Close() // a check that the port is open
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("it is no door: %w", err)
	}
	door := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
	if string(prefix[:]) == protocol.WatchPrefix {
		return nil, d.begin(&watch{Doorway: d, conn: conn, from: door, news: make(chan struct{}, 1)})
	}
	header, err := protocol.ReadHeader(prefix, conn)
	if err != nil {
		return nil, err
	} else if d.LoopbackOnly && !(header.Client.Addr().IsLoopback() && header.Dialled.Addr().IsLoopback()) {
		return nil, fmt.Errorf("a door has taken %v at %v, which is beyond loopback, and nobody would have to log in: "+
			"give this node --sasl or --tls-client-ca, or --allow-open if all who can reach the door may have full access", header.Client.Addr(), header.Dialled)
	}
	return &Arrival{header, door, d.trusts(door), d}, nil
}

func (d *Doorway) trusts(door netip.Addr) bool {
	return slices.ContainsFunc(d.Trusted, func(network netip.Prefix) bool { return network.Contains(door) })
}

func (d *Doorway) begin(w *watch) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return errors.New("the node has stopped")
	} else if d.count == MaxWatches && !d.makeRoom(w.from) {
		return fmt.Errorf("a node answers %d doors at most", MaxWatches)
	} else if d.watches == nil {
		d.watches = map[netip.Addr][]*watch{}
	}
	d.watches[w.from], d.count = append(d.watches[w.from], w), d.count+1
	d.running.Go(func() {
		w.run()
		d.mu.Lock()
		defer d.mu.Unlock()
		d.remove(w)
	})
	return nil
}

func (d *Doorway) remove(w *watch) {
	if i := slices.Index(d.watches[w.from], w); i >= 0 {
		if d.watches[w.from], d.count = slices.Delete(d.watches[w.from], i, i+1), d.count-1; len(d.watches[w.from]) == 0 {
			delete(d.watches, w.from)
		}
	}
}

// makeRoom ends the newest watch of the address that has the most, or a stranger's for a trusted door. Anyone may watch, with no login.
func (d *Doorway) makeRoom(newcomer netip.Addr) bool {
	claim := func(door netip.Addr, watches int) int {
		if d.trusts(door) {
			return watches
		}
		return MaxWatches + watches
	}
	var victim *watch
	most := claim(newcomer, len(d.watches[newcomer])+1)
	for door, watches := range d.watches {
		if has := claim(door, len(watches)); has > most {
			victim, most = watches[len(watches)-1], has
		}
	}
	if victim != nil {
		victim.conn.Close()
		d.remove(victim)
	}
	return victim != nil
}

// all is for whoever holds mu.
func (d *Doorway) all(yield func(*watch) bool) {
	for _, watches := range d.watches {
		for _, w := range watches {
			if !yield(w) {
				return
			}
		}
	}
}

// Run brings doors the news until the context ends, and then closes their watches.
func (d *Doorway) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-d.Node.Changed():
			d.Tell()
		case <-ctx.Done():
		}
	}
	d.mu.Lock()
	d.closed = true
	for w := range d.all {
		if tcp, is := w.conn.(interface{ SetLinger(int) error }); is {
			_ = tcp.SetLinger(-1) // a reset would tell of a death, and the door would drop the last answers
		}
		w.conn.Close()
	}
	d.mu.Unlock()
	d.running.Wait()
}

// Tell wakes the watches for which there may be news. Few want the view, which changes many times a second.
func (d *Doorway) Tell() {
	open, storeless := d.Node.Open(), d.Node.StoreSilent()
	d.mu.Lock()
	defer d.mu.Unlock()
	for w := range d.all {
		if !w.wantsView.Load() && w.knows(open, storeless) {
			continue
		}
		select {
		case w.news <- struct{}{}:
		default:
		}
	}
}

// Doors are those that watch this node, as they describe themselves. A nil Doorway has none.
func (d *Doorway) Doors() (doors []format.DoorStatus) {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	listed := map[string]bool{} // a door may reach a node at two addresses
	for w := range d.all {
		if said := w.door.Load(); said != nil && !listed[said.ID] {
			listed[said.ID] = true
			doors = append(doors, format.DoorStatus{
				Address: printable(said.Address), From: w.from.String(), Zone: printable(said.Zone),
				Connections: said.Connections, MaxConnections: said.MaxConnections, Nodes: said.Nodes,
			})
		}
	}
	slices.SortFunc(doors, func(a, b format.DoorStatus) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), cmp.Compare(a.From, b.From))
	})
	return doors
}

// printable escapes what could pass for something else in a terminal or a table. Anyone may say that it is a door.
func printable(text string) string {
	quoted := strconv.QuoteToGraphic(text)
	return quoted[1 : len(quoted)-1]
}
