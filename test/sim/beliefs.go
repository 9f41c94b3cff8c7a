package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	kwire "driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
)

// This world runs package compat between one idempotent producer and one partition. The log refuses batches, leaves them in
// doubt or is late with them, and connections break with replies unread. Whatever the client then believes must be true.

const (
	believedBatches, requestsInFlight = 200, 5
	// maxRoundTrips is many times what those batches need.
	maxRoundTrips = 20 * believedBatches
)

// A clientRelease is what a client says in ApiVersions.
type clientRelease struct{ software, version string }

var (
	oldestFranzGo = clientRelease{"kgo", "v1.18.1"}
	oldFranzGo    = clientRelease{"kgo", "v1.21.7"}
	newFranzGo    = clientRelease{"kgo", "v1.22.4"}
	anyLibrdkafka = clientRelease{"librdkafka", "99.0.0"}
	anyJava       = clientRelease{"apache-kafka-java", "4.4.0"}
)

func (r clientRelease) connect(node *compat.Registry, now time.Duration) *compat.Conn {
	greeting := compat.Request{Conn: node.Open(quietSocket{}, node.TimeOf(now), now), Key: kmsg.ApiVersions, Version: 3}
	greeting.Recognize(&kmsg.ApiVersionsRequest{ClientSoftwareName: r.software, ClientSoftwareVersion: r.version, ClusterID: new("")})
	greeting.Greeted(r.software, node.TimeOf(now))
	return greeting.Conn
}

func newClientRegistry() *compat.Registry {
	return compat.NewRegistry(time.Unix(0, 0), new(compat.OldestGreeters), unobserved{})
}

type unobserved struct{}

func (unobserved) Recognized(string, string, compat.Set) {}
func (unobserved) Suspected(compat.Set)                  {}

// A quietSocket never has anything behind the request at hand.
type quietSocket struct{}

func (quietSocket) Host() string      { return "client" }
func (quietSocket) Principal() string { return "" }
func (quietSocket) Followed() bool    { return false }
func (quietSocket) Unread() bool      { return false }
func (quietSocket) HungUp() bool      { return false }
func (quietSocket) BulkBegun() uint32 { return 0 }

// requestBatches are a [compat.Batches].
type requestBatches struct {
	attempts []compat.Attempt
	holds    int
}

func (b *requestBatches) Len() int                 { return len(b.attempts) }
func (b *requestBatches) At(i int) *compat.Attempt { return &b.attempts[i] }
func (b *requestBatches) HoldReply()               { b.holds++ }
func (b *requestBatches) ReleaseReply()            { b.holds-- }

func batchAtSequence(sequence int32) batch.Batch {
	draft := batchtest.Draft(batchtest.Events([]byte("event"))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 1, 0, sequence
	return batchtest.Seal(draft)
}

// A believer is the producer, and the truth about its batches. Each has one event, so its offset is its sequence.
type believer struct {
	clientRelease
	random *rand.Rand
	now    time.Duration
	node   *compat.Registry
	conn   *compat.Conn
	// stored and acked count its batches. doubts says that it has read REQUEST_TIMED_OUT for the first one without an ack.
	stored, acked int32
	doubts        bool
}

// Believe runs each kind of client.
func Believe(seed uint64) error {
	for _, release := range []clientRelease{oldestFranzGo, oldFranzGo, newFranzGo, anyLibrdkafka, anyJava} {
		b := &believer{clientRelease: release, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, node: newClientRegistry()}
		if err := b.run(); err != nil {
			return fmt.Errorf("seed %d, at %v: %w: batch %d of %v", seed, b.now, err, b.acked, release)
		}
	}
	return nil
}

func (b *believer) run() error {
	for range maxRoundTrips {
		if b.now += time.Second / 10; b.conn == nil {
			b.conn = b.connect(b.node, b.now)
		}
		if err := b.roundTrip(); err != nil || b.acked >= believedBatches {
			return err
		}
	}
	return errors.New("the producer is refused for ever")
}

// roundTrip sends a full window, from the first batch without an ack. The client ignores the replies behind a failure.
func (b *believer) roundTrip() error {
	first, unread := b.acked, int32(b.random.IntN(4*requestsInFlight))
	var requests [requestsInFlight]*compat.Produce
	var stores [requestsInFlight]bool
	for i := range int32(requestsInFlight) {
		before := b.stored
		requests[i] = b.send(first + i)
		stores[i] = b.stored > before
	}
	behindError := false
	for i := range int32(requestsInFlight) {
		p, try := requests[i], requests[i].Batches.At(0)
		if p.Batches.(*requestBatches).holds != 0 {
			return errors.New("a reply is held though all before it have left")
		}
		p.Settle(b.now, nil, func(int16) {})
		code, offset, _, _ := p.Answer(try)
		p.Finish()
		acked := try.Mentioned() && (code == 0 || code == kerr.DuplicateSequenceNumber.Code)
		switch {
		case acked && (first+i >= b.stored || offset != int64(first+i)):
			return errors.New("an ack is false")
		case stores[i] && try.Mentioned() && !acked && code != kerr.RequestTimedOut.Code:
			return errors.New("the attempt that stored a batch is refused")
		case acked && (code != 0) != (b.clientRelease == anyLibrdkafka):
			return errors.New("an ack has a code from which its client may report no offset")
		case acked && behindError && b.clientRelease == anyLibrdkafka:
			return errors.New("an ack follows an error")
		}
		behindError = behindError || !acked
		switch {
		case i >= unread:
			b.conn = nil
		case first+i != b.acked || !try.Mentioned():
		case acked:
			b.acked, b.doubts = b.acked+1, false
		case b.takesForUnstored(code) && b.acked < b.stored:
			return errors.New("a client takes a stored batch for unstored")
		}
	}
	return nil
}

// takesForUnstored reports whether an error lets the client give the batch's sequence to another, whatever became of its earlier attempts.
func (b *believer) takesForUnstored(code int16) bool {
	b.doubts = b.doubts || code == kerr.RequestTimedOut.Code
	return b.clientRelease == oldestFranzGo || b.clientRelease == oldFranzGo && !b.doubts
}

// send does with a request of one batch what package api does.
func (b *believer) send(sequence int32) *compat.Produce {
	records := batchAtSequence(sequence)
	p := &compat.Produce{
		Request: compat.Request{Conn: b.conn, Key: kmsg.Produce, Version: kwire.ProduceHintsVersion, Began: b.now, Arrived: b.now},
		Acks:    -1, Batches: &requestBatches{attempts: []compat.Attempt{{Topic: new(kwire.TopicRef), Records: records}}},
	}
	try := p.Batches.At(0)
	p.Begin()
	if try.Refused = p.Admit(try, records); try.Refused == nil {
		try.Refused = p.CheckSequence(try)
	}
	if try.Refused != nil {
		p.NoteRefusal(try, false)
	} else {
		try.Append = &lane.Append{Batch: records}
		p.Annotate(try, records, nil)
		b.decide(try, sequence)
	}
	p.Expect()
	return p
}

// decide is the log. A batch that it has stored may still have no outcome when the reply is due, or be in doubt.
func (b *believer) decide(try *compat.Attempt, sequence int32) {
	a := try.Append
	switch {
	case b.random.IntN(10) == 0:
		a.Err = lane.ErrNotOwner
	case sequence > b.stored:
		a.Err = lane.ErrOvertaking
	default:
		a.Offset, b.stored = int64(sequence), max(b.stored, sequence+1)
	}
	if b.random.IntN(20) == 0 {
		a.Err, a.InDoubt = lane.ErrNotOwner, true
	}
	try.Decided.Store(b.random.IntN(20) != 0)
}
