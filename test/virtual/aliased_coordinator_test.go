//go:build synctests

package virtual_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/virtual"
)

// franz-go takes only the id from FindCoordinator, and repeats EndTxn without asking for Metadata. So it may go on dialling a
// coordinator at an alias that has died. Either survivor may take the shards over, and each client has its own alias.
func TestFranzGoCommitsThoughItHasItsCoordinatorAtADeadAlias(t *testing.T) {
	for story := range 4 {
		member, witnessIsNew := story%2, story >= 2
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				nodes := c.Start(3, shapes["three-lanes"])
				c.CreateTopic(orders, spread)
				time.Sleep(5 * time.Second)
				owner := c.Owner(orders, 0)
				aliased := nodes[(slices.Index(nodes, owner)+1+member)%len(nodes)]
				witness := nodes[(slices.Index(nodes, owner)+2-member)%len(nodes)]
				began := time.Now()
				freezeAt, idleAt, commitAt := began.Add(3*time.Second), began.Add(6*time.Second), began.Add(20*time.Second)
				var producers sync.WaitGroup
				defer producers.Wait()
				for i := range 16 {
					name := fmt.Sprint("ledger-", i)
					client := c.Client(kgo.TransactionalID(name), kgo.ClientID(name), kgo.SoftwareNameAndVersion("kgo", "v1.22.4"),
						kgo.DefaultProduceTopic(orders), kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))
					producers.Go(func() {
						ctx, cancel := context.WithDeadline(t.Context(), began.Add(40*time.Second)) // when the transaction would time out
						defer cancel()
						err := client.BeginTransaction()
						for ; err == nil && time.Now().Before(idleAt); time.Sleep(100 * time.Millisecond) {
							client.Produce(ctx, kgo.StringRecord("a payment"), nil)
						}
						if err == nil {
							err = client.Flush(ctx)
						}
						if time.Sleep(time.Until(commitAt)); err == nil {
							err = client.EndTransaction(ctx, kgo.TryCommit)
						}
						if err != nil {
							t.Errorf("%s: %v", name, err)
						}
					})
				}
				time.Sleep(time.Until(freezeAt))
				virtual.For(time.Until(idleAt), aliased.Freeze())
				if time.Sleep(3 * time.Second); witnessIsNew { // and so has not seen the freeze
					witness.Kill()
					time.Sleep(2 * time.Second)
					witness.Restart().AwaitReady()
				}
				time.Sleep(time.Until(commitAt) - time.Second)
				owner.Kill()
			})
		})
	}
}
