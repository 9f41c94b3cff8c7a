package virtual

import (
	"context"
	"errors"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/cluster/roster"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/verify"
	"driftlog/test/chaos/check"
	"driftlog/test/chaos/history"
)

// tested are the promises that every Load must put to the test.
var tested = []check.Promise{
	check.Durable, check.OnlyDurableReads, check.Dense, check.Rising, check.Identical, check.Whole, check.Once, check.Ordered,
	check.AtLeastOnce, check.FromCommit, check.CommitsKept, check.Fresh, check.NoClientErrors, check.NoReset,
	check.KeepsItsPlace, check.NoAbortedReads, check.NoLostWrites, check.NotTorn, check.NoCycles, check.TrueAnswers,
	check.CommittedOffsets, check.OffsetsWithEvents,
}

// Check is called when all faults have been healed. It lets the clients finish, kills every node, and has a new one serve all
// that is in the bucket. It fails the test if any promise was broken. It leaves no node running.
func (l *Load) Check() *check.Report {
	c := l.cluster
	c.t.Helper()
	defer func() {
		if !l.judged { // a wait has failed the test, and the record may say why
			l.judge()
		}
	}()
	l.AwaitProgress()
	l.stopWriting()
	c.Await("every append and transaction has ended", l.writers.done)
	l.awaitGroups(0)
	l.stopReading()
	c.Await("every reader has ended", l.readers.done)

	options := c.Nodes()[0].Options
	c.KillAll()
	c.Start(1, options...)
	l.audit()
	c.KillAll()
	c.Verify()

	report := l.judge()
	for _, p := range tested {
		if report.Promises[p].Checked == 0 {
			c.t.Errorf("%q was not put to the test", p)
		}
	}
	return report
}

func (l *Load) judge() *check.Report {
	t := l.cluster.t
	l.mu.Lock()
	defer l.mu.Unlock()
	l.judged = true
	report, _ := check.History(func(yield func(history.Entry, error) bool) { // it fails only if reading does
		for i := 0; i < len(l.entries) && yield(l.entries[i], nil); i++ {
		}
	})
	t.Logf("%d events were acknowledged in %v, the slowest after %v; transactions: %v", report.Acked, report.Duration, report.LongestWait, report.Transactions)
	for _, p := range report.Broken() {
		for _, breaches := range report.Promises[p].Breaches {
			t.Errorf("%q was broken %d times:\n%s", p, breaches.Count, strings.Join(breaches.Examples, "\n"))
		}
	}
	return report
}

func (l *Load) audit() {
	c := l.cluster
	c.t.Helper()
	for _, log := range c.ReadAll(Topic) {
		for _, r := range log.Records {
			l.record(history.Entry{Kind: history.Audited, Topic: Topic, Partition: r.Partition, Offset: r.Offset, Events: []history.EventID{idOf(r)}})
		}
		l.record(history.Entry{Kind: history.AuditEnd, Topic: Topic, Partition: log.Partition, Offset: log.End})
	}
	for _, topic := range []string{history.Postings, history.Receipts} {
		for _, log := range c.ReadAll(topic) {
			scan := scanOf("audit", topic, log.Partition, 0, log.End, log.Records...)
			scan.Final = true
			l.record(scan)
		}
	}
	client := c.Client()
	defer client.Close()
	c.Await("the new node has given every group's commits", func() bool { return l.askForCommits(c.t.Context(), client, true) == nil })
}

// A Log is a partition's committed records.
type Log struct {
	Partition int32
	Records   []*kgo.Record
	End       int64
}

// ReadAll returns a topic's partitions in order, each up to where it ends now. A transaction that stays open fails the test.
func (c *Cluster) ReadAll(topic string) []Log {
	c.t.Helper()
	client := c.Client(fromTheStart(kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())...)
	defer client.Close()
	var ends kadm.ListedOffsets
	c.Await("the ends of "+topic+" are known", func() bool {
		var err error
		ends, err = client.Admin().ListEndOffsets(c.t.Context(), topic)
		return errors.Join(err, ends.Error()) == nil
	})
	client.AddConsumeTopics(topic)
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	logs, reached := make([]Log, len(ends[topic])), map[int32]int64{}
	for p, end := range ends[topic] {
		logs[p] = Log{Partition: p, End: end.Offset}
	}
	for p := range ends[topic] {
		for reached[p] < logs[p].End {
			fetches := client.PollFetches(ctx)
			if err := fetches.Err(); err != nil {
				c.t.Fatalf("reading %s/%d at %d of %d: %v", topic, p, reached[p], logs[p].End, err)
			}
			for _, r := range fetches.Records() {
				log := &logs[r.Partition]
				if reached[r.Partition] = r.Offset + 1; r.Offset < log.End && !r.Attrs.IsControl() {
					log.Records = append(log.Records, r)
				}
			}
		}
	}
	return logs
}

// Verify fails the test if "driftlog verify" would find damage in the bucket.
func (c *Cluster) Verify() {
	c.t.Helper()
	client := driver.NewDriver(c.Store.Objects, driver.DriverOptions{})
	mark, _, err := roster.ReadMark(c.t.Context(), client)
	if err != nil {
		c.t.Fatal(err)
	}
	client.UseMark(mark, nil)
	report, err := verify.Run(c.t.Context(), client, func(verify.Progress) {})
	if err != nil {
		c.t.Fatal(err)
	}
	for _, problem := range report.Problems {
		c.t.Errorf("the bucket is damaged: %+v", problem)
	}
}
