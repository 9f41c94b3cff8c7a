//go:build synctests

package virtual_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
	"driftlog/test/virtual"
)

// A door's leader epochs follow topics' ids, and both a restored topic's and the audit log's are out of the usual order.
func TestBehindADoorAGroupGoesOnInATopicRestoredAfterANamesakeAndTheAuditLogTellsOfIt(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2, virtual.WithDoorPort)
		c.CreateTopic(orders, 1)
		join := func() virtual.Client {
			return c.DoorClient(kgo.ConsumeTopics(orders), kgo.ConsumerGroup("billing"), kgo.DisableAutoCommit())
		}
		ops, member := operator{t, c.DoorClient()}, join()
		appendTo(t, c.DoorClient(), orders, "first", "second")
		wantNext(t, member, "first")
		ops.did(nil, member.CommitUncommittedOffsets(t.Context()))
		member.Close()

		id := ops.deleteOrders()
		c.CreateTopic(orders, 1)
		appendTo(t, c.DoorClient(), orders, "stray")
		ops.deleteOrders()
		member = join()
		time.Sleep(time.Minute)
		ops.restore(id, orders)
		wantNext(t, member, "second")

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for auditor := c.DoorClient(kgo.ConsumeTopics(format.AuditTopic)); ctx.Err() == nil; {
			for _, r := range auditor.PollFetches(ctx).Records() {
				if strings.Contains(string(r.Value), "topic.undelete") {
					return
				}
			}
		}
		t.Error("the restoration's record was never read")
	})
}
