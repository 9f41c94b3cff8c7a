//go:build synctests

package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/known"
	"driftlog/test/virtual"
)

func TestTransactionsGoOnWhileTheStoreIsSlowButAnswers(t *testing.T) {
	const slow, slower = 2 * time.Second, 3200 * time.Millisecond
	for protocol, versions := range map[string]*kversion.Versions{"TV1": kversion.V3_6_0(), "TV2": kversion.Stable()} {
		for _, latency := range []time.Duration{slow, slower, 5 * time.Second} {
			t.Run(fmt.Sprint(protocol, "-", latency), func(t *testing.T) {
				virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
					if latency >= slower && protocol == "TV1" {
						known.Expect(t, "transactions-on-a-slow-store")
					}
					c.Start(1)
					c.CreateTopic("payments", 1)
					producer := c.Client(kgo.MaxVersions(versions), kgo.TransactionalID("payer"), kgo.TransactionTimeout(10*time.Minute))
					if err := errors.Join(producer.BeginTransaction(), producer.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr()); err != nil {
						t.Fatal(err)
					}
					defer c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency = latency })()
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					defer cancel()
					if err := producer.EndTransaction(ctx, kgo.TryCommit); err != nil && latency >= slower && protocol == "TV1" && ctx.Err() != nil {
						known.Shows(t, "transactions-on-a-slow-store", "with trips of %v, the commit is put off for a minute", latency)
					} else if err != nil {
						t.Fatal(err)
					}
				})
			})
		}
	}
}
