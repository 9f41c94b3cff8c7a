package deputy

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

const (
	// life is how long a request may take to get to its place in the owner's shard.
	life = pause.Long
	// HoldFor is how long a request may wait to be sent. With its life, that is as long as a client's request waits for the store.
	HoldFor = timing.Request - life
)

// Config is what a Router needs of its node. None of its functions may wait, but for Dial.
type Config struct {
	Self format.NodeID
	// Serves reports whether this node may hold requests, and pass them to others.
	Serves func() bool
	// CutOff reports whether this node has already found that it cannot reach another, which its peers hear.
	CutOff func(*format.Statement) bool
	// Stopping reports whether it is leaving its work to other nodes. It is asked only about a request that is [Origin.Final].
	Stopping func() bool
	// Open reports whether a shard is open on this node.
	Open func(format.Shard) bool
	// Owner is nil unless some node is known to have the shard.
	Owner func(format.Shard) *format.Statement
	// CatalogSlots is how much of the catalog this node has. A request waits for its owner to have as much,
	// so that the owner knows the topics and ACLs by which it was checked.
	CatalogSlots func() int64
	Dial         mesh.Caller
	// Tenant takes the requests that were held for a shard which then came to this node.
	Tenant Tenant
	Memory Memory
}

// A Router is one node's requests for shards that are not open there.
type Router struct {
	config Config
	ctx    context.Context // ends with Run
	cancel context.CancelFunc
	passed atomic.Int64
	// stirred is for [Router.AwaitAwake].
	stirred lane.Signal

	mu     sync.Mutex
	queues [format.Shards]queue
	links  map[format.NodeID]*link
}

// A queue is one shard's requests.
type queue struct {
	held []*errand
	// out of those that were sent on link have no answer, and the last was sent at sentAt.
	link   *link
	out    int
	sentAt time.Time
}

// mayUse reports whether a request that takes another way than the last, or none, cannot overtake it.
func (q *queue) mayUse(l *link) bool { return q.link == l || q.out == 0 || time.Since(q.sentAt) > life }

// An errand is one request, until it is answered.
type errand struct {
	shard        format.Shard
	origin       *Origin
	body         []byte
	release      func()
	catalogSlots int64
	arrivedAt    time.Time
	answer       func([]byte, error)
}

func NewRouter(config Config) *Router {
	r := &Router{config: config, links: map[format.NodeID]*link{}}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

// Run keeps time until the context ends, and then closes the links.
func (r *Router) Run(ctx context.Context, routesChanged *lane.Signal) {
	defer r.cancel()
	ticker := time.NewTicker(timing.Tick)
	defer ticker.Stop()
	for ctx.Err() == nil {
		changed := routesChanged.Next()
		r.mu.Lock()
		r.tendLinks()
		r.advanceAll()
		r.mu.Unlock()
		r.stirred.Raise()
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// Takes reports whether a shard's next request is for Pass. Otherwise it goes straight to this node's shards. A nil Router takes none.
func (r *Router) Takes(shard format.Shard) bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	q := &r.queues[shard]
	return len(q.held) > 0 || !q.mayUse(nil) || !r.config.Open(shard) && r.config.Serves()
}

// TakesFrom is Takes for a request that may be [Origin.Final].
func (r *Router) TakesFrom(origin *Origin, shard format.Shard) bool {
	return r.Takes(shard) || r != nil && r.outlastsStop(origin) && !r.config.Open(shard)
}

func (r *Router) outlastsStop(origin *Origin) bool { return origin.Final && r.config.Stopping() }

// Pass does not wait. answer is called once, with the tenant's answer or a *kerr.Error, and must not wait either.
func (r *Router) Pass(shard format.Shard, origin *Origin, body []byte, answer func([]byte, error)) {
	const errandBytes = 512
	e := &errand{shard, origin, body, r.config.Memory(errandBytes + len(body)), r.config.CatalogSlots(), time.Now(), answer}
	if e.release == nil {
		answer(nil, errUnserved)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	q := &r.queues[shard]
	q.held = append(q.held, e)
	r.advance(q)
}

// AwaitAwake returns once a node that is to be named to a client is not frozen: it has been heard just now, or is still to be named after so long
// a silence that it can only be cut off from this node. named may change its mind, and returns nil while it has none. It also returns if the context ends.
func (r *Router) AwaitAwake(ctx context.Context, named func() *format.Statement) {
	for ctx.Err() == nil {
		stirred := r.stirred.Next()
		if node := named(); node != nil && (node.ID == r.config.Self || r.call(node)) {
			return
		}
		select {
		case <-stirred:
		case <-ctx.Done():
		}
	}
}

func (r *Router) call(node *format.Statement) (awake bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.linkTo(node)
	if awake = time.Since(l.shownAt) < timing.KeepAlive/2; !awake && l.pingedAt.Before(l.shownAt) {
		l.ping()
	}
	// A node that has just woken finds itself cut off too, until its view has caught up.
	return awake || l.lost() || time.Since(l.silentSince) > timing.Brief && r.config.CutOff(node)
}

// Passed counts the requests that have gone to other nodes.
func (r *Router) Passed() int64 { return r.passed.Load() }

func (r *Router) advanceAll() {
	for i := range r.queues {
		r.advance(&r.queues[i])
	}
}

// advance sends or refuses what it can, from the front.
func (r *Router) advance(q *queue) {
	for len(q.held) > 0 && r.dispatch(q, q.held[0]) {
		q.held[0], q.held = nil, q.held[1:]
	}
}

// dispatch reports false if the request has to wait. The owner's time that it is sent with
// is from before the look at its permit, so a pause after that look uses up its life.
func (r *Router) dispatch(q *queue, e *errand) bool {
	open, stopping := r.config.Open(e.shard), r.outlastsStop(e.origin)
	if e.origin.abandoned(stopping) || time.Since(e.arrivedAt) > HoldFor || !open && !stopping && !r.config.Serves() {
		e.refuse()
		return true
	}
	if open {
		here := q.mayUse(nil)
		if here {
			take(r.ctx, r.config.Tenant, r.config.Memory, e.shard, e.origin, e.body, e.release, e.answer)
		}
		return here
	}
	owner := r.config.Owner(e.shard)
	if owner == nil || owner.ID == r.config.Self {
		return false
	}
	l := r.linkTo(owner)
	if l.lost() {
		e.refuse()
		return true
	}
	if !l.ready() || !q.mayUse(l) || owner.CatalogSlots < e.catalogSlots {
		return false
	}
	if !e.origin.passOn() {
		e.refuse()
		return true
	}
	if q.link != l {
		q.link, q.out = l, 0
	}
	q.out, q.sentAt = q.out+1, time.Now()
	r.passed.Add(1)
	l.send(e)
	return true
}

func (e *errand) refuse() {
	e.release()
	e.answer(nil, errUnserved)
}

// returned is for a request that was sent, before its answer is given. A client that is sent to look for
// its coordinator goes on there, so the changes that it has waiting here must not be made after that.
func (r *Router) returned(l *link, e *errand, err error) {
	q := &r.queues[e.shard]
	if q.link == l {
		q.out--
	}
	if err == errUnserved {
		q.held = slices.DeleteFunc(q.held, func(later *errand) bool {
			overtaken := later.origin.Permit != nil && later.origin.Gone == e.origin.Gone
			if overtaken {
				later.refuse()
			}
			return overtaken
		})
	}
}
