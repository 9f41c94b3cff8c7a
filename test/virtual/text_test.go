//go:build synctests

package virtual_test

import (
	"testing"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

func TestNamesThatAreNotUTF8WorkAndAreListedAsText(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const latin1 = "caf\xe9"
		c.Start(1)
		c.CreateTopic(orders, 1)
		appendToEach(t, placingProducer(c), orders, 1, "card", []byte("paid"))
		if _, _, err := c.Client(kgo.TransactionalID(latin1)).ProducerID(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, group := range []string{latin1, "ledger"} {
			member := c.Client(kgo.ConsumerGroup(group), kgo.ClientID(latin1), kgo.InstanceID(latin1), kgo.ConsumeTopics(orders))
			if fetches := member.PollFetches(t.Context()); fetches.NumRecords() != 1 {
				t.Fatal(fetches.Err())
			}
		}

		admin := c.Client().Admin()
		groups, _ := admin.ListGroups(t.Context())
		ids, _ := admin.ListTransactions(t.Context(), nil, nil)
		described, _ := admin.DescribeGroups(t.Context(), "ledger")
		names := append(groups.Groups(), ids.TransactionalIDs()...)
		for _, member := range described["ledger"].Members {
			names = append(names, member.ClientID, member.MemberID, *member.InstanceID)
		}
		for _, name := range names {
			if !utf8.ValidString(name) {
				t.Errorf("it gives %q", name)
			}
		}
		if len(names) != 6 {
			t.Errorf("it gives only %q", names)
		}
	})
}
