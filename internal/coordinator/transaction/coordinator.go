package transaction

import (
	"crypto/rand"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// Config is what a Coordinator needs from its node. Any of it may be nil. None of its functions may wait.
type Config struct {
	// Send takes a message for a part's owner. It is called in a shard's turn, and must only queue it.
	Send func(part.Message)
	// TopicDeleted tells a deleted topic from one that this node has yet to hear of.
	TopicDeleted func(format.TopicID) bool
	// Ended is told of each outcome that has parts, once it is committed.
	Ended func(committed, fenced bool)
	// Seed and Now are for a simulator. Seed is called whenever a shard opens, and Now is the clock of [part.Connection].
	Seed func() [32]byte
	Now  func() time.Time
	// Deputy takes requests to other nodes' shards. Without one, they get NOT_COORDINATOR.
	Deputy *deputy.Router
	// Lists says which shards are in [Coordinator.List]. The default is those that are open.
	Lists shard.Lister
	// WriteVersion is the cluster's. Without it, no id has a maker.
	WriteVersion func() format.Version
}

// A Coordinator serves every transactional id: from its shard if that is open on this node, and otherwise as
// its owner's deputy. No method waits, unless it takes a context, and an id's requests take effect in the order of the calls.
type Coordinator struct {
	config   *Config
	machines shard.Machines[*machine]
	origin   *deputy.Origin
}

// NewCoordinator makes transactional ids a tenant of the host's shards.
func NewCoordinator(host *shard.Host, config Config) *Coordinator {
	if config.Send == nil {
		config.Send = func(part.Message) {}
	}
	if config.TopicDeleted == nil {
		config.TopicDeleted = func(format.TopicID) bool { return false }
	}
	if config.Ended == nil {
		config.Ended = func(bool, bool) {}
	}
	if config.Seed == nil {
		config.Seed = randomSeed
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Lists == nil {
		config.Lists = host.ListOpen
	}
	return &Coordinator{config: &config, origin: &deputy.Origin{Caller: auth.Unrestricted}, machines: shard.Admit(host, shard.Tenant[*machine]{
		FirstKind: firstKind, LastKind: lastKind, Charge: recordBytes, Lasting: []byte{idRecord},
		Load: func(state *shard.State, now shard.Time) (*machine, error) { return newMachine(state, now, &config) },
	})}
}

func randomSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// For returns the same coordinator for one client's request, which gets NOT_COORDINATOR if its permit has run out.
func (c *Coordinator) For(origin *deputy.Origin) *Coordinator {
	return &Coordinator{c.config, c.machines, origin}
}

// A request's kind is sent between nodes, and never changes.
const (
	initKind byte = firstKind + iota
	addKind
	endKind
	describeKind
	listKind
	doomKind
)

// Each of these hands a request to its id's shard. The request's type says what it does.

func (c *Coordinator) Init(r InitRequest) shard.Pending[Epoch] {
	return ask[Epoch](c, format.ShardOf(r.ID), initKind, r)
}

func (c *Coordinator) Add(r AddRequest) shard.Pending[struct{}] {
	return ask[struct{}](c, format.ShardOf(r.ID), addKind, r)
}

func (c *Coordinator) End(r EndRequest) shard.Pending[Epoch] {
	return ask[Epoch](c, format.ShardOf(r.ID), endKind, r)
}

func (c *Coordinator) Doom(r DoomRequest) shard.Pending[struct{}] {
	return ask[struct{}](c, format.ShardOf(r.ID), doomKind, r)
}

func (c *Coordinator) Describe(r DescribeRequest) shard.Pending[Description] {
	return ask[Description](c, format.ShardOf(r.ID), describeKind, r)
}

// Hear takes messages from parts' owners, for ids of one shard. They are dropped unless that is open here.
func (c *Coordinator) Hear(id format.Shard, messages ...part.Message) {
	c.machines.Tell(id, func(m *machine) {
		for _, message := range messages {
			m.hear(message)
		}
	})
}

func ask[Answer any](c *Coordinator, id format.Shard, kind byte, request Request) shard.Pending[Answer] {
	if c.config.Deputy.TakesFrom(c.origin, id) {
		return deputy.Ask[Answer](c.config.Deputy, id, c.origin, append([]byte{kind}, deputy.Encode(request)...))
	}
	return askHere[Answer](c, id, request)
}

func askHere[Answer any](c *Coordinator, id format.Shard, request Request) shard.Pending[Answer] {
	return shard.Ask[Answer](c.machines, id, func(m *machine, ticket shard.Ticket) error {
		if c.origin.Permit.Check() != nil {
			if old, is := request.(overheard); is {
				old.overhear(m, c.origin.Connection)
			}
			return kerr.NotCoordinator
		}
		m.caller = c.origin.Maker(c.config.WriteVersion)
		return request.apply(m, ticket, c.origin.Connection)
	})
}

// Owns reports whether a deputy's request is for [Coordinator.Take].
func Owns(body []byte) bool { return len(body) > 0 && firstKind <= body[0] && body[0] <= lastKind }

// Take is a [deputy.Tenant], for the requests that this package [Owns].
func (c *Coordinator) Take(id format.Shard, origin *deputy.Origin, body []byte) deputy.Taken {
	switch c := c.For(origin); body[0] {
	case initKind:
		return take[InitRequest, Epoch](c, id, body[1:])
	case addKind:
		return take[AddRequest, struct{}](c, id, body[1:])
	case endKind:
		return take[EndRequest, Epoch](c, id, body[1:])
	case doomKind:
		return take[DoomRequest, struct{}](c, id, body[1:])
	case describeKind:
		return take[DescribeRequest, Description](c, id, body[1:])
	case listKind:
		return take[ListRequest, []Listing](c, id, body[1:])
	}
	return deputy.NotTaken
}

func take[R Request, Answer any](c *Coordinator, id format.Shard, encoded []byte) deputy.Taken {
	var request R
	if deputy.Decode(encoded, &request) != nil {
		return deputy.NotTaken
	}
	var answer Extent
	switch r := any(request).(type) {
	case DescribeRequest:
		answer = c.PartsExtent(r.ID)
	case ListRequest:
		c.machines.InspectShard(id, answer.addIDs)
	}
	taken := deputy.Answering(func() shard.Pending[Answer] { return askHere[Answer](c, id, request) })
	taken.Bytes = answer.bytes()
	return taken
}
