package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const ownerPatience = 3 * time.Second

// A Cluster says what a rig runs.
type Cluster struct {
	Binary string // the driftlog program to test
	// OlderBinary, if set, is what the first nodes run, and one in three of those that start later.
	OlderBinary string
	Nodes       int
	MemoryBytes int64
	// LaneLoadBytes is the nodes' --lane-load.
	LaneLoadBytes int64
	NodeFlags     []string
	// Zones, if set, is how many the nodes are dealt into. Every reader is in the first.
	Zones   int
	Latency localstore.Span
	// Secure has every client and probe use TLS and SCRAM.
	Secure bool
	// Doors is how many doors there are. Several stand behind one name.
	Doors int
	// forSpeed keeps the store in memory, and leaves it unwatched and connections untapped.
	forSpeed bool
}

// lacks is what a run on this cluster must do without.
func (c Cluster) lacks() []history.Means {
	if c.OlderBinary != "" {
		c.OlderBinary = ""
		return append(c.lacks(), history.OneRelease)
	} else if c.LaneLoadBytes == 0 {
		return []history.Means{history.Crews, history.SmallLanes}
	} else if c.LaneLoadBytes > LaneLoad {
		return []history.Means{history.SmallLanes}
	}
	return nil
}

// A rig is a local cluster with a proxy in front of every port, and the means to break it.
type rig struct {
	*session
	*localcluster.Cluster
	config  Cluster
	network network.Network
	spoiled storeFaults
	doors   []*door
	// finishLandings is nil in a rig that is for speed.
	finishLandings func() error
	// life ends with the rig, or at the first thing that goes wrong with the rig itself.
	life context.Context
	fail context.CancelCauseFunc

	mu      sync.Mutex
	members []*member // those that run
	starts  int
}

// A member is a node of a rig.
type member struct {
	*localcluster.Node
	kafkaProxy, peerProxy network.Proxy
	doorProxy             network.Proxy // if the rig has doors

	// These are guarded by the rig's lock.
	ready              bool
	faults             int
	silences           int           // those of its faults that keep it from answering clients at all
	ending             bool          // the rig has asked for its end
	gone               chan struct{} // closed once its latest run is over and tidied away
	readyAt, wellSince time.Duration
}

func startRig(ctx context.Context, s *session, dir string, config Cluster) (r *rig, err error) {
	r = &rig{session: s, config: config, spoiled: storeFaults{inForce: map[string][]*localstore.Faults{}}}
	r.life, r.fail = context.WithCancelCause(context.WithoutCancel(ctx))
	s.targets = r.listTargets
	if config.Zones > 0 {
		s.rack = zoneName(0)
	}
	flags := append([]string{"--memory", strconv.FormatInt(config.MemoryBytes, 10)}, config.NodeFlags...)
	flags = append([]string{"--lane-load", strconv.FormatInt(config.LaneLoadBytes, 10), "--first-lanes", "1", "--retire-after", retireAfter.String()}, flags...)
	if config.Secure {
		var more []string
		if s.security, more, err = newSecurity(dir); err != nil {
			return nil, err
		}
		flags = append(flags, more...)
	}
	var store localcluster.Options
	var landed *landings
	if !config.forSpeed {
		if landed, store.Flags, err = newLandings(s, dir); err != nil {
			return nil, err
		}
	}
	r.Cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: config.Binary, Dir: dir, Latency: config.Latency, InMemory: config.forSpeed, Store: store, Node: localcluster.Options{Flags: flags},
	})
	if err != nil {
		return nil, err
	}
	if landed != nil {
		r.finishLandings = landed.watch(r.must)
	}
	go s.watchSelf(r.life)
	go s.watchStore(r.life, r.StoreEndpoint+"/"+localstore.DefaultBucket, config.Latency.Max)
	r.openSeeds()
	r.must(r.admitClients())
	if r.add(config.Nodes); len(r.healthy()) < config.Nodes {
		return nil, errors.Join(fmt.Errorf("the nodes did not start; their logs are in %s", r.LogDir()), r.close())
	}
	if err := r.openDoors(); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

// close returns what went wrong with the rig itself.
func (r *rig) close() error {
	err := context.Cause(r.life)
	together(r.running(), r.kill)
	r.fail(nil)
	together(r.doors, (*door).Kill)
	if err = errors.Join(err, r.Stop()); r.finishLandings != nil {
		return errors.Join(err, r.finishLandings())
	}
	return err
}

// must is for what the rig needs in order to work, as opposed to what the cluster promises.
func (r *rig) must(err error) bool {
	if err != nil {
		r.fail(err)
	}
	return err == nil
}

func (r *rig) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rig) running() (all []*member) {
	r.locked(func() { all = slices.Clone(r.members) })
	return all
}

func (m *member) isHealthy() bool { return m.ready && m.faults == 0 && !m.ending }

func (r *rig) healthy() (all []*member) {
	r.locked(func() {
		all = slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return !m.isHealthy() })
	})
	return all
}

func (m *member) target() target {
	return target{name: m.Name, advertised: m.kafkaProxy.Address, direct: m.KafkaAddr, http: m.HTTPAddr}
}

func (r *rig) listTargets() (targets []target) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.members {
		if t := m.target(); m.ready {
			t.silent = m.silences > 0
			t.readyAt, t.wellSince = m.readyAt, m.wellSince
			if t.healthy = m.isHealthy(); !t.healthy {
				t.direct = t.advertised // a cut holds for probes too
			}
			targets = append(targets, t)
		}
	}
	return targets
}

// add starts nodes at new addresses, all at once, and waits until they are ready.
func (r *rig) add(count int) {
	var added []*member
	for range count {
		node, nodeErr := r.NewNode()
		kafka, kafkaErr := r.FreeAddress()
		peer, peerErr := r.FreeAddress()
		if !r.must(errors.Join(nodeErr, kafkaErr, peerErr)) {
			return
		}
		r.advertisers.Store(kafka, node.Name)
		node.Flags = append(node.Flags, "--advertise", kafka, "--peer-advertise", peer)
		if r.config.Zones > 0 {
			node.Flags = append(node.Flags, "--zone", zoneName(len(r.Nodes())%r.config.Zones))
		}
		m := &member{Node: node, peerProxy: network.Proxy{Party: node.Name, Address: peer, Target: always(node.PeerAddr), Caller: r.callingNode}}
		m.kafkaProxy = network.Proxy{Party: node.Name, Address: kafka, Target: always(node.KafkaAddr), Caller: someClient, Wrap: r.tapForeign(kafka)}
		if !r.must(r.admitDoors(m)) {
			return
		}
		added = append(added, m)
	}
	together(added, r.start)
}

func zoneName(number int) string { return fmt.Sprint("zone-", number) }

func always(address string) func() string { return func() string { return address } }
func someClient(net.Conn) string          { return network.Clients }

func (r *rig) tapForeign(address string) func(caller, callee net.Conn) (net.Conn, net.Conn) {
	return func(caller, callee net.Conn) (net.Conn, net.Conn) {
		if r.config.forSpeed {
			return caller, callee
		}
		return r.security.decrypt(caller), r.tap(r.security.encrypt(callee), address, isForeign)
	}
}

func (r *rig) callingNode(conn net.Conn) string {
	names, pids := map[int]string{}, []int(nil)
	for _, m := range r.running() {
		names[m.Pid()], pids = m.Name, append(pids, m.Pid())
	}
	pid, err := network.DialledBy(conn, pids)
	r.must(err)
	return names[pid]
}

func (r *rig) nextBinary() (binary string) {
	r.locked(func() {
		r.starts++
		if later := r.starts - r.config.Nodes; later <= 0 || later%3 == 0 {
			binary = r.config.OlderBinary
		}
	})
	return cmp.Or(binary, r.Store.Binary)
}

// listen serves all of some proxies or none, until they are closed.
func (r *rig) listen(proxies ...network.Proxy) (closeAll func(), err error) {
	var listeners []net.Listener
	closeAll = func() {
		for _, listener := range listeners {
			listener.Close()
		}
	}
	for _, proxy := range proxies {
		listener, err := r.network.Listen(r.life, proxy)
		if err != nil {
			closeAll()
			return nil, err
		}
		listeners = append(listeners, listener)
	}
	return closeAll, nil
}

// start starts a node that is down, and waits until it is ready.
func (r *rig) start(m *member) {
	m.Binary = r.nextBinary()
	proxies := []network.Proxy{m.kafkaProxy, m.peerProxy}
	if r.config.Doors > 0 {
		proxies = append(proxies, m.doorProxy)
	}
	closeProxies, err := r.listen(proxies...)
	if !r.must(err) || !r.must(m.Start()) {
		return
	}
	life, end := context.WithCancel(r.life)
	gone := make(chan struct{})
	r.locked(func() { m.ready, m.ending, m.gone, r.members = false, false, gone, append(r.members, m) })
	go r.watchNode(life, m.target())
	go r.watchScheduling(life, m.Name, m.Pid())
	go func() {
		err := m.Wait()
		end()
		closeProxies()
		r.ended(m, err)
		close(gone)
	}()
	if err := m.WaitReady(r.life); err == nil {
		r.locked(func() { m.ready, m.readyAt = true, r.Now() })
	} else if m.Running() {
		r.Record(history.Entry{Kind: history.Stuck, Text: err.Error()})
	}
}

func (r *rig) ended(m *member, err error) {
	var asked bool
	r.locked(func() {
		asked, r.members = m.ending, slices.DeleteFunc(r.members, func(other *member) bool { return other == m })
	})
	if !asked {
		r.Record(history.Entry{Kind: history.Exited, Node: m.Name, Text: fmt.Sprintf("%s exited: %v", m.Name, err)})
		r.inflict("crash", history.Down, m, func() {})(func() {})
	}
}

// end returns once the node's addresses are free.
func (r *rig) end(m *member, signal func()) {
	var gone chan struct{}
	r.locked(func() { m.ending, gone = true, m.gone })
	signal()
	<-gone
}

func (r *rig) kill(m *member) { r.end(m, m.Kill) }

func (r *rig) terminate(m *member) {
	r.end(m, func() {
		e := history.Entry{Kind: history.Stopped, Node: m.Name, Asked: r.Now()}
		if err := m.Terminate(); err != nil {
			e.Text = err.Error()
		}
		r.Record(e)
	})
}

// inflict records a fault on one member, or on all if that is nil, and returns the way to end it.
func (r *rig) inflict(name string, effect history.Effect, m *member, apply func()) (heal func(undo func())) {
	return r.inflictAs(history.Entry{Text: name, Effect: effect}, m, apply)
}

func (r *rig) inflictAs(e history.Entry, m *member, apply func()) (heal func(undo func())) {
	e.Kind, e.ID, e.Asked = history.Fault, r.ids.Add(1), r.Now()
	count := func(int) {}
	if m != nil {
		e.Node = m.Name
	}
	if m != nil && e.Effect != history.ChoreTrouble {
		count = func(n int) {
			r.locked(func() {
				m.wellSince = r.Now()
				if m.faults += n; e.Effect == history.Frozen || e.Effect == history.Isolated || e.Effect == history.ClientCut {
					m.silences += n
				}
			})
			if e.HidesReaders() {
				r.hiding.Add(int32(n))
			}
		}
	}
	count(+1)
	apply()
	r.Record(e)
	return func(undo func()) {
		e.Kind, e.Asked = history.Healed, r.Now()
		undo()
		r.Record(e)
		count(-1)
	}
}
