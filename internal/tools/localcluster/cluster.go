// Package localcluster runs the local store, nodes and doors as child processes on this machine,
// for "driftlog dev", for benchmarks and for tests that kill, pause and restart them.
//
// Every process listens on loopback and logs to a file of its own. On Linux none outlives the
// process that started it, however that one ends.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"driftlog/internal/tools/localstore"
)

// DefaultStoreURL is where nodes keep the log unless they are told otherwise.
const DefaultStoreURL = "s3://" + localstore.DefaultBucket + "/log"

// Config describes a Cluster. Only Dir must be set.
type Config struct {
	Binary string // the driftlog program; by default, the one that is running
	Dir    string // holds logs/, and store/ if the local store is on disk

	Nodes int     // how many Start starts
	Node  Options // what every new node begins with
	// Ports of the first node, which later ones count up from. With 0, free ports are chosen.
	KafkaPort, HTTPPort int
	// Door has nodes listen for doors, and starts one. It then has KafkaPort, and the nodes have free ports.
	Door bool

	Latency   localstore.Span // of the local store
	InMemory  bool
	StorePort int
	Store     Options

	// StoreURL names a store that exists already, with StoreEndpoint if it needs one. No local
	// store is started then, and credentials come from the environment or from Node.Env.
	StoreURL, StoreEndpoint string
}

// A Cluster is safe for concurrent use.
type Cluster struct {
	// StoreURL and StoreEndpoint are what nodes get as --store and --s3-endpoint.
	StoreURL, StoreEndpoint string
	// Store and Admin are the local store, if the cluster started one.
	Store *Process
	Admin localstore.Admin

	config Config
	ports  ports

	mu    sync.Mutex
	nodes []*Node
	doors []*Door
}

// A Node is a "driftlog node" process. Its Name is also its access key id at the local store, and
// so the client to name in Admin.SetFaults.
type Node struct {
	Process
	KafkaAddr, PeerAddr, HTTPAddr string
	DoorAddr                      string // empty without Config.Door
}

// Start starts the store, then all nodes at once, then any door, and returns when all are ready.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	config.Binary = cmp.Or(config.Binary, self)
	c := &Cluster{config: config, StoreURL: config.StoreURL, StoreEndpoint: config.StoreEndpoint}
	err = os.MkdirAll(c.LogDir(), 0o755)
	if err == nil && config.Door && config.KafkaPort != 0 {
		c.ports.door = config.KafkaPort
		err = checkFree(config.KafkaPort) // before anything has started
	}
	if err == nil && c.StoreURL == "" {
		err = c.startStore(ctx)
	}
	if err == nil {
		_, err = c.AddNodes(ctx, config.Nodes)
	}
	if err == nil && config.Door && config.Nodes > 0 {
		err = c.startDoor(ctx)
	}
	if err != nil {
		_ = c.Stop() // the first error is the one that explains
		return nil, err
	}
	return c, nil
}

// LogDir holds one log for each process.
func (c *Cluster) LogDir() string { return filepath.Join(c.config.Dir, "logs") }

func (c *Cluster) describe(p *Process, name string, options Options) {
	p.Name, p.LogPath = name, filepath.Join(c.LogDir(), name+".log")
	p.Options = Options{
		Binary: cmp.Or(options.Binary, c.config.Binary),
		Flags:  slices.Clone(options.Flags), Env: slices.Clone(options.Env), CPUs: options.CPUs,
	}
}

func (c *Cluster) startStore(ctx context.Context) error {
	address, err := c.ports.address(c.config.StorePort)
	if err != nil {
		return err
	}
	c.StoreURL, c.StoreEndpoint = DefaultStoreURL, "http://"+address
	c.Admin = localstore.Admin{Endpoint: c.StoreEndpoint}
	medium := "--dir=" + filepath.Join(c.config.Dir, "store")
	if c.config.InMemory {
		medium = "--in-memory"
	}
	c.Store = &Process{
		args:     []string{"store", "--listen", address, "--latency", c.config.Latency.String(), medium},
		env:      environmentWithout("DRIFTLOG_"), // the parent's --dir is not the store's
		readyURL: c.Admin.ReadyURL(),
	}
	c.describe(c.Store, "store", c.config.Store)
	return c.Store.Restart(ctx)
}

// NewNode adds a node with addresses of its own and does not start it, so that its Options can be set.
func (c *Cluster) NewNode() (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &Node{}
	c.describe(&n.Process, fmt.Sprintf("node-%d", len(c.nodes)+1), c.config.Node)
	type listener struct {
		address *string
		port    int
	}
	listeners := []listener{{&n.KafkaAddr, c.config.KafkaPort}, {&n.HTTPAddr, c.config.HTTPPort}, {&n.PeerAddr, 0}}
	if c.config.Door {
		listeners[0].port = 0
		listeners = append(listeners, listener{&n.DoorAddr, 0})
	}
	for _, each := range listeners {
		if each.port != 0 {
			each.port += len(c.nodes)
		}
		var err error
		if *each.address, err = c.ports.address(each.port); err != nil {
			return nil, err
		}
	}
	n.args = []string{"node", "--store", c.StoreURL, "--listen", n.KafkaAddr, "--peer-listen", n.PeerAddr, "--http", n.HTTPAddr}
	if c.config.Door {
		n.args = append(n.args, "--door-listen", n.DoorAddr)
	}
	if c.StoreEndpoint != "" {
		n.args = append(n.args, "--s3-endpoint", c.StoreEndpoint)
	}
	n.env, n.readyURL = c.Environment(n.Name), "http://"+n.HTTPAddr+"/readyz"
	c.nodes = append(c.nodes, n)
	return n, nil
}

// FreeAddress returns a loopback address that is the caller's until Stop, such as for a proxy.
func (c *Cluster) FreeAddress() (string, error) { return c.ports.address(0) }

// Environment is for a program that uses the cluster's store. The local store knows it as client.
func (c *Cluster) Environment(client string) []string {
	if c.Store == nil {
		return os.Environ()
	}
	return append(environmentWithout("AWS_"), "AWS_ACCESS_KEY_ID="+client, "AWS_SECRET_ACCESS_KEY=unchecked",
		"AWS_REGION=us-east-1", "AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
}

func environmentWithout(prefix string) []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, prefix) })
}

// AddNodes starts count new nodes at the same instant, and waits until all are ready.
func (c *Cluster) AddNodes(ctx context.Context, count int) ([]*Node, error) {
	added := make([]*Node, count)
	for i := range added {
		var err error
		if added[i], err = c.NewNode(); err != nil {
			return nil, err
		}
	}
	return added, StartNodes(ctx, added...)
}

// StartNodes starts nodes that are down at the same instant, and waits until all are ready.
func StartNodes(ctx context.Context, nodes ...*Node) error {
	return cmp.Or(together(nodes, func(n *Node) error { return n.Restart(ctx) })...)
}

func together[P any](processes []P, do func(P) error) []error {
	errs := make([]error, len(processes))
	var all sync.WaitGroup
	for i, p := range processes {
		all.Go(func() { errs[i] = do(p) })
	}
	all.Wait()
	return errs
}

// Nodes returns every node that was ever added, in order, whether it runs or not.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Running returns the nodes that are up or paused.
func (c *Cluster) Running() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return !n.Running() })
}

// Brokers returns the Kafka addresses of the running nodes.
func (c *Cluster) Brokers() (addresses []string) {
	for _, n := range c.Running() {
		addresses = append(addresses, n.KafkaAddr)
	}
	return addresses
}

// KillNodes sends SIGKILL to every node at the same instant, and waits for their end.
func (c *Cluster) KillNodes() {
	together(c.Running(), func(n *Node) error {
		n.Kill()
		return nil
	})
}

// Stop terminates the running doors, then the nodes, and then the store. It reports those that did not exit with 0.
func (c *Cluster) Stop() error {
	defer c.ports.free()
	doors := slices.DeleteFunc(c.Doors(), func(d *Door) bool { return !d.Running() })
	errs := slices.Concat(together(doors, (*Door).Terminate), together(c.Running(), (*Node).Terminate))
	if c.Store != nil && c.Store.Running() {
		errs = append(errs, c.Store.Terminate())
	}
	return errors.Join(errs...)
}
