package lane

import (
	"context"
	"sync"
	"sync/atomic"

	"driftlog/internal/admission"
	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// A SharedLog is the [Log] of a lane that this node need not own. Several sources may advance it at once, while it is
// read. Each gives it only what is committed, and it skips what it has, so it can be late but not wrong, and never goes
// back. Its state is bare: it knows no producers and no groups.
//
// One source is the store, which it only reads. Every segment in the unbroken run after a checkpoint is committed,
// whoever seals later: its slot is taken, so the closing seal comes after it. A slot that has been collected can be
// filled again only with a seal, or with the bytes that it had.
type SharedLog struct {
	lane   format.LaneID
	memory SharedMemory

	mu sync.RWMutex
	// log is nil until it is offered a state, and again after a segment that it could not fold.
	log     *Log
	release fold.Release
	// witnessed is how far the lane is known to have come, and asked says that its milestones are part of that.
	witnessed format.Position
	asked     atomic.Bool
}

// SharedMemory is where a [SharedLog]'s bodies are.
type SharedMemory interface {
	Memory
	// Oldest is the first of a lane's bodies that is there, if one is before a position.
	Oldest(lane format.LaneID, otherwise format.Position) format.Position
}

func NewSharedLog(lane format.LaneID, memory SharedMemory) *SharedLog {
	return &SharedLog{lane: lane, memory: memory, witnessed: chain.Nowhere}
}

// Inspect shows the state to f, which must be quick and keep nothing of it. It reports false if there is none.
func (s *SharedLog) Inspect(f func(*fold.State)) (known bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.log != nil {
		f(s.log.state)
	}
	return s.log != nil
}

// Next is the first slot that it lacks.
func (s *SharedLog) Next() format.Position {
	next := chain.Nowhere
	s.Inspect(func(state *fold.State) { next = state.Next })
	return next
}

// Offer gives it a committed state, which is bare and now its own. It takes one that is further on.
func (s *SharedLog) Offer(bare *fold.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.log == nil {
		s.log = NewLog(bare)
	} else if s.log.state.Next.Before(bare.Next) {
		s.log = s.log.Followed(bare)
	}
}

var errGap = format.Damaged("does not follow what this node has of the lane")

// Fold takes a committed segment that has been stripped, unless it has that already. After an error the log is empty.
func (s *SharedLog) Fold(segment *format.Segment) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.log == nil:
		return errGap
	case segment.At.Before(s.log.state.Next):
		return nil
	}
	if err := s.log.Fold(segment); err != nil {
		s.log = nil
		return err
	}
	if len(segment.Upkeep.Packs) > 0 {
		s.log.ForgetPacked(s.memory.Oldest(s.lane, segment.At))
	}
	return nil
}

// Read is [Log.Read].
func (s *SharedLog) Read(reads []Read, maxBytes int, atLeastOne bool) (bytes int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.log != nil {
		return s.log.Read(s.memory, reads, maxBytes, atLeastOne)
	}
	for i := range reads {
		reads[i].Reset()
		reads[i].Err = ErrNotOwner
	}
	return 0
}

// Sight is a [Finder].
func (s *SharedLog) Sight(p format.Partition, leaderEpoch int32) (fold.Sighting, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.log == nil {
		return fold.Sighting{}, ErrNotOwner
	}
	return s.log.Sight(p, leaderEpoch)
}

// Trail is for [fold.Trace].
func (s *SharedLog) Trail(p format.Partition) (t fold.Trail, known bool) {
	known = s.Inspect(func(state *fold.State) { t = state.Trail(p, s.log.inherited, s.release) })
	return t, known
}

// LacksRelease reports whether partitions are leaving the lane of which it knows nothing until it has read from the store.
func (s *SharedLog) LacksRelease() (lacks bool) {
	s.Inspect(func(state *fold.State) { lacks = s.release.Lacks(state) })
	return lacks
}

// Leap is [chain.Follower.Leap]. cold may be nil.
func (s *SharedLog) Leap(ctx context.Context, client store.Client, cold chain.ColdReader) (more bool, err error) {
	err = s.follow(ctx, client, func(f *chain.Follower) (err error) {
		f.Cold = cold
		more, err = f.Leap(ctx)
		return err
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.log != nil {
		s.log.inherited = s.log.state.Unpacked() // none of what it has leapt over is in memory
	}
	return more, err
}

// Witness is [chain.Follower.Witness]. It returns the furthest so far.
func (s *SharedLog) Witness(next format.Position) format.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.witnessed = format.Later(s.witnessed, next)
	return s.witnessed
}

// Confirm is [chain.Follower.Confirm]. The first looks for a milestone too, so that a lane which has lost its end is not served as whole.
func (s *SharedLog) Confirm(ctx context.Context, client store.Client, slots int, folded func()) error {
	return s.follow(ctx, client, func(f *chain.Follower) error {
		if f.Witness(s.Witness(chain.Nowhere)); s.asked.Load() {
			return f.Confirm(ctx, slots, folded)
		}
		found := chain.FindMilestone(ctx, client, s.lane)
		if err := f.Confirm(ctx, slots, folded); err != nil {
			return err
		}
		milestone, err := found()
		if err != nil {
			return err
		}
		s.Witness(milestone)
		if s.asked.Store(true); !f.Seen().Before(milestone) {
			return nil
		}
		f.Witness(milestone)
		return f.Confirm(ctx, 0, folded)
	})
}

// follow runs a follower from the log's end, and holds no lock while that waits.
func (s *SharedLog) follow(ctx context.Context, client store.Client, read func(*chain.Follower) error) error {
	f := chain.NewFollower(client, s.lane, loader{s})
	s.Inspect(func(state *fold.State) { f.Seed(s.bookmarkAt(state.Tip)) })
	if err := read(f); err != nil {
		return err
	}
	if err := f.Fold().(*bookmark).open(); err != nil {
		return err
	}
	s.loadRelease(ctx, client)
	return nil
}

// loadRelease may fail. A release that has gone has been adopted, and its partitions are found
// where they went. Any other failure holds up those alone.
func (s *SharedLog) loadRelease(ctx context.Context, client store.Client) {
	var moves format.Moves
	if s.Inspect(func(state *fold.State) { moves = state.Moves() }); moves.Outgoing == nil || !s.LacksRelease() {
		return
	}
	if release, err := fold.LoadRelease(ctx, client, format.LaneSlot{Lane: s.lane, At: moves.Outgoing.At}, moves.Outgoing.Lane); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.release = release
	}
}

// A bookmark is a follower's [chain.Fold]: a place in the chain, which passes what is found there to the log.
type bookmark struct {
	chain.Tip
	shared *SharedLog
	// passed is the end of what the log has been given. The tip is further on once an epoch has been opened.
	passed format.Position
}

func (s *SharedLog) bookmarkAt(tip chain.Tip) *bookmark { return &bookmark{tip, s, tip.Next} }

func (b *bookmark) Apply(segment *format.Segment) error {
	err := b.open()
	if err == nil {
		err = b.Advance(segment, b.shared.Fold)
		b.passed = b.Next
	}
	return err
}

// open has the log begin the epoch that the follower has reached.
func (b *bookmark) open() error {
	s := b.shared
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.log == nil || s.log.state.Next.Before(b.passed) {
		return errGap
	} else if s.log.state.Next.Before(b.Next) {
		s.log.state.Tip = b.Tip
	}
	return nil
}

// A loader is that follower's [chain.Loader].
type loader struct{ shared *SharedLog }

func (loader) Strip(segment *format.Segment) { fold.Strip(segment) }

func (loader) Spare(ctx context.Context, bytes int64) chain.Room { return admission.Spare(ctx, bytes) }

func (l loader) Load(ctx context.Context, client store.Client, lane format.LaneID, next format.Position) (chain.Fold, error) {
	bare, err := fold.LoadBare(ctx, client, lane, next)
	if err != nil {
		return nil, err
	}
	b := l.shared.bookmarkAt(bare.Tip)
	l.shared.Offer(bare)
	return b, nil
}
