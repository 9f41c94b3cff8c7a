package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// Transactions makes each producer send its events so many at a time, at even intervals, and commit them.
type Transactions struct {
	Events   int      `yaml:"events"` // in each; 0 for none
	Protocol Protocol `yaml:"protocol"`
}

// A Protocol is one of Kafka's for transactions.
type Protocol string

const (
	Newest       Protocol = "newest" // KIP-890's, if the cluster has it
	BeforeKIP890 Protocol = "old"
	// NoProtocol sends the same load without transactions, to compare with. Its commit is its last ack.
	NoProtocol Protocol = "none"
)

// Commits are timed from when a transaction's events were due until its commit was answered.
type Commits struct {
	Percentiles
	PerSecond float64 `json:"per_s"`
	P99InR    Figure  `json:"p99_in_r,omitempty"`
	// Ending is the part of that from the last ack on.
	Ending Percentiles `json:"ending"`
}

func (w *Workload) transacts() bool {
	return w.Transactions.Events > 0 && w.Transactions.Protocol != NoProtocol
}

func (r *run) transactionOptions(producer int) []kgo.Opt {
	if !r.transacts() {
		return nil
	}
	options := []kgo.Opt{kgo.TransactionalID(fmt.Sprint(r.topic, "-", producer))}
	if r.Transactions.Protocol == BeforeKIP890 {
		versions := kversion.Stable()
		for key, last := range map[kmsg.Key]int16{kmsg.Produce: 11, kmsg.TxnOffsetCommit: 4, kmsg.EndTxn: 4} {
			versions.SetMaxKeyVersion(key.Int16(), last)
		}
		options = append(options, kgo.MaxVersions(versions))
	}
	return options
}

// readOptions have a member read markers too, so that it still accounts for every offset.
func (r *run) readOptions() []kgo.Opt {
	if !r.transacts() {
		return nil
	}
	return []kgo.Opt{kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords()}
}

// generateTransactions skips nothing either. One that is due before the last has ended waits, and that counts.
func (p *producer) generateTransactions(ctx context.Context) {
	r := p.run
	interval := time.Duration(float64(r.Transactions.Events*r.Producers) / r.Rate * float64(time.Second))
	ctx, cancel := context.WithTimeout(ctx, r.end()+drainPatience)
	defer cancel()
	for due := time.Duration(p.random.Int64N(int64(interval))); due < r.end(); due += interval {
		if early := due - r.now(); early > 0 && sleep(ctx, early) && r.measures(due) {
			r.lateness.record(p.index, r.now()-due)
		}
		acked, err := p.transact(ctx, due, r.Transactions.Events)
		if err != nil {
			r.failed.Add(1)
			r.clientErrors.add("commit", err)
			for ; due < r.end(); due += interval { // its client is good for no more
				if r.measures(due) {
					r.commit.record(p.index, forever)
				}
			}
		} else if now := r.now(); r.measures(due) {
			r.commit.record(p.index, now-due)
			r.ending.record(p.index, now-acked)
		}
	}
}

// transact sends events and commits them. It returns when they had all been acknowledged.
func (p *producer) transact(ctx context.Context, due time.Duration, events int) (acked time.Duration, err error) {
	client := p.client.(*kgo.Client)
	if p.run.transacts() {
		if err := client.BeginTransaction(); err != nil {
			return 0, err
		}
		p.run.checker.(*ledger).markers.Add(int64(events))
	}
	for range events {
		p.send(due)
	}
	err = client.Flush(ctx)
	if acked = p.run.now(); err == nil && p.run.transacts() {
		err = client.EndTransaction(ctx, kgo.TryCommit)
	}
	return acked, err
}

func (r *run) commits(unit *Unit) *Commits {
	if r.Transactions.Events == 0 {
		return nil
	}
	c := &Commits{Percentiles: r.commit.percentiles(), Ending: r.ending.percentiles()}
	if c.PerSecond = float64(c.Count) / r.Duration.Seconds(); unit != nil {
		c.P99InR = c.P99 / unit.Millis
	}
	return c
}

func (c *Commits) summary() string {
	text := fmt.Sprintf("commit p50 %.1f ms, p99 %.1f ms", c.P50, c.P99)
	if c.P99InR > 0 {
		text += fmt.Sprintf(" = %.2f R", c.P99InR)
	}
	return text
}
