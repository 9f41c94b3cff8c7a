//go:build apps

package apps

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	paymentInterval = 10 * time.Millisecond
	cards           = 64
	merchants       = 32
	// window is the length of those in Streams.java.
	window = 30 * time.Second
)

// A payment follows from its number, so a reader can check any event by itself.
type payment struct {
	id, card, merchant, amount int
}

func paymentNumber(id int) payment {
	random := rand.New(rand.NewPCG(uint64(id), 1))
	return payment{id, random.IntN(cards), random.IntN(merchants), 1 + random.IntN(1_000_000)}
}

func (p payment) String() string { return fmt.Sprintf("%d %s %d", p.id, p.merchantKey(), p.amount) }

func (p payment) merchantKey() string { return fmt.Sprint("merchant-", p.merchant) }

// payments are an application's input, at a steady pace.
type payments struct {
	began time.Time
	sent  atomic.Int64
	stop  func()
}

func (s *payments) timeOf(p payment) time.Time {
	return s.began.Add(time.Duration(p.id) * paymentInterval)
}

func (r *rig) startPayments(send func(payment)) {
	ctx, cancel := context.WithCancel(r.ctx)
	var sending sync.WaitGroup
	r.payments = &payments{began: time.Now(), stop: func() { cancel(); sending.Wait() }}
	r.Cleanup(r.payments.stop)
	sending.Go(func() {
		for id := 0; ctx.Err() == nil; id++ {
			p := paymentNumber(id)
			time.Sleep(time.Until(r.payments.timeOf(p)))
			r.payments.sent.Add(1)
			send(p)
		}
	})
}

// producePayments keys them by card, so that an application has to shuffle them to total them by merchant.
func (r *rig) producePayments() {
	client := r.connect(kgo.DefaultProduceTopic("payments"), kgo.MaxBufferedRecords(1<<20), kgo.UnknownTopicRetries(-1))
	r.Cleanup(client.Close)
	r.startPayments(func(p payment) {
		event := &kgo.Record{Key: fmt.Append(nil, "card-", p.card), Value: fmt.Append(nil, p), Timestamp: r.payments.timeOf(p)}
		client.Produce(r.ctx, event, func(_ *kgo.Record, err error) {
			if err != nil && r.ctx.Err() == nil {
				r.Errorf("payment %d was refused: %v", p.id, err)
			}
		})
	})
}

// A book checks one of an application's output topics.
type book interface {
	// enter takes the next event of a partition, and says what is wrong with it.
	enter(key, value string) error
	// missing says which of the first so many payments is not accounted for.
	missing(count int) error
}

// copies wants each payment once, under its merchant, and a card's payments to a merchant in order.
type copies struct {
	repeatsAllowed bool
	repeats        []int
	seen           map[int]bool
	last           map[[2]int]int // by card and merchant
}

func newCopies(repeatsAllowed bool) *copies {
	return &copies{repeatsAllowed: repeatsAllowed, seen: map[int]bool{}, last: map[[2]int]int{}}
}

func (c *copies) enter(key, value string) error {
	var id int
	_, err := fmt.Sscan(value, &id)
	p := paymentNumber(id)
	route := [2]int{p.card, p.merchant}
	switch {
	case err != nil || value != p.String() || key != p.merchantKey():
		return errors.New("there is no such payment")
	case c.seen[id] && c.repeatsAllowed:
		c.repeats = append(c.repeats, id)
		return nil
	case c.seen[id]:
		return errors.New("it was copied twice")
	case id < c.last[route]:
		return fmt.Errorf("it comes after payment %d", c.last[route])
	}
	c.seen[id], c.last[route] = true, id
	return nil
}

func (c *copies) missing(count int) error {
	for id := range count {
		if !c.seen[id] {
			return fmt.Errorf("payment %d is missing", id)
		}
	}
	return nil
}

type total struct{ count, sum int }

// totals wants each key's count to rise. Once there are no more payments, its count and its sum must be theirs.
type totals struct {
	keyOf  func(payment) string
	latest map[string]total
}

func (t *totals) enter(key, value string) error {
	var now total
	if _, err := fmt.Sscan(value, &now.count, &now.sum); err != nil {
		return err
	}
	if before := t.latest[key]; now.count <= before.count {
		return fmt.Errorf("the count was already %d", before.count)
	}
	t.latest[key] = now
	return nil
}

func (t *totals) of(count int) map[string]total {
	wanted := map[string]total{}
	for id := range count {
		p := paymentNumber(id)
		key := t.keyOf(p)
		wanted[key] = total{wanted[key].count + 1, wanted[key].sum + p.amount}
	}
	return wanted
}

func (t *totals) missing(count int) error {
	for key, wanted := range t.of(count) {
		if t.latest[key].count < wanted.count {
			return fmt.Errorf("%s has %d payments of %d", key, t.latest[key].count, wanted.count)
		}
	}
	return nil
}

// wrong is for when nothing is missing and nothing more will come.
func (t *totals) wrong(count int) error {
	wanted := t.of(count)
	for key, got := range t.latest {
		if got != wanted[key] {
			return fmt.Errorf("%s has %+v, and should have %+v", key, got, wanted[key])
		}
	}
	return nil
}

// An output is a topic that an application writes, and what it must hold.
type output struct {
	topic   string
	newBook func(*payments) book
}

var (
	copiedOnce        = output{"copies", func(*payments) book { return newCopies(false) }}
	copiedAtLeastOnce = output{"copies", func(*payments) book { return newCopies(true) }}
	totalled          = output{"totals", func(*payments) book { return &totals{payment.merchantKey, map[string]total{}} }}
	totalledInWindows = output{"windows", func(s *payments) book {
		keyOf := func(p payment) string {
			return fmt.Sprintf("%s@%d", p.merchantKey(), s.timeOf(p).Truncate(window).UnixMilli())
		}
		return &totals{keyOf, map[string]total{}}
	}}
)

// A reader enters an output's committed events in a book, and fails the test at the first that is wrong.
type reader struct {
	output
	mu   sync.Mutex
	book book
	next map[int32]int64
}

func (r *rig) read(out output) *reader {
	reader := &reader{output: out, book: out.newBook(r.payments), next: map[int32]int64{}}
	client := r.connect(kgo.ConsumeTopics(out.topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), kgo.FetchMaxWait(time.Second))
	r.background.Go(func() {
		defer client.Close()
		for r.ctx.Err() == nil {
			for event := range client.PollFetches(r.ctx).RecordsAll() {
				if err := reader.enter(event); err != nil {
					r.Errorf("%s/%d has %s=%q at offset %d, from producer %d in epoch %d: %v",
						out.topic, event.Partition, event.Key, event.Value, event.Offset, event.ProducerID, event.ProducerEpoch, err)
					return
				}
			}
		}
	})
	return reader
}

func (r *reader) enter(event *kgo.Record) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if due := r.next[event.Partition]; event.Offset < due {
		return fmt.Errorf("the reader was already at offset %d", due)
	}
	r.next[event.Partition] = event.Offset + 1
	if event.Attrs.IsControl() {
		return nil
	}
	return r.book.enter(string(event.Key), string(event.Value))
}

func (r *reader) locked(check func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return check()
}

func (r *rig) follow(outputs ...output) {
	for _, out := range outputs {
		r.readers = append(r.readers, r.read(out))
	}
}

// soFar counts the payments up to a second from now.
func (r *rig) soFar() int { return int(r.payments.sent.Load()) + int(time.Second/paymentInterval) }

// missing is nil once the application has committed so many payments to all its outputs.
func (r *rig) missing(count int) error {
	for _, reader := range r.readers {
		if err := reader.locked(func() error { return reader.book.missing(count) }); err != nil {
			return fmt.Errorf("%s: %w", reader.topic, err)
		}
	}
	return nil
}

func (r *rig) catchUp(format string, args ...any) {
	r.Helper()
	after, began, count := fmt.Sprintf(format, args...), time.Now(), r.soFar()
	r.waitFor("the output after "+after, func() error {
		err := r.missing(count)
		if err != nil && r.thawed {
			r.restartDelayedWorker()
		}
		if err != nil && r.whileBehind != nil {
			r.whileBehind()
		}
		return err
	})
	r.note("%s: caught up in %.1f s", after, time.Since(began).Seconds())
}

// audit ends the payments, and wants exactly those in each output: as it was read all along, and as a new reader finds it.
func (r *rig) audit() {
	r.payments.stop()
	count := int(r.payments.sent.Load())
	r.waitFor("the last payment", func() error { return r.missing(count) })
	for _, live := range r.readers {
		ends := r.waitForTransactionsToEnd(live.topic)
		for _, reader := range []*reader{live, r.read(live.output)} {
			r.waitFor("the end of "+reader.topic, func() error {
				return reader.locked(func() error {
					for p, end := range ends[reader.topic] {
						if reader.next[p] < end.Offset {
							return fmt.Errorf("partition %d is read to %d of %d", p, reader.next[p], end.Offset)
						}
					}
					return nil
				})
			})
			r.must(reader.locked(func() error {
				if totals, ok := reader.book.(*totals); ok {
					return errors.Join(totals.missing(count), totals.wrong(count))
				}
				return reader.book.missing(count)
			}))
		}
	}
	r.verifyBucket()
	r.note("all %d payments are accounted for", count)
}
