package forward

import (
	"context"
	"net"
	"sync"
	"time"

	"driftlog/internal/cluster/fitness"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// gatherFor is the least time between two frames on a link, unless the first was full. A quiet link waits for nothing.
// A frame costs its owner more than the appends in it, so in a large crew each member adds gatherPerMember.
const gatherFor, gatherPerMember = time.Millisecond, 400 * time.Microsecond

// Config is what a Forwarder needs of its node.
type Config struct {
	// Routes returns the newest, and must not block.
	Routes func() Routes
	Lanes  Lanes
	// Members is how many this node's crew has.
	Members func() int
	Dial    mesh.Caller
	// Sent is told of each frame.
	Sent func(to *format.Statement, bytes int)
	// HangUpOn is told of each of [Effects.Swept], and must not block.
	HangUpOn func(producerID int64)
	// Stranded is told when [Core.Stranded] changes.
	Stranded func(bool)
	// Activity, if set, is told of each call of [Forwarder.Append].
	Activity *fitness.Activity
}

// Service is the one that a [Server] provides.
const Service mesh.Service = "driftlog-forward"

// A Forwarder is the shell around a [Core]: its lock, its clock and its connections. Callers step
// on their own goroutines, so an append for a local lane usually waits in no queue.
type Forwarder struct {
	config Config
	began  time.Time
	ctx    context.Context // ends with Run
	cancel context.CancelFunc

	mu    sync.Mutex
	core  *Core
	lines map[format.LaneID]*line
	// rounds is how many calls of [Forwarder.Together] are under way, and unrung are the links that have become due meanwhile.
	rounds int
	unrung []*connection
}

// A line is the appends on their way into a local lane. One goroutine at a time takes them there, so that they stay in order.
type line struct {
	lane format.LaneID
	// going belong to that goroutine, while served is set.
	going, waiting []*lane.Append
	served         bool
}

// advance is called with the lock held.
func (l *line) advance() { l.going, l.waiting = l.waiting, l.going }

// A connection is the shell of a [Link].
type connection struct {
	due    mesh.Bell
	hangUp context.CancelFunc
}

func New(config Config) *Forwarder {
	f := &Forwarder{config: config, began: time.Now(), lines: map[format.LaneID]*line{}}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.core = NewCore(config.Routes(), f.began, 0, func(e *Entry) { f.step(func(c *Core) { c.Returned(e) }) })
	return f
}

// Run keeps time until the context ends, and then closes the links.
func (f *Forwarder) Run(ctx context.Context, routesChanged *lane.Signal) {
	defer f.cancel()
	ticker := time.NewTicker(timing.Tick)
	defer ticker.Stop()
	for stranded := false; ctx.Err() == nil; {
		changed, was := routesChanged.Next(), stranded
		f.step(func(c *Core) {
			c.Tick()
			f.ringAll() // however long a round lasts
			stranded = c.Stranded()
		})
		if stranded != was {
			f.config.Stranded(stranded)
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// Append is [Core.Append] for each element.
func (f *Forwarder) Append(appends []lane.Append) {
	f.config.Activity.Note()
	f.step(func(c *Core) {
		for i := range appends {
			c.Append(&appends[i])
		}
	})
}

// Together calls read, and has what is appended meanwhile leave after that. The first append would otherwise take a frame to itself, and the rest wait for the next.
func (f *Forwarder) Together(read func()) {
	f.mu.Lock()
	f.rounds++
	f.mu.Unlock()
	read()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rounds--
	f.ringAll()
}

// ringAll is called with the lock held.
func (f *Forwarder) ringAll() {
	for _, c := range f.unrung {
		c.due.Ring()
	}
	f.unrung = emptied(f.unrung)
}

// Counts are the Core's.
func (f *Forwarder) Counts() Counts {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.core.Counts
}

// step gives the core one event under the newest routes, and carries out what follows from it.
func (f *Forwarder) step(event func(*Core)) {
	f.mu.Lock()
	f.core.Observe(f.config.Routes(), time.Since(f.began))
	event(f.core)
	effects := &f.core.Effects
	f.tendLinks(effects)
	unserved := make([]*line, 0, 4)
	for _, local := range effects.Local {
		l := f.lines[local.Lane]
		if l == nil {
			l = &line{lane: local.Lane}
			f.lines[l.lane] = l
		}
		if l.waiting = append(l.waiting, local.Append); !l.served {
			l.served, unserved = true, append(unserved, l)
		}
	}
	for _, l := range unserved {
		l.advance()
	}
	answered := append(make([]*lane.Append, 0, 8), effects.Answered...)
	swept := effects.Swept
	effects.Local, effects.Answered, effects.Swept = emptied(effects.Local), emptied(effects.Answered), nil
	f.mu.Unlock()

	for _, producerID := range swept {
		f.config.HangUpOn(producerID)
	}
	for _, l := range unserved {
		f.serve(l)
	}
	for _, a := range answered {
		a.Waiter.Done()
	}
}

func emptied[E any](s []E) []E {
	clear(s)
	return s[:0]
}

// serve takes a line's appends into their lane. Any that come meanwhile are left to a goroutine
// of their own, because the caller has its connections to read.
func (f *Forwarder) serve(l *line) {
	f.config.Lanes.Submit(l.lane, l.going)
	f.mu.Lock()
	defer f.mu.Unlock()
	if l.going, l.served = emptied(l.going), len(l.waiting) > 0; l.served {
		l.advance()
		go f.serve(l)
	}
}

func (f *Forwarder) tendLinks(effects *Effects) {
	for _, l := range effects.Dial {
		ctx, cancel := context.WithCancel(f.ctx)
		c := &connection{due: mesh.NewBell(), hangUp: cancel}
		l.Shell = c
		go f.connect(ctx, l, c)
	}
	for _, l := range effects.Write {
		f.unrung = append(f.unrung, l.Shell.(*connection))
	}
	if f.rounds == 0 {
		f.ringAll()
	}
	for _, l := range effects.HangUp {
		l.Shell.(*connection).hangUp()
	}
	effects.Dial, effects.Write, effects.HangUp = emptied(effects.Dial), emptied(effects.Write), emptied(effects.HangUp)
}

// connect is a link's life. The Core says when to dial again, so that the simulator runs that rule too.
func (f *Forwarder) connect(ctx context.Context, l *Link, c *connection) {
	f.config.Dial.Connect(ctx, l.Owner, mesh.Stream{
		Halves: []mesh.Half{
			func(ctx context.Context, conn net.Conn) { f.write(ctx, l, c, conn) },
			func(_ context.Context, conn net.Conn) { f.read(l, conn) },
		},
		Ended: func() { f.step(func(c *Core) { c.Broken(l) }) },
	})
}

func (f *Forwarder) read(l *Link, conn net.Conn) {
	var body []byte
	for frames, err := framing.Of(conn), error(nil); err == nil; {
		if body, err = frames.Next(body); err == nil {
			f.step(func(c *Core) { err = c.Received(l, body) })
		}
	}
}

// write sleeps only if it is rung too soon after a frame. Rounds that are further apart than that cost it no timer.
func (f *Forwarder) write(ctx context.Context, l *Link, c *connection, conn net.Conn) {
	var frame []byte
	for gatheredAt := (time.Time{}); c.due.Await(ctx); {
		time.Sleep(f.frameGap() - time.Since(gatheredAt))
		for more := true; more && ctx.Err() == nil; {
			if frame, more = f.gather(l, frame); len(frame) == 0 {
				break
			}
			gatheredAt = time.Now()
			if _, err := conn.Write(frame); err != nil {
				c.hangUp()
			}
			if f.config.Sent(l.Owner, len(frame)); cap(frame) > maxPooledBytes {
				frame = nil
			}
		}
	}
}

// gather reports whether it must be called again. If not, the link is rung when it has more.
func (f *Forwarder) gather(l *Link, buffer []byte) (frame []byte, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	frame = f.core.Gather(l, buffer)
	return frame, !l.rest()
}

func (f *Forwarder) frameGap() time.Duration {
	return max(gatherFor, time.Duration(f.config.Members())*gatherPerMember)
}

var framing = mesh.Framing[Header]{HeaderBytes: HeaderBytes, MaxBodyBytes: maxBodyBytes, Parse: func(b []byte) (Header, int, error) {
	h, err := ParseHeader(b)
	return h, h.BodyBytes, err
}}
