//go:build synctests

package virtual_test

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/virtual"
)

// After an abort the group distrusts the producer's connections, as it does after a move. With no retries, each try is the last.
func TestFranzGosLastTryToCommitOffsetsEndsInNoError(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(1)
		c.CreateTopic("payments", 1)
		time.Sleep(5 * time.Second)
		plain := c.Client()
		session, err := kgo.NewGroupTransactSession(append(plain.Opts(), kgo.MaxVersions(kversion.V3_6_0()), kgo.RequestRetries(0),
			kgo.TransactionalID("clerk"), kgo.ConsumerGroup("clerks"), kgo.ConsumeTopics("payments"))...)
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		for i, how := range []kgo.TransactionEndTry{kgo.TryCommit, kgo.TryAbort, kgo.TryCommit} {
			err := errors.Join(plain.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr(), session.PollFetches(t.Context()).Err(),
				session.Begin(), session.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr())
			if err == nil {
				_, err = session.End(t.Context(), how)
			}
			if err != nil {
				t.Fatalf("transaction %d: %v", i, err)
			}
		}
	})
}
