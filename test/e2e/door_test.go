package e2e

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/auth/localca"
	"driftlog/internal/tools/localcluster"
)

// A flow is a producer and a group member that run while something fails.
type flow struct {
	*topic
	ctx   context.Context
	seeds []string
	stop  func()
	joins atomic.Int32
	// read has the events that the member has been given, by partition and offset.
	read sync.Map
}

func startFlow(ctx context.Context, t *testing.T, seeds []string, options ...kgo.Opt) *flow {
	f := &flow{topic: createTopic(ctx, t, seeds, "payments", 8), ctx: ctx, seeds: seeds}
	// With its defaults franz-go would also leave a frozen node by itself, after ten seconds.
	options = append(options, kgo.RequestTimeoutOverhead(patience))
	writer := f.producer(seeds, options...)
	member := connect(t, seeds, append(options, kgo.ConsumerGroup("ledger"), kgo.ConsumeTopics(f.name),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) { f.joins.Add(1) }))...)
	running, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for ; running.Err() == nil; time.Sleep(2 * time.Millisecond) {
			writer.send(ctx)
		}
		writer.Flush(ctx)
	})
	wg.Go(func() {
		for running.Err() == nil {
			member.PollFetches(running).EachRecord(func(r *kgo.Record) { f.read.Store([2]int64{int64(r.Partition), r.Offset}, true) })
		}
	})
	f.stop = func() { cancel(); wg.Wait() }
	t.Cleanup(f.stop)
	f.goesOn()
	return f
}

// goesOn waits until each partition has acknowledged an event that was sent from now on, and the member has all so far.
func (f *flow) goesOn() {
	f.t.Helper()
	since := time.Now()
	var acked []*kgo.Record
	eventually(f.ctx, f.t, func() error {
		fresh := map[int32]bool{}
		acked = f.acknowledged()
		for _, event := range acked {
			if event.Timestamp.After(since) {
				fresh[event.Partition] = true
			}
		}
		if len(fresh) < int(f.partitions) {
			return fmt.Errorf("only partitions %v take appends", fresh)
		}
		return nil
	})
	eventually(f.ctx, f.t, func() error {
		for _, event := range acked {
			if _, ok := f.read.Load([2]int64{int64(event.Partition), event.Offset}); !ok {
				return fmt.Errorf("the group has not read %s", describe(event))
			}
		}
		return nil
	})
}

func (f *flow) finish() {
	f.t.Helper()
	f.stop()
	if held := f.audit(f.ctx, f.seeds); held != len(f.acknowledged()) {
		f.t.Errorf("the topic holds %d events, and %d were acknowledged", held, len(f.acknowledged()))
	}
}

func (f *flow) wantNoRebalance() {
	f.t.Helper()
	if joins := f.joins.Load(); joins != 1 {
		f.t.Errorf("the member was given its partitions %d times", joins)
	}
}

func awaitDoorsNodes(ctx context.Context, t *testing.T, door *localcluster.Door, count int) {
	t.Helper()
	eventually(ctx, t, func() error {
		if page, _ := get(ctx, "http://"+door.HTTPAddr+"/metrics"); !strings.Contains(page, fmt.Sprintf("\ndriftlog_door_nodes_open %d\n", count)) {
			return fmt.Errorf("the door does not have %d open nodes:\n%s", count, door.LogTail())
		}
		return nil
	})
}

func TestADoorsClientsOutliveEachNodeHoweverItEnds(t *testing.T) {
	for name, fail := range map[string]func(*localcluster.Node){
		"killed":  (*localcluster.Node).Kill,
		"frozen":  (*localcluster.Node).Pause,
		"stopped": func(n *localcluster.Node) { n.Terminate() },
	} {
		t.Run(name, func(t *testing.T) {
			ctx := begin(t)
			cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, Door: true, InMemory: true})
			f := startFlow(ctx, t, cluster.Seeds())
			for _, node := range cluster.Nodes() { // so in the end the door has none of its seeds
				_, err := cluster.AddNodes(ctx, 1)
				must(t, err)
				awaitDoorsNodes(ctx, t, cluster.Doors()[0], 3)
				fail(node)
				f.goesOn()
				node.Kill()
			}
			f.finish()
			f.wantNoRebalance()
		})
	}
}

func TestClientsOutliveTheirDoorsStopAndDeath(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, Door: true, InMemory: true})
	f, door := startFlow(ctx, t, cluster.Seeds()), cluster.Doors()[0]
	must(t, door.Terminate())
	must(t, door.Start())
	f.goesOn()
	must(t, door.Restart(ctx))
	f.goesOn()
	f.finish()
}

func TestADoorWhoseLanesShareBrokersServesEveryPartitionThroughAFailure(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 8, Door: true, InMemory: true, Node: localcluster.Options{Flags: []string{"--lane-load=0"}}})
	door := cluster.Doors()[0]
	door.Flags = []string{"--lanes-per-broker=2"}
	must(t, door.Restart(ctx))
	awaitDoorsNodes(ctx, t, door, 8)
	f := startFlow(ctx, t, cluster.Seeds())
	admin := kadm.NewClient(connect(t, cluster.Seeds()))
	eventually(ctx, t, func() error {
		told, err := admin.Metadata(ctx, f.name)
		leaders := map[int32]bool{}
		told.Topics.EachPartition(func(p kadm.PartitionDetail) { leaders[p.Leader] = true })
		if err == nil && (len(told.Brokers) != 8 || len(leaders) > 4) {
			return fmt.Errorf("of %d brokers, %v lead partitions", len(told.Brokers), leaders)
		}
		return err
	})
	cluster.Nodes()[0].Kill()
	f.goesOn()
	f.finish()
}

// The clients' dialler plays a balancer, which takes turns between the doors that will have a connection.
func TestTwoDoorsBehindOneNameEachServeWithoutTheOther(t *testing.T) {
	ctx := begin(t)
	cluster := startCluster(ctx, t, localcluster.Config{Nodes: 2, Door: true, InMemory: true})
	second, err := cluster.NewDoor(0)
	must(t, err)
	first := cluster.Doors()[0]
	second.Flags = []string{"--advertise", first.KafkaAddr}
	must(t, second.Restart(ctx))
	port := func(address string) int {
		resolved, _ := net.ResolveTCPAddr("tcp", address)
		return resolved.Port
	}
	var turn atomic.Int32
	f := startFlow(ctx, t, cluster.Seeds(), kgo.Dialer(func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		for try, i := 0, int(turn.Add(1)); try < 2 && conn == nil; try++ {
			at := port(cluster.Doors()[(i+try)%2].KafkaAddr) + port(address) - port(first.KafkaAddr)
			conn, err = new(net.Dialer).DialContext(ctx, network, fmt.Sprint("127.0.0.1:", at))
		}
		return conn, err
	}))
	for _, door := range cluster.Doors() {
		must(t, door.Terminate())
		f.goesOn()
		must(t, door.Restart(ctx))
	}
	f.finish()
	f.wantNoRebalance()
}

func TestTLSPassesThroughADoorWhoseNameIsAllThatClientsSee(t *testing.T) {
	ctx := begin(t)
	ca, err := localca.New(t.TempDir())
	must(t, err)
	issued, err := ca.Issue("node")
	must(t, err)
	cluster := startCluster(ctx, t, localcluster.Config{
		Nodes: 2, Door: true, InMemory: true, Node: localcluster.Options{Flags: []string{"--tls-cert", issued.File, "--tls-key", issued.File}},
	})
	door := cluster.Doors()[0]
	name := strings.Replace(door.KafkaAddr, "127.0.0.1", "localhost", 1)
	door.Flags = []string{"--advertise", name}
	must(t, door.Restart(ctx))

	secure := kgo.DialTLSConfig(ca.ClientConfig())
	client := connect(t, []string{name}, secure, kgo.ConsumeTopics("payments"))
	_, err = kadm.NewClient(client).CreateTopic(ctx, 4, 1, nil, "payments")
	must(t, err)
	must(t, client.ProduceSync(ctx, &kgo.Record{Topic: "payments", Value: []byte("hello")}).FirstErr())
	if events := receive(ctx, t, client); string(events[0].Value) != "hello" {
		t.Errorf("read %q", events[0].Value)
	}
	brokers, err := kadm.NewClient(client).ListBrokers(ctx)
	must(t, err)
	for _, broker := range brokers {
		if broker.Host != "localhost" {
			t.Errorf("a client was told of %s:%d", broker.Host, broker.Port)
		}
	}
}

func TestAClusterThatHasNothingYetListsThatThroughADoor(t *testing.T) {
	ctx := begin(t)
	client := admin(t, startCluster(ctx, t, localcluster.Config{Nodes: 2, Door: true, InMemory: true}).Seeds())
	if groups, err := client.ListGroups(ctx); err != nil || len(groups) > 0 {
		t.Errorf("the groups are %v: %v", groups, err)
	}
	if transactions, err := client.ListTransactions(ctx, nil, nil); err != nil || len(transactions) > 0 {
		t.Errorf("the transactions are %v: %v", transactions, err)
	}
}
