//go:build synctests

package virtual_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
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

// A code that it would retry could give it a short list, since it asks only that node again.
func TestAnOldFranzGoIsToldOfNoNameTwiceJustAfterAKilledNodeIsRestarted(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		startListed(t, c, shapes["one-lane"])
		owner := c.Owner(orders, 0)
		owner.Kill()
		time.Sleep(2 * time.Second)
		owner.Restart()
		time.Sleep(5 * time.Second)
		groups, ids := 0, 0
		var groupCodes, idCodes []int16
		for _, n := range c.Nodes() {
			broker := c.Client(kgo.SeedBrokers(n.Address), asOldFranzGo).SeedBrokers()[0]
			groupList, groupsErr := kmsg.NewPtrListGroupsRequest().RequestWith(t.Context(), broker)
			idList, idsErr := kmsg.NewPtrListTransactionsRequest().RequestWith(t.Context(), broker)
			if groupsErr != nil || idsErr != nil {
				t.Fatal(groupsErr, idsErr)
			}
			groups, groupCodes = groups+len(groupList.Groups), append(groupCodes, groupList.ErrorCode)
			ids, idCodes = ids+len(idList.TransactionStates), append(idCodes, idList.ErrorCode)
		}
		if groups != listedNames && !failsForGood(groupCodes) || ids != listedNames && !failsForGood(idCodes) {
			t.Errorf("of %d each, the lists have %d groups with codes %v, and %d ids with codes %v", listedNames, groups, groupCodes, ids, idCodes)
		}
		time.Sleep(10 * time.Second)
		if groups = entriesFor(t, c, asOldFranzGo); groups != listedNames {
			t.Errorf("later the lists have %d groups of %d", groups, listedNames)
		}
	})
}

func failsForGood(codes []int16) bool {
	return slices.ContainsFunc(codes, func(code int16) bool { return code != 0 && !kerr.IsRetriable(kerr.ErrorForCode(code)) })
}

func TestLogDirsHaveNoPartitionTwiceThoughANodeIsPaused(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 9 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				const partitions, apart = 12, 100 * time.Millisecond
				c.Start(3)
				c.CreateTopic(orders, partitions)
				time.Sleep(20 * time.Second)
				rounds := make([][]*kgo.Broker, (pause+time.Second)/apart)
				for i := range rounds {
					for _, n := range c.Nodes() {
						rounds[i] = append(rounds[i], c.Client(kgo.SeedBrokers(n.Address)).SeedBrokers()[0])
						logDirAt(t, rounds[i][len(rounds[i])-1]) // which connects
					}
				}
				time.AfterFunc(pause, c.Owner(orders, 0).Freeze())
				var all sync.WaitGroup
				for _, brokers := range rounds {
					all.Go(func() {
						entries, answered := make([][]string, len(brokers)), make([]bool, len(brokers))
						var askers sync.WaitGroup
						for i, broker := range brokers {
							askers.Go(func() { entries[i], answered[i] = logDirAt(t, broker) })
						}
						askers.Wait()
						if got := len(slices.Concat(entries...)); got != partitions && !slices.Contains(answered, false) {
							t.Errorf("the answers have %d entries for %d partitions: %v", got, partitions, entries)
						}
					})
					time.Sleep(apart)
				}
				all.Wait()
			})
		})
	}
}
