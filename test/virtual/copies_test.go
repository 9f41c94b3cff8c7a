//go:build synctests

package virtual_test

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/node"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// copyObjects is one pass of a tool that syncs buckets. Those in memory fail only for an object that has just gone.
func copyObjects(t *testing.T, from, to store.Bucket, prefixes ...string) {
	for _, prefix := range prefixes {
		objects, _ := from.List(t.Context(), prefix, "", math.MaxInt32)
		for _, object := range objects {
			if body, err := from.Get(t.Context(), object.Key, store.Range{}); err == nil {
				_ = to.Put(t.Context(), object.Key, [][]byte{body})
			}
		}
	}
}

func TestANodeOnACopyOfTheBucketHasNoDealingsWithTheLiveCluster(t *testing.T) {
	keepRefreshing := func(t *testing.T, live, copied store.Bucket) {
		for sleep.For(t.Context(), 20*time.Millisecond) {
			copyObjects(t, live, copied, format.HeartbeatsPrefix, format.ProbePrefix, format.KnockKey)
		}
	}
	for name, story := range map[string]struct {
		age  time.Duration
		sync func(t *testing.T, live, copied store.Bucket)
	}{
		"fresh":     {0, func(*testing.T, store.Bucket, store.Bucket) {}},
		"refreshed": {30 * time.Second, keepRefreshing},
		"heartbeats-copied-back": {30 * time.Second, func(t *testing.T, live, copied store.Bucket) {
			copyObjects(t, copied, live, format.HeartbeatsPrefix)
			keepRefreshing(t, live, copied)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				live := c.Start(3)
				c.CreateTopic(orders, 1)
				client := c.Client()
				appendOrder(t, client)
				time.Sleep(10 * time.Second) // for the lanes to spread
				copied, onTheCopy := c.Store.NewBucket("copy")
				copyObjects(t, c.Store.Objects, copied, "")
				time.Sleep(story.age)
				count := func(prefix string) int {
					objects, _ := c.Store.Objects.List(t.Context(), prefix, "", math.MaxInt32)
					return len(objects)
				}
				epochs := count(format.EpochsPrefix)

				drill := c.Start(1, onTheCopy)[0]
				time.Sleep(12 * time.Second) // for its heartbeat to claim the copy's lanes
				go story.sync(t, c.Store.Objects, copied)
				for range 40 {
					if time.Sleep(time.Second); drill.Metric("driftlog_members") != 1 {
						t.Fatal("the node on the copy has joined the live cluster")
					}
					for _, n := range append(live, drill) {
						if _, state := n.Get("/readyz"); !n.Ready() {
							t.Fatalf("%v says: %s", n, state)
						}
					}
				}
				if records, opened := count(format.UnsafePrefix), count(format.EpochsPrefix)-epochs; records+opened > 0 {
					t.Fatalf("the live bucket has %d records against it, and its lanes have changed hands %d times", records, opened)
				}
				appendOrder(t, client)
			})
		})
	}
}

func TestSitesThatPassObjectsToEachOtherLateAreFoundUnsafe(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		first := c.Start(1)[0]
		other, atTheOtherSite := c.Store.NewBucket("other")
		copyObjects(t, c.Store.Objects, other, "")
		time.Sleep(30 * time.Second)
		c.Start(1, atTheOtherSite)
		c.Await("the store is condemned", func() bool {
			time.Sleep(3 * time.Second)
			copyObjects(t, c.Store.Objects, other, format.ProbePrefix)
			copyObjects(t, other, c.Store.Objects, format.HeartbeatsPrefix, format.ProbePrefix)
			_, state := first.Get("/readyz")
			return strings.Contains(state, "from two nodes win one key")
		})
	})
}

// Of so many nodes, some have never had a connection to each other.
func TestLinksAreMadeAgainWhileTheStoreIsAway(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const count = 12
		nodes := c.Start(count)
		sees := func(members float64) func() bool {
			return func() bool { return nodes[0].Metric("driftlog_members") == members }
		}
		c.Await("all have met", sees(count))
		c.Store.Fault(virtual.Outage)
		heal := nodes[0].CutFromPeers()
		c.Await("the node is alone", sees(1))
		virtual.For(5*time.Second, heal)
		c.Await("the node is back", sees(count))
	})
}

func TestANewNodeTakesNoWorkWhileItsPeersAreSlowToBeVetted(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2)
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if strings.HasSuffix(r.Key, "/nonce") {
				fate.Latency = 1500 * time.Millisecond
			}
		})
		if members := c.Start(1)[0].Metric("driftlog_members"); members < 2 {
			t.Error("it is ready, and has neither met nor raced a peer")
		}
	})
}

func TestTheClustersRecordIsPutBackAfterANodeHasStartedWithoutIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		addNode := func() {
			c.Start(1)
			time.Sleep(5 * time.Second)
			for _, n := range c.Nodes() {
				c.Await("all nodes serve together", func() bool { return n.Ready() && int(n.Metric("driftlog_members")) == len(c.Nodes()) })
			}
		}
		addNode()
		backup, _ := c.Store.NewBucket("backup")
		copyObjects(t, c.Store.Objects, backup, format.ClusterKey)
		if err := c.Store.Objects.Delete(t.Context(), []string{format.ClusterKey}); err != nil {
			t.Fatal(err)
		}
		addNode()
		copyObjects(t, backup, c.Store.Objects, format.ClusterKey)
		addNode()
	})
}

func TestNodesMakeUpTheSameSaltOnceTheClustersRecordIsPutBack(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		withPasswords := func(config *node.Config) { config.Security.Mechanisms = []string{auth.ScramSHA256} }
		first := c.Start(1, withPasswords)[0]
		backup, _ := c.Store.NewBucket("backup")
		copyObjects(t, c.Store.Objects, backup, format.ClusterKey)
		if err := c.Store.Objects.Delete(t.Context(), []string{format.ClusterKey}); err != nil {
			t.Fatal(err)
		}
		second := c.Start(1, withPasswords)[0]
		copyObjects(t, backup, c.Store.Objects, format.ClusterKey)
		time.Sleep(10 * time.Second)

		saltAt := func(n *virtual.Node) string {
			var heard challenge
			_ = c.Client(kgo.SeedBrokers(n.Address), kgo.SASL(&heard)).Ping(t.Context())
			return string(heard)
		}
		if one, other := saltAt(first), saltAt(second); one == "" || one != other {
			t.Errorf("an unknown user's salt is %q at one, and %q at the other", one, other)
		}
	})
}

// A challenge is a login by SCRAM that goes no further than to hear its salt.
type challenge string

func (*challenge) Name() string { return auth.ScramSHA256 }

func (c *challenge) Authenticate(context.Context, string) (sasl.Session, []byte, error) {
	return c, []byte("n,,n=nobody,r=abc"), nil
}

func (c *challenge) Challenge(message []byte) (bool, []byte, error) {
	_, salt, _ := strings.Cut(string(message), ",s=")
	*c = challenge(salt)
	return false, nil, errors.ErrUnsupported
}

func TestANodeOutlastsTheLossOfTheClustersRecordOnAFlakyStore(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		n := c.Start(1)[0]
		if err := c.Store.Objects.Delete(t.Context(), []string{format.ClusterKey}); err != nil {
			t.Fatal(err)
		}
		virtual.For(2*time.Minute, c.Store.Fault(virtual.Flaky(0.3)))
		n.AwaitReady()
	})
}
