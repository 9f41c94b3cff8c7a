//go:build synctests

package virtual_test

import (
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

func TestACommitOutlastsALongFreezeOfItsCoordinator(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "frozen-node-ends-transactions")
		nodes := c.Start(1)
		c.CreateTopic("payments", 1)
		producer := c.Client(kgo.TransactionalID("payer"))
		if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr()); err != nil {
			t.Fatal(err)
		}
		c.Start(2) // which take over, though the producer has not heard of them
		thaw := nodes[0].Freeze()
		outcome := make(chan error, 1)
		go func() { outcome <- producer.EndTransaction(t.Context(), kgo.TryCommit) }()
		virtual.For(70*time.Second, thaw)
		var timeout interface{ Timeout() bool }
		if err := <-outcome; errors.As(err, &timeout) && timeout.Timeout() || errors.Is(err, kerr.ProducerFenced) {
			known.Shows(t, "frozen-node-ends-transactions", "its commit returns %v", err)
		} else if err != nil {
			t.Fatal(err)
		}
	})
}
