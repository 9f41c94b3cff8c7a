package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/localstore"
)

func consumerJoin(group string, topics ...string) *kmsg.ConsumerGroupHeartbeatRequest {
	return &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: group, MemberID: "one", RebalanceTimeoutMillis: 1000,
		SubscribedTopicNames: topics, Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{},
	}
}

func TestMemoryHoldsWhenAPatternWouldCompileToMillionsOfSteps(t *testing.T) {
	s := besiege(t)
	s.createTopics("any", 1, 1)
	s.ask(consumerJoin("first", "any-0"))
	beat := consumerJoin("second")
	beat.SubscribedTopicRegex = new("(?:" + strings.Repeat("x", 3300) + "){1000}")
	s.within("a pattern", func() error {
		if _, err := s.admin.ask(beat); !errors.Is(err, kerr.InvalidRegularExpression) {
			return fmt.Errorf("it was not refused: %v", err)
		}
		return nil
	})
}

// A shard's room bounds what its members are, but not how many changes to them wait for the store.
func TestMemoryHoldsWhenMembersChangeFasterThanTheStoreTakesIt(t *testing.T) {
	const clients, each, roundTrip = 12, 48, 1500 * time.Millisecond
	s := besiege(t)
	s.createTopics("wide", 1, 20_000)
	s.ask(consumerJoin("first", "any"))
	for name, request := range map[string]func(client, n int) kmsg.Request{
		"JoinGroup": func(client, n int) kmsg.Request {
			join := joinWith("classic", 900_000)
			join.Version, join.InstanceID = 5, new("one")
			copy(join.Protocols[0].Metadata, fmt.Sprint(client, n))
			return join
		},
		"ConsumerGroupHeartbeat": func(client, n int) kmsg.Request {
			if n%2 == 0 {
				return consumerJoin(fmt.Sprint(client), "wide-0")
			}
			return &kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: fmt.Sprint(client), MemberID: "one", MemberEpoch: -1}
		},
	} {
		must(t, s.cluster.Admin.SetFaults(s.ctx, localstore.Everyone, localstore.Faults{Delay: localstore.Span{Min: roundTrip, Max: roundTrip}}))
		s.within(name, func() error {
			var crowd errgroup.Group
			for client := range clients {
				c := s.dial("")
				defer c.Close()
				crowd.Go(func() (err error) {
					for n := 0; n < each && err == nil; n++ {
						_, err = c.Write(frameOf(request(client, n)))
					}
					return err
				})
				crowd.Go(func() (err error) {
					for n := 0; n < each && err == nil; n++ {
						err = c.discard()
					}
					return err
				})
			}
			return crowd.Wait()
		})
		must(t, s.cluster.Admin.Heal(s.ctx))
		s.ask(consumerJoin("after "+name, "any"))
	}
}
