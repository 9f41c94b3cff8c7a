//go:build synctests

package virtual_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/recovery"
	"driftlog/internal/tools/verify"
	"driftlog/test/virtual"
)

// These nodes neither show that they live nor see the fence, so only the lanes' own keys can stop them.
func TestNodesThatRunThroughARecoveryAcknowledgeNothingThatItLacks(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(2)
		c.CreateTopic(orders, 1)
		o := operator{t, c.Client()}
		appendTo(t, o.Client, orders, "first")
		heal := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			fate.Lost = fate.Lost || r.Node != nil && (r.Key == format.ClusterKey || strings.HasPrefix(r.Key, format.HeartbeatsPrefix))
		})
		var acked []string
		var producing sync.WaitGroup
		producing.Go(func() {
			for i := 0; o.ProduceSync(t.Context(), &kgo.Record{Topic: orders, Value: fmt.Append(nil, i)}).FirstErr() == nil; i++ {
				acked = append(acked, fmt.Sprint(i))
			}
		})
		time.Sleep(time.Second)

		plan, err := recovery.Examine(t.Context(), c.Store.ForATool(c.Store.Objects), recovery.Options{MaxLag: recovery.DefaultMaxLag, ReuseOffsets: true})
		o.did(nil, err)
		o.did(nil, plan.Apply(t.Context()))
		time.Sleep(20 * time.Second)
		o.Kill()
		producing.Wait()
		c.KillAll()
		heal()

		c.Start(1)
		var kept []string
		for _, record := range c.ReadAll(orders)[0].Records[1:] {
			kept = append(kept, string(record.Value))
		}
		if len(acked) == 0 || !slices.Equal(acked, kept[:min(len(acked), len(kept))]) {
			t.Errorf("%d events were acknowledged, and the new cluster has %d", len(acked), len(kept))
		}
	})
}

func TestARetryAndAReaderOfTheAuditLogGoOnAfterARecovery(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		node := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		ctx, o := t.Context(), operator{t, c.Client()}
		id, _, err := o.ProducerID(ctx)
		o.did(nil, err)
		send := func(sequence int32) (offset int64) {
			draft := batchtest.Draft(batchtest.Events(fmt.Append(nil, "paid ", sequence))...)
			draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = id, 0, sequence
			c.Await("the batch is answered", func() bool {
				request := kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 5000, Topics: []kmsg.ProduceRequestTopic{{
					Topic: orders, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: batchtest.Seal(draft)}},
				}}}
				byName := kversion.Stable()
				byName.SetMaxKeyVersion(request.Key(), 9)
				answer, err := request.RequestWith(ctx, c.Client(kgo.MaxVersions(byName)).SeedBrokers()[0])
				if err == nil {
					offset = answer.Topics[0].Partitions[0].BaseOffset
				}
				return err == nil && answer.Topics[0].Partitions[0].ErrorCode == 0
			})
			return offset
		}
		send(0)
		send(1)
		var commits kadm.Offsets
		commits.AddOffset(format.AuditTopic, 0, 2, -1)
		o.did(nil, kadm.NewClient(o.Client.Client).CommitAllOffsets(ctx, "siem", commits))
		c.KillAll()
		time.Sleep(time.Second) // for its last puts

		plan, err := recovery.Examine(ctx, c.Store.Objects, recovery.Options{MaxLag: recovery.DefaultMaxLag})
		o.did(nil, err)
		o.did(nil, plan.Apply(ctx))
		node.Restart().AwaitReady()
		if got := []int64{send(0), send(1), send(2), send(1)}; !slices.Equal(got, []int64{0, 1, plan.Report.Partitions[0].Next, 1}) {
			t.Errorf("the batches get the offsets %d", got)
		}
		fetched, err := kadm.NewClient(c.Client().Client).FetchOffsets(ctx, "siem")
		if commit, _ := fetched.Lookup(format.AuditTopic, 0); err != nil || commit.At != 2 {
			t.Errorf("the commit in the audit log is %+v: %v", commit, err)
		}
	})
}

func TestVerifyDoubtsNoTransactionOfAClusterThatWasStopped(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		node := c.Start(1)[0]
		c.CreateTopic(orders, 1)
		ctx, payer := t.Context(), operator{t, c.Client(kgo.TransactionalID("payer"))}
		payer.did(nil, payer.BeginTransaction())
		appendTo(t, payer.Client, orders, "paid")
		heartbeats := driver.NewMemory()
		copyObjects(t, c.Store.Objects, heartbeats, format.HeartbeatsPrefix)

		// The commit's record is on its way when the node is told to stop, so no marker follows it.
		lands := time.Now().Add(700 * time.Millisecond)
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if strings.HasPrefix(r.Key, "segments/") {
				fate.Latency = max(fate.Latency, time.Until(lands))
			}
		})
		go payer.EndTransaction(ctx, kgo.TryCommit)
		time.Sleep(200 * time.Millisecond)
		node.Stop()

		unconfirmed := func() int {
			client := driver.NewDriver(c.Store.Objects, driver.DriverOptions{})
			mark, _, err := roster.ReadMark(ctx, client)
			client.UseMark(mark, nil)
			report, failure := verify.Run(ctx, client, func(verify.Progress) {})
			if err != nil || failure != nil {
				t.Fatal(err, failure)
			}
			return len(report.UnconfirmedParts)
		}
		if count := unconfirmed(); count > 0 {
			t.Errorf("%d parts are doubted", count)
		}
		if copyObjects(t, heartbeats, c.Store.Objects, format.HeartbeatsPrefix); unconfirmed() == 0 {
			t.Error("no part is doubted in a copy that shows a running node")
		}
	})
}
