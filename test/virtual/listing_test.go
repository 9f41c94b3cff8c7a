//go:build synctests

package virtual_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

const listedNames = 16

// startListed has so many groups, and as many transactional ids.
func startListed(t *testing.T, c *virtual.Cluster) {
	c.Start(3)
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
