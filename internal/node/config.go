package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"

	"driftlog/internal/archive"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
)

// MinMemoryBytes is the least that a node runs in.
const MinMemoryBytes = 128 << 20

// Config is a node's flags.
type Config struct {
	Store, S3Endpoint string
	// Listen is for Kafka clients. Advertise is what they are told, if that differs.
	Listen, Advertise string
	// PeerListen defaults to any free port on Listen's host.
	PeerListen, PeerAdvertise string
	// HTTP is off if empty.
	HTTP string
	// Console makes the pages that are served there, if there are to be any.
	Console     func(*Node) http.Handler
	Profiling   bool
	Zone        string
	MemoryBytes int64
	// RelayAboveBytes is the traffic a second to readers from which on the node looks for relays.
	RelayAboveBytes int64
	Limits          lane.Limits
	Twins           store.TwinPolicy
	Security        Security
	Logger          *slog.Logger
}

func (c Config) validate() error {
	switch {
	case c.Store == "":
		return errors.New("no store: pass --store s3://BUCKET/PREFIX or --store file:///DIR, or try \"driftlog dev\"")
	case c.MemoryBytes < MinMemoryBytes:
		return fmt.Errorf("--memory is too small: give at least %dMiB", MinMemoryBytes>>20)
	case c.Limits.FlushInterval <= 0 || c.Limits.ProducerExpiry <= 0:
		return errors.New("--flush-interval and --producer-expiry must be above zero")
	case c.Limits.Window < 1 || c.Limits.Window > lane.DefaultLimits.Window || c.Limits.SavedFlushes < 0:
		return fmt.Errorf("--flush-window must be from 1 to %d, and --flush-savings 0 or more", lane.DefaultLimits.Window)
	}
	return nil
}

// memory is how --memory is shared out.
type memory struct {
	// heap is where Go's collector starts to work harder. The rest is the program's code, and
	// slack for the collector being late.
	heap int64
	// The others are parts of the heap. What they leave is for segments on their way to the
	// store, producer tables, connections, and garbage. If those need more, the tail gives way.
	tail, inFlight, cold, index, relayed int64
	// groups bounds their records. Like producer tables, they take it from the tail.
	groups int64
}

func (c Config) memory() memory {
	const programBytes = 40 << 20
	heap := (c.MemoryBytes - programBytes) * 9 / 10
	return memory{
		heap: heap, tail: heap * 42 / 100, inFlight: heap * 12 / 100,
		cold: heap * 15 / 100, index: min(heap*3/100, archive.IndexCacheBytes), relayed: heap * 10 / 100,
		groups: heap * 8 / 100,
	}
}

// HeapBytes is the limit to give Go's runtime, so that the process stays within MemoryBytes.
func (c Config) HeapBytes() int64 { return c.memory().heap }

// InflationBytes is the process's limit for batches that are being decompressed.
func (c Config) InflationBytes() int64 { return c.HeapBytes() / 8 }

type listeners struct {
	kafka, peer, http net.Listener
	// bareKafka is kafka without any TLS.
	bareKafka *net.TCPListener
}

// open binds the node's ports, and returns the addresses that others are to use.
func (l *listeners) open(c Config) (self format.Member, err error) {
	listen := func(flag, address string) (listener net.Listener) {
		if err == nil {
			if listener, err = net.Listen("tcp", address); err != nil {
				err = fmt.Errorf("%w; give --%s a free HOST:PORT", err, flag)
			}
		}
		return listener
	}
	listenHost, _, _ := net.SplitHostPort(c.Listen)
	l.kafka = listen("listen", c.Listen)
	l.peer = listen("peer-listen", cmp.Or(c.PeerListen, net.JoinHostPort(listenHost, "0")))
	if c.HTTP != "" {
		l.http = listen("http", c.HTTP)
	}
	if err != nil {
		return self, err
	}

	l.bareKafka, self.Zone = l.kafka.(*net.TCPListener), c.Zone
	if self.Host, self.Port, err = advertised(c.Advertise, l.kafka); err != nil {
		return self, fmt.Errorf("--advertise: %w", err)
	}
	host, port, err := advertised(c.PeerAdvertise, l.peer)
	if err != nil {
		return self, fmt.Errorf("--peer-advertise: %w", err)
	}
	self.PeerAddress = net.JoinHostPort(host, fmt.Sprint(port))
	return self, nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.kafka, l.peer, l.http} {
		if listener != nil {
			listener.Close()
		}
	}
}

// advertised is the given address, or else the listener's.
func advertised(given string, listener net.Listener) (host string, port int32, err error) {
	if given == "" {
		bound := listener.Addr().(*net.TCPAddr)
		if bound.IP.IsUnspecified() {
			host, err = ownHost()
			return host, int32(bound.Port), err
		}
		return bound.IP.String(), int32(bound.Port), nil
	}
	host, portText, err := net.SplitHostPort(given)
	number, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || host == "" || number == 0 {
		return "", 0, fmt.Errorf("%q is not a HOST:PORT that others can connect to", given)
	}
	return host, int32(number), nil
}

// ownHost is how other machines are likely to reach this one: its first routable address.
func ownHost() (string, error) {
	addresses, _ := net.InterfaceAddrs() // without them, the host name will do
	for _, address := range addresses {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsGlobalUnicast() {
			return network.IP.String(), nil
		}
	}
	return os.Hostname()
}
