//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

func TestJavaIsToldOfNoTransactionTwiceAfterARestart(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startListed(t, c, shapes["one-lane"])
		owner := c.Owner(orders, 0)
		owner.Kill()
		time.Sleep(2 * time.Second)
		owner.Restart()
		time.Sleep(5 * time.Second)
		var brokers []*kgo.Broker
		for _, n := range c.Nodes() {
			brokers = append(brokers, c.Client(kgo.SeedBrokers(n.Address), kgo.SoftwareNameAndVersion("apache-kafka-java", "3.9.0")).SeedBrokers()[0])
		}
		var listed int
		c.Await("a listing", func() bool {
			listed = 0
			for _, broker := range brokers {
				list, err := kmsg.NewPtrListTransactionsRequest().RequestWith(t.Context(), broker)
				if err != nil || list.ErrorCode != 0 {
					return false
				}
				listed += len(list.TransactionStates)
			}
			return true
		})
		if listed != listedNames {
			t.Errorf("the lists have %d ids, and there are %d", listed, listedNames)
		}
	})
}
