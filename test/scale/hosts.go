package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/network"
)

// A host is a network namespace for one node, with a link to this process's, which has the store and the clients and routes between hosts.
// Proxies will not do for a hundred nodes: their one process runs out of files, and of time to find out who dialled.
const (
	hubAddress, hubStorePort = "10.0.0.1", 9000
	maxHosts                 = 255
	inOwnNetwork             = "SCALE_HAS_ITS_OWN_NETWORK"
)

// enterOwnNetwork starts this program again where it may make hosts, which reach nothing else and end with it.
func enterOwnNetwork(ctx context.Context) error {
	if os.Getenv(inOwnNetwork) != "" {
		return shell(ctx, "mount -t tmpfs none /run; ip link set lo up; ip address add %s dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward", hubAddress)
	}
	unshare, missing := exec.LookPath("unshare")
	self, err := os.Executable()
	if err := cmp.Or(missing, err); err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{"unshare", "--map-root-user", "--net", "--mount", self}, os.Args[1:]...), append(os.Environ(), inOwnNetwork+"=yes"))
}

func shell(ctx context.Context, format string, args ...any) error {
	script := fmt.Sprintf(format, args...)
	if output, err := exec.CommandContext(ctx, "sh", "-ec", "PATH=$PATH:/usr/sbin:/sbin\n"+script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}

// startOnHosts starts a node for each list of cores, as startOn does. Each may open only so many files. Call enterOwnNetwork first.
func (r *rig) startOnHosts(ctx context.Context, nodeCores [][]int, files int, flags ...string) error {
	if len(nodeCores) > maxHosts {
		return fmt.Errorf("there are addresses for only %d hosts", maxHosts)
	}
	if err := os.MkdirAll(r.logDir, 0o755); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(r.logDir, r.scenario+"-")
	if err != nil {
		return err
	}
	program, err := filepath.Abs(cmp.Or(r.nodeBinary, r.binary))
	onHost := filepath.Join(dir, "on-host")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec nsenter --net=/run/netns/$NODE_HOST %q \"$@\"\n", files, program)
	if err := cmp.Or(err, os.WriteFile(onHost, []byte(script), 0o755)); err != nil {
		return err
	}
	r.Cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: r.binary, Dir: dir, InMemory: true, Latency: localstore.DefaultLatency, Door: r.door,
		StorePort: hubStorePort, Store: localcluster.Options{Flags: []string{"--listen", fmt.Sprint("0.0.0.0:", hubStorePort)}},
		Node: localcluster.Options{Binary: onHost, Flags: flags, Env: append([]string{"GOMAXPROCS=2"}, r.env...)},
	})
	for i := 0; err == nil && i < len(nodeCores); i++ {
		err = r.addNodeHost(ctx, i, nodeCores[i])
	}
	if err != nil {
		return err
	}
	if err := r.startNodes(ctx); err != nil {
		return err
	}
	return r.startZones(ctx, onHost)
}

func nodeSubnet(index int) string { return fmt.Sprint("10.0.", index+1) }

func (r *rig) addNodeHost(ctx context.Context, index int, cores []int) error {
	node, err := r.NewNode()
	if err != nil {
		return err
	}
	subnet := nodeSubnet(index)
	node.KafkaAddr, node.PeerAddr, node.CPUs = subnet+".2:9092", subnet+".2:9093", cores
	node.Env = append(node.Env, "DRIFTLOG_ALLOW_OPEN=true")
	node.Flags = append(node.Flags, "--listen", node.KafkaAddr, "--peer-listen", node.PeerAddr, "--s3-endpoint", fmt.Sprintf("http://%s:%d", hubAddress, hubStorePort))
	if r.door {
		node.DoorAddr = subnet + ".2:9095"
		node.Flags = append(node.Flags, "--door-listen", node.DoorAddr)
	}
	if r.zones.count > 0 {
		node.Flags = append(node.Flags, "--zone", zoneName(index%r.zones.count))
	}
	return addHost(ctx, subnet, &node.Process, &node.HTTPAddr)
}

// addHost makes one for a process, and moves its HTTP address there.
func addHost(ctx context.Context, subnet string, p *localcluster.Process, http *string) error {
	// The cluster asks at a loopback address whether a process is ready.
	listener, err := new(network.Network).Listen(ctx, network.Proxy{
		Address: *http, Target: func() string { return subnet + ".2:8080" }, Caller: func(net.Conn) string { return network.Clients },
	})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	*http, p.Env, p.Flags = subnet+".2:8080", append(p.Env, "NODE_HOST="+p.Name), append(p.Flags, "--http", "0.0.0.0:8080")
	return shell(ctx, strings.Join([]string{
		"ip netns add %[1]s",
		"ip link add %[1]s up type veth peer name eth0 netns %[1]s",
		"ip address add %[2]s.1/24 dev %[1]s",
		// A client's map follows from its address, so every node must see the same one.
		"ip route replace %[2]s.0/24 dev %[1]s src " + hubAddress,
		"nsenter --net=/run/netns/%[1]s sh -ec 'ip link set lo up; ip link set eth0 up; ip address add %[2]s.2/24 dev eth0; ip route add default via %[2]s.1'",
	}, "\n"), p.Name, subnet)
}

// narrowHost gives a host's link so many bytes a second each way. What would queue for over 50 ms is dropped.
func narrowHost(ctx context.Context, node *localcluster.Node, bytesPerSecond float64) error {
	return shell(ctx, "tc qdisc replace dev %[1]s %[2]s; nsenter --net=/run/netns/%[1]s tc qdisc replace dev eth0 %[2]s",
		node.Name, fmt.Sprintf("root tbf rate %.0fbps burst 32k latency 50ms", bytesPerSecond))
}

// cutOffHost drops every packet to or from a host.
func cutOffHost(ctx context.Context, node *localcluster.Node, lasts time.Duration) error {
	const nft = "nsenter --net=/run/netns/%s nft '%s'"
	err := shell(ctx, nft, node.Name, `table inet cut {
		chain arriving { type filter hook input priority 0; iif eth0 drop; }
		chain leaving { type filter hook output priority 0; oif eth0 drop; }
	}`)
	sleep(ctx, lasts)
	return errors.Join(err, shell(ctx, nft, node.Name, "delete table inet cut"))
}
