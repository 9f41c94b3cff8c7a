package group

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/shard"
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
	// Seed makes member ids repeatable, for a simulator. It is called whenever a shard opens. Leave it nil.
	Seed func() [32]byte
}

// A Coordinator serves the groups of the shards that are open on this node. Requests for any other
// get NOT_COORDINATOR. No method waits, unless it takes a context, and requests take effect in
// the order of the calls.
type Coordinator struct {
	config   Config
	machines shard.Machines[*machine]
}

// NewCoordinator makes groups a tenant of the host's shards.
func NewCoordinator(host *shard.Host, config Config) *Coordinator {
	if config.Seed == nil {
		config.Seed = randomSeed
	}
	return &Coordinator{config, shard.Admit(host, shard.Tenant[*machine]{
		FirstKind: firstKind, LastKind: lastKind, Charge: recordBytes,
		Load: func(state *shard.State, now shard.Time) (*machine, error) {
			return newMachine(state, now, config.Topics, config.Seed())
		},
	})}
}

func randomSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// Topics is the catalog by which commits are named.
func (c *Coordinator) Topics() Topics { return c.config.Topics }

// Each of these hands a request to its group's shard. The request's type says what it does.

func (c *Coordinator) Join(r JoinRequest) shard.Pending[Joined] {
	return ask[Joined](c, r.Group, r)
}

func (c *Coordinator) Sync(r SyncRequest) shard.Pending[Synced] {
	return ask[Synced](c, r.Group, r)
}

func (c *Coordinator) Leave(r LeaveRequest) shard.Pending[[]error] {
	return ask[[]error](c, r.Group, r)
}

func (c *Coordinator) Commit(r CommitRequest) shard.Pending[[]error] {
	return ask[[]error](c, r.Group, r)
}

func (c *Coordinator) Fetch(r FetchRequest) shard.Pending[[]Commit] {
	return ask[[]Commit](c, r.Group, r)
}

func (c *Coordinator) Delete(r DeleteRequest) shard.Pending[struct{}] {
	return ask[struct{}](c, r.Group, r)
}

func (c *Coordinator) Heartbeat(r HeartbeatRequest) shard.Pending[struct{}] {
	return ask[struct{}](c, r.Group, r)
}

func (c *Coordinator) DeleteCommits(r DeleteCommitsRequest) shard.Pending[[]error] {
	return ask[[]error](c, r.Group, r)
}

func (c *Coordinator) Describe(r DescribeRequest) shard.Pending[Description] {
	return ask[Description](c, r.Group, r)
}

func (c *Coordinator) ConsumerHeartbeat(r ConsumerHeartbeatRequest) shard.Pending[Standing] {
	return ask[Standing](c, r.Group, r)
}

func (c *Coordinator) ConsumerDescribe(r ConsumerDescribeRequest) shard.Pending[ConsumerDescription] {
	return ask[ConsumerDescription](c, r.Group, r)
}

// List returns the groups of every open shard, by name.
func (c *Coordinator) List(ctx context.Context) ([]Listing, error) {
	var all []Listing
	for _, pending := range shard.AskAll[[]Listing](c.machines, ListRequest{}.apply) {
		listings, err := pending.Wait(ctx)
		if err != nil {
			return nil, err
		}
		all = append(all, listings...)
	}
	slices.SortFunc(all, func(a, b Listing) int { return cmp.Compare(a.Group, b.Group) })
	return all, nil
}

func ask[Answer any](c *Coordinator, group string, request Request) shard.Pending[Answer] {
	return shard.Ask[Answer](c.machines, format.ShardOf(group), request.apply)
}
