package chaos

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// This file has what the clients of transactions and of compacted topics share.

const (
	bankPartitions, tablePartitions = 8, 4
	// featureMark is in the id of each of these clients.
	featureMark = "feature-"
	// featureStream is the first of their streams of draws.
	featureStream = 1 << 43
	// nameHeader holds an event's id, and a checksum of all else in it. A tombstone has no other place for them.
	nameHeader = "name"
	// scanInterval is between one reader's scans, and watchInterval between questions about stable offsets.
	scanInterval, watchInterval = 2 * time.Second, 500 * time.Millisecond
)

func isOfFeature(client string) bool { return strings.Contains(client, featureMark) }

func (s *session) has(feature history.Feature) bool {
	return slices.Contains(s.Began.Features, feature)
}

func (s *session) featureTopics() (topics []topicPlan) {
	millis := func(d time.Duration) *string { return new(strconv.FormatInt(d.Milliseconds(), 10)) }
	const overdue = 10 * time.Second
	kept := map[string]*string{"retention.ms": new("-1")}
	compacted := map[string]*string{
		"cleanup.policy": new("compact"), "delete.retention.ms": millis(history.TombstoneRetention),
		"max.compaction.lag.ms": millis(overdue), "min.cleanable.dirty.ratio": new("0.1"),
	}
	balances := kept
	if s.has(history.Compaction) {
		topics, balances = append(topics, topicPlan{history.Table, tablePartitions, compacted}), compacted
	}
	if s.has(history.Transactions) {
		topics = append(topics, topicPlan{history.Postings, bankPartitions, kept}, topicPlan{history.Receipts, bankPartitions, kept},
			topicPlan{history.Balances, bankPartitions, balances})
	}
	if s.hasMixed() {
		topics = append(topics, topicPlan{history.Mixed, tablePartitions, compacted})
	}
	if s.has(history.Deletion) {
		both := maps.Clone(compacted)
		both["cleanup.policy"], both["retention.ms"] = new("compact,delete"), new("-1")
		topics = append(topics, topicPlan{history.Trimmed, tablePartitions, kept}, topicPlan{history.TrimmedTable, tablePartitions, both})
	}
	return topics
}

func (t topicPlan) isTrimmed() bool { return slices.Contains(history.TrimmedTopics, t.label) }

// untrimmedTopics are those of the features that can always be read from offset 0.
func (s *session) untrimmedTopics() []topicPlan {
	return slices.DeleteFunc(s.featureTopics(), topicPlan.isTrimmed)
}

func (s *session) hasMixed() bool { return s.has(history.Transactions) && s.has(history.Compaction) }

// A library makes the clients of one kind.
type library struct {
	name    string
	open    func(life context.Context, role role) featureClient
	isFranz bool
	// lateRequests says that its links deliver requests after their retries.
	lateRequests bool
}

// A role says what a client is for. It has transactions if it has a transactional id.
type role struct {
	name, transactionalID string
	timeout               time.Duration
	codec                 string
}

// A featureClient is a producer and a consumer of any library. It is cut off without a word when its life ends.
type featureClient interface {
	init() error
	begin() error
	// send records the event's ack, whenever that comes.
	send(*kgo.Record)
	// flush tells of the first append that has failed since begin.
	flush() error
	// offer and committed are about the tellers' group, and a partition of the postings.
	offer(partition int32, offset int64) error
	committed(partition int32) (int64, error)
	commit() error
	abort() error
	// scan reads committed events from an offset to the stable one, and returns its position then.
	scan(topic string, partition int32, from int64) ([]*kgo.Record, int64, error)
}

// errNoAnswer marks an error that leaves the fate of a call open.
var errNoAnswer = errors.New("no answer")

func (s *session) startFeatures(p *phases, load Load) (err error) {
	if len(load.Features) == 0 {
		return nil
	}
	newLog := func(name string) (*os.File, error) {
		log, err := os.Create(filepath.Join(load.Dir, featureMark+name+".log"))
		context.AfterFunc(p.life, func() { log.Close() })
		return log, err
	}
	if s.featureLog, err = newLog("franz-go"); err != nil {
		return err
	}
	older, olderVersions := s.olderFranz()
	libraries := []library{s.franz("franz-go", dialDirectly), s.franz(older, dialDirectly, olderVersions)}
	for _, name := range load.Foreign {
		log, err := newLog(name)
		if err != nil {
			return err
		}
		script, err := foreignClients[name].StartScript(p.life, log)
		if err != nil {
			return err
		}
		p.readers.Go(func() {
			s.watchExit(p.life, featureMark+name, script.Driver)
			<-script.Exited()
		})
		libraries = append(libraries, s.scripted(name, script))
	}
	if s.has(history.Transactions) {
		s.startBank(p, libraries)
	}
	if s.has(history.Compaction) {
		s.startTables(p, libraries)
	}
	if s.has(history.Deletion) {
		s.startDeletions(p)
	}
	for _, library := range libraries {
		a := s.newAuthor("scanner", library)
		p.writers.Go(func() { a.scanAgainAndAgain(p) })
	}
	p.readers.Go(func() { s.followFeatures(p.life, true, nil) })
	return nil
}

// An author is one application, which may have one client after another. It is for one goroutine.
type author struct {
	*session
	library      library
	name         string
	random       *rand.Rand
	number, sent uint32
}

func (s *session) newAuthor(job string, library library) *author {
	number := s.authors.Add(1)
	return &author{session: s, library: library, name: fmt.Sprintf("%s%s-%s-%d", featureMark, job, library.name, number),
		random: s.random(featureStream + uint64(number)), number: number}
}

func (a *author) role() role {
	return role{name: a.name, codec: oneOf(a.random, "none", "gzip", "snappy", "lz4", "zstd")}
}

// write records an event and returns it. Its value opens with its amount.
func (a *author) write(e history.Entry) *kgo.Record {
	const earliestMillis, spanMillis, maxPadding = 1_500_000_000_000, 100_000_000_000, 600
	e.Kind, e.Event = history.Wrote, history.NewEventID(a.number, a.sent)
	a.sent++
	a.Record(e)
	record := &kgo.Record{
		Topic: a.nameOf(e.Topic), Partition: e.Partition, Key: []byte(e.Key), Timestamp: time.UnixMilli(earliestMillis + a.random.Int64N(spanMillis)),
	}
	if !e.Tombstone {
		record.Value = fmt.Appendf(nil, "%d:", e.Value)
		for range a.random.IntN(maxPadding) {
			record.Value = append(record.Value, 'a'+byte(a.random.IntN(26)))
		}
	}
	record.Headers = []kgo.RecordHeader{{Key: nameHeader, Value: []byte(nameFor(e.Event, record))}}
	return record
}

func nameFor(id history.EventID, record *kgo.Record) string {
	all := fmt.Appendf(nil, "%v %s %t %s %d", id, record.Key, record.Value == nil, record.Value, record.Timestamp.UnixMilli())
	return fmt.Sprintf("%v/%08x", id, crc32.ChecksumIEEE(all))
}

func idInName(name string) history.EventID {
	id, _, _ := strings.Cut(name, "/")
	return idOfKey([]byte(id))
}

// idOfNamed returns history.Torn unless the key, the value, the header and the timestamp are all as they were written.
func idOfNamed(record *kgo.Record) history.EventID {
	if len(record.Headers) != 1 || record.Headers[0].Key != nameHeader {
		return history.Torn
	}
	name := string(record.Headers[0].Value)
	if id := idInName(name); name == nameFor(id, record) {
		return id
	}
	return history.Torn
}

// amountOf is 0 for a tombstone.
func amountOf(record *kgo.Record) int64 {
	text, _, _ := strings.Cut(string(record.Value), ":")
	amount, _ := strconv.ParseInt(text, 10, 64) // the checker finds any other bytes
	return amount
}

func (s *session) stored(name string, offset int64) {
	s.Record(history.Entry{Kind: history.Stored, Event: idInName(name), Offset: offset})
}

func (s *session) recordScan(e history.Entry, records []*kgo.Record, position int64) {
	e.Kind, e.Value = history.Scanned, position
	for _, record := range records {
		e.Offsets, e.Events = append(e.Offsets, record.Offset), append(e.Events, idOfNamed(record))
	}
	s.Record(e)
}

// retry makes a call again for as long as it gets no answer. Any other error is recorded, unless the client has crashed.
func (a *author) retry(life context.Context, what string, call func() error) (done bool) {
	for life.Err() == nil {
		if err := call(); err == nil {
			return true
		} else if !errors.Is(err, errNoAnswer) && life.Err() == nil {
			a.Record(history.Entry{Kind: history.Failed, Client: a.name, Text: what + ": " + err.Error()})
			sleep(life, time.Second)
			return false
		}
		sleep(life, retryPause)
	}
	return false
}

func (a *author) scan(life context.Context, client featureClient, topic string, partition int32, from int64) (records []*kgo.Record, position int64, done bool) {
	done = a.retry(life, fmt.Sprintf("reading %s/%d from %d", topic, partition, from), func() (err error) {
		e := history.Entry{Client: a.name, Asked: a.Now(), Topic: topic, Partition: partition, Offset: from}
		if records, position, err = client.scan(a.nameOf(topic), partition, from); err == nil {
			a.recordScan(e, records, position)
		}
		return err
	})
	return records, position, done
}

// scanAgainAndAgain restores any partition from its start, or begins at any offset: in a transaction, at a marker or in a gap.
func (a *author) scanAgainAndAgain(p *phases) {
	life, end := context.WithCancel(p.life)
	defer end()
	client, reached := a.library.open(life, a.role()), map[string]int64{}
	for sleep(p.writing, scanInterval) {
		topic := oneOf(a.random, a.untrimmedTopics()...)
		partition, from := a.random.Int32N(topic.partitions), int64(0)
		place := fmt.Sprint(topic.label, partition)
		if a.random.IntN(2) == 0 {
			from = a.random.Int64N(reached[place] + 1)
		}
		_, reached[place], _ = a.scan(life, client, topic.label, partition, from)
	}
}

// followFeatures reads every topic of the features as it is written, until life ends.
func (s *session) followFeatures(life context.Context, uncommitted bool, saw func(last *kgo.Record)) {
	read := history.Entry{Client: fmt.Sprint(featureMark, "follower-", s.ids.Add(1)), Asked: s.Now(), Uncommitted: uncommitted}
	options := slices.Clone(fromTheStart)
	if !uncommitted {
		options = append(options, kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	}
	var topics []string
	for _, topic := range s.untrimmedTopics() {
		topics = append(topics, s.nameOf(topic.label))
	}
	client := s.newClient(life, ownClientPrefix+read.Client, dialDirectly, append(options, kgo.ConsumeTopics(topics...))...)
	defer client.Close()
	for positions := map[string]int64{}; life.Err() == nil; {
		client.PollFetches(life).EachPartition(func(p kgo.FetchTopicPartition) {
			place := fmt.Sprint(p.Topic, p.Partition)
			if read.Topic, read.Partition, read.Offset = s.labelOf(p.Topic), p.Partition, positions[place]; life.Err() == nil {
				recordError(s.Recorder, read, p.Err)
			}
			if len(p.Records) == 0 {
				return
			}
			last := p.Records[len(p.Records)-1]
			positions[place] = last.Offset + 1
			if s.recordScan(read, p.Records, positions[place]); saw != nil {
				saw(last)
			}
		})
	}
}

// askStable records the end and the stable offset of each partition that answers, and says whether they all are level.
func (s *session) askStable(ctx context.Context, admin *kadm.Client, final bool) error {
	var topics []string
	partitions := 0
	for _, topic := range s.featureTopics() {
		topics, partitions = append(topics, s.nameOf(topic.label)), partitions+int(topic.partitions)
	}
	asked := s.Now()
	ends, _ := admin.ListEndOffsets(ctx, topics...) // those that fail are not counted below
	stable, err := admin.ListCommittedOffsets(ctx, topics...)
	stable.Each(func(o kadm.ListedOffset) {
		if end, found := ends.Lookup(o.Topic, o.Partition); found && end.Err == nil && o.Err == nil {
			s.Record(history.Entry{Kind: history.Stable, Asked: asked, Topic: s.labelOf(o.Topic), Partition: o.Partition, Offset: o.Offset, Value: end.Offset, Final: final})
			if o.Offset == end.Offset {
				partitions--
			}
		}
	})
	if partitions > 0 {
		return errors.Join(fmt.Errorf("%d partitions have not said that their stable offsets are at their ends", partitions), err)
	}
	return nil
}

// askGroups records each offset that the bank's groups are said to have, and returns an error if one was not given.
func (s *session) askGroups(ctx context.Context, client *kgo.Client, e history.Entry) (failures error) {
	for _, e.Group = range bankGroups {
		e.Kind, e.Asked = history.GroupAt, s.Now()
		partitions, err := s.fetchOffsets(ctx, client, e.Group, !e.Uncommitted, upTo(bankPartitions)...)
		failures = errors.Join(failures, err)
		for _, p := range partitions {
			if failures = errors.Join(failures, kerr.ErrorForCode(p.ErrorCode)); p.ErrorCode == 0 {
				e.Partition, e.Offset = p.Partition, p.Offset
				s.Record(e)
			}
		}
	}
	return failures
}

func (s *session) fetchOffsets(ctx context.Context, client *kgo.Client, group string, stable bool, partitions ...int32) ([]kmsg.OffsetFetchResponseTopicPartition, error) {
	request := &kmsg.OffsetFetchRequest{
		Group: s.nameOf(group), RequireStable: stable, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: s.nameOf(history.Postings), Partitions: partitions}},
	}
	response, err := request.RequestWith(ctx, client)
	if err != nil {
		return nil, err
	} else if err := kerr.ErrorForCode(response.ErrorCode); err != nil {
		return nil, err
	} else if len(response.Topics) != 1 || len(response.Topics[0].Partitions) != len(partitions) {
		return nil, fmt.Errorf("OffsetFetch for %d partitions gave %+v", len(partitions), response.Topics)
	}
	return response.Topics[0].Partitions, nil
}

// newWatcher has the last OffsetFetch that names topics.
func (s *session) newWatcher(life context.Context) *kgo.Client {
	return s.newClient(life, ownClientPrefix+featureMark+"watcher", dialDirectly, atMost(map[kmsg.Key]int16{kmsg.OffsetFetch: 7}), kgo.RequestTimeoutOverhead(3*time.Second))
}

// watchTransactions asks, from outside any transaction, what is stable.
func (s *session) watchTransactions(ctx context.Context) {
	client := s.newWatcher(ctx)
	defer client.Close()
	for stable := true; sleep(ctx, watchInterval); stable = !stable {
		_ = s.askStable(ctx, kadm.NewClient(client), false) // under load, some partition is always short of its end
		_ = s.askGroups(ctx, client, history.Entry{Uncommitted: !stable})
	}
}

// awaitStable gives the transactions that were left open the time to expire.
func (s *session) awaitStable(ctx context.Context) {
	if !s.has(history.Transactions) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	client := s.newWatcher(ctx)
	defer client.Close()
	if err := until(ctx, func() error {
		return errors.Join(s.askStable(ctx, kadm.NewClient(client), false), s.askGroups(ctx, client, history.Entry{}))
	}); err != nil {
		s.Record(history.Entry{Kind: history.Stuck, Text: fmt.Sprintf("transactions are still open after %v without faults: %v", patience, err)})
	}
}

// auditFeatures reads every partition from its start, with and without the events that were aborted.
func (s *session) auditFeatures(ctx context.Context) error {
	if len(s.Began.Features) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var failures error
	if s.has(history.Transactions) {
		watcher := s.newWatcher(ctx)
		defer watcher.Close()
		failures = until(ctx, func() error {
			return errors.Join(s.askStable(ctx, kadm.NewClient(watcher), true), s.askGroups(ctx, watcher, history.Entry{Final: true}))
		})
	}
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), patience) // a transaction that hangs leaves the time to read
	defer cancel()
	var scans []history.Entry
	for _, topic := range s.featureTopics() {
		var starts map[int32]int64
		if topic.isTrimmed() {
			var err error
			if starts, err = s.auditStarts(ctx, topic.label); err != nil {
				return errors.Join(failures, err)
			}
		}
		for _, p := range upTo(int(topic.partitions)) {
			e := history.Entry{Client: featureMark + "audit", Topic: topic.label, Partition: p, Offset: starts[p], Final: true}
			scans = append(scans, e)
			e.Uncommitted = true
			scans = append(scans, e)
		}
	}
	client := s.newFranz(ctx, role{name: featureMark + "audit"}, dialDirectly, patiently)
	together(scans, func(e history.Entry) {
		e.Asked = s.Now()
		if records, position, err := client.scanAt(!e.Uncommitted, s.nameOf(e.Topic), e.Partition, e.Offset); err == nil {
			s.recordScan(e, records, position)
		} else {
			s.Record(history.Entry{Kind: history.Stuck, Text: fmt.Sprintf("the audit of %s/%d: %v", e.Topic, e.Partition, err)})
		}
	})
	return failures
}
