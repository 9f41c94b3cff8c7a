package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"driftlog/internal/cluster/routing"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/timing"
)

const (
	// listingWait outlasts a planned change of owner, and is short of the request timeout that clients are advised to use.
	listingWait = 700 * time.Millisecond
	// refusalLife is twice the longest that a stock client waits before it asks again.
	refusalLife = 10 * time.Second

	// sideBySide is how far apart the requests of one listing may arrive, if none is held up or repeated.
	sideBySide = timing.Brief / 2
	// groupListingLife is how long Java and franz-go go on with one listing.
	groupListingLife = time.Minute
	// idListingLife is shorter, since Java's listing of transactions fails where that of groups has a name twice.
	idListingLife = 3 * time.Second
	// brokersLife is three times as long as a stock librdkafka goes without Metadata.
	brokersLife = 15 * time.Minute
)

var errShardUnlisted = errors.New("some shard has no coordinator that clients would ask")

// A lister picks the shards for this node's ListGroups, or for its ListTransactions: those for which FindCoordinator names it.
//
// A client adds up the lists of the brokers that it knew when it began, and asks again only those that failed. So a node refuses unless
// every shard has a living owner, and a coordinator among those brokers. A client that asks again also gets the shards that have
// changed coordinator meanwhile, since it may not ask the new one.
//
// A shard that has left this node since the listing began may be in no other answer. A client that removes
// repeated names gets that too. So does one with [shard.KeepsNames] if it left just now, since a refusal
// would not make it ask the others again. Any other is refused.
//
// A client with [shard.AsksOldBrokers] also gets the shards of the nodes that it may not have heard of. See journal/bugs/partial-listings.md.
type lister struct {
	node *Node
	// life is how long ago a listing may have begun, for a [shard.Repeater].
	life time.Duration

	mu      sync.Mutex
	refused map[shard.Repeater]refusal
	sweptAt time.Time
}

// coordinators has the zero id for a shard that clients would find at no broker.
type coordinators [format.Shards]format.NodeID

type refusal struct {
	began  coordinators
	lastAt time.Time
}

func (n *Node) newLister(life time.Duration) *lister {
	return &lister{node: n, life: life, refused: map[shard.Repeater]refusal{}}
}

// pick is a [shard.Lister].
func (l *lister) pick(ctx context.Context, from shard.Repeater, list func([]format.Shard) error) error {
	arrival := l.node.cluster.View()
	if known := l.node.catalog.Snapshot(); known.Lanes() == 0 && known.Slots() >= arrival.CatalogSlots {
		return list(nil) // the shards are made with the first topic
	}
	began, repeated := l.recall(from)
	if repeated = repeated || from != 0 && l.justReplacedANode(arrival); !repeated {
		began = coordinatorsAmong(arrival.Brokers, arrival)
	}
	since := time.Now().Add(-sideBySide)
	if from != 0 && from&shard.KeepsNames == 0 {
		since = time.Now().Add(-l.life)
	}
	now, err := l.confirm(ctx, arrival.Brokers)
	if err == nil {
		var listed []format.Shard
		for i, id := range now {
			left := id != arrival.Self.ID && l.node.cluster.Departures.ShardLeftSince(format.Shard(i), since)
			if left && from == 0 {
				return errShardUnlisted
			}
			unheardOf := from&shard.AsksOldBrokers != 0 && l.node.cluster.Departures.BrokerCameSince(id, time.Now().Add(-brokersLife))
			if id == arrival.Self.ID || left || unheardOf || repeated && id != began[i] {
				listed = append(listed, format.Shard(i))
			}
		}
		err = list(listed)
	}
	if err != nil && from != 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.refused[from] = refusal{began, time.Now()}
	}
	return err
}

// justReplacedANode reports whether a client may be repeating what it asked of a node that died at this address. That may have had any shard.
func (l *lister) justReplacedANode(view *routing.View) bool {
	return l.node.now() < refusalLife &&
		(!view.Joined || slices.ContainsFunc(view.Unreachable, func(gone *format.Statement) bool { return gone.Broker == view.Self.Broker }))
}

// confirm fails unless every shard has a coordinator among some brokers, and an owner that answers.
func (l *lister) confirm(ctx context.Context, brokers []*format.Statement) (coordinators, error) {
	cluster := l.node.cluster
	brief, cancel := context.WithTimeout(ctx, listingWait)
	defer cancel()
	cluster.Await(brief, (*routing.View).Settled)

	view := cluster.View()
	named, oneOfEach := coordinatorsAmong(brokers, view), map[format.NodeID]format.Shard{}
	for shard := range format.Shard(format.Shards) {
		if named[shard] == 0 {
			return named, errShardUnlisted
		}
		oneOfEach[view.ShardOwner(shard).ID] = shard
	}
	err := l.node.groups.Reach(ctx, slices.Sorted(maps.Values(oneOfEach)))
	if err == nil && coordinatorsAmong(brokers, cluster.View()) != named {
		err = errShardUnlisted
	}
	return named, err
}

func coordinatorsAmong(brokers []*format.Statement, view *routing.View) (all coordinators) {
	for shard := range format.Shard(format.Shards) {
		if view.ShardOwner(shard) == nil {
			continue
		}
		id := view.Coordinator(shard).ID
		if id == view.Self.ID || slices.ContainsFunc(brokers, func(broker *format.Statement) bool { return broker.ID == id }) {
			all[shard] = id
		}
	}
	return all
}

// recall reports whether a request repeats one that was refused, and returns the coordinators as of the first of those.
func (l *lister) recall(from shard.Repeater) (began coordinators, repeated bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); now.Sub(l.sweptAt) >= time.Second {
		l.sweptAt = now
		maps.DeleteFunc(l.refused, func(_ shard.Repeater, r refusal) bool { return now.Sub(r.lastAt) > refusalLife })
	}
	last, repeated := l.refused[from]
	delete(l.refused, from)
	return last.began, repeated
}
