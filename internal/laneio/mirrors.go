package laneio

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/store"
	"driftlog/internal/tail"
)

const (
	// A mirror that is wanted looks this often while its lane moves, and otherwise this often.
	busyLookInterval, idleLookInterval = 100 * time.Millisecond, 250 * time.Millisecond
	// leapAfter is how long a mirror may go without news before it doubts that it is at the end.
	leapAfter = time.Second
	// maxImageAge is how old a look may be for a reader at the end to be told that there is no more.
	maxImageAge = 400 * time.Millisecond
	// MaxBoundsAge is how old it may be for a fetch that has waited in vain to end without an error.
	MaxBoundsAge = 1600 * time.Millisecond
	// lookPatience is how long readers wait for a look before they are told to try another node.
	lookPatience, lookTimeout = 1200 * time.Millisecond, 10 * time.Second
	// keepUnwanted is how long a mirror that nobody wants keeps its memory. It sends no request meanwhile.
	keepUnwanted = 5 * time.Second
	// LeapBytes is about what the heads of a busy lane's slots take in a leap.
	LeapBytes = 4 << 20
)

// Mirrors is the shell around a node's [fold.Mirror]s. It serves any partition's readers from the store,
// and runs a lane's mirror only for as long as they ask, or [Mirrors.KeepUp] does.
type Mirrors struct {
	config Config
	client store.Client
	leaps  chan struct{} // a semaphore

	mu    sync.Mutex
	lanes map[format.LaneID]*mirrored
	// kept are not forgotten, however long nobody wants them.
	kept []format.LaneID
}

// mirrored is what a mirror's goroutine shares with its readers, under the lock.
type mirrored struct {
	wake chan struct{}
	seed *fold.State
	asked
	// interrupt, if any, has the look that is under way begin again, from the seed.
	interrupt context.CancelCauseFunc
	// whole is the last image that lacked nothing.
	whole *fold.Image
	// image is from the look that began at lookedAt. owedSince is when the first look since began, if any has.
	image               *fold.Image
	lookedAt, owedSince time.Time
}

// asked is who waits for a mirror's next look.
type asked struct {
	wanted        bool
	confirmations []chan<- *fold.Image
	// keeper, if any, is [Mirrors.KeepUp], and is told whether the look fell short.
	keeper chan<- bool
}

// class puts a look that no reader waits for behind the flushes. A throttle may be what holds the checkpoints up.
func (a asked) class() store.Class {
	if a.wanted || len(a.confirmations) > 0 {
		return store.Flush
	}
	return store.Live
}

// A rankedClient sends no request in a class ahead of its own.
type rankedClient struct {
	store.Client
	class store.Class
}

func (c *rankedClient) Start(ctx context.Context, r store.Request) store.Pending {
	r.Class = max(r.Class, c.class)
	return c.Client.Start(ctx, r)
}

// NewMirrors lets so many leap at once.
func NewMirrors(config Config, maxLeaps int) *Mirrors {
	return &Mirrors{config: config, client: config.Store, leaps: make(chan struct{}, maxLeaps), lanes: map[format.LaneID]*mirrored{}}
}

// Seed takes a committed state, in case its lane's readers come. It keeps nothing of it but a copy.
func (ms *Mirrors) Seed(state *fold.State) {
	bare := state.Bare()
	ms.ask(state.Lane, func(m *mirrored) { m.offer(bare) })
}

func (m *mirrored) offer(bare *fold.State) {
	if m.seed == nil || m.seed.Next.Before(bare.Next) {
		m.seed = bare
	}
}

// Whole returns the last image of a lane that lacked nothing, and its age. With no image the age is the longest there is.
func (ms *Mirrors) Whole(id format.LaneID) (*fold.Image, time.Duration) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if m := ms.lanes[id]; m != nil && m.whole != nil {
		return m.whole, time.Since(m.lookedAt)
	}
	return nil, lane.Never
}

// Borrow has a lane's mirror go on at once from what another node's has lent.
func (ms *Mirrors) Borrow(id format.LaneID, lent []byte) error {
	bare, err := fold.Borrow(id, lent)
	if err != nil {
		return err
	}
	ms.ask(id, func(m *mirrored) {
		m.offer(bare)
		if m.wanted = true; m.interrupt != nil {
			m.interrupt(errSeeded)
		}
	})
	return nil
}

// Prepare has a lane's mirror take one look, ahead of its readers.
func (ms *Mirrors) Prepare(id format.LaneID) { ms.ask(id, func(m *mirrored) { m.wanted = true }) }

// KeepUp has the mirrors of some lanes take one look each, and keeps them until a call leaves them out.
// It reports whether any has more to read. Half of the leaps stay free for other lanes' readers.
func (ms *Mirrors) KeepUp(ctx context.Context, lanes []format.LaneID) (more bool) {
	ms.mu.Lock()
	ms.kept = lanes
	ms.mu.Unlock()
	looked, atOnce := make(chan bool, len(lanes)), max(1, cap(ms.leaps)/2)
	for asked, done := 0, 0; done < len(lanes); done++ {
		for ; asked < min(len(lanes), done+atOnce); asked++ {
			ms.ask(lanes[asked], func(m *mirrored) { m.keeper = looked })
		}
		select {
		case short := <-looked:
			more = more || short
		case <-ctx.Done():
			return false
		}
	}
	return more
}

func (ms *Mirrors) ask(id format.LaneID, request func(*mirrored)) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := ms.lanes[id]
	if m == nil {
		m = &mirrored{wake: make(chan struct{}, 1)}
		ms.lanes[id] = m
		go ms.run(id, m)
	}
	request(m)
	ring(m.wake)
}

// run looks once for each time that it is wanted. Every look wakes the waiting fetches, which then want another.
func (ms *Mirrors) run(id format.LaneID, m *mirrored) {
	client := &rankedClient{Client: ms.client}
	mirror := fold.NewMirror(client, id)
	var earliest, newsAt time.Time
	for {
		turn, due := ms.awaitTurn(id, m, mirror, earliest)
		if !due {
			return
		}
		client.class = turn.class()
		began, before := time.Now(), mirror.Image()
		leap := began.Sub(newsAt) > leapAfter || mirror.Short()
		err := ms.lookFromSeed(m, mirror, leap, len(turn.confirmations) > 0)
		image := mirror.Image()
		if earliest = began.Add(idleLookInterval); err != nil {
			image, earliest = nil, time.Now().Add(tail.FailureMemory)
			ms.config.Logger.Warn("cannot serve a lane's readers from the store", "lane", id, "err", err)
		} else if leap || image != before {
			newsAt, earliest = time.Now(), began.Add(busyLookInterval)
		}
		ms.mu.Lock()
		if m.image = image; image == nil {
			m.owedSince = began.Add(-lookPatience)
		} else if !mirror.Short() {
			m.whole, m.lookedAt, m.owedSince = image, began, time.Time{}
		}
		ms.mu.Unlock()
		for _, confirmed := range turn.confirmations {
			confirmed <- image
		}
		if turn.keeper != nil {
			turn.keeper <- mirror.Short()
		}
		ms.config.Tail.Changed.Raise()
	}
}

// awaitTurn returns when a look is to begin, or else forgets the mirror.
func (ms *Mirrors) awaitTurn(id format.LaneID, m *mirrored, mirror *fold.Mirror, earliest time.Time) (turn asked, due bool) {
	for expired := false; ; {
		ms.mu.Lock()
		if m.seed != nil {
			mirror.Seed(m.seed)
			m.seed, expired = nil, false
		}
		wait := keepUnwanted
		if len(m.confirmations) > 0 {
			wait = 0
		} else if m.wanted || m.keeper != nil {
			wait = time.Until(earliest)
		}
		switch {
		case expired && wait == keepUnwanted && !slices.Contains(ms.kept, id):
			delete(ms.lanes, id)
			ms.mu.Unlock()
			return asked{}, false
		case wait <= 0:
			turn, m.asked = m.asked, asked{}
			if m.owedSince.IsZero() {
				m.owedSince = time.Now()
			}
			ms.mu.Unlock()
			return turn, true
		}
		ms.mu.Unlock()
		select {
		case <-m.wake:
		case <-time.After(wait):
			expired = true
		}
	}
}

var errSeeded = errors.New("an image has been borrowed")

// lookFromSeed does not go on reading slots that a borrowed image has.
func (ms *Mirrors) lookFromSeed(m *mirrored, mirror *fold.Mirror, leap, confirm bool) error {
	for ; ; leap = true {
		ctx, interrupt := context.WithCancelCause(context.Background())
		ms.mu.Lock()
		if m.interrupt = interrupt; m.seed != nil {
			mirror.Seed(m.seed)
			m.seed = nil
		}
		ms.mu.Unlock()
		err := ms.look(ctx, mirror, leap, confirm)
		if interrupt(nil); err == nil || !errors.Is(context.Cause(ctx), errSeeded) {
			return err
		}
	}
}

func (ms *Mirrors) look(ctx context.Context, mirror *fold.Mirror, leap, confirm bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	ms.config.Metrics.looks.Inc()
	if leap {
		select {
		case ms.leaps <- struct{}{}:
			err = mirror.Leap(ctx)
			<-ms.leaps
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	switch {
	case err != nil:
		return err
	case confirm:
		return mirror.Confirm(ctx)
	case leap:
		return nil
	}
	return mirror.Look(ctx)
}

// Read is [Lane.ReadUnconfirmed] for a partition that has been on some lane. It ignores the client's
// leader epoch, which guards against a log that was cut. While the partition is being looked for,
// the read is Loading and its End is -1. What is out of range must go to ConfirmOutOfRange.
func (ms *Mirrors) Read(r *lane.Read, from format.LaneID, maxBytes int, atLeastOne bool) {
	var late, old, stuck bool
	p, found := fold.Trace(r.Partition, from, r.Offset, func(id format.LaneID) (image *fold.Image) {
		ms.ask(id, func(m *mirrored) {
			m.wanted, image = true, m.image
			late, old = late || time.Since(m.lookedAt) > maxImageAge, old || time.Since(m.lookedAt) > MaxBoundsAge
			stuck = stuck || !m.owedSince.IsZero() && time.Since(m.owedSince) > lookPatience
		})
		return image
	})
	r.Reset()
	r.Start, r.End = p.Start, p.End
	switch {
	case found && p.Start <= r.Offset && r.Offset < p.End:
		if lane.ReadSighted(ms.config.Tail, r, &p, min(maxBytes, r.MaxBytes), atLeastOne); r.Err != nil {
			r.Err = lane.ErrNotOwner // it may have been collected: only the owner can call it damaged
		}
	case stuck || !found && !late:
		r.Err = lane.ErrNotOwner
	case !found || late && r.Offset > p.End || old && r.Offset == p.End:
		r.Start, r.End, r.Loading = -1, -1, true
	case r.Offset == p.End:
		r.Loading = late
	default:
		r.Err = lane.ErrOutOfRange
	}
}

// ConfirmOutOfRange is [Lane.ConfirmOutOfRange].
func (ms *Mirrors) ConfirmOutOfRange(ctx context.Context, from format.LaneID, reads []*lane.Read) {
	ms.confirmed(ctx, from).JudgeRanges(reads)
}

// Lookup is [Lane.Lookup] for partitions that have been on one lane.
func (ms *Mirrors) Lookup(ctx context.Context, from format.LaneID, lookups []*lane.Lookup) {
	ms.confirmed(ctx, from).LookUp(ctx, stored{&ms.config}, lookups)
	for _, q := range lookups {
		if q.Err != nil {
			q.Err = lane.ErrNotOwner
		}
	}
}

// An owner's confirmation is overdue after this many round trips, but never before minConfirmWait.
const confirmRoundTrips, minConfirmWait = 4, 500 * time.Millisecond

// Back waits for an owner's answer to a confirmation. An owner confirms nothing until its puts are decided, which may
// be never while the store serves gets. So when it is overdue, seed is called and the lane's mirror tries too.
// If that succeeds first, its image is returned, and must give the answers.
func (ms *Mirrors) Back(ctx context.Context, id format.LaneID, answered <-chan error, seed func()) (image *fold.Image, err error) {
	confirmed := make(chan *fold.Image, 1)
	overdue := time.NewTimer(max(minConfirmWait, confirmRoundTrips*ms.config.Store.Health().Latency))
	defer overdue.Stop()
	for image == nil {
		select {
		case err := <-answered:
			return nil, err
		case <-overdue.C:
			seed()
			ms.confirm(id, confirmed)
		case image = <-confirmed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return image, nil
}

// confirm sends the image after a [fold.Mirror.Confirm], or nil if that fails. The channel must have room.
func (ms *Mirrors) confirm(id format.LaneID, confirmed chan<- *fold.Image) {
	ms.ask(id, func(m *mirrored) { m.confirmations = append(m.confirmations, confirmed) })
}

func (ms *Mirrors) confirmed(ctx context.Context, from format.LaneID) lane.Finder {
	return lane.Mirrored(from, func(id format.LaneID) *fold.Image {
		confirmed := make(chan *fold.Image, 1)
		ms.confirm(id, confirmed)
		select {
		case image := <-confirmed:
			return image
		case <-ctx.Done():
			return nil
		}
	})
}
