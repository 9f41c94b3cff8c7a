package dns

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

const (
	// A dial looks its name up unless another has done so within lookupInterval.
	// Lookups overlap, so one whose query is lost holds up no other.
	lookupInterval = time.Second
	lookupTimeout  = 15 * lookupInterval
	// promptLookup is how long a dial waits for a lookup if it has older addresses. Those may be from hours ago.
	promptLookup = 50 * time.Millisecond
	// Beyond maxNames, those that have not just been dialled are forgotten. Each peer may have a name of its own.
	maxNames = 4096
)

// A name is what is known of one host. The Dialer's lock guards it.
type name struct {
	// hosts are from the newest lookup that succeeded, which began at asOf.
	hosts []string
	asOf  time.Time
	// newest is the lookup that began last.
	newest *lookup
	turn   int
}

type lookup struct {
	began time.Time
	done  chan struct{}
	err   error // set before done is closed
}

// resolve returns at least one address, and a number that rises with each call.
func (d *Dialer) resolve(ctx context.Context, host string, maxAge time.Duration) (hosts []string, turn int, err error) {
	n, l, known := d.refresh(host, maxAge)
	var late <-chan time.Time
	if known {
		late = time.After(promptLookup - time.Since(l.began))
	}
	select {
	case <-l.done:
	case <-late:
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if n.hosts == nil {
		return nil, 0, l.err
	}
	n.turn++
	return n.hosts, n.turn, nil
}

// refresh starts a lookup if one is due. It returns the newest, and whether any has ever succeeded.
func (d *Dialer) refresh(host string, maxAge time.Duration) (n *name, newest *lookup, known bool) {
	due := func(_ string, n *name) bool { return n.newest == nil || time.Since(n.newest.began) >= maxAge }
	d.mu.Lock()
	defer d.mu.Unlock()
	if n = d.names[host]; n == nil {
		if d.names == nil {
			d.names = map[string]*name{}
		} else if len(d.names) >= maxNames {
			maps.DeleteFunc(d.names, due)
		}
		n = &name{turn: rand.IntN(math.MaxUint16)} // or all nodes would begin at one address
		d.names[host] = n
	}
	if due(host, n) {
		n.newest = &lookup{began: time.Now(), done: make(chan struct{})}
		go d.lookUp(host, n, n.newest)
	}
	return n, n.newest, n.hosts != nil
}

// lookUp keeps the old addresses on any failure. A name server that has lost its zone also says that there is no such host.
func (d *Dialer) lookUp(host string, n *name, l *lookup) {
	defer close(l.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	ask := net.DefaultResolver.LookupHost
	if d.lookup != nil {
		ask = d.lookup
	}
	hosts, err := ask(ctx, host)
	if err == nil && len(hosts) == 0 {
		err = &net.DNSError{Err: "it has no address", Name: host, IsNotFound: true}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if l.err = err; err == nil && l.began.After(n.asOf) {
		n.hosts, n.asOf = hosts, l.began
	}
}

// LookupHost is [net.Resolver.LookupHost], with the Dialer's memory. It asks again if the last lookup is older than maxAge.
// The caller must not change the addresses.
func (d *Dialer) LookupHost(ctx context.Context, host string, maxAge time.Duration) ([]string, error) {
	hosts, _, err := d.resolve(ctx, host, maxAge)
	if listed := inHostsFile(hostsPath, host); len(listed) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed, hosts)))), nil
	}
	return hosts, err
}
