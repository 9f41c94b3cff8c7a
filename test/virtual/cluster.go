package virtual

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/auth/localca"
	"driftlog/internal/format"
	"driftlog/internal/node"
	"driftlog/test/virtual/network"
)

// patience is how long the rig waits for what must happen. Stock clients take up to 45 s to give up on a silent node.
const patience = 2 * time.Minute

// Nodes, clients and the rig's own questions to nodes each have a range of addresses. No fault cuts off the last.
var (
	nodeRange   = netip.MustParsePrefix("10.1.0.0/16")
	clientRange = netip.MustParsePrefix("10.2.0.0/16")
	rigAddress  = netip.MustParseAddr("10.3.0.1")
)

// A Cluster is a network, a store, and the nodes and clients that a test starts there. All end with the test.
type Cluster struct {
	Network *network.Network
	Store   *Store
	// ClientOptions go to every client that is made from now on.
	ClientOptions []kgo.Opt
	// BehindNAT gives all clients that are made from now on the address of the last one.
	BehindNAT bool
	// Cores, if set before any node starts, is how many each says that it has.
	Cores float64

	t   *testing.T
	rig *network.Host
	tls *tls.Config // for clients, or nil

	mu                   sync.Mutex
	nodes                []*Node // with those that have ended
	lastNode, lastClient netip.Addr
}

// An Option changes a node's flags.
type Option func(*node.Config)

func newCluster(t *testing.T) *Cluster {
	c := &Cluster{Network: network.New(), Store: newStore(), t: t, lastNode: nodeRange.Addr(), lastClient: clientRange.Addr()}
	c.rig = c.Network.Host(rigAddress)
	t.Cleanup(func() {
		c.KillAll()
		c.rig.Kill()
		time.Sleep(patience) // a goroutine that is left after this fails the test
	})
	return c
}

// Start adds nodes at new addresses, and waits until all are ready.
func (c *Cluster) Start(count int, options ...Option) []*Node {
	c.t.Helper()
	nodes := make([]*Node, count)
	for i := range nodes {
		nodes[i] = c.Launch(options...)
	}
	for _, n := range nodes {
		n.AwaitReady()
	}
	return nodes
}

// Launch adds one node at a new address, and does not wait for it.
func (c *Cluster) Launch(options ...Option) *Node {
	c.mu.Lock()
	c.lastNode = c.lastNode.Next()
	ip := c.lastNode
	c.mu.Unlock()
	return c.launchAt(ip, options)
}

// Nodes are those that have not been killed or stopped, oldest first.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n.life.Err() != nil })
}

// KillAll kills every node at the same instant.
func (c *Cluster) KillAll() {
	for _, n := range c.Nodes() {
		n.Kill()
	}
}

// Owner waits until exactly one node that is not frozen takes itself for the owner of a partition's lane, and returns it.
func (c *Cluster) Owner(topic string, partition int32) *Node {
	c.t.Helper()
	var owners []*Node
	c.Await("the partition has one owner", func() bool {
		owners = slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return !n.owns(topic, partition) })
		return len(owners) == 1
	})
	return owners[0]
}

func (n *Node) owns(name string, partition int32) bool {
	if !n.wasReady.Load() && !n.Ready() || n.frozenAt.Load() != nil {
		return false
	}
	inside := n.inside.Load()
	topic := inside.Catalog().TopicByName(name)
	if topic == nil {
		return false
	}
	view := inside.View()
	leader, _ := view.Leader(format.Partition{Topic: topic.ID, Index: partition})
	return leader != nil && leader.Broker == view.Self.Broker
}

// Await fails the test unless something comes true within two minutes.
func (c *Cluster) Await(what string, holds func() bool) {
	c.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			c.t.Fatalf("waited in vain for %v until %s", patience, what)
		}
	}
}

// ClientHost returns a new machine among the clients', for a test that dials by itself.
func (c *Cluster) ClientHost() *network.Host {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.BehindNAT {
		c.lastClient = c.lastClient.Next()
	}
	host := c.Network.Host(c.lastClient)
	c.t.Cleanup(host.Kill)
	return host
}

// A Client is franz-go on a machine of its own.
type Client struct {
	*kgo.Client
	Host *network.Host
	end  context.CancelFunc
}

// Client has stock settings but for the options. Its seeds are the nodes that are running.
func (c *Cluster) Client(options ...kgo.Opt) Client {
	return c.clientBy(kgo.NewClient, options)
}

func (c *Cluster) clientBy(construct func(...kgo.Opt) (*kgo.Client, error), options []kgo.Opt) Client {
	var seeds []string
	for _, n := range c.Nodes() {
		seeds = append(seeds, n.Address)
	}
	host := c.ClientHost()
	life, end := context.WithCancel(context.Background())
	franz, err := construct(slices.Concat([]kgo.Opt{kgo.SeedBrokers(seeds...), kgo.Dialer(c.dialFrom(host)), kgo.WithContext(life)}, c.ClientOptions, options)...)
	if err != nil {
		panic(err) // the options are wrong, and this need not be the test's own goroutine
	}
	client := Client{franz, host, end}
	c.t.Cleanup(client.Kill)
	return client
}

// dialFrom adds the timeout and the TLS that franz-go's own dialer would have.
func (c *Cluster) dialFrom(host *network.Host) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		conn, err := host.Dial(ctx, network, address)
		if err != nil || c.tls == nil {
			return conn, err
		}
		secured := tls.Client(conn, c.tls)
		if err := secured.HandshakeContext(ctx); err != nil {
			conn.Close()
			return nil, err
		}
		return secured, nil
	}
}

// RecommendedDialer is that of docs/clients.md, with which a classic member of a group does not give up at dead nodes.
// It passes every refusal off as a timeout.
func (c *Cluster) RecommendedDialer() kgo.Opt {
	dial := c.dialFrom(c.ClientHost())
	return kgo.Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if errors.Is(err, syscall.ECONNREFUSED) {
			err = &net.OpError{Op: "dial", Net: network, Err: os.ErrDeadlineExceeded}
		}
		return conn, err
	})
}

// UseTLS makes clients speak TLS, and returns the option that makes a node do so. It comes before the first client.
func (c *Cluster) UseTLS() Option {
	c.t.Helper()
	ca, err := localca.New(c.t.TempDir())
	if err != nil {
		c.t.Fatal(err)
	}
	issued, err := ca.Issue("node")
	if err != nil {
		c.t.Fatal(err)
	}
	c.tls = ca.ClientConfig()
	c.tls.ServerName = "127.0.0.1" // which the certificate names
	return func(c *node.Config) { c.Security.TLS.Cert, c.Security.TLS.Key = issued.File, issued.File }
}

// Kill ends the client as a crash would: it leaves no group, and ends no transaction.
func (c Client) Kill() {
	c.Host.Kill()
	c.end()
	c.CloseAllowingRebalance()
}

// Admin makes administrative requests through the client.
func (c Client) Admin() *kadm.Client { return kadm.NewClient(c.Client) }

// CreateTopic returns once every partition has an owner.
func (c *Cluster) CreateTopic(name string, partitions int32) {
	c.t.Helper()
	client := c.Client()
	defer client.Close()
	if _, err := client.Admin().CreateTopic(c.t.Context(), partitions, -1, nil, name); err != nil {
		c.t.Fatalf("creating topic %s: %v", name, err)
	}
	for p := range partitions {
		c.Owner(name, p)
	}
}

// For lets a fault last for some time, as in For(time.Second, node.Freeze()).
func For(d time.Duration, heals ...func()) {
	time.Sleep(d)
	for _, heal := range heals {
		heal()
	}
}

// sleep reports false if the context has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
