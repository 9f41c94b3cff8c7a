//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/node"
	"driftlog/test/virtual"
)

func aLaneForEachNode(config *node.Config) { config.LaneLoadBytes = 0 }

// Between any two of its requests a node is replaced or added, and the client keeps its first Metadata throughout.
func TestAListingBehindADoorHasEachNameOnceHoweverItsGroupsMoveMeanwhile(t *testing.T) {
	asJava := kgo.SoftwareNameAndVersion("apache-kafka-java", "4.4.0")
	for name, software := range map[string]kgo.Opt{"librdkafka": asOlderLibrdkafka, "franz-go": asOldFranzGo, "Java": asJava} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				startListed(t, c, virtual.WithDoorPort, aLaneForEachNode)
				client := c.DoorClient(software)
				cluster, err := client.Admin().BrokerMetadata(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				groups, ids := map[string]int{}, map[string]int{}
				for i, known := range cluster.Brokers {
					c.Await("a broker's lists", func() bool { return countListed(t, client.Broker(int(known.NodeID)), groups, ids) })
					if i < 3 {
						c.Nodes()[0].Stop()
						c.Start(2, virtual.WithDoorPort, aLaneForEachNode)
						time.Sleep(10 * time.Second)
					}
				}
				for kind, listed := range map[string]map[string]int{"groups": groups, "transactional ids": ids} {
					entries := 0
					for _, times := range listed {
						entries += times
					}
					if len(listed) != listedNames || entries != listedNames {
						t.Errorf("of %d %s, it lists %v", listedNames, kind, listed)
					}
				}
			})
		})
	}
}

func countListed(t *testing.T, broker *kgo.Broker, groups, ids map[string]int) (answered bool) {
	ofGroups, err := kmsg.NewPtrListGroupsRequest().RequestWith(t.Context(), broker)
	if err != nil || ofGroups.ErrorCode != 0 {
		return false
	}
	ofIDs, err := kmsg.NewPtrListTransactionsRequest().RequestWith(t.Context(), broker)
	if err != nil || ofIDs.ErrorCode != 0 {
		return false
	}
	for _, g := range ofGroups.Groups {
		groups[g.Group]++
	}
	for _, state := range ofIDs.TransactionStates {
		ids[state.TransactionalID]++
	}
	return true
}
