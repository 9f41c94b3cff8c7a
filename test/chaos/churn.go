package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

const (
	churnTopic                   = "churn"
	churnPartitions, churnEvents = 8, 200
	churnRest                    = 3 * time.Second
)

// churn makes one topic again and again under the same name. Each life must start empty, be known
// to every node at once, and hold only its own events.
func (s *session) churn(ctx context.Context) {
	var ids [][16]byte // of the lives so far
	for life := 1; sleep(ctx, churnRest); life++ {
		if s.idle.Load() {
			continue
		}
		stuck := time.AfterFunc(patience, func() {
			s.Record(history.Entry{Kind: history.Stuck, Text: fmt.Sprintf("making a topic again has taken %v", patience)})
		})
		err := until(ctx, func() error {
			id, err := s.recreate(ctx, ids)
			if err == nil {
				ids = append(ids, id)
			}
			return err
		})
		if stuck.Stop(); err != nil {
			return
		}
		label := fmt.Sprintf("%s-%d", churnTopic, life)
		s.askAllAbout(ctx, label, ids)
		s.fillAndRead(ctx, label)
	}
}

// recreate deletes by id, or a request that arrives late could delete the next life.
func (s *session) recreate(ctx context.Context, earlier [][16]byte) (id [16]byte, err error) {
	// A new client each time: franz-go keeps to a frozen controller, and the churn would stop until that woke.
	// See TestFranzGoKeepsToAControllerThatHasFrozen.
	admin := s.newClient(ctx, ownClientPrefix+churnTopic, dialDirectly, patiently)
	defer admin.Close()
	name, timeout := s.nameOf(churnTopic), int32(probePatience.Milliseconds())
	if n := len(earlier); n > 0 {
		deletion := kmsg.DeleteTopicsRequest{Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: earlier[n-1]}}, TimeoutMillis: timeout}
		if _, err := deletion.RequestWith(ctx, admin); err != nil {
			return id, err
		}
	}
	creation := kmsg.CreateTopicsRequest{
		Topics: []kmsg.CreateTopicsRequestTopic{{Topic: name, NumPartitions: churnPartitions, ReplicationFactor: -1}}, TimeoutMillis: timeout,
	}
	if _, err := creation.RequestWith(ctx, admin); err != nil {
		return id, err
	}
	// Only the topic's id tells whether "it exists" meant an earlier attempt of ours, or the old life.
	found, err := metadataRequest(name).RequestWith(ctx, admin)
	if err != nil {
		return id, err
	}
	s.noteStaleID(history.Entry{Client: ownClientPrefix + churnTopic}, found, earlier[:max(0, len(earlier)-1)])
	if len(found.Topics) != 1 || found.Topics[0].ErrorCode != 0 || slices.Contains(earlier, found.Topics[0].TopicID) {
		return id, errors.New("the name is not yet the new topic's")
	}
	return found.Topics[0].TopicID, nil
}

// noteStaleID records an answer that names a life which ended churnRest ago, or longer.
func (s *session) noteStaleID(e history.Entry, answer *kmsg.MetadataResponse, longGone [][16]byte) {
	for _, topic := range answer.Topics {
		if life := slices.Index(longGone, topic.TopicID); life >= 0 {
			e.Kind, e.Topic = history.StaleID, fmt.Sprintf("%s-%d", churnTopic, life+1)
			s.Record(e)
		}
	}
}

// askAllAbout waits for the answers, since the topic is soon unknown again in earnest.
func (s *session) askAllAbout(ctx context.Context, label string, ids [][16]byte) {
	ctx, cancel := context.WithTimeout(ctx, churnRest)
	defer cancel()
	together(s.targets(), func(t target) {
		e := history.Entry{Kind: history.NoTopic, Node: t.name, Topic: label, Asked: s.Now()}
		answer, err := ask[*kmsg.MetadataResponse](ctx, s, t.direct, metadataRequest(s.nameOf(churnTopic)))
		if err != nil {
			return
		}
		if len(answer.Topics) == 1 && answer.Topics[0].ErrorCode == kerr.UnknownTopicOrPartition.Code {
			s.Record(e)
		}
		s.noteStaleID(e, answer, ids[:max(0, len(ids)-2)])
	})
}

// fillAndRead gives up in silence: a client that first heard of the old life may wait for that one forever.
func (s *session) fillAndRead(ctx context.Context, label string) {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	events := s.newSeries()
	read := history.Entry{Kind: history.Read, Client: events.name("churn"), Topic: label}
	client := s.newClient(ctx, read.Client, dialDirectly, kgo.ConsumeTopics(s.nameOf(churnTopic)))
	defer client.Close()
	for i := range churnEvents {
		id, record := events.next(label)
		record.Topic, record.Partition = s.nameOf(churnTopic), int32(i%churnPartitions)
		client.Produce(ctx, record, func(record *kgo.Record, err error) {
			if err == nil {
				s.acked(history.Entry{Topic: label, Partition: record.Partition, Offset: record.Offset, Event: id})
			}
		})
	}
	for unread := churnPartitions; unread > 0 && ctx.Err() == nil; {
		s.poll(ctx, client, read, func(last *kgo.Record) {
			if last.Offset+1 == churnEvents/churnPartitions {
				unread--
			}
		})
	}
}
