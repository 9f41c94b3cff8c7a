//go:build synctests

package virtual_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

// The first takeover restarts the dead member's session, so the others are still waiting for it when the second comes.
func TestFranzGoKeepsJoiningThoughItsCoordinatorFailsAfterASessionBehindADeadMember(t *testing.T) {
	const session = 15 * time.Second
	for name, fail := range map[string]func(*virtual.Node){"killed": (*virtual.Node).Kill, "stopped": (*virtual.Node).Stop} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Start(4, shapes["one-lane"])
				c.CreateTopic(orders, 3)
				var members []virtual.Client
				var lost atomic.Int32
				for i := range 3 {
					members = append(members, c.Client(c.RecommendedDialer(), kgo.ConsumerGroup("tills"), kgo.ConsumeTopics(orders), kgo.SessionTimeout(session),
						// With the stock back-off it has four lookups in a session, and all may go to the two dead nodes.
						kgo.RetryBackoffFn(func(int) time.Duration { return 100 * time.Millisecond }), kgo.RequestRetries(1000),
						kgo.HeartbeatInterval(time.Second), kgo.Balancers(kgo.RangeBalancer()), kgo.WithHooks(onGroupError(func(err error) {
							if i > 0 {
								lost.Add(1)
								t.Logf("member %d: %v", i, err)
							}
						}))))
				}
				hasMembers := func(count int) func() bool {
					admin := c.Client().Admin()
					return func() bool {
						groups, _ := admin.DescribeGroups(t.Context(), "tills")
						return groups["tills"].State == "Stable" && len(groups["tills"].Members) == count
					}
				}
				c.Await("a group of three", hasMembers(3))
				time.Sleep(2 * time.Second)

				members[0].Kill()
				members[1].ForceRebalance()
				began := time.Now()
				time.Sleep(2 * time.Second)
				c.Owner(orders, 0).Kill()
				time.Sleep(session + time.Second - time.Since(began))
				fail(c.Owner(orders, 0))
				if c.Await("a group of two", hasMembers(2)); lost.Load() > 0 {
					t.Errorf("the living members gave up %d times", lost.Load())
				}
			})
		})
	}
}

type onGroupError func(error)

func (f onGroupError) OnGroupManageError(err error) { f(err) }
