package chaos

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

// The bank has three kinds of application. Payers write transfers, each a few postings that come to 0. A teller keeps
// the balances of one partition's accounts, as a Kafka Streams task would. Copiers are group members that only write receipts.

const (
	payersEach = 2
	// accountsEach is per partition. With amounts up to maxAmount, an account is often at 0.
	accountsEach, maxAmount = 12, 3
	mostLegs                = 6
	// copierTimeout is how long a copier that has crashed can hold up its group, if its successor is late.
	copierTimeout = 20 * time.Second

	classicCopiers, serverSideCopiers = "copiers", "server-side-copiers"
)

var bankGroups = []string{history.Tellers, classicCopiers, serverSideCopiers}

func (s *session) startBank(p *phases, libraries []library) {
	var sightings [bankPartitions]atomic.Uint64
	p.readers.Go(func() {
		s.followFeatures(p.life, false, func(last *kgo.Record) {
			if last.Topic == s.nameOf(history.Postings) {
				sightings[last.Partition].Store(uint64(idOfNamed(last)))
			}
		})
	})
	lastRead := func() (events []history.EventID) {
		for i := range sightings {
			if id := history.EventID(sightings[i].Load()); id != history.Torn {
				events = append(events, id)
			}
		}
		return events
	}
	older, olderVersions := s.olderFranz()
	edges := []library{s.franz("franz-go-edge", network.DialEdge), s.franz(older+"-edge", network.DialEdge, olderVersions)}
	edges[0].lateRequests, edges[1].lateRequests = true, true
	libraries = slices.Concat(libraries, edges)
	for _, library := range slices.Repeat(libraries, payersEach) {
		a := s.newAuthor("payer", library)
		p.writers.Go((&transactor{author: a, phases: p, job: payer{}, lastRead: lastRead}).run)
	}
	for _, partition := range upTo(bankPartitions) {
		a := s.newAuthor("teller", libraries[int(partition)%len(libraries)])
		p.writers.Go((&transactor{author: a, phases: p, job: &teller{author: a, partition: partition}, lastRead: lastRead}).run)
	}
	for range membersPerGroup {
		classic, serverSide := s.newAuthor("copier", library{name: older}), s.newAuthor("copier", library{name: "franz-go"})
		p.writers.Go(func() {
			classic.copyAndCrash(p, classicCopiers, olderVersions, kgo.SessionTimeout(crashingSession), kgo.HeartbeatInterval(time.Second))
		})
		p.writers.Go(func() { serverSide.copyAndCrash(p, serverSideCopiers, kgo.ServerSideBalancer()) })
	}
	old, newest := s.franz(older+"-straggling", network.DialStraggling, olderVersions), s.franz("franz-go-straggling", network.DialStraggling)
	for _, library := range []library{old, old, old, newest} {
		library.lateRequests = true
		p.writers.Go((&transactor{author: s.newAuthor("payer", library), phases: p, job: payer{}, lastRead: lastRead}).run)
	}
	p.writers.Go(func() { s.watchTransactions(p.writing) })
}

// A payer keeps nothing from one transaction to the next.
type payer struct{}

func (payer) resume(*tenure) bool    { return true }
func (payer) prepare(*tenure) bool   { return true }
func (payer) committed()             {}
func (payer) abandoned(*phases) bool { return false }

// fill pauses now and then, so that a transaction has several batches in a partition, with others' between.
func (payer) fill(t *transaction) (finish func() error) {
	var sum int64
	for legs := 2 + t.random.IntN(mostLegs-1); legs > 0; legs-- {
		amount, partition := t.random.Int64N(2*maxAmount+1)-maxAmount, t.random.Int32N(bankPartitions)
		if legs == 1 {
			amount = -sum
		}
		sum += amount
		t.write(history.Entry{Topic: history.Postings, Partition: partition, Key: fmt.Sprintf("account%d.%d", partition, t.random.IntN(accountsEach)), Value: amount})
		if t.hasMixed() {
			t.write(t.update(history.Mixed))
		}
		if t.writesTrimmed() {
			t.write(t.update(oneOf(t.random, history.TrimmedTopics...)))
		}
		if t.random.IntN(mostLegs) == 0 {
			sleep(t.life, between(t.random, 0, commitLength))
		}
	}
	return t.flush
}

// A teller knows only what it restores: its balances from their topic, and its position from its group.
type teller struct {
	*author
	partition int32
	balances  map[string]int64
	position  int64
	// postings are those from position to next, and changed the balances after them.
	postings []*kgo.Record
	next     int64
	changed  map[string]int64
}

func (t *teller) resume(current *tenure) bool {
	if !t.askPosition(current.life, current) {
		return false
	}
	records, _, done := t.scan(current.life, current, history.Balances, t.partition, 0)
	t.balances = map[string]int64{}
	for _, record := range records {
		t.balances[string(record.Key)] = amountOf(record)
	}
	return done
}

func (t *teller) askPosition(life context.Context, client featureClient) bool {
	return t.retry(life, "asking for the group's offset", func() (err error) {
		e := history.Entry{Kind: history.GroupAt, Client: t.name, Asked: t.Now(), Group: history.Tellers, Partition: t.partition}
		if e.Offset, err = client.committed(t.partition); err == nil {
			t.position = max(e.Offset, 0)
			t.Record(e)
		}
		return err
	})
}

func (t *teller) prepare(current *tenure) (done bool) {
	t.postings, t.next, done = t.scan(current.life, current, history.Postings, t.partition, t.position)
	return done && len(t.postings) > 0
}

func (t *teller) fill(open *transaction) (finish func() error) {
	t.changed = map[string]int64{}
	for _, posting := range t.postings {
		account := string(posting.Key)
		if _, found := t.changed[account]; !found {
			t.changed[account] = t.balances[account]
		}
		t.changed[account] += amountOf(posting)
		open.write(history.Entry{Topic: history.Balances, Partition: t.partition, Key: account, Value: t.changed[account], Tombstone: t.changed[account] == 0})
		open.write(t.receipt(history.Tellers, posting))
	}
	// Some applications send their offsets while their appends are in flight, and some afterwards.
	steps := []func() error{open.flush, func() error {
		t.Record(history.Entry{Kind: history.Offered, ID: open.id, Group: history.Tellers, Partition: t.partition, Offset: t.next})
		return open.offer(t.partition, t.next)
	}, open.flush}[t.random.IntN(2):]
	return func() error {
		for _, step := range steps {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	}
}

func (t *teller) committed() {
	maps.Copy(t.balances, t.changed)
	t.position = t.next
}

// abandoned waits until the timeout has aborted the offsets, before a successor can.
func (t *teller) abandoned(p *phases) bool {
	life, end := context.WithCancel(p.life)
	defer end()
	t.askPosition(life, t.library.open(life, t.role()))
	return true
}

func (a *author) receipt(group string, posting *kgo.Record) history.Entry {
	return history.Entry{Topic: history.Receipts, Partition: a.random.Int32N(bankPartitions), Key: "receipt", Group: group, Source: idOfNamed(posting)}
}

// copyAndCrash is one group member after another. A server-side one leaves as it ends, since its group would wait 45 s for it.
func (a *author) copyAndCrash(p *phases, group string, options ...kgo.Opt) {
	for p.writing.Err() == nil {
		life, crash := context.WithCancel(p.life)
		working, stop := context.WithTimeout(p.writing, crashingSession+between(a.random, 0, 30*time.Second))
		if group == classicCopiers {
			context.AfterFunc(working, func() {
				if p.writing.Err() == nil {
					crash()
				}
			})
		}
		a.copyPostings(life, working, group, options)
		stop()
		crash()
	}
}

// copyPostings is franz-go's own consume-transform-produce loop.
func (a *author) copyPostings(life, working context.Context, group string, options []kgo.Opt) {
	id := a.nameOf(a.name)
	member, err := kgo.NewGroupTransactSession(a.clientOptions(life, ownClientPrefix+a.name, dialDirectly, slices.Concat(fromTheStart, options, []kgo.Opt{
		kgo.ConsumerGroup(a.nameOf(group)), kgo.ConsumeTopics(a.nameOf(history.Postings)), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.TransactionalID(id), kgo.TransactionTimeout(copierTimeout), kgo.RebalanceTimeout(2 * copierTimeout),
	}))...)
	if err != nil {
		panic(err) // the options are all constants of this package
	}
	defer member.Close()
	current := &tenure{featureClient: &franzClient{Client: member.Client(), session: a.session, life: life}, life: life}
	for well := a.retry(life, "setting up transactions", current.init); well && working.Err() == nil; {
		fetches := member.PollFetches(working)
		fetches.EachPartition(func(p kgo.FetchTopicPartition) {
			if len(p.Records) > 0 {
				e := history.Entry{Client: a.name, Topic: history.Postings, Partition: p.Partition, Offset: p.Records[0].Offset}
				a.recordScan(e, p.Records, p.Records[len(p.Records)-1].Offset+1)
			}
		})
		if fetches.NumRecords() > 0 {
			open := &transaction{a, current, a.ids.Add(1), false}
			a.Record(history.Entry{Kind: history.Begun, ID: open.id, Client: a.name, Text: id, Value: int64(copierTimeout), Contested: true})
			well = open.ended(a.copyOnce(member, open, group, fetches.Records()))
		}
	}
}

func (a *author) copyOnce(member *kgo.GroupTransactSession, open *transaction, group string, postings []*kgo.Record) (history.Outcome, error) {
	if err := open.begin(); err != nil {
		return history.WasRefused, err
	}
	for _, posting := range postings {
		open.write(a.receipt(group, posting))
	}
	if err := open.flush(); err != nil {
		return history.WasRefused, err
	}
	try := oneOf(a.random, kgo.TryCommit, kgo.TryCommit, kgo.TryCommit, kgo.TryCommit, kgo.TryAbort)
	if try == kgo.TryCommit {
		for partition, at := range member.Client().UncommittedOffsets()[a.nameOf(history.Postings)] {
			a.Record(history.Entry{Kind: history.Offered, ID: open.id, Group: group, Partition: partition, Offset: at.Offset})
		}
		a.Record(history.Entry{Kind: history.Committing, ID: open.id, Events: []history.EventID{idOfNamed(postings[0])}})
	}
	committed, err := member.End(open.life, try)
	if !committed {
		return history.WasAborted, verdictOf(err)
	}
	return history.WasCommitted, verdictOf(err)
}
