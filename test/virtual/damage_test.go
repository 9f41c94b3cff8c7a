//go:build synctests

package virtual_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// The store is quicker than the link between the nodes, so a pass deletes a pack before the replica has heard of it.
func TestALateReplicaCallsNoSoundBucketDamaged(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency = 2 * time.Millisecond })
		c.Start(1, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		configure(t, c, orders, "cleanup.policy", "compact", "max.compaction.lag.ms", "1000")
		member, producer := c.Start(1, shapes["one-lane"])[0], placingProducer(c)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
				producer.Produce(t.Context(), &kgo.Record{Topic: orders, Key: []byte("card"), Value: []byte("paid")}, nil)
			}
		}()
		time.Sleep(3 * time.Second)
		deleted := make(chan struct{}, 1000)
		c.Store.Fault(func(r virtual.Request, _ *virtual.Fate) {
			switch {
			case !strings.HasPrefix(r.Key, "packs/"):
			case r.Op == store.Put:
				time.AfterFunc(150*time.Millisecond, member.CutFromPeers())
			case r.Op == store.Delete:
				deleted <- struct{}{}
			}
		})
		fetch := fetcherOfTheStart(t, c, member, 0)
		for range 10 {
			<-deleted
			if code := fetch(); code == kerr.KafkaStorageError.Code {
				t.Fatal("a fetch got KAFKA_STORAGE_ERROR")
			}
		}
	})
}

func TestALostPackIsAnErrorAndRaisesItsAlertAtEachNodeWhereReadersMeetIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startOnOldEvents(t, c, 1)
		c.Start(1, smallNode)
		time.Sleep(time.Minute)
		packs, err := c.Store.Objects.List(t.Context(), "packs/", "", 1)
		if err != nil || c.Store.Objects.Delete(t.Context(), []string{packs[0].Key}) != nil {
			t.Fatal("no pack was lost", err)
		}
		for _, n := range c.Nodes() {
			fetch := fetcherOfTheStart(t, c, n, 0)
			c.Await(n.String()+" reports the damage", func() bool { return fetch() == kerr.KafkaStorageError.Code })
			if n.Metric(`driftlog_chore_failures_total{cause="damage",chore="read"}`) == 0 {
				t.Errorf("%v has counted no damage", n)
			}
		}
	})
}

// Prometheus sees no increase in a series whose first sample is already 1.
func TestTheCountersOfAlertsExistBeforeANodesFirstTakeover(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		first := c.Start(1, shapes["one-lane"])[0]
		c.CreateTopic(orders, 1)
		heir := c.Start(1, shapes["one-lane"])[0]
		series := func() map[string]bool {
			found := map[string]bool{}
			_, metrics := heir.Get("/metrics")
			for word := range strings.FieldsSeq(metrics) {
				if strings.HasPrefix(word, "driftlog_chore_failures_total{") || strings.HasPrefix(word, "driftlog_takeovers_total{") {
					found[word] = true
				}
			}
			return found
		}
		before := series()
		first.Freeze()
		c.Owner(orders, 0)
		time.Sleep(5 * time.Second)
		if after := series(); !maps.Equal(before, after) {
			t.Errorf("it had %v, and now has %v", before, after)
		}
	})
}
