package routes

import (
	"context"

	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/serve/metadata"
)

// Coordinators names the brokers that coordinate groups and transactional ids. It implements [api.Coordinators].
type Coordinators struct {
	*Table
	Deputy *deputy.Router
	Admin  *metadata.Admin
}

// Coordinator implements [api.Coordinators].
//
// A stock consumer that is sent to a frozen coordinator waits 30 s there, which is most of its session, and the view names a
// node for about a second after it has frozen. So a node has to answer before it is named. If it is silent the
// client waits for the next, since one that had to ask again might ask the frozen node. See journal/sessions.md.
func (c *Coordinators) Coordinator(ctx context.Context, group string, dialled bool) (wire.Broker, bool) {
	// A group may come before any topic, and so before any lane.
	if c.Admin.EnsureLanes(ctx) != nil {
		return wire.Broker{}, false
	}
	shard := format.ShardOf(group)
	named := func() *format.Statement { return c.Cluster.View().Coordinator(shard) }
	if dialled && named() != nil {
		c.Deputy.AwaitAwake(ctx, named)
	}
	if named := named(); named != nil {
		return broker(named), true
	}
	// franz-go gives up its session if "none is available" follows a failure to dial, as it does after a node's death.
	return c.Self(), true
}

// Home implements [api.Coordinators].
func (t *Table) Home(group string) (_ wire.Broker, direct bool) {
	view, shard := t.Cluster.View(), format.ShardOf(group)
	switch owner := view.ShardOwner(shard); {
	case t.Shards.IsOpen(shard):
		return t.Self(), false
	case owner == nil:
		return wire.Broker{ID: -1}, false
	default:
		return broker(owner), owner.ID != t.Node.ID && view.Coordinator(shard) == owner
	}
}
