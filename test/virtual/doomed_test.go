//go:build synctests

package virtual_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/virtual"
)

const tooManyBytes = 2 << 20

// aiokafka commits whatever has become of its batches.
func TestATransactionThatHasLostABatchDoesNotCommit(t *testing.T) {
	withAndWithoutRestarts(t, func(p *scriptedPayer, mayRestart func()) {
		p.add(0, 1)
		p.write(0, 0, nil)
		p.eventBytes = tooManyBytes
		p.write(1, 0, kerr.MessageTooLarge)
		for range 2 {
			mayRestart()
			p.end(kgo.TryCommit, kerr.InvalidTxnState)
		}
		p.end(kgo.TryAbort, nil)

		p.add(1)
		p.write(1, 0, kerr.MessageTooLarge)
		p.end(kgo.TryCommit, kerr.InvalidTxnState)

		p.eventBytes = 0
		p.add(1)
		p.write(1, 0, nil)
		p.end(kgo.TryCommit, nil)
	})
}

func TestALateBatchThatIsRefusedDoomsNoLaterTransaction(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		p.add(0)
		p.write(0, 0, nil)
		p.end(kgo.TryAbort, nil)
		p.add(0)
		p.eventBytes = tooManyBytes
		if code, err := p.produce(0, 1); err == nil && !kerr.IsRetriable(kerr.ErrorForCode(code())) {
			t.Errorf("on a connection from before the abort, it gets the final code %d", code())
		}
		p.eventBytes = 0
		p.write(0, 1, nil)
		p.end(kgo.TryCommit, nil)
	})
}

func TestALateBatchForAPartitionThatWasNotAddedDoomsNoLaterTransaction(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		p.add(0, 1)
		p.write(0, 0, nil)
		p.write(1, 0, nil)
		abandoned := *p
		p.Client = c.Client(kgo.MaxVersions(kversion.V3_6_0()))
		p.end(kgo.TryCommit, nil)
		p.add(0)
		p.write(0, 1, nil)
		if code, err := abandoned.produce(1, 1); err == nil && !kerr.IsRetriable(kerr.ErrorForCode(code())) {
			t.Errorf("on a connection from before the commit, it gets the final code %d", code())
		}
		p.end(kgo.TryCommit, nil)
	})
}

func TestATransactionDoesNotCommitWithoutABatchWhoseTopicWasMadeAgain(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		p.add(0)
		p.write(0, 0, nil)
		p.end(kgo.TryCommit, nil)
		p.add(0)
		operator{t, c.Client()}.did(c.Client().Admin().DeleteTopic(t.Context(), "payments"))
		c.CreateTopic("payments", 2)
		p.write(0, 0, kerr.UnknownProducerID)
		p.end(kgo.TryCommit, kerr.InvalidTxnState)
	})
}

func TestATransactionDoesNotCommitWithoutABatchWhoseTopicWasInTheTrash(t *testing.T) {
	for name, versions := range map[string]*kversion.Versions{"own-epochs": kversion.Stable(), "one-epoch": kversion.V3_6_0()} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Start(1)
				c.CreateTopic(orders, 1)
				c.CreateTopic("payments", 1)
				ops, payer := operator{t, c.Client()}, c.Client(kgo.TransactionalID("payer"), kgo.TransactionTimeout(10*time.Minute), kgo.MaxVersions(versions))
				ops.did(nil, payer.BeginTransaction())
				ops.did(nil, payer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}, &kgo.Record{Topic: orders}).FirstErr())
				id := ops.deleteOrders()
				if payer.ProduceSync(t.Context(), &kgo.Record{Topic: orders}).FirstErr() == nil {
					t.Fatal("a topic in the trash has taken an event")
				}
				ops.restore(id, orders)
				if payer.EndTransaction(t.Context(), kgo.TryCommit) == nil {
					t.Error("it has committed")
				}
			})
		})
	}
}

// aiokafka and franz-go take CORRUPT_MESSAGE for final, though Kafka lists it as retriable.
func TestATransactionDoesNotCommitWithoutABatchThatArrivedDamaged(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		p.add(0, 1)
		p.write(0, 0, nil)
		p.damages = true
		if code, err := p.produce(1, 0); err != nil || code() != kerr.CorruptMessage.Code {
			t.Fatalf("the batch is not refused as damaged: %v", err)
		}
		p.end(kgo.TryCommit, kerr.InvalidTxnState)
	})
}
