//go:build synctests

package virtual_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
	"driftlog/internal/node"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/test/virtual"
)

func onGoogle(c *node.Config) { c.Twins = driver.TwinsFor("gs://virtual", c.Twins) }

// These are the faults in which nodes write one key often, or race for it.
func TestPromisesAreKeptOnAStoreThatTakesOneWriteASecondForAKey(t *testing.T) {
	for _, name := range []string{"kill-all", "freeze", "cut-from-peers", "cut-from-store"} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Store.Fault(virtual.OneWriteASecond())
				c.Start(3, shapes["three-lanes"], onGoogle)
				load := c.StartLoad()
				time.Sleep(3 * time.Second)
				faults[name](c, c.Owner(virtual.Topic, 0))
				load.AwaitProgress()
				for _, n := range c.Nodes() {
					c.Await("a probe to show that "+n.String()+" is fit again", func() bool { return n.Metric("driftlog_unfit") == 0 })
				}
				load.Check()
			})
		})
	}
}

func TestAStuckNodeProvesItselfThoughAKeyTakesOneWriteASecond(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		var trialPuts, refused atomic.Int32
		limit := virtual.OneWriteASecond()
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if limit(r, fate); r.Op == store.Put && strings.HasPrefix(r.Key, format.TrialsPrefix) {
				if trialPuts.Add(1); fate.Err != nil {
					refused.Add(1)
				}
			}
		})
		c.Start(3, shapes["one-lane"], onGoogle)
		c.CreateTopic(orders, 1)
		client := c.Client(kgo.ProducerBatchCompression(kgo.NoCompression()))
		appendOrder(t, client)
		virtual.For(3*time.Second, c.Owner(orders, 0).CutFromPeers()) // an alert, in which each node meets the limit
		time.Sleep(10 * time.Second)
		stuck := c.Owner(orders, 0)
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			fate.Lost = r.Node == stuck && r.Op == store.Claim
		})
		// Its probes will be as large as what it was stuck with, and so have more than one put.
		if err := client.ProduceSync(t.Context(), &kgo.Record{Topic: orders, Value: make([]byte, 500<<10)}).FirstErr(); err != nil {
			t.Fatal(err)
		}
		heal()
		c.Await("it to be fit again", func() bool { return stuck.Metric("driftlog_unfit") == 0 })
		c.Await("the trials to be deleted", func() bool {
			left, _ := c.Store.Objects.List(t.Context(), format.TrialsPrefix, "", 1)
			return len(left) == 0
		})
		if trialPuts.Load() == 0 || refused.Load() > 0 {
			t.Errorf("%d of the probes' %d puts met the limit", refused.Load(), trialPuts.Load())
		}
	})
}
