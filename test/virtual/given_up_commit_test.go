//go:build synctests

package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// The script is that of franz-go 1.20.7, which begins its next transaction in the same epoch.
func TestACommitThatWasGivenUpTakesInNoBatchOfTheNextTransaction(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		p := startPayer(t, c)
		p.Client = c.Client(kgo.MaxVersions(kversion.V4_0_0()))
		p.init()
		p.write(0, 0, nil)
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if r.Op == store.Claim {
				fate.Latency = 1500 * time.Millisecond
			}
		})
		patience, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if _, err := (&kmsg.EndTxnRequest{TransactionalID: "payer", ProducerID: p.id, ProducerEpoch: p.epoch, Commit: true}).RequestWith(patience, p); err == nil {
			t.Fatal("the commit is answered before it is stored")
		}
		_, _ = p.produce(0, 1) // whatever its answer, nobody commits it
		heal()
		time.Sleep(10 * time.Second)

		reader := c.Client(kgo.ConsumeTopics("payments"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
		reading, stop := context.WithTimeout(t.Context(), 5*time.Second)
		defer stop()
		var read int
		for reading.Err() == nil {
			read += reader.PollFetches(reading).NumRecords()
		}
		if read != 1 {
			t.Errorf("%d events are read, where one was committed", read)
		}
	})
}
