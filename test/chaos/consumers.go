package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
)

const (
	crashingGroup, laggardGroup = "crashing", "laggard"
	// serverSideGroup uses the consumer protocol of KIP-848.
	serverSideGroup = history.ServerSideGroup
	restlessGroup   = history.SteadyPrefix + "-restless"

	membersPerGroup = 2
	commitInterval  = 500 * time.Millisecond
	// crashingSession is the least session timeout that Kafka allows by default.
	crashingSession = 6 * time.Second
	// laggardRest outlasts the nodes' memory of a partition, and often its segments.
	laggardRest = 40 * time.Second
)

// A group reads the main topic.
type group struct {
	label    string
	started  atomic.Bool
	received [mainPartitions]highest
}

func (s *session) hasReadAll(g *group) bool {
	for p := range s.ends {
		if g.received[p].Load() < s.ends[p].Load() {
			return false
		}
	}
	return true
}

func (p *phases) newGroup(label string) *group {
	p.groups = append(p.groups, &group{label: label})
	return p.groups[len(p.groups)-1]
}

func (s *session) startReaders(p *phases) {
	steady, crashing, laggard := p.newGroup(history.SteadyPrefix), p.newGroup(crashingGroup), p.newGroup(laggardGroup)
	short := []kgo.Opt{kgo.SessionTimeout(crashingSession), kgo.HeartbeatInterval(time.Second), kgo.RebalanceTimeout(2 * crashingSession)}
	for _, seeds := range [membersPerGroup][]string{s.seeds(), s.doorSeeds()} {
		// An eager member is told of every rebalance, even one that changes nothing.
		p.readers.Go(func() {
			s.consume(p.life, steady, kgo.SeedBrokers(seeds...), kgo.Balancers(kgo.RangeBalancer()), kgo.HeartbeatInterval(time.Second))
		})
		p.readers.Go(func() { s.crashAndResume(p, crashing, 0, short) })
	}
	serverSide := p.newGroup(serverSideGroup)
	p.readers.Go(func() { s.consume(p.life, serverSide, kgo.ServerSideBalancer()) })
	restless := p.newGroup(restlessGroup)
	p.readers.Go(func() { s.consume(p.life, restless, restlessly) })
	p.readers.Go(func() { s.crashAndResume(p, laggard, laggardRest, short) })
	p.readers.Go(func() {
		s.follow(p.life, history.Brief, nil, kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()))
	})
}

// crashAndResume is one member after another, until the writing ends. The last one stays.
func (s *session) crashAndResume(p *phases, g *group, rest time.Duration, options []kgo.Opt) {
	for p.writing.Err() == nil {
		life, crash := context.WithTimeout(p.writing, crashingSession+rand.N(30*time.Second))
		s.consume(life, g, options...)
		crash()
		sleep(p.writing, rest)
	}
	s.consume(p.life, g, options...)
}

// fromTheStart makes a client report a position that is out of range, rather than move it.
var fromTheStart = []kgo.Opt{kgo.ConsumeStartOffset(kgo.NewOffset().AtStart()), kgo.ConsumeResetOffset(kgo.NoResetOffset())}

// consume is one member of a group, which commits only what it has recorded.
func (s *session) consume(life context.Context, g *group, options ...kgo.Opt) {
	read := history.Entry{Kind: history.Read, Client: s.newSeries().name("consumer"), Group: g.label, Topic: history.Main}
	if isStock(g.label) {
		read.Client += history.StockSuffix
	}
	options = append(options[:len(options):len(options)],
		kgo.ConsumerGroup(s.nameOf(g.label)), kgo.ConsumeTopics(s.nameOf(history.Main)),
		kgo.AutoCommitInterval(commitInterval), kgo.BlockRebalanceOnPoll(),
		kgo.OnPartitionsAssigned(func(context.Context, *kgo.Client, map[string][]int32) {
			s.Record(history.Entry{Kind: history.Assigned, Client: read.Client, Group: g.label})
			g.started.Store(true)
		}))
	client := s.newMember(life, read.Client, strings.HasPrefix(g.label, serverSideGroup), append(options, fromTheStart...)...)
	defer client.CloseAllowingRebalance()
	for life.Err() == nil {
		s.poll(life, client, read, func(last *kgo.Record) {
			g.received[last.Partition].raise(last.Offset + 1)
			s.sightings[last.Partition].Store(last)
		})
		client.AllowRebalance()
	}
}

// follow reads a topic from its start, in no group, until life ends.
func (s *session) follow(life context.Context, topic string, progress func(last *kgo.Record), options ...kgo.Opt) {
	read := history.Entry{Kind: history.Read, Client: s.newSeries().name("reader"), Topic: topic}
	client := s.newClient(life, read.Client, dialDirectly, append(options, kgo.ConsumeTopics(s.nameOf(topic)))...)
	defer client.Close()
	for life.Err() == nil {
		s.poll(life, client, read, progress)
	}
}

// poll polls once, and records what it gets in entries like read.
func (s *session) poll(life context.Context, client *kgo.Client, read history.Entry, progress func(last *kgo.Record)) kgo.Fetches {
	fetches := client.PollFetches(life)
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		read.Partition = p.Partition
		recordReads(s.Recorder, read, p.Records)
		if len(p.Records) > 0 && progress != nil {
			progress(p.Records[len(p.Records)-1])
		}
		if life.Err() == nil {
			recordError(s.Recorder, read, p.Err)
		}
	})
	return fetches
}

// recordError records what a poll gave in place of a read, if that matters.
func recordError(recorder *history.Recorder, read history.Entry, err error) {
	if kind := kindOfError(err); kind != "" {
		e := history.Entry{Kind: kind, ID: dialOf(err), Client: read.Client, Group: read.Group, Text: fmt.Sprintf("%s/%d: %v", read.Topic, read.Partition, err)}
		if answer, fromBroker := errors.AsType[*kerr.Error](err); fromBroker {
			e.Code = answer.Code
		}
		recorder.Record(e)
	}
}

// kindOfError returns "" for errors of the network and retriable ones, which franz-go reports
// after a round of retries and then goes on retrying.
func kindOfError(err error) history.Kind {
	if _, dropped := errors.AsType[*kgo.ErrGroupSession](err); dropped {
		return history.Dropped
	}
	code, fromBroker := errors.AsType[*kerr.Error](err)
	if _, dataLoss := errors.AsType[*kgo.ErrDataLoss](err); dataLoss || fromBroker && (!code.Retriable || code == kerr.CorruptMessage) {
		return history.Failed
	}
	return ""
}
