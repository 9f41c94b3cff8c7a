package chaos

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

// overhear passes a request and its answer through a tap, a byte at a time, and returns what that recorded.
func overhear(t *testing.T, request kmsg.Request, response kmsg.Response, earlier ...kmsg.Request) (entries []history.Entry) {
	t.Helper()
	dir := t.TempDir()
	s, err := beginSession(Load{Dir: dir}, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	tap := s.tap(nil, "", isForeign).(*tap)
	for _, request := range append(earlier, request) {
		for _, b := range kmsg.NewRequestFormatter(kmsg.FormatterClientID("java")).AppendRequest(nil, request, 0) {
			tap.requests.feed([]byte{b}, tap.asked)
		}
	}
	response.SetVersion(request.GetVersion())
	frame := response.AppendTo([]byte{0, 0, 0, 0, 0}) // the correlation id, and no tags
	for _, b := range append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...) {
		tap.responses.feed([]byte{b}, tap.answered)
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	for e := range history.Entries(filepath.Join(dir, HistoryFile)) {
		entries = append(entries, e)
	}
	return entries[1:]
}

func TestTheTapHearsAnErrorThatAClientWouldHide(t *testing.T) {
	code := kerr.OutOfOrderSequenceNumber.Code
	got := overhear(t, &kmsg.ProduceRequest{Version: 13}, &kmsg.ProduceResponse{
		Topics: []kmsg.ProduceResponseTopic{{Partitions: []kmsg.ProduceResponseTopicPartition{{}, {Partition: 3, ErrorCode: code}}}},
	})
	if len(got) != 1 || got[0].Kind != history.Refused || got[0].Code != code || got[0].Partition != 3 {
		t.Errorf("recorded %+v", got)
	}
}

func TestADuplicateSequenceIsAnAckOnlyForLibrdkafkaAndWithAnOffset(t *testing.T) {
	const librdkafka = "2.16.1-rdkafka-2.16.1"
	for _, c := range []struct {
		version  string
		offset   int64
		refusals int
	}{{librdkafka, 0, 0}, {librdkafka, -1, 1}, {"4.4.0", 0, 1}} {
		answer := []kmsg.ProduceResponseTopicPartition{{ErrorCode: kerr.DuplicateSequenceNumber.Code, BaseOffset: c.offset}}
		got := overhear(t, &kmsg.ProduceRequest{Version: 13}, &kmsg.ProduceResponse{Topics: []kmsg.ProduceResponseTopic{{Partitions: answer}}},
			&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareVersion: c.version})
		if len(got) != c.refusals {
			t.Errorf("%+v: recorded %+v", c, got)
		}
	}
}

func TestTheTapTellsAcknowledgedCommitsFromRefusedOnes(t *testing.T) {
	asked := []kmsg.OffsetCommitRequestTopicPartition{{Partition: 1, Offset: 10}, {Partition: 2, Offset: 20}}
	answered := []kmsg.OffsetCommitResponseTopicPartition{{Partition: 1, ErrorCode: kerr.NotCoordinator.Code}, {Partition: 2}}
	got := overhear(t,
		&kmsg.OffsetCommitRequest{Version: 9, Group: "g", Topics: []kmsg.OffsetCommitRequestTopic{{Partitions: asked}}},
		&kmsg.OffsetCommitResponse{Topics: []kmsg.OffsetCommitResponseTopic{{Partitions: answered}}})
	if len(got) != 3 || got[1].Offset != 20 || got[2].Kind != history.Committed || got[2].Partition != 2 || got[2].ID != got[1].ID {
		t.Errorf("recorded %+v", got)
	}
}

func TestTheTapRecordsALongWaitForEachPartitionOfAFetchSession(t *testing.T) {
	dir := t.TempDir()
	s, err := beginSession(Load{Dir: dir}, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	s.targets = Outside{}.targets
	conn, _ := net.Pipe()
	tap := s.tap(conn, "n1", isForeign).(*tap)
	opening, next := fetchRequest("t", 1, 0), fetchRequest("t", 3, 0)
	opening.Topics = append(opening.Topics, fetchRequest("t", 2, 0).Topics...)
	next.SessionEpoch, next.ForgottenTopics = 1, []kmsg.FetchRequestForgottenTopic{{Partitions: []int32{2}}}
	opening.MaxWaitMillis, next.MaxWaitMillis = math.MaxInt32, -1000 // so the one is never overdue, and the other is at once
	for i, request := range []kmsg.Request{opening, next} {
		tap.requests.feed(kmsg.NewRequestFormatter(kmsg.FormatterClientID("java")).AppendRequest(nil, request, int32(i)), tap.asked)
	}
	if err := errors.Join(tap.Close(), s.Close()); err != nil {
		t.Fatal(err)
	}
	var partitions []int32
	for e := range history.Entries(filepath.Join(dir, HistoryFile)) {
		if e.Kind == history.Waited && e.Node == "n1" {
			partitions = append(partitions, e.Partition)
		}
	}
	if slices.Sort(partitions); !slices.Equal(partitions, []int32{1, 3}) {
		t.Errorf("waits for partitions %v", partitions)
	}
}

func TestAnEventIsKnownByItsBytesAndByNoOthers(t *testing.T) {
	id := history.NewEventID(7, 9)
	records, err := recordsIn(batchOf(eventOf(id)), 0)
	if err != nil || len(records) != 1 || idOf(records[0].Key, records[0].Value) != id {
		t.Fatalf("a batch of one event decodes to %v, %v", records, err)
	}
	key, value := records[0].Key, records[0].Value
	flipped := slices.Clone(value)
	flipped[len(flipped)/2] ^= 1
	for _, other := range [][]byte{flipped, value[1:], nil, eventOf(id + 1).Value} {
		if idOf(key, other) != history.Torn {
			t.Errorf("%q passes for event %v", other, id)
		}
	}
}

func FuzzTap(f *testing.F) {
	commit := &kmsg.OffsetCommitRequest{Version: 9, Topics: []kmsg.OffsetCommitRequestTopic{{}}}
	f.Add(kmsg.NewRequestFormatter(kmsg.FormatterClientID("java")).AppendRequest(nil, commit, 0), make([]byte, 16))
	s, err := beginSession(Load{Dir: f.TempDir()}, 0, 0)
	if err != nil {
		f.Fatal(err)
	}
	s.targets = Outside{}.targets
	defer s.Close()
	f.Fuzz(func(_ *testing.T, requests, responses []byte) {
		tap := s.tap(nil, "", isForeign).(*tap)
		tap.requests.feed(requests, tap.asked)
		tap.responses.feed(responses, tap.answered)
	})
}

func TestARequestThatAProxyHasHeldIsRecordedAsAskedWhenItWasSent(t *testing.T) {
	s, err := beginSession(Load{Dir: t.TempDir()}, 0, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	tap := s.tap(nil, "", isForeign).(*tap)
	network.Watcher(tap).Held(time.Hour)
	tap.requests.feed(kmsg.NewRequestFormatter(kmsg.FormatterClientID(featureMark)).AppendRequest(nil, &kmsg.EndTxnRequest{}, 7), tap.asked)
	if e := tap.waiting[7].entry; e.Kind != history.Answered || s.Now()-e.Asked < time.Hour {
		t.Errorf("at %v the tap has %+v", s.Now(), e)
	}
}
