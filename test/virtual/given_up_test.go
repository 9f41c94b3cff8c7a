//go:build synctests

package virtual_test

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

// openTransaction returns a stock producer whose transaction has one event, at a cluster's only node.
func openTransaction(t *testing.T, c *virtual.Cluster) (virtual.Client, *virtual.Node) {
	node := c.Start(1)[0]
	c.CreateTopic("payments", 1)
	producer := c.Client(kgo.TransactionalID("payer"))
	if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr()); err != nil {
		t.Fatal(err)
	}
	return producer, node
}

func commitInTheBackground(ctx context.Context, producer virtual.Client) <-chan error {
	outcome := make(chan error, 1)
	go func() { outcome <- producer.EndTransaction(ctx, kgo.TryCommit) }()
	return outcome
}

func TestFranzGosCommitOutlastsARestartOfItsCoordinator(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		producer, node := openTransaction(t, c)
		node.Kill()
		outcome := commitInTheBackground(t.Context(), producer)
		time.Sleep(15 * time.Second)
		node.Restart().AwaitReady()
		if err := <-outcome; errors.Is(err, syscall.ECONNREFUSED) {
			known.Shows(t, "franz-go-end-fails", "its commit returns %v", err)
		} else if err != nil {
			t.Fatal(err)
		}
	})
}

func TestACommitOutlastsALongFreezeOfItsCoordinator(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		producer, node := openTransaction(t, c)
		c.Start(2) // which take over, though the producer has not heard of them
		thaw := node.Freeze()
		outcome := commitInTheBackground(t.Context(), producer)
		virtual.For(70*time.Second, thaw)
		var timeout interface{ Timeout() bool }
		if err := <-outcome; errors.As(err, &timeout) && timeout.Timeout() || errors.Is(err, kerr.ProducerFenced) {
			known.Shows(t, "frozen-node-ends-transactions", "its commit returns %v", err)
		} else if err != nil {
			t.Fatal(err)
		}
	})
}
