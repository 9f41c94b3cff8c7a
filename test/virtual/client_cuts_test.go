//go:build synctests

package virtual_test

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

const spread = 24

// keepAppending has a new client append to the first partitions ten times a second, until the test ends.
func keepAppending(t *testing.T, c *virtual.Cluster, partitions int32, options ...kgo.Opt) virtual.Client {
	producer := c.Client(append(options, kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))...)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			for p := range partitions {
				producer.TryProduce(t.Context(), &kgo.Record{Topic: orders, Partition: p}, nil)
			}
		}
	}()
	return producer
}

// offered asks one node whether it names another as a leader, and lists it as a broker, to a new client.
func offered(t *testing.T, c *virtual.Cluster, by, n *virtual.Node) (leads, listed bool) {
	t.Helper()
	client := c.Client(kgo.SeedBrokers(by.Address))
	defer client.Close()
	reply, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new(orders)}}}).RequestWith(t.Context(), client.SeedBrokers()[0])
	if err != nil {
		t.Fatal(err)
	}
	isIt := func(b kmsg.MetadataResponseBroker) bool {
		return net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port))) == n.Address
	}
	if i := slices.IndexFunc(reply.Brokers, isIt); i >= 0 {
		leads = slices.ContainsFunc(reply.Topics[0].Partitions, func(p kmsg.MetadataResponseTopicPartition) bool { return p.Leader == reply.Brokers[i].NodeID })
	}
	if reply, err = (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{}}).RequestWith(t.Context(), client.SeedBrokers()[0]); err != nil {
		t.Fatal(err)
	}
	return leads, slices.ContainsFunc(reply.Brokers, isIt)
}

func busyCluster(t *testing.T, c *virtual.Cluster, shape virtual.Option) (owner, other *virtual.Node) {
	nodes := c.Start(3, shape)
	c.CreateTopic(orders, spread)
	for range 3 {
		keepAppending(t, c, spread)
	}
	time.Sleep(10 * time.Second)
	owner = c.Owner(orders, 0)
	return owner, nodes[(slices.Index(nodes, owner)+1)%len(nodes)]
}

// librdkafka and franz-go look for another coordinator once theirs is not listed.
func TestANodeThatOnlyClientsCannotReachIsOfferedToNobodyFromTwoSecondsOnUntilTheyCan(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				victim, other := busyCluster(t, c, shape)
				if leads, listed := offered(t, c, other, victim); !leads || !listed {
					t.Fatal("it is not offered in the first place")
				}
				heal, began := victim.CutFromClients(), time.Now()
				for time.Sleep(1750 * time.Millisecond); time.Since(began) < 90*time.Second; time.Sleep(time.Second) {
					if leads, listed := offered(t, c, other, victim); leads || listed {
						t.Fatalf("after %v it leads: %v, and is listed: %v", time.Since(began), leads, listed)
					}
				}
				heal()
				c.Await("it is offered again", func() bool {
					leads, listed := offered(t, c, other, victim)
					return leads && listed
				})
			})
		})
	}
}

func TestNoNodeLeavesTheMapsWhenAllClientsMachinesVanish(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		busyCluster(t, c, shapes["three-lanes"])
		for _, n := range c.Nodes() {
			defer n.CutFromClients()()
		}
		for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
			for _, n := range c.Nodes() {
				if n.Metric("driftlog_unvisited") > 0 {
					t.Fatalf("%v has left after %v", n, time.Since(began))
				}
			}
		}
	})
}

func TestNoNodeLeavesTheMapsWhenItsOnlyClientsLoseTheirNetworkForAMoment(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, spread)
		keepAppending(t, c, 1)
		site := []netip.Addr{keepAppending(t, c, spread).Host.IP, keepAppending(t, c, spread).Host.IP}
		for _, lasts := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond} {
			time.Sleep(5 * time.Second)
			time.AfterFunc(lasts, c.Network.Cut(func(a, _ netip.Addr) bool { return slices.Contains(site, a) }))
			for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
				for _, n := range c.Nodes() {
					if n.Metric("driftlog_unvisited") > 0 {
						t.Fatalf("%v has left after %v of %v", n, time.Since(began), lasts)
					}
				}
			}
		}
	})
}

// leavesAtABlinkBehindANAT has one machine with two clients lose its network for 2.5 s. Another at the same address goes on, at one node.
func leavesAtABlinkBehindANAT(t *testing.T, c *virtual.Cluster, otherID string) bool {
	c.Start(3, shapes["three-lanes"])
	c.CreateTopic(orders, spread)
	keepAppending(t, c, 1, kgo.ClientID(otherID))
	c.BehindNAT = true
	blinking := []virtual.Client{keepAppending(t, c, spread, kgo.ClientID("tills")), keepAppending(t, c, spread, kgo.ClientID("stock"))}
	time.Sleep(10 * time.Second)
	for _, client := range blinking {
		time.AfterFunc(2500*time.Millisecond, client.Host.Unplug())
	}
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if slices.ContainsFunc(c.Nodes(), func(n *virtual.Node) bool { return n.Metric("driftlog_unvisited") > 0 }) {
			return true
		}
	}
	return false
}

func TestNoNodeLeavesTheMapsWhenOneMachineBehindANATLosesItsNetworkForAMoment(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		if leavesAtABlinkBehindANAT(t, c, "audit") {
			t.Error("a node has left")
		}
	})
}

func TestNoNodeLeavesTheMapsWhenAClientWithANamesakeBehindItsNATLosesItsNetworkForAMoment(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		if leavesAtABlinkBehindANAT(t, c, "tills") {
			t.Error("a node has left")
		}
	})
}
