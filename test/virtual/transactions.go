package virtual

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
	"driftlog/test/known"
)

// A payer writes postings in transactions, and aborts some. A clerk reads those that are committed, and writes
// a receipt for each in the transaction that commits its offset. So each must have exactly one receipt.

const (
	clerks = "clerks"
	// transactionTimeout outlasts any test's faults.
	transactionTimeout  = 5 * time.Minute
	transactionInterval = 200 * time.Millisecond
	oneAbortIn          = 4
)

func transactional(id string, more ...kgo.Opt) []kgo.Opt {
	return append(more, kgo.TransactionalID(id), kgo.TransactionTimeout(transactionTimeout), kgo.RecordPartitioner(kgo.ManualPartitioner()))
}

func (l *Load) startTransactions() {
	payer := l.cluster.Client(transactional("payer")...)
	l.writers.start(func() { l.pay(payer) })

	l.cluster.clientBy(func(options ...kgo.Opt) (*kgo.Client, error) {
		clerk, err := kgo.NewGroupTransactSession(options...)
		if err != nil {
			return nil, err
		}
		l.writers.start(func() { l.giveReceipts(clerk) })
		return clerk.Client(), nil
	}, transactional("clerk", fromTheStart(kgo.ConsumerGroup(clerks), kgo.ConsumeTopics(history.Postings), kgo.FetchIsolationLevel(kgo.ReadCommitted()))...))
}

// An author records one client's transactions.
type author struct {
	load           *Load
	client         *kgo.Client
	name           string
	producer, sent uint32
	begun          int
	id             int64
	failure        atomic.Pointer[error] // of a write in this transaction
}

func (l *Load) newAuthor(name string, client *kgo.Client) *author {
	return &author{load: l, client: client, name: name, producer: uint32(l.ids.Add(1))}
}

func (a *author) record(e history.Entry) {
	e.Client, e.ID = a.name, a.id
	a.load.record(e)
}

// begin takes whether a rebalance may abort the transaction.
func (a *author) begin(contested bool) {
	a.id, a.begun = a.load.ids.Add(1), a.begun+1
	a.failure.Store(nil)
	a.record(history.Entry{Kind: history.Begun, Text: a.name, Value: int64(transactionTimeout), Contested: contested})
}

func (a *author) write(e history.Entry) {
	e.Kind, e.Event = history.Wrote, history.NewEventID(a.producer, a.sent)
	a.sent++
	a.record(e)
	a.client.Produce(a.load.cluster.t.Context(), eventOf(e.Event, e.Topic, e.Partition), func(r *kgo.Record, err error) {
		if err != nil {
			a.failure.Store(&err)
			return
		}
		a.load.record(history.Entry{Kind: history.Stored, Client: a.name, Event: e.Event, Offset: r.Offset})
	})
}

// end reports whether the client can go on. Any error but a known bug's fails the test, since no fault may cost an application its transaction.
func (a *author) end(how func(kgo.TransactionEndTry) (committed bool, _ error)) bool {
	err := a.client.Flush(a.load.cluster.t.Context())
	if failure := a.failure.Load(); failure != nil {
		err = *failure
	}
	commits, committed := a.begun%oneAbortIn != 0, false
	if err == nil {
		if commits {
			a.record(history.Entry{Kind: history.Committing})
		}
		committed, err = how(kgo.TransactionEndTry(commits))
	}
	switch bug, open := known.Find(bugOfOffsets(err)); {
	case open && !a.load.strict.Load():
		a.record(history.Entry{Kind: history.Ended, Outcome: history.WasAborted})
		a.load.cluster.t.Log(bug.Shown(err.Error()))
		return true
	case err != nil:
		a.record(history.Entry{Kind: history.Ended, Outcome: history.InDoubt})
		a.load.fail(a.name, fmt.Errorf("transaction %d: %w", a.id, err))
	case committed:
		a.record(history.Entry{Kind: history.Ended, Outcome: history.WasCommitted})
	default:
		a.record(history.Entry{Kind: history.Ended, Outcome: history.WasAborted})
	}
	return err == nil
}

// bugOfOffsets names the known bug, if any, that has this error.
func bugOfOffsets(err error) string {
	if errors.Is(err, syscall.ECONNREFUSED) && strings.HasPrefix(err.Error(), "unable to commit transaction offsets") {
		return "offsets-refused-twice"
	}
	return ""
}

func (l *Load) pay(client Client) {
	a := l.newAuthor("payer", client.Client)
	for well := true; well && sleep(l.writing, rand.N(2*transactionInterval)); {
		if err := client.BeginTransaction(); err != nil {
			l.fail(a.name, err)
			return
		}
		a.begin(false)
		for _, partition := range rand.Perm(Partitions)[:2] {
			a.write(history.Entry{Topic: history.Postings, Partition: int32(partition)})
		}
		well = a.end(func(try kgo.TransactionEndTry) (bool, error) {
			return bool(try), client.EndTransaction(l.cluster.t.Context(), try)
		})
	}
}

func (l *Load) giveReceipts(session *kgo.GroupTransactSession) {
	a := l.newAuthor("clerk", session.Client())
	for well := true; well && l.writing.Err() == nil; {
		postings := l.recordsOf(a.name, session.PollFetches(l.writing))
		if len(postings) == 0 {
			continue
		}
		if err := session.Begin(); err != nil {
			l.fail(a.name, err)
			return
		}
		a.begin(true)
		next := map[int32]int64{}
		for _, r := range postings {
			l.record(scanOf(a.name, r.Topic, r.Partition, r.Offset, r.Offset+1, r))
			a.write(history.Entry{Topic: history.Receipts, Partition: rand.Int32N(Partitions), Group: clerks, Source: idOf(r)})
			next[r.Partition] = r.Offset + 1
		}
		for partition, offset := range next {
			a.record(history.Entry{Kind: history.Offered, Group: clerks, Topic: history.Postings, Partition: partition, Offset: offset})
		}
		well = a.end(func(try kgo.TransactionEndTry) (bool, error) { return session.End(l.cluster.t.Context(), try) })
	}
}

// scanOf says that a reader of committed events got these, and no others, between two offsets.
func scanOf(client, topic string, partition int32, from, to int64, records ...*kgo.Record) history.Entry {
	e := history.Entry{Kind: history.Scanned, Client: client, Topic: topic, Partition: partition, Offset: from, Value: to}
	for _, r := range records {
		e.Events, e.Offsets = append(e.Events, idOf(r)), append(e.Offsets, r.Offset)
	}
	return e
}
