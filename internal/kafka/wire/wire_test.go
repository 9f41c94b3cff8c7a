package wire

import (
	"bytes"
	"io"
	"math"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
)

// agreeWithKmsg checks that ours accepts all that kmsg writes, and reports whether both have
// accepted body. On broken input they may differ in what they overlook.
func agreeWithKmsg(t *testing.T, theirs kmsg.Request, body []byte, ours func([]byte) error) bool {
	err := ours(body)
	if theirs.ReadFrom(body) != nil {
		return false
	}
	if err != nil && bytes.Equal(theirs.AppendTo(nil), body) {
		t.Fatalf("refused %+v: %v", theirs, err)
	}
	return err == nil
}

func sameTopic(ours TopicRef, name string, id [16]byte) bool {
	return ours.Name == name && ours.ID == id
}

func FuzzProduceDecoding(f *testing.F) {
	for version := range uint8(14) {
		f.Add(version, produceOf(int16(version), batchtest.Of([]byte("x")), nil).AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, version uint8, body []byte) {
		theirs, ours := &kmsg.ProduceRequest{Version: int16(version % 14)}, new(decodedProduce)
		if !agreeWithKmsg(t, theirs, body, func(body []byte) error { return ours.decode(body, theirs.Version) }) {
			return
		}
		same := ours.Acks == theirs.Acks && len(ours.Topics) == len(theirs.Topics)
		rest := ours.partitions
		for i, topic := range theirs.Topics {
			same = same && sameTopic(ours.Topics[i].Ref, topic.Topic, topic.TopicID) && ours.Topics[i].Partitions == len(topic.Partitions)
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
		req := fetchOf(int16(version)+4, 5, 6)
		req.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{Topic: "gone", Partitions: []int32{1}}}
		f.Add(version, req.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, version uint8, body []byte) {
		theirs, ours := &kmsg.FetchRequest{Version: int16(version%15) + 4}, new(decodedFetch)
		if !agreeWithKmsg(t, theirs, body, func(body []byte) error { return ours.Decode(body, theirs.Version, func(int) {}, ours.want) }) {
			return
		}
		same := ours.SessionID == theirs.SessionID && ours.SessionEpoch == theirs.SessionEpoch && ours.MinBytes == int(theirs.MinBytes)
		for _, topic := range theirs.Topics {
			for _, p := range topic.Partitions {
				got := ours.wanted[0]
				ours.wanted = ours.wanted[1:]
				same = same && sameTopic(got.Topic, topic.Topic, topic.TopicID) && got.Index == p.Partition &&
					got.FetchPosition == FetchPosition{p.CurrentLeaderEpoch, p.FetchOffset, p.PartitionMaxBytes}
			}
		}
		for _, topic := range theirs.ForgottenTopics {
			for _, index := range topic.Partitions {
				same = same && sameTopic(ours.Forgotten[0].Topic, topic.Topic, topic.TopicID) && ours.Forgotten[0].Index == index
				ours.Forgotten = ours.Forgotten[1:]
			}
		}
		if !same || len(ours.wanted)+len(ours.Forgotten) > 0 {
			t.Fatalf("read %+v, and kmsg %+v", ours, theirs)
		}
	})
}

// FuzzProduceAbridging checks that the decoder finds in what is kept all that it finds in the whole, but the skipped batches.
func FuzzProduceAbridging(f *testing.F) {
	for version := range int16(14) {
		f.Add(new(kmsg.RequestFormatter).AppendRequest(nil, produceOf(version, []byte("kept"), batchtest.Of(make([]byte, 200)), nil, []byte("too")), 1)[4:])
	}
	decode := func(frame []byte) (*decodedProduce, error) {
		d := Decoder{Rest: frame}
		_, version, _, _ := d.Int16(), d.Int16(), d.Int32(), d.NullableText()
		d.Flexible = (&kmsg.ProduceRequest{Version: version}).IsFlexible()
		d.SkipTags()
		p := new(decodedProduce)
		return p, p.decode(d.Rest, version)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		a := newAbridger(&io.LimitedReader{R: bytes.NewReader(frame), N: int64(len(frame))}, 10, math.MaxInt)
		a.request()
		whole, wholeErr := decode(frame)
		if a.err != nil {
			if wholeErr == nil && len(frame) < usualOutlineBytes {
				t.Fatalf("refused: %v", a.err)
			}
			return
		}
		kept, err := decode(a.kept)
		if err == nil && len(kept.partitions) != a.partitions {
			t.Fatalf("%d partitions were counted as %d", len(kept.partitions), a.partitions)
		}
		if err != nil || wholeErr != nil {
			return
		}
		for _, b := range a.leftOut {
			if len(whole.partitions[b.Place].records) != b.Bytes {
				t.Fatalf("%+v was left out", b)
			}
			whole.partitions[b.Place].records = nil
		}
		for i := range whole.partitions {
			if want, got := &whole.partitions[i], &kept.partitions[i]; got.index != want.index || !bytes.Equal(got.records, want.records) {
				t.Fatalf("partition %d differs", i)
			}
		}
	})
}

func TestACountFindsEveryItemAndTagInEveryVersion(t *testing.T) {
	var tag kmsg.Tags
	tag.Set(9, []byte("tag"))
	name, opaque := new("name"), []byte("opaque")
	for _, test := range []struct {
		req   kmsg.Request
		count func(*ItemCounter)
		items int
	}{
		{&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: name}, {Topic: name, UnknownTags: tag}}, UnknownTags: tag}, (*ItemCounter).Metadata, 2},
		{&kmsg.DescribeConfigsRequest{Resources: []kmsg.DescribeConfigsRequestResource{{ResourceName: *name}, {ConfigNames: []string{"a", ""}, UnknownTags: tag}},
			UnknownTags: tag}, (*ItemCounter).DescribeConfigs, 4},
		{&kmsg.JoinGroupRequest{Group: "g", MemberID: "m", InstanceID: name, ProtocolType: "consumer", Reason: name,
			Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range", Metadata: opaque}, {UnknownTags: tag}}, UnknownTags: tag}, (*ItemCounter).JoinGroup, 2},
		{&kmsg.SyncGroupRequest{Group: "g", MemberID: "m", InstanceID: name, Protocol: name,
			GroupAssignment: []kmsg.SyncGroupRequestGroupAssignment{{MemberID: "m", MemberAssignment: opaque}, {UnknownTags: tag}}, UnknownTags: tag}, (*ItemCounter).SyncGroup, 2},
	} {
		for version := range test.req.MaxVersion() + 1 {
			test.req.SetVersion(version)
			n, tags := ItemCounter{Decoder: Decoder{Rest: test.req.AppendTo(nil), Flexible: test.req.IsFlexible()}, Version: version}, 0
			if test.count(&n); n.Flexible {
				tags = 2
			}
			if n.Failed || len(n.Rest) > 0 || n.Items != test.items || n.Tags != tags {
				t.Errorf("%T v%d: %+v", test.req, version, n)
			}
		}
	}
}

func produceOf(version int16, batches ...[]byte) *kmsg.ProduceRequest {
	topic := kmsg.ProduceRequestTopic{Topic: "events", TopicID: [16]byte{1}}
	for i, records := range batches {
		topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: int32(i), Records: records})
	}
	return &kmsg.ProduceRequest{Version: version, Acks: -1, Topics: []kmsg.ProduceRequestTopic{topic}}
}

func fetchOf(version int16, offsets ...int64) *kmsg.FetchRequest {
	req, topic := kmsg.NewPtrFetchRequest(), kmsg.FetchRequestTopic{Topic: "events", TopicID: [16]byte{1}}
	for i, offset := range offsets {
		p := kmsg.NewFetchRequestTopicPartition()
		p.Partition, p.FetchOffset, p.PartitionMaxBytes = int32(i), offset, 1<<20
		topic.Partitions = append(topic.Partitions, p)
	}
	req.Version, req.MinBytes, req.Topics = version, 1, []kmsg.FetchRequestTopic{topic}
	return req
}

type decodedProduce struct {
	ProduceRequest
	partitions []decodedBatch
}

type decodedBatch struct {
	index   int32
	records []byte
}

func (p *decodedProduce) decode(body []byte, version int16) error {
	return p.Decode(body, version, math.MaxInt, func(int) {}, func(index int32, records []byte) {
		p.partitions = append(p.partitions, decodedBatch{index, records})
	})
}

type decodedFetch struct {
	FetchRequest
	wanted []decodedPosition
}

type decodedPosition struct {
	TopicPartition
	FetchPosition
}

func (f *decodedFetch) want(p TopicPartition, at FetchPosition) {
	f.wanted = append(f.wanted, decodedPosition{p, at})
}
