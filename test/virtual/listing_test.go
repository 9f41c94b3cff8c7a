//go:build synctests

package virtual_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

const listedNames = 16

// startListed has so many groups, and as many transactional ids.
func startListed(t *testing.T, c *virtual.Cluster, options ...virtual.Option) {
	c.Start(3, options...)
	c.CreateTopic(orders, 1)
	for i := range listedNames {
		name := fmt.Sprint("name-", i)
		client := c.Client(kgo.TransactionalID(name))
		if _, _, err := client.ProducerID(t.Context()); err != nil {
			t.Fatal(err)
		}
		if err := client.Admin().CommitAllOffsets(t.Context(), name, kadm.Offsets{orders: {0: {Topic: orders, LeaderEpoch: -1}}}); err != nil {
			t.Fatal(err)
		}
	}
}

// wholeListings begins a listing of each kind. Either may fail, but neither may be short.
func wholeListings(t *testing.T, admin *kadm.Client) (succeeded bool) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	groups, groupsErr := admin.ListGroups(ctx)
	ids, idsErr := admin.ListTransactions(ctx, nil, nil)
	if groupsErr == nil && len(groups) != listedNames || idsErr == nil && len(ids) != listedNames {
		t.Errorf("of %d each, it lists %d groups (%v) and %d transactional ids (%v)", listedNames, len(groups), groupsErr, len(ids), idsErr)
	}
	return groupsErr == nil && idsErr == nil
}

func TestAListingThatBeginsDuringAFaultIsWholeOrFails(t *testing.T) {
	for name, fault := range map[string]func(*virtual.Cluster, *virtual.Node) (heal func()){
		"kill":   func(_ *virtual.Cluster, n *virtual.Node) func() { n.Kill(); return func() { n.Restart() } },
		"freeze": func(_ *virtual.Cluster, n *virtual.Node) func() { return n.Freeze() },
		"outage": func(c *virtual.Cluster, _ *virtual.Node) func() { return c.Store.Fault(virtual.Outage) },
		"restart of all": func(c *virtual.Cluster, _ *virtual.Node) func() {
			nodes := c.Nodes()
			c.KillAll()
			return func() {
				for _, n := range nodes {
					n.Restart()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				startListed(t, c)
				admin := c.Client().Admin()
				for i, n := range c.Nodes() {
					lasting := []time.Duration{0, 2 * time.Second, 15 * time.Second}[i]
					c.Await("a listing", func() bool { return wholeListings(t, admin) })
					var listers sync.WaitGroup
					time.AfterFunc(lasting, fault(c, n))
					for range (lasting + 3*time.Second) / (250 * time.Millisecond) {
						listers.Go(func() { wholeListings(t, admin) })
						time.Sleep(250 * time.Millisecond)
					}
					listers.Wait()
				}
				c.Await("a listing", func() bool { return wholeListings(t, admin) })
			})
		})
	}
}

// listAt repeats a request at one node, as clients do, until that is not refused.
func listAt(t *testing.T, c *virtual.Cluster, broker *kgo.Broker, into map[string]bool) {
	c.Await("a node's list", func() bool {
		resp, err := kmsg.NewPtrListGroupsRequest().RequestWith(t.Context(), broker)
		if err != nil || resp.ErrorCode != 0 {
			return false
		}
		for _, g := range resp.Groups {
			into[g.Group] = true
		}
		return true
	})
}

// ownerAndOthers is for a cluster of one lane. It returns connections to the nodes that do not own that.
func ownerAndOthers(t *testing.T, c *virtual.Cluster) (owner *virtual.Node, others []*kgo.Broker) {
	owner = c.Owner(orders, 0)
	for _, n := range c.Nodes() {
		if n != owner {
			others = append(others, c.Client(kgo.SeedBrokers(n.Address)).SeedBrokers()[0])
		}
	}
	return owner, others
}

// The new coordinator may be a broker that the client does not know, or has had its answer from.
func TestAListingThatIsRepeatedHasTheGroupsThatHaveMovedSinceItWasRefused(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startListed(t, c, shapes["one-lane"])
		owner, others := ownerAndOthers(t, c)
		heal := c.Store.Fault(virtual.Outage)
		owner.Kill()
		time.Sleep(100 * time.Millisecond)
		for _, broker := range others {
			if resp, err := kmsg.NewPtrListGroupsRequest().RequestWith(t.Context(), broker); err != nil || resp.ErrorCode != kerr.CoordinatorLoadInProgress.Code {
				t.Fatalf("with no owner, it got %+v, %v", resp, err)
			}
		}
		heal()
		for _, broker := range others {
			listed := map[string]bool{}
			if listAt(t, c, broker, listed); len(listed) != listedNames {
				t.Errorf("it lists %d groups of %d", len(listed), listedNames)
			}
		}
	})
}

// listAround asks the other nodes, and then whichever node is at the owner's address after a fault.
func listAround(t *testing.T, c *virtual.Cluster, fault func(owner *virtual.Node)) int {
	startListed(t, c, shapes["one-lane"])
	owner, others := ownerAndOthers(t, c)
	listed := map[string]bool{}
	for _, broker := range others {
		listAt(t, c, broker, listed)
	}
	fault(owner)
	listAt(t, c, c.Client(kgo.SeedBrokers(owner.Address)).SeedBrokers()[0], listed)
	return len(listed)
}

func TestAListingIsWholeThoughItsCoordinatorIsKilledAndRestartedInTheMiddle(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		if listed := listAround(t, c, func(owner *virtual.Node) {
			owner.Kill()
			time.Sleep(2 * time.Second)
			owner.Restart()
			time.Sleep(5 * time.Second)
		}); listed != listedNames {
			t.Errorf("the three lists have %d groups of %d", listed, listedNames)
		}
	})
}

func TestAListingHasTheGroupsThatMoveBetweenTwoNodesAnswers(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		if listed := listAround(t, c, func(owner *virtual.Node) {
			virtual.For(5*time.Second, owner.Freeze())
			time.Sleep(2 * time.Second)
		}); listed < listedNames {
			t.Errorf("the three lists have %d groups of %d", listed, listedNames)
		}
	})
}

func TestAListingIsWholeThoughItsCoordinatorIsStoppedAndStartedInTheMiddle(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		if listed := listAround(t, c, func(owner *virtual.Node) {
			owner.Stop()
			time.Sleep(2 * time.Second)
			owner.Restart()
			time.Sleep(5 * time.Second)
		}); listed != listedNames {
			t.Errorf("the three lists have %d groups of %d", listed, listedNames)
		}
	})
}

func TestAnOldFranzGoIsToldOfNoGroupTwiceAfterARestart(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startListed(t, c, shapes["one-lane"])
		owner := c.Owner(orders, 0)
		owner.Stop()
		time.Sleep(2 * time.Second)
		owner.Restart()
		time.Sleep(5 * time.Second)
		total := 0
		for _, n := range c.Nodes() {
			listed := map[string]bool{}
			listAt(t, c, c.Client(kgo.SeedBrokers(n.Address), asOldFranzGo).SeedBrokers()[0], listed)
			total += len(listed)
		}
		if total != listedNames {
			t.Errorf("the three lists have %d entries for %d groups", total, listedNames)
		}
	})
}

// listWithoutNewcomer asks the brokers of a Metadata that is 90 s old, as Sarama, kafka-python and librdkafka may.
func listWithoutNewcomer(t *testing.T, c *virtual.Cluster, software kgo.Opt) (listed map[string]bool, newcomer *virtual.Node) {
	startListed(t, c)
	c.Nodes()[0].Stop()
	former := c.Nodes()
	newcomer = c.Start(1)[0]
	time.Sleep(90 * time.Second) // after two minutes, idle lanes merge
	listed = map[string]bool{}
	for _, n := range former {
		listAt(t, c, c.Client(kgo.SeedBrokers(n.Address), software).SeedBrokers()[0], listed)
	}
	return listed, newcomer
}

func TestLibrdkafkasListingHasTheGroupsOfANodeThatItHasNotHeardOf(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		if listed, _ := listWithoutNewcomer(t, c, asLibrdkafka); len(listed) != listedNames {
			t.Errorf("the two lists have %d groups of %d", len(listed), listedNames)
		}
		if entries := entriesFor(t, c, asLibrdkafka, kgo.MaxVersions(kversion.V0_10_0())); entries != listedNames {
			t.Errorf("its deprecated call, which keeps repeated names, has %d entries for %d groups", entries, listedNames)
		}
		time.Sleep(15 * time.Minute)
		if entries := entriesFor(t, c, asLibrdkafka); entries != listedNames {
			t.Errorf("with no new node, the lists have %d entries for %d groups", entries, listedNames)
		}
	})
}

func TestAListingHasTheGroupsOfANodeThatItsClientHasNotHeardOf(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "moved-while-listed")
		listed, newcomer := listWithoutNewcomer(t, c, asOlderLibrdkafka)
		if len(listed) < listedNames {
			known.Shows(t, "moved-while-listed", "the two lists have %d groups of %d", len(listed), listedNames)
		}
		if listAt(t, c, c.Client(kgo.SeedBrokers(newcomer.Address)).SeedBrokers()[0], listed); len(listed) != listedNames {
			t.Errorf("with the new node's list there are %d groups of %d", len(listed), listedNames)
		}
	})
}

func TestAClusterThatHasJustGrownListsEachGroupOnceToAClientThatKeepsRepeatedNames(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startListed(t, c)
		time.Sleep(time.Minute)
		for _, software := range []kgo.Opt{asOlderLibrdkafka, asOldFranzGo, kgo.SoftwareNameAndVersion("kafka-python", "3.0.13")} {
			if entries := entriesFor(t, c, software); entries != listedNames {
				t.Errorf("the lists have %d entries for %d groups", entries, listedNames)
			}
		}
	})
}

// entriesFor adds up the lengths of all nodes' lists. None may refuse.
func entriesFor(t *testing.T, c *virtual.Cluster, options ...kgo.Opt) (entries int) {
	for _, n := range c.Nodes() {
		resp, err := kmsg.NewPtrListGroupsRequest().RequestWith(t.Context(), c.Client(append(options, kgo.SeedBrokers(n.Address))...).SeedBrokers()[0])
		if err != nil || resp.ErrorCode != 0 {
			t.Fatalf("it got %+v, %v", resp, err)
		}
		entries += len(resp.Groups)
	}
	return entries
}

var (
	asLibrdkafka = kgo.SoftwareNameAndVersion("librdkafka", "2.16.1")
	// These two keep the names that several nodes list.
	asOlderLibrdkafka = kgo.SoftwareNameAndVersion("librdkafka", "2.14.1")
	asOldFranzGo      = kgo.SoftwareNameAndVersion("kgo", "v1.18.1")
)

// askThroughMoves asks three nodes again and again while lanes move to the newest. Each is asked a little after the last.
// ask returns names, or false for an error. If no node gives one, the names must come to want.
func askThroughMoves(t *testing.T, c *virtual.Cluster, want int, apart time.Duration, ask func(*kgo.Broker) ([]string, bool)) {
	c.Nodes()[0].Stop()
	time.Sleep(10 * time.Second)
	newcomer := c.Start(1)[0]
	nodes := append([]*virtual.Node{newcomer}, slices.DeleteFunc(c.Nodes(), func(n *virtual.Node) bool { return n == newcomer })...)
	var rounds sync.WaitGroup
	var whole atomic.Int32
	for range 300 {
		rounds.Go(func() {
			names, answered := make([][]string, len(nodes)), make([]bool, len(nodes))
			var askers sync.WaitGroup
			for i, n := range nodes {
				askers.Go(func() {
					client := c.Client(kgo.SeedBrokers(n.Address), asOlderLibrdkafka)
					defer client.Close()
					names[i], answered[i] = ask(client.SeedBrokers()[0])
				})
				time.Sleep(apart)
			}
			if askers.Wait(); slices.Contains(answered, false) {
				return
			}
			whole.Add(1)
			if got := slices.Compact(slices.Sorted(slices.Values(slices.Concat(names...)))); len(got) != want {
				t.Errorf("the answers have %d names of %d", len(got), want)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
	if rounds.Wait(); whole.Load() < 100 {
		t.Errorf("only %d rounds had no error", whole.Load())
	}
}

func TestAListingThatAsksAllNodesSideBySideIsWholeOrFailsWhileLanesMove(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startListed(t, c)
		askThroughMoves(t, c, listedNames, 100*time.Millisecond, func(broker *kgo.Broker) (names []string, ok bool) {
			resp, err := kmsg.NewPtrListGroupsRequest().RequestWith(t.Context(), broker)
			if err != nil {
				return nil, false
			}
			for _, g := range resp.Groups {
				names = append(names, g.Group)
			}
			return names, resp.ErrorCode == 0
		})
	})
}

func logDirAt(t *testing.T, broker *kgo.Broker) (partitions []string, ok bool) {
	resp, err := kmsg.NewPtrDescribeLogDirsRequest().RequestWith(t.Context(), broker)
	if err != nil {
		return nil, false
	}
	for _, topic := range resp.Dirs[0].Topics {
		for _, p := range topic.Partitions {
			partitions = append(partitions, fmt.Sprint(topic.Topic, p.Partition))
		}
	}
	return partitions, resp.Dirs[0].ErrorCode == 0
}

func TestLogDirsAreWholeOrFailWhileLanesMove(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3)
		c.CreateTopic(orders, 12)
		askThroughMoves(t, c, 12, time.Second, func(broker *kgo.Broker) ([]string, bool) { return logDirAt(t, broker) })
	})
}

// The others have answered before the stop, and a client repeats its request at the owner's address until some node is there.
func TestLogDirsOfANodeThatHasJustRestartedAreNotShort(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		owner := c.Owner(orders, 0)
		owner.Stop()
		time.Sleep(2 * time.Second)
		owner.Restart()
		time.Sleep(2 * time.Second)
		if partitions, ok := logDirAt(t, c.Client(kgo.SeedBrokers(owner.Address)).SeedBrokers()[0]); ok && len(partitions) == 0 {
			t.Error("it has no partition and no error")
		}
	})
}
