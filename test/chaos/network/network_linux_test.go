package network

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"
)

// connect returns both ends of a connection from Clients to "node", through a proxy.
func connect(t *testing.T, n *Network) (caller, callee net.Conn) {
	t.Helper()
	target := must(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	proxy := must(n.Listen(t.Context(), Proxy{
		Party: "node", Address: "127.0.0.1:0", Target: target.Addr().String, Caller: func(net.Conn) string { return Clients },
	}))
	defer proxy.Close()
	caller = must(net.Dial("tcp", proxy.Addr().String()))
	callee = must(target.Accept())
	t.Cleanup(func() { caller.Close(); callee.Close() })
	return caller, callee
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAOneWayCutPassesTheOtherWayAndDeliversWhenHealed(t *testing.T) {
	var n Network
	caller, callee := connect(t, &n)
	n.Cut(Blackhole, Path{Clients, "node"})
	must(caller.Write([]byte("late")))
	must(callee.Write([]byte("x")))
	must(io.ReadFull(caller, make([]byte, 1)))
	caller.Close()
	n.Heal(Path{Clients, "node"})
	if got := string(must(io.ReadAll(callee))); got != "late" {
		t.Errorf("after the cut the node got %q", got)
	}
}

func TestAResetEndsOpenConnections(t *testing.T) {
	var n Network
	caller, _ := connect(t, &n)
	n.Cut(Reset, Path{"node", Clients})
	if _, err := caller.Read(make([]byte, 1)); err == nil {
		t.Error("the connection lives")
	}
}

func TestAStrandedConnectionEndsForItsSenderAndIsDeliveredAfterTheNext(t *testing.T) {
	var n Network
	old, oldCallee := connect(t, &n)
	must(old.Write([]byte("x")))
	must(io.ReadFull(oldCallee, make([]byte, 1)))
	var f *flow
	for key := range n.flows.Range {
		if key.(*flow).path.From == Clients {
			f = key.(*flow)
		}
	}
	stranded := make(chan func())
	go func() { stranded <- n.Strand(f.path, time.Second) }()
	for f.stranded.Load() == nil {
		runtime.Gosched()
	}
	must(old.Write([]byte("late")))
	deliver := <-stranded
	if _, err := old.Read(make([]byte, 1)); err == nil {
		t.Error("the sender's connection lives")
	}
	next, nextCallee := connect(t, &n)
	must(next.Write([]byte("x")))
	must(io.ReadFull(nextCallee, make([]byte, 1)))
	deliver()
	if got := string(must(io.ReadAll(oldCallee))); got != "late" {
		t.Errorf("in the end the node got %q", got)
	}
}

func TestTheDiallerIsFoundAmongProcesses(t *testing.T) {
	_, callee := connect(t, new(Network))
	if pid, err := DialledBy(callee, []int{os.Getppid(), os.Getpid()}); pid != os.Getpid() {
		t.Errorf("got process %d (%v), want this one", pid, err)
	}
}

func TestEachOfACrowdOfConnectionsIsTracedToItsProcess(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var crowd sync.WaitGroup
	defer crowd.Wait()
	for range 100 {
		caller, callee := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
		crowd.Go(func() {
			defer caller.Close()
			defer callee.Close()
			if pid, err := DialledBy(callee, []int{os.Getppid(), os.Getpid()}); pid != os.Getpid() {
				t.Errorf("got process %d (%v), want this one", pid, err)
			}
		})
	}
}

// A proxy that decrypts would show its certificate, which a node that calls its own address takes for an answer.
func TestAResetEndsANewConnectionBeforeTheProxyDoesAnythingForIt(t *testing.T) {
	var n Network
	n.Cut(Reset, Path{Clients, "node"})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	defer must(net.Dial("tcp", listener.Addr().String())).Close()
	n.serve(t.Context(), must(listener.Accept()), Proxy{Party: "node", Caller: func(net.Conn) string { return Clients }, Target: func() string {
		t.Error("the proxy goes on")
		return ""
	}})
}
