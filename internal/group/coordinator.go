package group

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
)

const (
	tickInterval = 50 * time.Millisecond
	// shortageInterval is how often full shards are logged and counted. It spans a topicCheckInterval.
	shortageInterval = 10 * time.Second
)

// Topics is the catalog, with a way to catch up with it.
type Topics interface {
	Catalog
	// RefreshTopics returns once this node knows all that was in the catalog when it was called.
	RefreshTopics(ctx context.Context) error
}

// Config is what a Coordinator needs from its node.
type Config struct {
	Topics Topics
	// StoreTime is the store's clock, or the zero time while that is not known.
	StoreTime func() time.Time
	// WriteVersion is the cluster's. Nil means the newest.
	WriteVersion func() format.Version
	// MaxBytes bounds the records of all open shards together. With 0 only each shard has a bound.
	MaxBytes int
	Logger   *slog.Logger
	// Seed makes member ids repeatable, for a simulator. It is called for each Open. Leave it nil.
	Seed func() [32]byte
}

// A Coordinator serves the shards whose lanes this node owns. Requests for any other get
// NOT_COORDINATOR. No method waits, unless it takes a context, and requests take effect in
// the order of the calls.
type Coordinator struct {
	config Config
	shards [format.Shards]atomic.Pointer[openShard]
	// These belong to whoever calls Tick.
	sinceNote, sinceShortages time.Duration

	fullShards atomic.Int64
}

// NewCoordinator returns one with no shard open.
func NewCoordinator(config Config) *Coordinator {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxBytes = cmp.Or(config.MaxBytes, int(format.Shards)*maxShardBytes)
	if config.WriteVersion == nil {
		config.WriteVersion = func() format.Version { return format.Newest }
	}
	if config.Seed == nil {
		config.Seed = randomSeed
	}
	return &Coordinator{config: config}
}

func randomSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// Run lets time pass for the open shards until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for last := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			now := time.Now()
			c.Tick(now.Sub(last))
			last = now
		}
	}
}

// Tick is one turn of Run, for those who keep their own time.
func (c *Coordinator) Tick(elapsed time.Duration) {
	storeTime, spareBytes := c.config.StoreTime(), c.config.MaxBytes
	for i := range c.shards {
		if shard := c.shards[i].Load(); shard != nil {
			spareBytes -= shard.bytes()
		}
	}
	note := c.sinceNote+elapsed >= noteInterval
	c.sinceNote = (c.sinceNote + elapsed) % noteInterval
	// Each shard has some room of its own, so that one client cannot stop every group.
	ownBytes := c.config.MaxBytes / int(format.Shards) / 2
	for i := range c.shards {
		if shard := c.shards[i].Load(); shard != nil {
			shard.tick(elapsed, storeTime, c.config.WriteVersion(), note, spareBytes, ownBytes)
		}
	}
	if c.sinceShortages += elapsed; c.sinceShortages >= shortageInterval {
		c.sinceShortages = 0
		c.reportShortages()
	}
}

func (c *Coordinator) reportShortages() {
	var full int64
	for i := range c.shards {
		if shard := c.shards[i].Load(); shard != nil {
			if group, bytes := shard.takeShortage(); group != "" {
				full++
				c.config.Logger.Warn("a shard of the groups is full: new members and commits are refused, and new partitions wait to be assigned",
					"shard", i, "group", group, "bytes", bytes, "max_bytes", maxShardBytes, "max_bytes_of_all_shards", c.config.MaxBytes)
			}
		}
	}
	c.fullShards.Store(full)
}

// FullShards is how many have lately had no room for something.
func (c *Coordinator) FullShards() int { return int(c.fullShards.Load()) }

// Open starts to serve a shard from its committed records, in place of any earlier term of it.
// It keeps the map and does not modify the values. If a record cannot be read the shard stays
// closed, for to serve it without would send its groups back to the start of their topics.
func (c *Coordinator) Open(shard format.Shard, records map[string][]byte, chain Chain) {
	machine, err := NewMachine(shard, records, c.config.Topics, c.config.StoreTime(), c.config.Seed())
	if err != nil {
		c.config.Logger.Error("cannot serve the groups of a shard", "shard", shard, "err", err)
		c.Close(shard)
		return
	}
	machine.version = c.config.WriteVersion()
	c.replace(shard, newOpenShard(machine, chain))
}

// Close stops serving a shard. Every request that waits on it gets NOT_COORDINATOR.
func (c *Coordinator) Close(shard format.Shard) { c.replace(shard, nil) }

func (c *Coordinator) replace(shard format.Shard, next *openShard) {
	if old := c.shards[shard].Swap(next); old != nil {
		old.close()
	}
}

// Topics is the catalog by which commits are named.
func (c *Coordinator) Topics() Topics { return c.config.Topics }

// Each of these hands a request to its group's shard. The request's type says what it does.

func (c *Coordinator) Join(r JoinRequest) Pending[Joined]       { return ask[Joined](c, r.Group, r) }
func (c *Coordinator) Sync(r SyncRequest) Pending[Synced]       { return ask[Synced](c, r.Group, r) }
func (c *Coordinator) Leave(r LeaveRequest) Pending[[]error]    { return ask[[]error](c, r.Group, r) }
func (c *Coordinator) Commit(r CommitRequest) Pending[[]error]  { return ask[[]error](c, r.Group, r) }
func (c *Coordinator) Fetch(r FetchRequest) Pending[[]Commit]   { return ask[[]Commit](c, r.Group, r) }
func (c *Coordinator) Delete(r DeleteRequest) Pending[struct{}] { return ask[struct{}](c, r.Group, r) }

func (c *Coordinator) Heartbeat(r HeartbeatRequest) Pending[struct{}] {
	return ask[struct{}](c, r.Group, r)
}

func (c *Coordinator) DeleteCommits(r DeleteCommitsRequest) Pending[[]error] {
	return ask[[]error](c, r.Group, r)
}

func (c *Coordinator) Describe(r DescribeRequest) Pending[Description] {
	return ask[Description](c, r.Group, r)
}

func (c *Coordinator) ConsumerHeartbeat(r ConsumerHeartbeatRequest) Pending[Standing] {
	return ask[Standing](c, r.Group, r)
}

func (c *Coordinator) ConsumerDescribe(r ConsumerDescribeRequest) Pending[ConsumerDescription] {
	return ask[ConsumerDescription](c, r.Group, r)
}

// List returns the groups of every open shard, by name.
func (c *Coordinator) List(ctx context.Context) ([]Listing, error) {
	var asked []Pending[[]Listing]
	for i := range c.shards {
		if shard := c.shards[i].Load(); shard != nil && shard.isOpen() {
			asked = append(asked, Pending[[]Listing]{shard.handle(ListRequest{})})
		}
	}
	var all []Listing
	for _, pending := range asked {
		listings, err := pending.Wait(ctx)
		if err != nil {
			return nil, err
		}
		all = append(all, listings...)
	}
	slices.SortFunc(all, func(a, b Listing) int { return cmp.Compare(a.Group, b.Group) })
	return all, nil
}

func ask[Answer any](c *Coordinator, group string, request Request) Pending[Answer] {
	if shard := c.shards[format.ShardOf(group)].Load(); shard != nil {
		return Pending[Answer]{shard.handle(request)}
	}
	return Pending[Answer]{notCoordinator()}
}

// Pending is an answer to come. It may be waited for once, or abandoned.
type Pending[Answer any] struct{ reply <-chan Reply }

// Refused is an answer that the coordinator was never asked for.
func Refused[Answer any](err *kerr.Error) Pending[Answer] {
	reply := make(chan Reply, 1)
	reply <- Reply{Err: err}
	return Pending[Answer]{reply}
}

// Ready says whether Wait would return at once.
func (p Pending[Answer]) Ready() bool { return len(p.reply) > 0 }

// Wait returns the answer, or a *kerr.Error. If ctx ends first the request may still take effect.
func (p Pending[Answer]) Wait(ctx context.Context) (answer Answer, err error) {
	var reply Reply
	select {
	case reply = <-p.reply:
	case <-ctx.Done():
		if !p.Ready() {
			return answer, kerr.CoordinatorNotAvailable
		}
		reply = <-p.reply
	}
	if reply.Err != nil {
		return answer, reply.Err
	}
	return reply.Answer.(Answer), nil
}
