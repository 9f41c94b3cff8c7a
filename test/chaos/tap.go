package chaos

import (
	"encoding/binary"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// ownClientPrefix opens the client ids of this process, whose connections are tapped where they
// are dialled. Other clients' are tapped at the proxies.
const ownClientPrefix = history.OwnClientPrefix

func isOwn(client string) bool     { return strings.HasPrefix(client, ownClientPrefix) }
func isForeign(client string) bool { return !isOwn(client) }
func isProbe(client string) bool   { return strings.HasPrefix(client, probeClientPrefix) }

// A tap records what clients hide from their applications: the error codes that appends get, where
// batches begin and end, each attempt at a commit, and long waits for a fetch. It wraps the client's end of a connection.
type tap struct {
	net.Conn
	session *session
	id      int64
	address string
	watches func(client string) bool
	// lookup, if set, is recorded for each request in followedKeys: see dials.go.
	lookup atomic.Pointer[history.Entry]

	requests, responses framer
	// held is how long ago the client sent what is being written. It belongs to the writer.
	held time.Duration
	// ofLibrdkafka says that the client has named that library.
	ofLibrdkafka atomic.Bool

	mu      sync.Mutex
	waiting map[int32]question // by correlation id
	// timed has every request of a consumer that awaits its answer, by correlation id.
	timed map[int32]history.Entry
	// fetched are the partitions of the connection's fetch session.
	fetched map[int32]bool
}

type question struct {
	kmsg.Request
	// entry has what all entries about this request share.
	entry history.Entry
}

func (s *session) tap(conn net.Conn, address string, watches func(client string) bool) net.Conn {
	return &tap{
		Conn: conn, session: s, id: s.ids.Add(1), address: address, watches: watches,
		waiting: map[int32]question{}, timed: map[int32]history.Entry{}, fetched: map[int32]bool{},
	}
}

// Held makes a tap a [network.Watcher]. At a proxy it sees a request only once the cut that held it has ended.
func (t *tap) Held(d time.Duration) { t.held = d }

func (t *tap) Write(bytes []byte) (int, error) {
	t.requests.feed(bytes, t.asked)
	return t.Conn.Write(bytes)
}

func (t *tap) Read(bytes []byte) (int, error) {
	n, err := t.Conn.Read(bytes)
	t.responses.feed(bytes[:n], t.answered)
	return n, err
}

func (t *tap) Close() error {
	t.mu.Lock()
	for correlation := range t.timed {
		t.stopTiming(correlation)
	}
	for correlation, q := range t.waiting {
		if t.endWait(q); q.Key() == kmsg.Fetch.Int16() {
			delete(t.waiting, correlation)
		} else if q.entry.Kind == history.LookupLost {
			t.session.Record(q.entry)
			delete(t.waiting, correlation)
		} else if q.entry.Kind == history.Answered {
			t.recordCode(q, history.NoAnswer)
			delete(t.waiting, correlation)
		}
	}
	t.mu.Unlock()
	return t.Conn.Close()
}

// A framer splits a stream into Kafka's frames.
type framer struct{ held []byte }

func (f *framer) feed(bytes []byte, whole func(frame []byte)) {
	for f.held = append(f.held, bytes...); len(f.held) >= sizeBytes; {
		end := sizeBytes + int(binary.BigEndian.Uint32(f.held))
		if end > len(f.held) {
			return
		}
		whole(f.held[sizeBytes:end])
		f.held = f.held[end:]
	}
}

var tappedKeys = []kmsg.Key{kmsg.Produce, kmsg.Fetch, kmsg.OffsetCommit, kmsg.OffsetFetch}

var followedKeys = map[kmsg.Key]history.Kind{
	kmsg.FindCoordinator: history.LookupSent, kmsg.JoinGroup: history.JoinSent, kmsg.SyncGroup: history.SyncSent, kmsg.OffsetFetch: history.CommitsAsked,
}

func (t *tap) asked(frame []byte) {
	reader := kbin.Reader{Src: frame}
	key, version, correlation, client := kmsg.Key(reader.Int16()), reader.Int16(), reader.Int32(), reader.NullableString()
	if client == nil || !t.watches(*client) {
		return
	}
	if isConsumer(*client) {
		t.startTiming(key, correlation, *client)
	}
	if *client == seekerID {
		t.session.Record(history.Entry{Kind: history.Requested, Client: seekerID, Node: t.session.nodeAt(t.address)})
	}
	if key == kmsg.ApiVersions {
		introduction := kmsg.ApiVersionsRequest{Version: version}
		kmsg.SkipTags(&reader)
		t.ofLibrdkafka.Store(introduction.ReadFrom(reader.Src) == nil && strings.Contains(introduction.ClientSoftwareVersion, "rdkafka"))
		return
	}
	if isOfFeature(*client) {
		t.awaitCodes(key, version, correlation, *client)
		return
	}
	if sent := t.lookup.Load(); sent != nil && followedKeys[key] != "" {
		e := *sent
		e.Kind = followedKeys[key]
		t.session.Record(e)
	}
	if key == kmsg.FindCoordinator && strings.HasPrefix(*client, ownClientPrefix+"consumer-") {
		t.awaitLookup(correlation, *client)
		return
	}
	if !slices.Contains(tappedKeys, key) {
		return
	}
	q := question{key.Request(), history.Entry{Client: *client, Conn: t.id, ID: t.session.ids.Add(1), Asked: t.session.Now()}}
	if isProbe(*client) {
		if key == kmsg.Produce || key == kmsg.Fetch {
			return // which probes record themselves
		}
		q.entry.Client, q.entry.Node = "", t.session.nodeAt(t.address)
	}
	if q.SetVersion(version); q.IsFlexible() {
		kmsg.SkipTags(&reader)
	}
	if q.ReadFrom(reader.Src) != nil {
		return
	}
	t.recordRequest(q)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting[correlation] = q
	if fetch, isFetch := q.Request.(*kmsg.FetchRequest); isFetch {
		t.followSession(fetch)
		t.recordTurns(*client)
	}
}

// awaitLookup has a lookup recorded if its connection closes first, as it does at a timeout.
func (t *tap) awaitLookup(correlation int32, client string) {
	lost := history.Entry{Kind: history.LookupLost, Client: client, Asked: t.session.Now(), Node: t.session.nodeAt(t.address)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting[correlation] = question{kmsg.FindCoordinator.Request(), lost}
}

// followSession needs t.mu. It leaves out the topic, since groups read only one.
func (t *tap) followSession(fetch *kmsg.FetchRequest) {
	if fetch.SessionEpoch <= 0 {
		clear(t.fetched)
	}
	for _, topic := range fetch.ForgottenTopics {
		for _, p := range topic.Partitions {
			delete(t.fetched, p)
		}
	}
	for _, topic := range fetch.Topics {
		for _, p := range topic.Partitions {
			t.fetched[p.Partition] = true
		}
	}
}

// endWait needs t.mu. It records a fetch that has taken well over the time for which it asked to be held.
func (t *tap) endWait(q question) {
	fetch, isFetch := q.Request.(*kmsg.FetchRequest)
	if !isFetch || t.session.Now()-q.entry.Asked < time.Duration(fetch.MaxWaitMillis)*time.Millisecond+retryPause {
		return
	}
	e := history.Entry{Kind: history.Waited, Client: q.entry.Client, Asked: q.entry.Asked, Node: t.session.nodeAt(t.address)}
	for e.Partition = range t.fetched {
		t.session.Record(e)
	}
}

func (t *tap) recordRequest(q question) {
	switch request := q.Request.(type) {
	case *kmsg.ProduceRequest:
		for _, topic := range request.Topics {
			for _, p := range topic.Partitions {
				t.recordBatch(p.Records)
			}
		}
	case *kmsg.OffsetCommitRequest:
		for _, topic := range request.Topics {
			for _, p := range topic.Partitions {
				t.recordAbout(q, history.Commit, request.Group, p.Partition, p.Offset)
			}
		}
	}
}

func (t *tap) recordBatch(batch []byte) {
	if records, _ := recordsIn(batch, 0); len(records) > 1 {
		e := history.Entry{Kind: history.Batched}
		for _, record := range records {
			e.Events = append(e.Events, idOfKey(record.Key))
		}
		t.session.Record(e)
	}
}

func (t *tap) answered(frame []byte) {
	correlation := (&kbin.Reader{Src: frame}).Int32()
	t.mu.Lock()
	q, found := t.waiting[correlation]
	delete(t.waiting, correlation)
	t.endWait(q)
	t.stopTiming(correlation)
	t.mu.Unlock()
	if !found || q.Key() == kmsg.Fetch.Int16() && !isConsumer(q.entry.Client) || q.entry.Kind == history.LookupLost {
		return
	}
	response, err := decodeResponse(frame, q.Request)
	if err != nil {
		t.session.Record(history.Entry{Kind: history.Failed, Client: q.entry.Client, Text: "an answer that does not decode: " + err.Error()})
		return
	}
	if produced, is := response.(*kmsg.ProduceResponse); is && t.ofLibrdkafka.Load() {
		readLoneAcks(produced)
	}
	if isOfFeature(q.entry.Client) {
		t.recordCodes(q, response)
		return
	}
	switch response := response.(type) {
	case *kmsg.ProduceResponse:
		t.recordRefusals(q, response)
	case *kmsg.FetchResponse:
		t.recordFetchRefusal(q, response)
	case *kmsg.OffsetCommitResponse:
		t.recordCommitted(q, response)
	case *kmsg.OffsetFetchResponse:
		t.recordResumed(q, response)
	}
}

// readLoneAcks takes librdkafka's acks for what they are. The same code with no offset is a refusal, as it is for any other client.
func readLoneAcks(response *kmsg.ProduceResponse) {
	for _, topic := range response.Topics {
		for i, p := range topic.Partitions {
			if p.ErrorCode == kerr.DuplicateSequenceNumber.Code && p.BaseOffset >= 0 {
				topic.Partitions[i].ErrorCode = 0
			}
		}
	}
}

// recordRefusals records each code once an answer.
func (t *tap) recordRefusals(q question, response *kmsg.ProduceResponse) {
	seen := map[int16]bool{0: true}
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			if !seen[p.ErrorCode] {
				seen[p.ErrorCode] = true
				t.session.Record(history.Entry{Kind: history.Refused, Client: q.entry.Client, Asked: q.entry.Asked, Partition: p.Partition, Code: p.ErrorCode})
			}
		}
	}
}

func (t *tap) recordCommitted(q question, response *kmsg.OffsetCommitResponse) {
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			if p.ErrorCode == 0 {
				t.recordAbout(q, history.Committed, q.Request.(*kmsg.OffsetCommitRequest).Group, p.Partition, 0)
			}
		}
	}
}

func (t *tap) recordResumed(q question, response *kmsg.OffsetFetchResponse) {
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			if response.ErrorCode == 0 && p.ErrorCode == 0 {
				t.recordAbout(q, history.Resumed, q.Request.(*kmsg.OffsetFetchRequest).Group, p.Partition, p.Offset)
			}
		}
	}
	for _, group := range response.Groups {
		for _, topic := range group.Topics {
			for _, p := range topic.Partitions {
				if group.ErrorCode == 0 && p.ErrorCode == 0 {
					t.recordAbout(q, history.Resumed, group.Group, p.Partition, p.Offset)
				}
			}
		}
	}
}

// recordAbout leaves out the topic, since groups read only the main one.
func (t *tap) recordAbout(q question, kind history.Kind, group string, partition int32, offset int64) {
	e := q.entry
	e.Kind, e.Group, e.Partition, e.Offset = kind, t.session.labelOf(group), partition, offset
	t.session.Record(e)
}
