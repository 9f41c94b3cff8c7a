package door

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"driftlog/internal/door/protocol"
	"driftlog/internal/pause"
)

const testPatience = 30 * time.Second

// A fakeNode answers each line of a client with its own id, the broker's number, and the door's name.
// It tells of "wait" on waiting, and answers that on resume. It never answers "nothing".
// At "reset" it resets the connection, and at "die" it first falls silent.
type fakeNode struct {
	id              string
	listener        net.Listener
	view            *atomic.Pointer[protocol.View]
	frozen          atomic.Bool
	lastAge         atomic.Int64
	waiting, resume chan struct{}
}

// fakeCluster has a lane for each node.
func fakeCluster(t *testing.T, size int) (nodes []*fakeNode) {
	view, shared := &protocol.View{Cluster: "test"}, new(atomic.Pointer[protocol.View])
	for i := range size {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		n := &fakeNode{id: fmt.Sprint("n", i), listener: listener, view: shared, waiting: make(chan struct{}), resume: make(chan struct{})}
		view.Nodes = append(view.Nodes, protocol.Node{ID: n.id, Address: n.address()})
		view.Lanes = append(view.Lanes, protocol.Lane{Crew: []protocol.Share{{Node: n.id, Weight: 1}}})
		nodes = append(nodes, n)
	}
	shared.Store(view)
	for _, n := range nodes {
		go func() {
			for conn, err := n.listener.Accept(); err == nil; conn, err = n.listener.Accept() {
				go n.serve(conn)
			}
		}()
	}
	return nodes
}

func (n *fakeNode) address() string { return n.listener.Addr().String() }

func (n *fakeNode) serve(conn net.Conn) {
	defer conn.Close()
	var prefix [protocol.PrefixBytes]byte
	io.ReadFull(conn, prefix[:])
	if string(prefix[:]) == protocol.WatchPrefix {
		pings := protocol.NewReader[protocol.Ping](conn, protocol.MaxPingBytes)
		for ping, err := pings.Read(); err == nil; ping, err = pings.Read() {
			report := protocol.Report{Ping: ping.Number, Node: n.id, Open: true}
			if ping.WantsView {
				report.View = n.view.Load()
			}
			if !n.frozen.Load() {
				protocol.Write(conn, report)
			}
		}
		return
	}
	header, err := protocol.ReadHeader(prefix, conn)
	n.lastAge.Store(int64(header.Age))
	for lines := bufio.NewScanner(conn); err == nil && lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "wait") {
			n.waiting <- struct{}{}
			<-n.resume
		}
		if lines.Text() == "reset" || lines.Text() == "die" {
			n.frozen.Store(lines.Text() == "die")
			conn.(*net.TCPConn).SetLinger(0)
			return
		}
		if !n.frozen.Load() && lines.Text() != "nothing" {
			fmt.Fprintf(conn, "%s %d %s:%d\n", n.id, header.Broker(), header.Host, header.Port)
		}
	}
}

type testDoor struct {
	*testing.T
	port int
	stop func()
}

// An opening reads a door's log for the line that says that it has its ports.
type opening struct{ atomic.Bool }

func (o *opening) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "the door is open") {
		o.Store(true)
	}
	return len(line), nil
}

// startDoor takes ports that neither Linux nor package localcluster hands out. Its HTTP port is the one before its own.
// A fault run may be holding them, so nothing is dialled until they are this door's.
func startDoor(t *testing.T, config Config) *testDoor {
	var open opening
	config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), &open), nil))
	for range 20 {
		d := &testDoor{T: t, port: 16_400 + rand.IntN(3_300)}
		config.Listen, config.HTTP = d.address(-1), d.address(-2)
		ctx, cancel := context.WithCancel(context.Background())
		var over atomic.Bool
		result := make(chan error, 1)
		go func() { result <- Run(ctx, config); over.Store(true) }()
		d.await("the door to start", func() bool { return over.Load() || open.Load() && d.get("/healthz") == "alive\n" })
		if over.Load() {
			cancel()
			t.Log(<-result)
			continue
		}
		d.stop = sync.OnceFunc(func() {
			if cancel(); <-result != nil {
				t.Error("the door stopped with an error")
			}
		})
		t.Cleanup(d.stop)
		return d
	}
	t.Fatal("no door could start")
	return nil
}

func (d *testDoor) address(broker int) string { return fmt.Sprint("127.0.0.1:", d.port+1+broker) }

func (d *testDoor) await(what string, condition func() bool) {
	d.Helper()
	for deadline := time.Now().Add(testPatience); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.Fatal("waited in vain for", what)
		}
	}
}

func (d *testDoor) get(path string) string {
	response, err := (&http.Client{Timeout: testPatience}).Get("http://" + d.address(-2) + path)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func (d *testDoor) awaitMetric(line string) {
	d.Helper()
	d.await(line, func() bool { return strings.Contains(d.get("/metrics"), "driftlog_door_"+line+"\n") })
}

type testClient struct {
	net.Conn
	lines *bufio.Reader
}

func (d *testDoor) dial(broker int) testClient {
	d.Helper()
	conn, err := net.Dial("tcp", d.address(broker))
	if err != nil {
		d.Fatal(err)
	}
	d.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(testPatience))
	return testClient{conn, bufio.NewReader(conn)}
}

func (c testClient) ask(line string) (string, error) {
	if _, err := fmt.Fprintln(c, line); err != nil {
		return "", err
	}
	return c.answer()
}

func (c testClient) answer() (string, error) {
	line, err := c.lines.ReadString('\n')
	return strings.TrimSpace(line), err
}

func (d *testDoor) expect(c testClient, prefix string) {
	d.Helper()
	if got, err := c.ask("hello"); err != nil || !strings.HasPrefix(got, prefix) {
		d.Fatalf("got %q and %v, want %q", got, err, prefix)
	}
}

func TestOneSeedLeadsEachBrokerToItsLanesCrew(t *testing.T) {
	nodes := fakeCluster(t, 3)
	d := startDoor(t, Config{Nodes: []string{strings.Replace(nodes[0].address(), "127.0.0.1", "localhost", 1)}, Advertise: "kafka.example:9092"})
	d.awaitMetric("nodes_answering 3")
	for _, broker := range []int{0, 1, 2, 3, 253} {
		d.expect(d.dial(broker), fmt.Sprintf("n%d %d kafka.example:9092", broker%3, broker))
	}
	if got, _ := d.dial(-1).ask("hello"); !strings.HasSuffix(got, " -1 kafka.example:9092") {
		t.Errorf("the seed answered %q", got)
	}
}

// The first node answers its watch, and none of these clients.
func TestACrowdThatQueuesAtItsNodeSpillsToAnotherCrew(t *testing.T) {
	nodes := fakeCluster(t, 2)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	d.awaitMetric("nodes_answering 2")
	for range 50 {
		d.expect(d.dial(0), "n0")
	}
	d.await("a client to be led to the other node", func() bool {
		for range 4 {
			fmt.Fprintln(d.dial(0), "nothing")
		}
		c := d.dial(0)
		defer c.Close()
		got, _ := c.ask("hello")
		return strings.HasPrefix(got, "n1 0")
	})
}

func TestAFrozenNodesClientsAreResetAndLedElsewhere(t *testing.T) {
	nodes := fakeCluster(t, 2)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	d.awaitMetric("nodes_answering 2")
	victim, bystander := d.dial(0), d.dial(1)
	d.expect(victim, "n0")
	nodes[0].frozen.Store(true)
	if _, err := victim.ask("hello"); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the frozen node's client got %v", err)
	}
	d.expect(d.dial(0), "n1 0")
	d.expect(bystander, "n1 1")
	d.awaitMetric(`resets_total{reason="silent"} 1`)
}

func TestAClientIsHeldUntilANodeAnswersAndItsAgeIsStated(t *testing.T) {
	nodes := fakeCluster(t, 1)
	nodes[0].frozen.Store(true)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	early := d.dial(0)
	d.awaitMetric("connections 1")
	if got := d.get("/readyz"); got != "no node answers\n" {
		t.Errorf("/readyz says %q", got)
	}
	const held = 300 * time.Millisecond
	time.Sleep(held)
	nodes[0].frozen.Store(false)
	d.expect(early, "n0 0 :"+fmt.Sprint(d.port))
	if age := time.Duration(nodes[0].lastAge.Load()); age < held {
		t.Errorf("its age was given as %v", age)
	}
	d.await("readiness", func() bool { return d.get("/readyz") == "ready\n" })
}

func TestAHeldClientThatHasHungUpIsNotPassedOn(t *testing.T) {
	nodes := fakeCluster(t, 1)
	nodes[0].frozen.Store(true)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	gone := d.dial(0)
	fmt.Fprintln(gone, "hello")
	gone.Conn.(*net.TCPConn).CloseWrite() // so that an answer would show
	d.awaitMetric("connections 1")
	time.Sleep(pause.Long)
	nodes[0].frozen.Store(false)
	if got, err := gone.answer(); err == nil {
		t.Errorf("a node got its request, and said %q", got)
	}
	d.expect(d.dial(0), "n0")
}

func TestAConnectionThatIsMetAfterAStallMayBeAsOld(t *testing.T) {
	var clock stallClock
	for _, step := range [][2]time.Duration{{25, 25}, {50, 50}, {5000, 50}, {5100, 50}, {9000, 50}, {9200, 50}, {9400, 50}, {9600, 9600}, {20000, 9600}} {
		if got := clock.look(step[0] * time.Millisecond); got != step[1]*time.Millisecond {
			t.Errorf("at %d ms it can be from %v", step[0], got)
		}
	}
}

func TestAFailedDialGoesOnToAnotherNodeUnseen(t *testing.T) {
	nodes := fakeCluster(t, 2)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	d.awaitMetric("nodes_answering 2")
	nodes[0].listener.Close() // its watch stays
	d.expect(d.dial(0), "n1 0")
}

func TestAClientIsNotLedBackToANodeThatIsDying(t *testing.T) {
	nodes := fakeCluster(t, 2)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	d.awaitMetric("nodes_answering 2")
	first := d.dial(0)
	dying, _ := first.ask("hello")
	if _, err := first.ask("die"); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the dying node's client got %v", err)
	}
	if got, err := d.dial(0).ask("hello"); err != nil || got == dying {
		t.Errorf("its next connection got %q and %v", got, err)
	}
}

func TestANodeThatResetsOneClientGetsOthers(t *testing.T) {
	nodes := fakeCluster(t, 1)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	for range 3 {
		if _, err := d.dial(0).ask("reset"); !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("got %v", err)
		}
		d.expect(d.dial(0), "n0 0")
	}
}

func TestAtTheLimitTheLongestIdleMakesRoomAndOtherwiseClientsAreRefused(t *testing.T) {
	t.Parallel()
	nodes := fakeCluster(t, 1)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}, MaxConnections: 3})
	waiting, oldest, newer := d.dial(0), d.dial(0), d.dial(0)
	fmt.Fprintln(waiting, "wait")
	<-nodes[0].waiting
	d.expect(oldest, "n0")
	d.expect(newer, "n0")
	time.Sleep(minIdle)

	for _, victim := range []testClient{oldest, newer} {
		arrival := d.dial(0)
		d.expect(arrival, "n0")
		if _, err := victim.answer(); err != io.EOF {
			t.Fatalf("the idle connection got %v", err)
		}
		fmt.Fprintln(arrival, "wait")
		<-nodes[0].waiting
	}
	conn, err := net.Dial("tcp", d.address(0))
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("one too many got %v", err)
	}
	d.awaitMetric(`refused_total{reason="full"} 1`)
	for range 3 {
		nodes[0].resume <- struct{}{}
	}
	if got, err := waiting.answer(); err != nil {
		t.Errorf("the waiting client got %q and %v", got, err)
	}
}

func TestAStoppingDoorLetsAnAnswerArriveAndFreesItsPortsFirst(t *testing.T) {
	nodes := fakeCluster(t, 1)
	d := startDoor(t, Config{Nodes: []string{nodes[0].address()}})
	answered, forgotten := d.dial(0), d.dial(0)
	fmt.Fprintln(answered, "wait")
	<-nodes[0].waiting
	fmt.Fprintln(forgotten, "nothing")
	d.awaitMetric("client_bytes_total 13")
	go d.stop()
	d.await("the stop", func() bool { return d.get("/readyz") == "stopping\n" })
	if conn, err := net.Dial("tcp", d.address(0)); err == nil {
		conn.Close()
		t.Error("it still listens")
	}
	nodes[0].resume <- struct{}{}
	if got, err := io.ReadAll(answered); !strings.HasPrefix(string(got), "n0") || err != nil {
		t.Errorf("the answered client got %q and %v", got, err)
	}
	if _, err := forgotten.answer(); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the other got %v", err)
	}
}

func TestWrongFlagsAreExplained(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	listen, nodes := fmt.Sprint("127.0.0.1:", taken.Addr().(*net.TCPAddr).Port-protocol.Brokers), []string{taken.Addr().String()}
	for want, config := range map[string]Config{
		"--nodes is needed":      {Listen: listen},
		`--nodes "n" must be`:    {Listen: listen, Nodes: []string{"n"}},
		"from 1 to 65280":        {Listen: "127.0.0.1:65281", Nodes: nodes},
		"names no host":          {Listen: listen, Nodes: nodes, Advertise: "0.0.0.0:9092"},
		"raise ulimit -n":        {Listen: listen, Nodes: nodes, MaxConnections: 1<<30 - 1},
		"a door needs all ports": {Listen: listen, Nodes: nodes},
	} {
		if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A door that waited out one frozen node after another would not get past them within testPatience.
func TestABalancerThatListsFrozenNodesStillLeadsToALivingOne(t *testing.T) {
	nodes := fakeCluster(t, 1)
	balancer, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer balancer.Close()
	go func() {
		for count := time.Duration(0); ; count++ {
			conn, err := balancer.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			if count > testPatience/stalePatience {
				go nodes[0].serve(conn)
			}
		}
	}()
	d := startDoor(t, Config{Nodes: []string{balancer.Addr().String()}})
	d.awaitMetric("nodes_answering 1")
	d.expect(d.dial(0), "n0 0")
}
