//go:build synctests

package virtual_test

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

// The owner keeps its lane, and the door may lead a client that was reset back to a node with no way to it.
// After each refusal there, franz-go would wait 5 s for its next Metadata: 8 s in all for the first cut, and 11 s for the second.
func TestProducersBehindADoorWaitForNoMetadataInACutBetweenNodes(t *testing.T) {
	const producers, limit = 8, 6500 * time.Millisecond
	for name, test := range map[string]struct {
		lasts time.Duration
		// near counts the owner and the members on its side. The last member is on neither side if it is a bridge.
		near   int
		bridge bool
	}{
		"a split":            {4 * time.Second, 2, false},
		"members from owner": {8 * time.Second, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				nodes := c.Start(5, virtual.WithDoorPort, shapes["one-lane"])
				c.CreateTopic(orders, 4)
				time.Sleep(8 * time.Second) // for the members to take their seats, so that the door deals them clients
				c.StartDoor()
				var running sync.WaitGroup
				defer running.Wait()
				end := time.Now().Add(10 * time.Second)
				for range producers {
					producer := c.Client(kgo.DefaultProduceTopic(orders))
					running.Go(func() {
						for began := time.Now(); began.Before(end); began = time.Now() {
							if err := producer.ProduceSync(t.Context(), &kgo.Record{}).FirstErr(); err != nil || time.Since(began) > limit {
								t.Errorf("an append took %v, with error %v", time.Since(began), err)
							}
							time.Sleep(100 * time.Millisecond)
						}
					})
				}
				time.Sleep(7 * time.Second)

				owner := c.Owner(orders, 0)
				addresses := []netip.Addr{owner.Host.IP}
				for _, n := range nodes {
					if n != owner {
						addresses = append(addresses, n.Host.IP)
					}
				}
				near, far := addresses[:test.near], addresses[test.near:]
				if test.bridge {
					far = far[:len(far)-1]
				}
				heal := c.Network.Cut(func(a, b netip.Addr) bool { return slices.Contains(near, a) && slices.Contains(far, b) })
				time.Sleep(test.lasts)
				heal()
			})
		})
	}
}
