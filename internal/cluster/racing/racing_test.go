package racing

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"driftlog/internal/cluster/mesh"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/sleep"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
)

const latency = 40 * time.Millisecond

// A gateway looks for a key and then puts it, under a lock that only its own clients share.
type gateway struct {
	store.Bucket
	locks *sync.Map
	// far is how much longer a last byte takes to get there.
	far     time.Duration
	failing *atomic.Bool
	// lockless, if it is set, says when the gateway takes no lock.
	lockless *atomic.Bool
	limit    *rate.Limiter // may be nil
}

func (g gateway) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := store.AwaitRelease(ctx); err != nil || !sleep.For(ctx, g.far) || g.failing.Load() || g.limit != nil && !g.limit.Allow() {
		return store.ErrThrottled
	}
	lock, _ := g.locks.LoadOrStore(key, make(chan struct{}, 1))
	if g.lockless != nil && g.lockless.Load() {
		lock = make(chan struct{}, 1)
	}
	lock.(chan struct{}) <- struct{}{}
	defer func() { <-lock.(chan struct{}) }()
	if _, err := g.Get(ctx, key, store.Range{}); err == nil {
		return store.ErrExists
	}
	sleep.For(ctx, latency)
	return g.Put(ctx, key, body[:1])
}

type testNode struct {
	gateway
	statement   format.Statement
	racer       *Racer
	side        int // of a partition
	old, frozen bool
	condemned   bool
	// client is the bucket for all but its racing puts, if not the cluster's. endpoint names its way to the store.
	client   store.Bucket
	endpoint string
}

type testCluster struct {
	t        *testing.T
	bucket   *driver.Memory
	locks    [2]sync.Map
	founding bool
	calls    atomic.Int64
	rationed atomic.Bool
	mu       sync.Mutex
	nodes    []*testNode
}

func inCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, &testCluster{t: t, bucket: driver.NewMemory()}) })
}

func (c *testCluster) start(gatewayNumber int, n *testNode) *testNode {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.Bucket, n.locks = c.bucket, &c.locks[gatewayNumber]
	if n.failing == nil {
		n.failing = new(atomic.Bool)
	}
	c.nodes = append(c.nodes, n)
	if n.statement.ID = format.NodeID(len(c.nodes)); n.old || n.frozen {
		n.statement.Condition = format.Ready
		return n
	}
	n.racer = New(Config{
		Bucket: n.gateway, Client: driver.NewDriver(cmp.Or[store.Bucket](n.client, c.bucket), driver.DriverOptions{}), Founding: c.founding, Logger: slog.New(slog.DiscardHandler),
		EndpointKey: format.UnsafeEndpointKey(n.endpoint),
		Latency:     func() time.Duration { return latency },
		Rationed:    c.rationed.Load,
		MayWrite:    func(context.Context) error { return nil },
		View:        func() *routing.View { return c.viewOf(n) },
		Call: func(_ context.Context, peer *format.Statement, _ mesh.Service) (net.Conn, error) {
			return c.call(n, peer.ID)
		},
		Admit:   func() { c.locked(func() { n.statement.Condition = format.Ready }) },
		Condemn: func(*race.Unsafe) { c.locked(func() { n.condemned = true }) },
	})
	go n.racer.Run(c.t.Context())
	return n
}

func (c *testCluster) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *testCluster) viewOf(n *testNode) *routing.View {
	c.mu.Lock()
	defer c.mu.Unlock()
	v := &routing.View{Self: new(n.statement), Joined: true}
	for _, peer := range c.nodes {
		if peer.side == n.side {
			v.Nodes = append(v.Nodes, new(peer.statement))
		} else {
			v.Unreachable = append(v.Unreachable, new(peer.statement))
		}
	}
	v.Beating = v.Unreachable
	return v
}

func (c *testCluster) call(n *testNode, id format.NodeID) (net.Conn, error) {
	var peer *testNode
	c.locked(func() { peer = c.nodes[id-1] })
	switch c.calls.Add(1); {
	case peer.side != n.side:
		return nil, errors.New("connection refused")
	case peer.old:
		return nil, errors.New("remote error: tls: no application protocol")
	}
	// The copying in between lets both ends write at once.
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	for from, to := range map[net.Conn]net.Conn{nearInside: farInside, farInside: nearInside} {
		context.AfterFunc(c.t.Context(), func() { from.Close() })
		go func() {
			io.Copy(to, from)
			to.Close()
		}()
	}
	if !peer.frozen {
		go peer.racer.Serve(c.t.Context(), n.statement.ID, far)
	}
	return near, nil
}

func (c *testCluster) after(wait time.Duration) (ready, condemned int) {
	time.Sleep(wait)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		if n.condemned {
			condemned++
		}
		if n.statement.Condition == format.Ready {
			ready++
		}
	}
	return ready, condemned
}

func (c *testCluster) want(wait time.Duration, ready, condemned int) {
	c.t.Helper()
	if r, x := c.after(wait); r != ready || x != condemned {
		c.t.Fatalf("%d nodes have been admitted and %d have condemned the store; want %d and %d", r, x, ready, condemned)
	}
}

func TestANodeOnAnotherGatewayIsNeverAdmitted(t *testing.T) {
	for _, far := range []time.Duration{0, 3 * latency} {
		inCluster(t, func(t *testing.T, c *testCluster) {
			c.start(0, &testNode{})
			c.want(time.Second, 1, 0)
			c.start(1, &testNode{gateway: gateway{far: far}})
			c.want(time.Minute, 1, 2)
		})
	}
}

func TestOfNodesThatStartTogetherOnlyThoseOfOneGatewayAreAdmitted(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		for i := range 24 {
			c.start(min(i, 1), &testNode{})
		}
		if ready, condemned := c.after(time.Second); ready > 1 || condemned == 0 {
			t.Errorf("%d nodes have been admitted, and %d have condemned the store", ready, condemned)
		}
	})
}

func TestRacesGrowAsTheNodesDoAndLeaveNothing(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		const nodes = 100
		for range nodes {
			c.start(0, &testNode{})
		}
		c.want(5*time.Second, nodes, 0)
		// Each node races its parent in the tree and its neighbour on the ring, which can change while the others get ready.
		if left, _ := c.bucket.List(t.Context(), "", "", 1); c.calls.Load() > 3*nodes || len(left) > 0 {
			t.Errorf("%d races have left %v", c.calls.Load(), left)
		}
	})
}

func TestNodesThatCannotReachEachOtherRaceThroughTheStore(t *testing.T) {
	for other, condemned := range []int{0, 2} {
		for _, founding := range []bool{false, true} {
			inCluster(t, func(t *testing.T, c *testCluster) {
				c.founding = founding
				c.start(0, &testNode{})
				c.want(time.Second, 1, 0)
				c.start(other, &testNode{side: 1})
				if founding {
					c.want(10*time.Second, 2-other, condemned)
				} else {
					c.want(10*time.Second, 2, condemned)
				}
			})
		}
	}
}

func TestPeersThatCannotRaceNeitherKeepANodeOutNorVouchForIt(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		c.start(0, &testNode{old: true})
		c.start(0, &testNode{frozen: true})
		c.start(0, &testNode{})
		c.want(10*time.Second, 3, 0)
		c.start(1, &testNode{})
		c.want(10*time.Second, 3, 2)
	})
}

func TestANodeWhoseOwnPutsFailIsNotAdmittedUntilTheyWork(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		c.start(0, &testNode{})
		c.want(time.Second, 1, 0)
		failing := new(atomic.Bool)
		failing.Store(true)
		c.start(0, &testNode{gateway: gateway{failing: failing}})
		c.want(time.Minute, 1, 0)
		failing.Store(false)
		c.want(5*time.Second, 2, 0)
	})
}

type refusesDeletes struct{ store.Bucket }

func (refusesDeletes) Delete(context.Context, []string) error { return errors.New("InternalError") }

// The other node deletes the keys of the race, so a node that ran it again would rightly win them.
func TestAnInvitationThatIsNotDeletedCondemnsNoSoundStore(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		c.founding = true
		c.start(0, &testNode{client: refusesDeletes{c.bucket}})
		c.want(time.Second, 1, 0)
		c.start(0, &testNode{side: 1})
		c.want(time.Minute, 2, 0)
	})
}

func TestRunningNodesTestAnEndpointAgainThatHasFailedAStart(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		lockless := new(atomic.Bool)
		c.start(0, &testNode{gateway: gateway{lockless: lockless}, endpoint: "east"})
		c.want(time.Second, 1, 0)
		if err := race.Record(t.Context(), driver.NewDriver(c.bucket, driver.DriverOptions{}), format.UnsafeEndpointKey("east"), "two won"); err != nil {
			t.Fatal(err)
		}
		c.want(time.Minute, 1, 0) // the node that failed may have had a proxy of its own
		lockless.Store(true)
		c.want(20*time.Second, 1, 1)
	})
}

func TestAJoiningNodeBacksOffFromAStoreThatThrottlesIt(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		c.start(0, &testNode{})
		c.want(time.Second, 1, 0)
		throttled := new(atomic.Bool)
		throttled.Store(true)
		c.start(0, &testNode{gateway: gateway{failing: throttled}})
		if c.want(time.Minute, 1, 0); c.calls.Load() > 30 {
			t.Errorf("it began %d races in a minute", c.calls.Load())
		}
	})
}

// The two sweeps begin at opposite ends, so the few puts that such a store takes from each are to different keys.
func TestAStoreThatTakesOnlySmallBurstsGetsTheRightVerdict(t *testing.T) {
	for other := range 2 {
		inCluster(t, func(t *testing.T, c *testCluster) {
			throttled := gateway{limit: rate.NewLimiter(40, 5)}
			c.start(0, &testNode{gateway: throttled})
			c.want(time.Second, 1, 0)
			c.start(other, &testNode{gateway: throttled})
			c.want(time.Minute, 2-other, 2*other)
		})
	}
}

func TestAStoreThatTurnsUnsafeJustAfterAFirstPassIsCondemnedWithinAMinute(t *testing.T) {
	for _, nodes := range []int{1, 2} {
		inCluster(t, func(t *testing.T, c *testCluster) {
			lockless := new(atomic.Bool)
			for i := range nodes {
				c.start(0, &testNode{gateway: gateway{lockless: lockless}})
				c.want(2*time.Second, i+1, 0)
			}
			lockless.Store(true)
			c.want(time.Minute, nodes, nodes)
		})
	}
}

func TestWhileTheStoreRationsPutsAPassLastsLongerButNotForEver(t *testing.T) {
	inCluster(t, func(t *testing.T, c *testCluster) {
		lockless := new(atomic.Bool)
		for i := range 2 {
			c.start(0, &testNode{gateway: gateway{lockless: lockless}})
			c.want(5*time.Second, i+1, 0)
		}
		c.rationed.Store(true)
		calls := c.calls.Load()
		if c.want(passLife/2, 2, 0); c.calls.Load() > calls {
			t.Errorf("there were %d more races", c.calls.Load()-calls)
		}
		lockless.Store(true)
		c.want(passLife/2+time.Minute, 2, 2)
	})
}
