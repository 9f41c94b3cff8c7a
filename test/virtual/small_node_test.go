//go:build synctests

package virtual_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/node"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

// leastMemory has 6 MiB for groups, and 20 for the catalog.
func leastMemory(c *node.Config) { c.MemoryBytes = 128 << 20 }

const bulkyGroups, bulkyPartitions = 320, 32

// commitBulkily makes groups that take 40 MiB.
func commitBulkily(t *testing.T, c *virtual.Cluster) (groups []string) {
	admin, offsets := c.Client().Admin(), kadm.Offsets{}
	for p := range int32(bulkyPartitions) {
		offsets.Add(kadm.Offset{Topic: orders, Partition: p, At: 7, Metadata: strings.Repeat("m", 4000)})
	}
	for i := range bulkyGroups {
		groups = append(groups, fmt.Sprint("job-", i))
		c.Await("a commit is taken", func() bool { return admin.CommitAllOffsets(t.Context(), groups[i], offsets) == nil })
	}
	return groups
}

func awaitShutOut(c *virtual.Cluster, by string, oneOf ...*virtual.Node) {
	c.Await("a node refuses "+by, func() bool {
		return slices.ContainsFunc(oneOf, func(n *virtual.Node) bool {
			_, why := n.Get("/readyz")
			return strings.Contains(why, "--memory is too small for its cluster: "+by)
		})
	})
}

func TestASmallNodeRefusesGroupsThatItCannotHoldUntilALargerOneHasDeletedSome(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1)[0]
		c.CreateTopic(orders, bulkyPartitions)
		groups := commitBulkily(t, c)
		large.Stop()
		small := c.Launch(leastMemory)
		awaitShutOut(c, "the groups", small)
		small.Kill()

		large = c.Start(1)[0]
		admin := c.Client().Admin()
		c.Await("most groups are deleted", func() bool {
			_, _ = admin.DeleteGroups(t.Context(), groups[1:]...)
			left, err := admin.ListGroups(t.Context())
			return err == nil && len(left) == 1
		})
		time.Sleep(time.Minute)
		large.Stop()
		c.Start(1, leastMemory)
		c.Owner(orders, 0)
		commits, err := c.Client().Admin().FetchOffsets(t.Context(), groups[0])
		if last, _ := commits.Lookup(orders, 0); err != nil || last.At != 7 {
			t.Errorf("the group is at %d: %v", last.At, err)
		}
	})
}

func TestASmallNodeThatIsCutOffFromTheOnlyOtherRefusesItsGroups(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1)[0]
		c.CreateTopic(orders, bulkyPartitions)
		commitBulkily(t, c)
		small := c.Launch(leastMemory)
		time.Sleep(30 * time.Second)
		if _, why := small.Get("/readyz"); small.Ready() || strings.Contains(why, "too small for its cluster") {
			t.Fatalf("it does not just yield: %s", why)
		}
		small.CutFromPeers()
		awaitShutOut(c, "the groups", small)
		small.Kill()
		if owner := c.Owner(orders, 0); owner != large {
			t.Errorf("%v has the lane", owner)
		}
	})
}

func TestAStandbyRefusesGroupsThatOutgrowItWhileMostNodesAreAsSmall(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1, shapes["one-lane"])[0]
		c.CreateTopic(orders, bulkyPartitions)
		small := c.Start(2, shapes["one-lane"], leastMemory)
		commitBulkily(t, c)
		awaitShutOut(c, "the groups", small...)
		large.AwaitReady()
	})
}

func TestASmallNodeLeavesWhenTheCatalogOutgrowsIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		large := c.Start(1)[0]
		atLarge := c.Client().SeedBrokers()[0]
		small := c.Start(1, leastMemory)[0]
		for lot := range 20 {
			request := kmsg.NewPtrCreateTopicsRequest()
			for i := range 1000 {
				request.Topics = append(request.Topics, kmsg.CreateTopicsRequestTopic{Topic: fmt.Sprintf("%0240d", 1000*lot+i), NumPartitions: 1, ReplicationFactor: -1})
			}
			if _, err := request.RequestWith(t.Context(), atLarge); err != nil {
				t.Fatal(err)
			}
		}
		awaitShutOut(c, "the topics", small)
		large.AwaitReady()

		for lot := range 20 {
			request := kmsg.NewPtrDeleteTopicsRequest()
			for i := range 1000 {
				request.Topics = append(request.Topics, kmsg.DeleteTopicsRequestTopic{Topic: new(fmt.Sprintf("%0240d", 1000*lot+i))})
			}
			if _, err := request.RequestWith(t.Context(), atLarge); err != nil {
				t.Fatal(err)
			}
		}
		if time.Sleep(30 * time.Second); !small.Ready() {
			known.Shows(t, "shut-out-for-good", "it is not ready 30 s after all topics were deleted")
			small.Kill()
			small.Restart().AwaitReady()
		}
	})
}
