package virtual

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

const (
	// serverSideGroup uses the consumer protocol of KIP-848.
	classicGroup, serverSideGroup = "classic", "server-side"

	membersPerGroup = 2
	commitInterval  = 500 * time.Millisecond
)

// fromTheStart makes a client report a position that is out of range, rather than move it.
func fromTheStart(more ...kgo.Opt) []kgo.Opt {
	return append(more, kgo.ConsumeStartOffset(kgo.NewOffset().AtStart()), kgo.ConsumeResetOffset(kgo.NoResetOffset()))
}

func (l *Load) startGroups() {
	for range membersPerGroup {
		l.startMember(classicGroup)
		l.startMember(serverSideGroup, kgo.ServerSideBalancer())
	}
	client := l.cluster.Client()
	l.readers.start(func() {
		for sleep(l.reading, probeInterval) {
			_ = l.askForCommits(l.reading, client, false) // a question may fail, but no answer may be wrong
		}
	})
}

// A member reads Topic for a group, and commits only what it has recorded.
type member struct {
	load        *Load
	name, group string

	mu         sync.Mutex
	committing map[int32]kgo.EpochOffset
	attempt    int64
}

func (l *Load) startMember(group string, options ...kgo.Opt) {
	m := &member{load: l, name: fmt.Sprint("member-", l.ids.Add(1)), group: group}
	client := l.cluster.Client(fromTheStart(append(options,
		kgo.ConsumerGroup(group), kgo.ConsumeTopics(Topic), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.WithHooks(m),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) {
			m.record(history.Entry{Kind: history.Assigned})
		}),
		kgo.OnOffsetsFetched(m.resumed),
	)...)...)
	l.readers.start(func() {
		defer client.Kill()
		for committed := time.Now(); l.reading.Err() == nil; client.AllowRebalance() {
			for _, r := range l.recordsOf(m.name, client.PollFetches(l.reading)) {
				m.record(history.Entry{Kind: history.Read, Partition: r.Partition, Offset: r.Offset, Events: []history.EventID{idOf(r)}})
			}
			if time.Since(committed) >= commitInterval {
				m.commit(client)
				committed = time.Now()
			}
		}
	})
}

func (m *member) record(e history.Entry) {
	e.Client, e.Group, e.Topic = m.name, m.group, Topic
	m.load.record(e)
}

// resumed does not know when the question was asked. The probe's answers are held to the latest commit.
func (m *member) resumed(_ context.Context, _ *kgo.Client, response *kmsg.OffsetFetchResponse) error {
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			if p.ErrorCode == 0 {
				m.record(history.Entry{Kind: history.Resumed, Partition: p.Partition, Offset: p.Offset})
			}
		}
	}
	return nil
}

func (m *member) commit(client Client) {
	offsets := client.UncommittedOffsets()
	m.mu.Lock()
	m.committing = offsets[Topic]
	m.mu.Unlock()
	client.CommitOffsetsSync(m.load.reading, offsets, func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, err error) {
		if err != nil {
			return
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, topic := range response.Topics {
			for _, p := range topic.Partitions {
				if p.ErrorCode == 0 {
					m.record(history.Entry{Kind: history.Committed, ID: m.attempt, Partition: p.Partition})
				}
			}
		}
	})
}

// OnBrokerWrite records each attempt at a commit, since one that franz-go has given up and repeated may yet arrive.
func (m *member) OnBrokerWrite(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key != kmsg.OffsetCommit.Int16() {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.attempt = m.load.ids.Add(1)
	for partition, at := range m.committing {
		m.record(history.Entry{Kind: history.Commit, ID: m.attempt, Conn: m.attempt, Partition: partition, Offset: at.Offset})
	}
}

// recordsOf also records the errors that an application would have to act on. franz-go gets over the others by itself.
func (l *Load) recordsOf(client string, fetches kgo.Fetches) []*kgo.Record {
	fetches.EachError(func(_ string, _ int32, err error) {
		_, rejoins := errors.AsType[*kgo.ErrGroupSession](err)
		_, dataLoss := errors.AsType[*kgo.ErrDataLoss](err)
		if code, fromNode := errors.AsType[*kerr.Error](err); dataLoss || fromNode && !rejoins && (!code.Retriable || code == kerr.CorruptMessage) {
			l.fail(client, err)
		}
	})
	return fetches.Records()
}

// askForCommits records where each group is.
func (l *Load) askForCommits(ctx context.Context, client Client, final bool) error {
	for group, kind := range map[string]history.Kind{classicGroup: history.Resumed, serverSideGroup: history.Resumed, clerks: history.GroupAt} {
		asked := l.now()
		offsets, err := client.Admin().FetchOffsets(kadm.RequireStable(ctx), group)
		if err = errors.Join(err, offsets.Error()); err != nil {
			return err
		}
		topic := Topic
		if group == clerks {
			topic = history.Postings
		}
		for p := range int32(Partitions) {
			e := history.Entry{Kind: kind, Asked: asked, Client: "probe", Group: group, Topic: topic, Partition: p, Offset: -1, Final: final}
			if committed, has := offsets.Lookup(topic, p); has {
				e.Offset = committed.At
			}
			l.record(e)
		}
	}
	return nil
}
