package lane

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/part"
	"driftlog/internal/log/producers"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
)

var payments = format.Partition{Topic: 1}

// A stage is a store that decides each request on the spot, so that a test can tell a story one
// step at a time. It implements store.Client.
type stage struct {
	version format.Version
	*testing.T
	bucket store.Bucket
	nodes  format.NodeID
	// before, if set, runs before each request: the place to pause its sender.
	before func(store.Request)
	// unserved, if set, is a prefix whose gets are all given up.
	unserved string
}

type decided store.Result

func (d decided) Wait() store.Result { return store.Result(d) }

func newStage(t *testing.T) *stage { return &stage{T: t, bucket: driver.NewMemory()} }

func (s *stage) Time() time.Time { return s.bucket.Time() }

func (s *stage) Start(ctx context.Context, r store.Request) store.Pending {
	if s.before != nil {
		s.before(r)
	}
	if s.unserved != "" && r.Op == store.Get && strings.HasPrefix(r.Key, s.unserved) {
		return decided{Err: store.ErrGivenUp}
	}
	return decided(store.Do(ctx, driver.NewDriver(s.bucket, driver.DriverOptions{}), r))
}

func (s *stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// found opens the lane's first epoch, with one partition and one shard.
func (s *stage) found() *actor { return s.foundAt(format.Newest) }

func (s *stage) foundAt(v format.Version) *actor {
	s.version = v
	a := s.takeOver(fold.NewFollower(s, 0))
	a.Place(format.Placement{CatalogSlots: 1, Partitions: []format.Partition{payments}, Shards: []format.Shard{0}, Version: v})
	a.flush()
	return a
}

func (s *stage) tryTakeOver(f *fold.Follower) (*fold.State, error) {
	s.nodes++
	return f.TakeOver(s.Context(), s.nodes, format.NewNonce())
}

func (s *stage) takeOver(f *fold.Follower) *actor {
	s.Helper()
	state, err := s.tryTakeOver(f)
	s.must(err)
	return &actor{Owner: NewOwner(state, DefaultLimits, 0), stage: s}
}

func (s *stage) successor() *actor { return s.takeOver(fold.NewFollower(s, 0)) }

// An actor is an Owner whose requests reach the store only when the story says so.
type actor struct {
	*Owner
	stage    *stage
	now      time.Duration
	requests []chain.Request
	recalls  []*producers.Recall
	heads    [][]byte
	said     []part.Message
	// bodies, unless it is nil, keeps those that are committed.
	bodies bodies
	end    *chain.End
	// inquiring leaves inquiries to the test. Otherwise every part is expected.
	inquiring bool
}

func (a *actor) collect() {
	effects := a.Effects()
	for _, r := range effects.Requests {
		a.requests = append(a.requests, a.merged(r))
	}
	a.recalls = append(a.recalls, effects.Recalls...)
	for _, c := range effects.Commits {
		if a.heads = append(a.heads, c.Head); a.bodies != nil {
			a.bodies[format.LaneSlot{Lane: c.Segment.Lane, At: c.Segment.At}] = c.Body
		}
	}
	a.said = append(a.said, effects.Messages...)
	for _, outcome := range effects.Outcomes {
		outcome.Deliver()
	}
	if effects.End != nil {
		a.end = effects.End
	}
	for _, m := range effects.Messages {
		if m.Kind == part.Inquire && !a.inquiring {
			a.said = slices.DeleteFunc(a.said, func(said part.Message) bool { return said.Kind == part.Inquire })
			a.tell(part.Expected, m)
		}
	}
}

// tick lets one flush interval pass, and returns the request that it caused, if any.
func (a *actor) tick() (r chain.Request) {
	a.now += DefaultLimits.FlushInterval
	a.Tick(a.now)
	if a.collect(); len(a.requests) > 0 {
		r, a.requests = a.requests[0], a.requests[1:]
	}
	return r
}

// land applies a request, without the owner hearing of it.
func (a *actor) land(r chain.Request) store.Result {
	return store.Do(a.stage.Context(), a.stage, r.Request)
}

func (a *actor) decide(r chain.Request) {
	a.Decided(r, a.land(r))
	a.collect()
}

// unsettled reports whether anything waits for a put, or for a probe that is due soon.
func (a *actor) unsettled() bool {
	return a.draft.changesLane() || a.Drafting() != a.State().Next && !a.Ended() || a.Waiting() > 0
}

func (a *actor) flush() { a.decide(a.tick()) }

func (a *actor) checkpoint() {
	_, err := fold.WriteCheckpoint(a.stage.Context(), a.stage, a.limits.Bounds, new(sync.Mutex), a.State())
	a.stage.must(err)
}

// A sent is an append and what its client has heard.
type sent struct {
	Append
	answered bool
}

func (s *sent) Done() { s.answered = true }

var errUnanswered = errors.New("not answered")

func (a *actor) send(producer int64, epoch int16, sequence, count int32) *sent {
	return a.sendTo(payments, producer, epoch, sequence, count)
}

// header is a batch with no records.
func header(producer int64, epoch int16, sequence, count int32) batch.Batch {
	b := make(batch.Batch, batch.HeaderBytes)
	binary.BigEndian.PutUint32(b[8:], batch.HeaderBytes-12)
	binary.BigEndian.PutUint64(b[43:], uint64(producer))
	binary.BigEndian.PutUint16(b[51:], uint16(epoch))
	binary.BigEndian.PutUint32(b[53:], uint32(sequence))
	binary.BigEndian.PutUint32(b[57:], uint32(count))
	return b
}

func (a *actor) sendTo(p format.Partition, producer int64, epoch int16, sequence, count int32) *sent {
	s := &sent{}
	s.Append = Append{Partition: p, Batch: header(producer, epoch, sequence, count), Waiter: s}
	s.Digest = s.Batch.Digest()
	a.Append(&s.Append)
	a.collect()
	return s
}

// sendAs sends a batch to payments, with whatever else is set.
func (a *actor) sendAs(what Append) *sent {
	s := &sent{Append: what}
	s.Partition, s.Waiter, s.Digest = payments, s, cmp.Or(s.Digest, s.Batch.Digest())
	a.Append(&s.Append)
	a.collect()
	return s
}

// event sends producer 7's single event with the given sequence.
func (a *actor) event(sequence int32) *sent { return a.send(7, 0, sequence, 1) }

// commit sends an event and flushes it.
func (a *actor) commit(sequence int32) *sent {
	s := a.event(sequence)
	if a.stage.version == format.Oldest {
		s.Digest = 0 // that format stores none
	}
	a.flush()
	return s
}

func (a *actor) confirm() *error {
	outcome := errUnanswered
	a.Confirm(func(err error) { outcome = err })
	a.collect()
	return &outcome
}

func (s *stage) wantOffset(got *sent, offset int64) {
	s.Helper()
	if s.wantError(got, nil); got.Offset != offset {
		s.Fatalf("acknowledged at offset %d, want %d", got.Offset, offset)
	}
}

func (s *stage) wantError(got *sent, want error) {
	s.Helper()
	err := got.Err
	if !got.answered {
		err = errUnanswered
	}
	if err != want {
		s.Fatalf("the append's outcome is %v, want %v", err, want)
	}
}

func (s *stage) wantEnd(a *actor, end int64) {
	s.Helper()
	if got := a.State().Partition(payments).End; got != end {
		s.Fatalf("the partition ends at %d, want %d", got, end)
	}
}
