package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/transport"
)

// FuzzConnection sends a server anything, as one frame. The harness checks that no memory leaks.
func FuzzConnection(f *testing.F) {
	for _, a := range servedAPIs() {
		for _, version := range []int16{a.minVersion, a.maxVersion} {
			req := a.key.Request()
			req.SetVersion(version)
			f.Add(frameOf(req, 1)[transport.SizeBytes:])
		}
	}
	for _, req := range []kmsg.Request{
		produceRequest(13, "events", eventOf(10)), incremental(0, 0, map[int32]int64{0: 0, 9: 0}), metadataRequest(12, "events"),
		commitRequest(9, "events", 1),
		&kmsg.JoinGroupRequest{Version: 3, Group: ledger, SessionTimeoutMillis: 10_000, ProtocolType: "consumer", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}}},
		&kmsg.ConsumerGroupHeartbeatRequest{Version: 1, Group: ledger, MemberID: "a", RebalanceTimeoutMillis: 1, SubscribedTopicRegex: new("e.*"), Topics: []kmsg.ConsumerGroupHeartbeatRequestTopic{}},
		&kmsg.DescribeConfigsRequest{Version: 4, Resources: []kmsg.DescribeConfigsRequestResource{{ResourceType: 2, ResourceName: "events"}}},
		&kmsg.CreateTopicsRequest{Version: 7, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: 1}}},
	} {
		f.Add(frameOf(req, 1)[transport.SizeBytes:])
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dial()
			go io.Copy(io.Discard, c)
			frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(request))), request...)
			c.Write(bytes.Repeat(frame, 2))
			time.Sleep(time.Second)
			s.dial().send(kmsg.NewPtrApiVersionsRequest())
		})
	})
}

// agreeWithKmsg checks that ours accepts all that kmsg writes, and reports whether both have
// accepted body. On broken input they may differ in what they overlook.
func agreeWithKmsg(t *testing.T, theirs kmsg.Request, body []byte, ours func([]byte) error) bool {
	err := ours(body)
	if theirs.ReadFrom(body) != nil {
		return false
	}
	if err != nil && err != errTooManyEntries && bytes.Equal(theirs.AppendTo(nil), body) {
		t.Fatalf("refused %+v: %v", theirs, err)
	}
	return err == nil
}

func sameTopic(ours topicRef, name string, id [16]byte) bool {
	return ours.name == name && ours.id == id
}

func FuzzProduceDecoding(f *testing.F) {
	for version := range uint8(14) {
		f.Add(version, produceRequest(int16(version), "events", eventOf(1), nil).AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, version uint8, body []byte) {
		theirs, ours := &kmsg.ProduceRequest{Version: int16(version % 14)}, new(produce)
		c := &call{version: theirs.Version, api: &servedAPI{firstFlexible: 9}}
		if !agreeWithKmsg(t, theirs, body, func(body []byte) error { return ours.decode(c, body) }) {
			return
		}
		same := ours.acks == theirs.Acks && len(ours.topics) == len(theirs.Topics)
		rest := ours.partitions
		for i, topic := range theirs.Topics {
			same = same && sameTopic(ours.topics[i].ref, topic.Topic, topic.TopicID) && ours.topics[i].partitions == len(topic.Partitions)
			for j := 0; same && j < len(topic.Partitions); j, rest = j+1, rest[1:] {
				same = rest[0].index == topic.Partitions[j].Partition && bytes.Equal(rest[0].records, topic.Partitions[j].Records)
			}
		}
		if !same {
			t.Fatalf("read %+v, and kmsg %+v", ours, theirs)
		}
	})
}

func FuzzFetchDecoding(f *testing.F) {
	for version := range uint8(15) {
		req := fetchRequestAt(int16(version)+4, 5, 6)
		req.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{Topic: "gone", Partitions: []int32{1}}}
		f.Add(version, req.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, version uint8, body []byte) {
		theirs, ours := &kmsg.FetchRequest{Version: int16(version%15) + 4}, new(fetchRequest)
		if !agreeWithKmsg(t, theirs, body, func(body []byte) error { return ours.decode(body, theirs.Version, theirs.IsFlexible()) }) {
			return
		}
		same := ours.sessionID == theirs.SessionID && ours.sessionEpoch == theirs.SessionEpoch && ours.minBytes == int(theirs.MinBytes)
		for _, topic := range theirs.Topics {
			for _, p := range topic.Partitions {
				got := ours.wanted[0]
				ours.wanted = ours.wanted[1:]
				same = same && sameTopic(got.topic, topic.Topic, topic.TopicID) && got.index == p.Partition &&
					got.fetchPosition == fetchPosition{p.CurrentLeaderEpoch, p.FetchOffset, p.PartitionMaxBytes}
			}
		}
		for _, topic := range theirs.ForgottenTopics {
			for _, index := range topic.Partitions {
				same = same && sameTopic(ours.forgotten[0].topic, topic.Topic, topic.TopicID) && ours.forgotten[0].index == index
				ours.forgotten = ours.forgotten[1:]
			}
		}
		if !same || len(ours.wanted)+len(ours.forgotten) > 0 {
			t.Fatalf("read %+v, and kmsg %+v", ours, theirs)
		}
	})
}
