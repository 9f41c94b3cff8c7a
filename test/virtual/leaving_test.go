//go:build synctests

package virtual_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

func TestAStoppingCoordinatorRefusesNoLeave(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const members, apart = 40, 25 * time.Millisecond
		c.Start(3, shapes["one-lane"])
		c.CreateTopic(orders, 1)
		owner, stopping := c.Owner(orders, 0), make(chan struct{})
		var leavers sync.WaitGroup
		var refused atomic.Int32
		for i := range members {
			broker := c.Client(kgo.SeedBrokers(owner.Address)).SeedBrokers()[0]
			beat := &kmsg.ConsumerGroupHeartbeatRequest{
				Group: fmt.Sprint("group-", i), MemberID: "a", RebalanceTimeoutMillis: 30_000,
				SubscribedTopicNames: []string{orders}, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
			}
			c.Await("a join", func() bool {
				joined, err := beat.RequestWith(t.Context(), broker)
				return err == nil && joined.ErrorCode == 0
			})
			leavers.Go(func() {
				<-stopping
				time.Sleep(time.Duration(i) * apart)
				leave := &kmsg.ConsumerGroupHeartbeatRequest{Group: beat.Group, MemberID: "a", MemberEpoch: -1, RebalanceTimeoutMillis: -1}
				switch answer, err := leave.RequestWith(t.Context(), broker); {
				case err != nil: // the node has gone
				case answer.ErrorCode == kerr.NotCoordinator.Code:
					refused.Add(1)
				case answer.ErrorCode != 0:
					t.Errorf("%v into the stop, a leave gets %v", time.Duration(i)*apart, kerr.ErrorForCode(answer.ErrorCode))
				}
			})
		}
		close(stopping)
		owner.Stop()
		if leavers.Wait(); refused.Load() > 0 {
			t.Errorf("%d leaves get NOT_COORDINATOR", refused.Load())
		}
	})
}

// The rest of its two seconds is for a machine that stalls, and for the exit itself.
func TestAStoppingNodeWaitsForASlowStoreForASecondAndAHalf(t *testing.T) {
	for _, latency := range []time.Duration{600 * time.Millisecond, time.Second, time.Minute} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Start(3, shapes["three-lanes"])
				c.CreateTopic(orders, spread)
				keepAppending(t, c, spread)
				time.Sleep(3 * time.Second)
				owner := c.Owner(orders, 0)
				c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency = latency })
				began := time.Now()
				if owner.Stop(); time.Since(began) > 1510*time.Millisecond {
					t.Errorf("it exited after %v", time.Since(began))
				}
			})
		})
	}
}

// Its client would send it again, and it would be stored twice.
func TestAStoppingNodeWaitsLongerForABatchWithoutIdempotence(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, spread)
		keepAppending(t, c, spread, kgo.DisableIdempotentWrite())
		time.Sleep(3 * time.Second)
		owner := c.Owner(orders, 0)
		c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency = time.Minute })
		time.Sleep(200 * time.Millisecond)
		began := time.Now()
		if owner.Stop(); time.Since(began) < 1650*time.Millisecond || time.Since(began) > 1710*time.Millisecond {
			t.Errorf("it exited after %v", time.Since(began))
		}
	})
}
