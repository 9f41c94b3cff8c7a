//go:build synctests

package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/virtual"
)

// After an abort the group distrusts the producer's connections, as it does after a move, and refuses one try.
// If that is the last, the transaction aborts, and says so.
func TestFranzGosLastTryToCommitOffsetsEndsInNoError(t *testing.T) {
	for retries, commits := range map[int][]string{0: {"0"}, 1: {"0", "2"}} {
		t.Run(fmt.Sprint("retries=", retries), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) { commitAbortAndCommit(t, c, retries, commits) })
		})
	}
}

func commitAbortAndCommit(t *testing.T, c *virtual.Cluster, retries int, commits []string) {
	c.Start(1)
	c.CreateTopic("payments", 1)
	c.CreateTopic("copies", 1)
	time.Sleep(5 * time.Second)
	plain := c.Client()
	session, err := kgo.NewGroupTransactSession(append(plain.Opts(), kgo.MaxVersions(kversion.V3_6_0()), kgo.RequestRetries(retries),
		kgo.TransactionalID("clerk"), kgo.ConsumerGroup("clerks"), kgo.ConsumeTopics("payments"))...)
	if err != nil {
		t.Fatal(err)
	}
	defer session.Close()
	var wantOffset int64
	for i, how := range []kgo.TransactionEndTry{kgo.TryCommit, kgo.TryAbort, kgo.TryCommit} {
		err := plain.ProduceSync(t.Context(), &kgo.Record{Topic: "payments"}).FirstErr()
		polled, name, committed := session.PollFetches(t.Context()), fmt.Sprint(i), false
		err = errors.Join(err, polled.Err(), session.Begin(), session.ProduceSync(t.Context(), &kgo.Record{Topic: "copies", Value: []byte(name)}).FirstErr())
		if err == nil {
			committed, err = session.End(t.Context(), how)
		}
		if err != nil || committed != slices.Contains(commits, name) {
			t.Fatalf("transaction %d ends with committed=%v: %v", i, committed, err)
		}
		if records := polled.Records(); committed {
			wantOffset = records[len(records)-1].Offset + 1
		}
		if offsets, err := plain.Admin().FetchOffsets(t.Context(), "clerks"); err != nil || offsets["payments"][0].At != wantOffset {
			t.Errorf("after transaction %d the group has %+v, want the offset %d: %v", i, offsets, wantOffset, err)
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var copies []string
	for reader := c.Client(kgo.ConsumeTopics("copies"), kgo.FetchIsolationLevel(kgo.ReadCommitted())); ctx.Err() == nil; {
		reader.PollFetches(ctx).EachRecord(func(r *kgo.Record) { copies = append(copies, string(r.Value)) })
	}
	if !slices.Equal(copies, commits) {
		t.Errorf("a reader of committed events gets those of the transactions %v, want %v", copies, commits)
	}
}
