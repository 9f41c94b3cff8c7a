package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"driftlog/internal/door/protocol"
	"driftlog/internal/tools/localcluster"
	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

const (
	// These are parties of the network: the doors as nodes' callers, and the name that they stand behind.
	doorsParty, nameParty = "doors", "the doors' name"
	// A name's ports are drawn from between those that localcluster gives to nodes and to doors.
	lowestNamePort, nameBlocks = 16_400, 14
	// healthCheck is how long a name goes on leading to a door that has frozen.
	healthCheck = time.Second
)

// A door is a "driftlog door" process. Each has a loopback address of its own, and the ports of the name.
type door struct {
	localcluster.Process
	host, http string
	// listed says that the name leads new connections to it.
	listed atomic.Bool
}

// admitDoors gives a new node a port for doors, behind a proxy like its others.
func (r *rig) admitDoors(m *member) error {
	if r.config.Doors == 0 {
		return nil
	}
	listen, listenErr := r.FreeAddress()
	advertise, advertiseErr := r.FreeAddress()
	m.Flags = append(m.Flags, "--door-listen", listen, "--door-advertise", advertise, "--door-trusted", "127.0.0.0/8")
	m.doorProxy = network.Proxy{Party: m.Name, Address: advertise, Target: always(listen), Caller: someDoor, PassesResets: true}
	return errors.Join(listenErr, advertiseErr)
}

func someDoor(net.Conn) string { return doorsParty }

// openDoors starts the doors, and sets the session's doorName. Clients dial a lone door itself.
func (r *rig) openDoors() error {
	if r.config.Doors == 0 {
		return nil
	}
	nodes, err := r.openNodesName()
	if err != nil {
		return err
	}
	for i := range r.config.Doors {
		d := &door{host: fmt.Sprint("127.0.0.", 2+i)}
		if d.http, err = r.FreeAddress(); err != nil {
			return err
		}
		d.Name, d.Binary = fmt.Sprint("door-", 1+i), r.config.Binary
		d.LogPath, r.doors = filepath.Join(r.LogDir(), d.Name+".log"), append(r.doors, d)
	}
	port, err := r.openDoorsName()
	if err != nil {
		return err
	}
	if r.doorName = hostPort("127.0.0.1", port); len(r.doors) == 1 {
		r.doorName = hostPort(r.doors[0].host, port)
	}
	together(r.doors, func(d *door) {
		d.Flags = []string{"door", "--listen", hostPort(d.host, port), "--advertise", r.doorName, "--nodes", nodes, "--http", d.http}
		r.startDoor(d)
	})
	return context.Cause(r.life)
}

// openNodesName stands for a name that lists every running node, whatever its state.
func (r *rig) openNodesName() (address string, err error) {
	if address, err = r.FreeAddress(); err != nil {
		return "", err
	}
	anyNode := func() string {
		if running := r.running(); len(running) > 0 {
			return running[rand.N(len(running))].doorProxy.Address
		}
		return ""
	}
	return address, r.listenForLife(network.Proxy{Party: "the nodes' name", Address: address, Target: anyNode, Caller: someDoor, PassesResets: true})
}

// openDoorsName stands for a Service or a load balancer. Holding its ports also keeps other rigs' doors off them.
func (r *rig) openDoorsName() (port int32, err error) {
	for _, block := range rand.Perm(nameBlocks) {
		port = lowestNamePort + int32(block)*(1+protocol.Brokers)
		var proxies []network.Proxy
		for each := port; each <= port+protocol.Brokers; each++ {
			address := hostPort("127.0.0.1", each)
			proxies = append(proxies, network.Proxy{
				Party: nameParty, Address: address, Target: func() string { return hostPort(r.anyDoor().host, each) },
				Caller: someClient, Wrap: r.tapForeign(address), PassesResets: true,
			})
		}
		if err = r.listenForLife(proxies...); err == nil {
			break
		}
	}
	return port, err
}

func (r *rig) listenForLife(proxies ...network.Proxy) error {
	closeAll, err := r.listen(proxies...)
	if err == nil {
		context.AfterFunc(r.life, closeAll)
	}
	return err
}

// anyDoor is one that the name lists, if it lists any.
func (r *rig) anyDoor() *door {
	doors := slices.DeleteFunc(slices.Clone(r.doors), func(d *door) bool { return !d.listed.Load() })
	if len(doors) == 0 {
		doors = r.doors
	}
	return doors[rand.N(len(doors))]
}

// startDoor starts a door that is down, and waits until it is ready.
func (r *rig) startDoor(d *door) {
	if !r.must(d.Start()) {
		return
	}
	ctx, cancel := context.WithTimeout(r.life, patience)
	defer cancel()
	for d.Running() && sleep(ctx, pulseInterval) {
		if status, _ := request(ctx, http.MethodGet, "http://"+d.http+"/readyz"); status == http.StatusOK {
			d.listed.Store(true)
			return
		}
	}
	r.fail(fmt.Errorf("%s did not get ready: %s", d.Name, d.LogTail()))
}

// Each of a door's faults takes effect at once, and returns the function that ends it.

func (r *rig) killDoor(d *door) (restart func()) {
	return r.downDoor("a door's SIGKILL", d, d.Kill)
}

func (r *rig) stopDoor(d *door) (restart func()) {
	return r.downDoor("a door's SIGTERM", d, func() {
		if err := d.Terminate(); err != nil {
			r.Record(history.Entry{Kind: history.Exited, Node: d.Name, Text: err.Error()})
		}
	})
}

func (r *rig) downDoor(name string, d *door, end func()) (restart func()) {
	heal := r.inflictAs(history.Entry{Text: name, Effect: history.DoorDown, Node: d.Name}, nil, func() {
		d.listed.Store(false)
		end()
	})
	return func() { heal(func() { r.startDoor(d) }) }
}

func (r *rig) freezeDoor(d *door) (resume func()) {
	heal := r.inflictAs(history.Entry{Text: "a door's SIGSTOP", Effect: history.DoorFrozen, Node: d.Name}, nil, d.Pause)
	noticed := make(chan struct{})
	time.AfterFunc(healthCheck, func() {
		d.listed.Store(false)
		close(noticed)
	})
	return func() {
		<-noticed
		heal(d.Resume)
		d.listed.Store(true)
	}
}

// cutFromDoors leaves a node all else, its own way to its Kafka port included, so that only the doors can notice.
func (r *rig) cutFromDoors(m *member, cut network.Cut) (mend func()) {
	return r.cut("cut from the doors", history.DoorCut, m, cut, bothWays([]string{m.Name}, []string{doorsParty}))
}

// resetClients ends every connection through the doors' name.
func (r *rig) resetClients() {
	path := network.Path{From: network.Clients, To: nameParty}
	r.network.Cut(network.Reset, path)
	time.Sleep(pulseInterval)
	r.network.Heal(path)
}
