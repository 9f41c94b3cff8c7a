//go:build synctests

package virtual_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

var zoneNames = []string{"a", "b", "c"}

// startInZones deals the nodes into three.
func startInZones(c *virtual.Cluster, nodes, lanes int) {
	for i := range nodes {
		c.Launch(virtual.WithDoorPort, func(config *node.Config) { config.Zone, config.FirstLanes = zoneNames[i%3], lanes })
	}
	for _, n := range c.Nodes() {
		n.AwaitReady()
	}
}

func nodesIn(c *virtual.Cluster, zone string) []*virtual.Node {
	return slices.DeleteFunc(c.Nodes(), func(n *virtual.Node) bool {
		var config node.Config
		for _, option := range n.Options {
			option(&config)
		}
		return config.Zone != zone
	})
}

func TestDrawnFaultsInThreeZonesAndTheLossOfOneBreakNoPromise(t *testing.T) {
	virtual.RunSeeds(t, 4, func(t *testing.T, c *virtual.Cluster) {
		startInZones(c, 6+rand.N(5), 2)
		c.StartDoorIn(drawFrom([]string{"", "a"}))
		load := c.StartLoad()
		load.ExcuseNothing()
		for range 3 {
			virtual.For(rand.N(6*time.Second), drawFrom(singleFaults).begin(drawVictim(c)))
			load.AwaitProgress()
		}
		var heals []func()
		for _, n := range nodesIn(c, drawFrom(zoneNames)) {
			heals = append(heals, n.Freeze())
		}
		time.Sleep(5 * time.Second)
		load.AwaitProgress()
		virtual.For(0, heals...)
		load.Check()
	})
}

func TestADoorsClientsStayInItsZoneAndTheirAppendsCrossCompressed(t *testing.T) {
	const events, eventBytes = 100, 4000
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startInZones(c, 6, 1)
		c.CreateTopic(orders, 8)
		time.Sleep(10 * time.Second) // for the crew to form
		all := func(metric string) (sum float64) {
			for _, n := range c.Nodes() {
				sum += n.Metric(metric)
			}
			return sum
		}
		crossed := func(kind string) float64 { return all(`driftlog_cross_zone_bytes_total{kind="` + kind + `"}`) }
		readAll := func(options ...kgo.Opt) {
			reader := c.Client(append(options, kgo.ConsumeTopics(orders))...)
			defer reader.Close()
			for read := 0; read < events; {
				read += reader.PollFetches(t.Context()).NumRecords()
			}
		}
		far := slices.IndexFunc(zoneNames, func(zone string) bool { return !slices.Contains(nodesIn(c, zone), c.Owner(orders, 0)) })
		c.StartDoorIn(zoneNames[far])
		time.Sleep(time.Second) // until it has heard from every node
		writer, before := c.Client(kgo.ProducerBatchCompression(kgo.NoCompression())), crossed("append")
		for range events {
			if err := writer.ProduceSync(t.Context(), &kgo.Record{Topic: orders, Value: make([]byte, eventBytes)}).FirstErr(); err != nil {
				t.Fatal(err)
			}
		}
		if sent := crossed("append") - before; sent == 0 || sent > events*eventBytes/4 {
			t.Errorf("%v bytes crossed zones for appends of %d", sent, events*eventBytes)
		}
		if readAll(); crossed("produce")+crossed("fetch")+all("driftlog_zoneless_consumed_bytes_total") > 0 {
			t.Errorf("clients sent %v bytes across zones, and fetched %v", crossed("produce"), crossed("fetch"))
		}

		c.StartDoorIn("one with no nodes")
		if readAll(); crossed("fetch") < events*eventBytes {
			t.Errorf("%v bytes were counted for a reader in another zone", crossed("fetch"))
		}
		if err := c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: orders}).FirstErr(); err != nil || crossed("produce") == 0 {
			t.Errorf("nothing was counted for a producer in another zone: %v", err)
		}
		c.StartDoor()
		if readAll(kgo.ClientID("ledger"), kgo.Rack("a")); all(`driftlog_zoneless_consumed_bytes_total{client_id="ledger"}`) < events*eventBytes {
			t.Error("a reader whose door names no zone is not named")
		}
	})
}
