package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

const (
	probeInterval = 400 * time.Millisecond
	// probePatience outlasts most pauses, so that a frozen node answers on waking what it was asked asleep.
	probePatience   = 30 * time.Second
	knockPartitions = 6

	commitsInTurn, clerkPatience = 3, 3 * time.Second
)

// clerks are groups with no members, whose offsets count their commits. There are enough to fall on several lanes.
var clerks = []string{"clerk-1", "clerk-2", "clerk-3", "clerk-4", "clerk-5", "clerk-6"}

// probe goes straight to every node, whatever its state, with the questions that a zombie would get wrong.
func (s *session) probe(ctx context.Context) {
	lurkers := map[string]*lurker{}
	for sleep(ctx, probeInterval) {
		for _, t := range s.targets() {
			l := cmp.Or(lurkers[t.name], &lurker{positions: map[int32]kmsg.FetchRequestTopicPartition{}})
			lurkers[t.name] = l
			s.goProbe(func(ctx context.Context) { s.lurk(ctx, t, l) })
			s.goProbe(func(ctx context.Context) { s.question(ctx, t) })
			if !s.idle.Load() {
				s.goProbe(func(ctx context.Context) { s.knockAndRead(ctx, t) })
			}
		}
	}
}

func (s *session) goProbe(probe func(context.Context)) {
	s.probes.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), probePatience)
		defer cancel()
		probe(ctx)
	})
}

// question asks for each kind of answer that claims to be the latest, in any order.
func (s *session) question(ctx context.Context, t target) {
	about := history.Entry{Node: t.name, Topic: history.Main}
	partition := rand.N[int32](mainPartitions)
	end := s.ends[partition].Load()
	epochs, sighted := s.epochRequest()
	starts := listOffsetsRequest(s.nameOf(history.Brief), briefPartitions, earliest)
	requests := []kmsg.Request{
		listOffsetsRequest(s.nameOf(history.Main), mainPartitions, latest), starts, epochs,
		fetchRequest(s.nameOf(history.Main), partition, end), s.offsetFetchRequest(clerks[rand.N(len(clerks))], 1),
	}
	rand.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	about.Asked = s.Now()
	_ = s.exchange(ctx, t.direct, func(response kmsg.Response) { // no answer is never a wrong one
		switch response := response.(type) {
		case *kmsg.ListOffsetsResponse:
			s.recordEnds(about, response)
		case *kmsg.OffsetForLeaderEpochResponse:
			s.recordEpochEnds(about, response, sighted)
		case *kmsg.FetchResponse:
			s.recordFetched(about, response, end)
		}
	}, requests...)
}

func (s *session) offsetFetchRequest(group string, partitions int32) *kmsg.OffsetFetchRequest {
	topic := kmsg.OffsetFetchRequestTopic{Topic: s.nameOf(history.Main)}
	for p := range partitions {
		topic.Partitions = append(topic.Partitions, p)
	}
	return &kmsg.OffsetFetchRequest{Version: 7, Group: s.nameOf(group), Topics: []kmsg.OffsetFetchRequestTopic{topic}}
}

// epochRequest asks what a consumer does after a takeover: where the epoch of the last event that it read ends.
func (s *session) epochRequest() (request kmsg.Request, sighted [mainPartitions]int64) {
	topic := kmsg.OffsetForLeaderEpochRequestTopic{Topic: s.nameOf(history.Main)}
	for p := range s.sightings {
		if seen := s.sightings[p].Load(); seen != nil && seen.LeaderEpoch >= 0 {
			sighted[p] = seen.Offset
			topic.Partitions = append(topic.Partitions,
				kmsg.OffsetForLeaderEpochRequestTopicPartition{Partition: int32(p), CurrentLeaderEpoch: -1, LeaderEpoch: seen.LeaderEpoch})
		}
	}
	return &kmsg.OffsetForLeaderEpochRequest{Version: 4, ReplicaID: -1, Topics: []kmsg.OffsetForLeaderEpochRequestTopic{topic}}, sighted
}

// recordEnds takes the main topic's latest offsets, or the brief one's earliest.
func (s *session) recordEnds(e history.Entry, response *kmsg.ListOffsetsResponse) {
	for _, topic := range response.Topics {
		if e.Kind, e.Topic = history.Latest, s.labelOf(topic.Topic); e.Topic == history.Brief {
			e.Kind = history.Earliest
		}
		for _, p := range topic.Partitions {
			e.Partition, e.Offset = p.Partition, p.Offset
			s.recordAnswer(e, p.ErrorCode)
		}
	}
}

func (s *session) recordEpochEnds(e history.Entry, response *kmsg.OffsetForLeaderEpochResponse, sighted [mainPartitions]int64) {
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			e.Kind, e.Partition, e.Offset, e.Value = history.EpochEnd, p.Partition, p.EndOffset, sighted[p.Partition]
			s.recordAnswer(e, p.ErrorCode)
		}
	}
}

// recordAnswer records an answer, or else those errors that are answers in themselves.
func (s *session) recordAnswer(e history.Entry, code int16) {
	switch code {
	case 0:
	case kerr.OffsetOutOfRange.Code:
		e.Kind = history.OutOfRange
	case kerr.UnknownTopicOrPartition.Code:
		e.Kind = history.NoTopic
	default:
		return
	}
	s.Record(e)
}

// recordFetched returns nil if the answer has the event at the offset.
func (s *session) recordFetched(e history.Entry, response *kmsg.FetchResponse, offset int64) error {
	if len(response.Topics) == 0 || len(response.Topics[0].Partitions) == 0 {
		return errors.New("an empty answer")
	}
	_, err := s.recordPartition(e, response.Topics[0].Partitions[0], offset)
	return err
}

// recordPartition returns an error unless there is some event.
func (s *session) recordPartition(e history.Entry, p kmsg.FetchResponseTopicPartition, offset int64) (events int, _ error) {
	e.Kind, e.Partition, e.Offset = history.Read, p.Partition, offset
	if p.ErrorCode != 0 {
		s.recordAnswer(e, p.ErrorCode)
		return 0, kerr.ErrorForCode(p.ErrorCode)
	}
	records, err := recordsIn(p.RecordBatches, offset)
	if err != nil {
		s.Record(history.Entry{Kind: history.Failed, Client: e.Node, Text: fmt.Sprintf("partition %d from %d: %v", p.Partition, offset, err)})
	}
	recordReads(s.Recorder, e, records)
	if len(records) == 0 {
		return 0, errors.New("no events")
	}
	return len(records), nil
}

// An ack is one that a knock got.
type ack struct {
	partition int32
	offset    int64
	at        time.Duration
}

func somePartitions(count int) []int32 {
	all := upTo(mainPartitions)
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:count]
}

// knock appends one event to each of some partitions, at a node that may or may not own them. It
// returns with the acks, and goes on to record whom the node then takes for their owners.
func (s *session) knock(ctx context.Context, t target, partitions []int32) []ack {
	request, sent := s.appendTo(partitions, s.newSeries())
	request.Acks = []int16{-1, 1}[rand.N(2)] // Kafka promises less for acks=1, and Driftlog the same
	about, answer := history.Entry{Node: t.name, Asked: s.Now(), Topic: history.Main}, make(chan []ack, 1)
	s.goProbe(func(ctx context.Context) {
		var acks []ack
		answered := false
		err := s.exchange(ctx, t.direct, func(response kmsg.Response) {
			if !answered {
				answered, acks = true, s.recordKnock(about, response, sent)
				answer <- acks
			} else if routes, err := s.routesIn(response); err == nil {
				s.recordOwners(about, acks, routes, sent)
			}
		}, request, metadataRequest(s.nameOf(history.Main)))
		if !answered {
			s.Record(history.Entry{Kind: history.Refused, Node: t.name, Asked: about.Asked, Code: history.NoAnswer, Text: err.Error()})
			answer <- nil
		}
	})
	select {
	case acks := <-answer:
		return acks
	case <-ctx.Done():
		return nil
	}
}

func (s *session) recordKnock(about history.Entry, response kmsg.Response, sent map[int32]history.EventID) (acks []ack) {
	seen := map[int16]bool{}
	for _, p := range appended(response) {
		e := about
		if e.Kind, e.Partition, e.Code = history.Refused, p.Partition, p.ErrorCode; p.ErrorCode == 0 {
			e.Event, e.Offset = sent[p.Partition], p.BaseOffset
			acks = append(acks, ack{p.Partition, p.BaseOffset, s.acked(e)})
		} else if !seen[p.ErrorCode] {
			s.Record(e)
		}
		if seen[p.ErrorCode] = true; p.ErrorCode != 0 {
			e.Kind, e.Event = history.Abandoned, sent[p.Partition]
			s.Record(e)
		}
	}
	return acks
}

func (s *session) recordOwners(e history.Entry, acks []ack, routes []route, sent map[int32]history.EventID) {
	for _, a := range acks {
		if owner := routes[a.partition].owner; owner != "" {
			e.Kind, e.Partition, e.Event, e.Server = history.Routed, a.partition, sent[a.partition], s.nodeAt(owner)
			s.Record(e)
		}
	}
}

// commitInTurn commits ever higher offsets for a clerk, several at a time on one connection.
func (s *session) commitInTurn(ctx context.Context, clerk string) {
	for count := int64(0); sleep(ctx, probeInterval); {
		targets := s.targets()
		if s.idle.Load() || len(targets) == 0 {
			continue
		}
		var commits []kmsg.Request
		for range commitsInTurn {
			count++
			commits = append(commits, &kmsg.OffsetCommitRequest{
				Version: 8, Group: s.nameOf(clerk), Generation: -1,
				Topics: []kmsg.OffsetCommitRequestTopic{{
					Topic: s.nameOf(history.Main), Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: count, LeaderEpoch: -1}},
				}},
			})
		}
		_ = s.askCoordinator(ctx, targets[rand.N(len(targets))], clerk, func(kmsg.Response) {}, commits...) // the tap has it all
	}
}

func (s *session) askCoordinator(ctx context.Context, entry target, group string, answered func(kmsg.Response), requests ...kmsg.Request) error {
	ctx, cancel := context.WithTimeout(ctx, clerkPatience)
	defer cancel()
	found, err := ask[*kmsg.FindCoordinatorResponse](ctx, s, entry.direct, &kmsg.FindCoordinatorRequest{Version: 3, CoordinatorKey: s.nameOf(group)})
	if err != nil {
		return err
	} else if found.ErrorCode != 0 {
		return kerr.ErrorForCode(found.ErrorCode)
	}
	return s.exchange(ctx, hostPort(found.Host, found.Port), answered, requests...)
}
