//go:build apps

package apps

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/clients"
)

// A business is a transactional producer that aborts now and then, one that updates balances, and a group that reads the payments.
// It is stopped on Kafka and started on Driftlog, and knows nothing of that but its brokers.
type business struct {
	sent    int
	commits atomic.Int64

	mu sync.Mutex
	// paid has the offset of each committed payment, and read how often the group got each.
	paid     map[string]string
	read     map[string]int
	balances map[string]string
}

func whereAndWhen(r *kgo.Record) string {
	return fmt.Sprintf("%d/%d at %d with %v", r.Partition, r.Offset, r.Timestamp.UnixMilli(), r.Headers)
}

// open returns a function that ends its work in good order.
func (b *business) open(r *rig) (stop func()) {
	running, cancel := context.WithCancel(r.ctx)
	var working sync.WaitGroup
	loop := func(step func(*kgo.Client) error, options ...kgo.Opt) {
		client := r.connect(options...)
		working.Go(func() {
			defer client.Close()
			for running.Err() == nil {
				if err := step(client); err != nil && r.ctx.Err() == nil {
					r.Error(err)
					return
				}
			}
		})
	}
	loop(func(c *kgo.Client) error { return b.pay(r.ctx, c) }, kgo.TransactionalID("checkout"), kgo.DefaultProduceTopic("payments"))
	loop(func(c *kgo.Client) error { return b.update(r.ctx, c) }, kgo.DefaultProduceTopic("balances"), kgo.ProducerBatchCompression(kgo.ZstdCompression()))
	loop(func(c *kgo.Client) error { return b.book(r.ctx, running, c) }, kgo.ConsumerGroup(group), kgo.ConsumeTopics("payments"),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.DisableAutoCommit(), kgo.FetchMaxWait(pollInterval), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()))
	stop = sync.OnceFunc(func() { cancel(); working.Wait() })
	r.Cleanup(stop)
	return stop
}

func (b *business) pay(ctx context.Context, c *kgo.Client) error {
	const size = 500
	var payments []*kgo.Record
	for range size {
		b.sent++
		id := strconv.AppendInt(nil, int64(b.sent), 10)
		payments = append(payments, &kgo.Record{Key: id, Value: make([]byte, 1000), Headers: []kgo.RecordHeader{{Key: "trace", Value: id}}})
	}
	commit := b.sent/size%5 != 0
	if err := c.BeginTransaction(); err != nil {
		return err
	}
	if err := c.ProduceSync(ctx, payments...).FirstErr(); err != nil {
		return err
	}
	if commit { // before the group can see them
		b.mu.Lock()
		for _, p := range payments {
			b.paid[string(p.Key)] = whereAndWhen(p)
		}
		b.mu.Unlock()
	}
	time.Sleep(10 * time.Millisecond)
	return c.EndTransaction(ctx, kgo.TransactionEndTry(commit))
}

func (b *business) update(ctx context.Context, c *kgo.Client) error {
	var updates []*kgo.Record
	now := time.Now().UnixMicro()
	for i := range int64(50) {
		// Some keys are seldom written again, and so are left behind among the gaps.
		updates = append(updates, kgo.KeyStringRecord(fmt.Sprint((now+i)%(10+i*i*i)), fmt.Sprint(now, i)))
	}
	err := c.ProduceSync(ctx, updates...).FirstErr()
	b.mu.Lock()
	for _, u := range updates {
		b.balances[string(u.Key)] = string(u.Value)
	}
	b.mu.Unlock()
	time.Sleep(10 * time.Millisecond)
	return err
}

// book takes few events at a time, so that it stops in the middle of batches and transactions.
func (b *business) book(ctx, running context.Context, c *kgo.Client) (err error) {
	events := c.PollRecords(running, 777).Records()
	b.mu.Lock()
	for _, e := range events {
		if b.read[string(e.Key)]++; b.paid[string(e.Key)] != whereAndWhen(e) || b.read[string(e.Key)] > 1 {
			err = fmt.Errorf("payment %s is read for time %d, as %s, and was committed as %q", e.Key, b.read[string(e.Key)], whereAndWhen(e), b.paid[string(e.Key)])
		}
	}
	b.mu.Unlock()
	if err != nil || len(events) == 0 {
		return err
	}
	defer b.commits.Add(1)
	return c.CommitRecords(ctx, events...)
}

func (b *business) goesOn(r *rig) {
	r.Helper()
	since := b.commits.Load()
	r.waitFor("the group to get on", func() error {
		if b.commits.Load() < since+10 {
			return errors.New("it has too few commits")
		}
		return nil
	})
}

func TestABusinessMovesFromApacheKafkaWithoutRepeatingOrSkippingAnything(t *testing.T) {
	libs, err := clients.Make("test/apps/programs", "app-kafka")
	if err != nil {
		t.Fatal(err)
	}
	target, _ := newRig(t, "franz-go")
	if target.cluster == nil {
		t.Skip("the target must be Driftlog")
	}
	source := &rig{T: t, ctx: target.ctx, began: target.began, logDir: target.logDir, workDir: target.workDir}
	source.startKafka(libs)
	source.createTopics("payments", "balances")
	kafka := kadm.NewClient(source.connect())
	defer kafka.Close()
	_, err = kafka.AlterTopicConfigs(source.ctx, []kadm.AlterConfig{
		{Name: "cleanup.policy", Value: new("compact")}, {Name: "segment.ms", Value: new("500")}, {Name: "min.cleanable.dirty.ratio", Value: new("0.01")},
	}, "balances")
	source.must(err)

	b := &business{paid: map[string]string{}, read: map[string]int{}, balances: map[string]string{}}
	stop := b.open(source)
	b.goesOn(source)
	source.ask("Kafka to trim and compact", func(ctx context.Context, admin *kadm.Client) error {
		commits, err := admin.FetchOffsets(ctx, group)
		if err == nil {
			_, err = admin.DeleteRecords(ctx, commits.Offsets())
		}
		if _, events, offsets := source.readBalances(); err == nil && events == offsets {
			err = errors.New("the balances have no gaps")
		}
		return err
	})

	line := []string{driftlog, "import", "--quiet-for", "1s", "--from", source.seeds(), "--brokers", target.seeds()}
	follower := target.process("import", append(line, "--follow"))
	source.must(follower.Start())
	for _, n := range target.nodes[:2] {
		target.awaitCopyOf(source)
		follower.Kill()
		source.must(follower.Start())
		target.awaitCopyOf(source)
		n.Kill()
		target.startNodes(n)
	}
	target.awaitCopyOf(source)

	stop()
	stopped := time.Now()
	if said, err := exec.CommandContext(target.ctx, line[0], line[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("the cutover: %v\n%s", err, said)
	} else {
		target.note("the cutover took %.1f s, after %d payments:\n%s", time.Since(stopped).Seconds(), b.sent, said)
	}
	stop = b.open(target)
	b.goesOn(target)
	target.must(follower.Wait())
	stop()

	last := target.connect(kgo.ConsumerGroup(group), kgo.ConsumeTopics("payments"), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.DisableAutoCommit())
	defer last.Close()
	target.waitFor("the group to read every payment", func() error {
		briefly, cancel := context.WithTimeout(target.ctx, time.Second)
		defer cancel()
		for briefly.Err() == nil {
			target.must(b.book(target.ctx, briefly, last))
		}
		if len(b.read) != len(b.paid) {
			return fmt.Errorf("it has %d of %d", len(b.read), len(b.paid))
		}
		return nil
	})
	if balances, _, _ := target.readBalances(); !maps.Equal(balances, b.balances) {
		t.Errorf("there are %d balances, which are not the %d that were written", len(balances), len(b.balances))
	}
	target.verifyBucket()
}

// awaitCopyOf returns once this cluster has the payments that the other has now.
func (r *rig) awaitCopyOf(source *rig) {
	r.Helper()
	var theirs kadm.ListedOffsets
	source.ask("the source's ends", func(ctx context.Context, admin *kadm.Client) (err error) {
		theirs, err = admin.ListEndOffsets(ctx, "payments")
		return cmp.Or(err, theirs.Error())
	})
	r.ask("the import to catch up", func(ctx context.Context, admin *kadm.Client) error {
		ours, err := admin.ListEndOffsets(ctx, "payments")
		theirs.Each(func(end kadm.ListedOffset) {
			if has := ours["payments"][end.Partition].Offset; has <= end.Offset {
				err = fmt.Errorf("partition %d has %d offsets of %d", end.Partition, has, end.Offset)
			}
		})
		return err
	})
}

// readBalances reads up to the present ends, and counts the events and the offsets before those.
func (r *rig) readBalances() (balances map[string]string, events, offsets int64) {
	client := r.connect(kgo.ConsumeTopics("balances"))
	defer client.Close()
	ends, err := kadm.NewClient(client).ListEndOffsets(r.ctx, "balances")
	r.must(cmp.Or(err, ends.Error()))
	ends.Each(func(end kadm.ListedOffset) { offsets += end.Offset })
	ctx, cancel := context.WithTimeout(r.ctx, *patience)
	defer cancel()
	balances = map[string]string{}
	for left := ends["balances"]; len(left) > 0; {
		fetches := client.PollFetches(ctx)
		r.must(ctx.Err())
		for _, e := range fetches.Records() {
			end, wanted := left[e.Partition]
			if wanted && e.Offset < end.Offset {
				balances[string(e.Key)], events = string(e.Value), events+1
			}
			if e.Offset+1 >= end.Offset {
				delete(left, e.Partition)
			}
		}
	}
	return balances, events, offsets
}
