package steer

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// mayBeOnLastTry is true of a franz-go that may have just asked a dead node for its coordinator. It then asks one more, and its member
// gives up its session if that fails in any way. So it is not kept waiting for an owner, where this node can hold its requests instead.
func (c *directConn) mayBeOnLastTry() bool {
	return c.client.Gets(compat.AwaitNews) && c.Cluster.Forwards() && c.someNodeRefuses()
}

// someNodeRefuses reports whether a node has lately died or left. The snapshot alone would say so a little late.
func (c *directConn) someNodeRefuses() bool {
	r, nodes := c.snapshot(), c.Cluster.Nodes()
	return len(r.recent) > len(nodes.Brokers) && slices.ContainsFunc(r.recent, func(b wire.Broker) bool {
		return !hasID(nodes.Brokers, b.ID) && !slices.Contains(nodes.Silent, b.ID)
	})
}

func (c *directConn) Coordinator(r compat.Request, named wire.Broker, key string, isGroup bool, now instant) (wire.Broker, bool) {
	if lost := c.snapshot().elsewhere; len(lost) > 0 && c.Cluster.InDoubt() { // see marooned.go
		return lost[int(now/time.Second)%len(lost)], true
	}
	if !isGroup && r.HasOneLeader() { // one connection then shows which of its batches were sent after an abort
		return c.oneLeader(c.mapFor(r).client), true
	}
	if !isGroup && c.mayDialDeadAlias(named) {
		return c.Cluster.Self(), true
	}
	return named, !isGroup || !c.awaitsOwner(named, key, now)
}

// mayDialDeadAlias is true of a franz-go that may still have a node at an alias (alias.go) which has since failed. It takes only
// the id from FindCoordinator, and would repeat EndTxn there without asking for Metadata. A member does ask, once it has lost its session.
func (c *directConn) mayDialDeadAlias(named wire.Broker) bool {
	r := c.snapshot()
	_, cameLately := r.arrivals[named.ID]
	return cameLately && len(r.absences) > 0 && r.absenceOf(c.self()) == nil && c.asksSeldom() && c.takesAliases() && c.Cluster.Forwards()
}

// awaitsOwner reports whether to tell a client that there is no coordinator, where this node would name itself for want of an owner.
// Java waits for a coordinator for as long as it takes, but poll throws once one has refused its OffsetFetch for 60 s.
// That is under KIP-848. A classic member must be given one, since without it Java reads no partition whose leader has changed.
// While a node may be frozen any member is better off here, since it might ask that one next.
func (c *directConn) awaitsOwner(named wire.Broker, group string, now instant) bool {
	if owner, _ := c.Cluster.Home(group); owner.ID != -1 {
		c.Clients.ForgetRefusedCommits(group)
		return false
	}
	return named.ID == c.Cluster.Self().ID && c.client.Gets(compat.StayAtDeputy) && c.Clients.RefusedCommitsOf(group) && !c.mayHaveFrozenNode(now)
}

// RedirectsMember reports whether to refuse a heartbeat, so that its member finds the owner of its group. Served here for good, it would
// lose its session to a freeze of this node, where after the owner's it is waited for. A member that comes back is served.
func (c *directConn) RedirectsMember(name string, now instant) bool {
	if c.mayHaveFrozenNode(now) {
		return false
	}
	owner, direct := c.Cluster.Home(name)
	known := c.home != nil && *c.home == owner.ID
	if !known {
		c.home = new(owner.ID)
	}
	return direct && !known
}

// StayPatience outlasts a takeover. After that it may be this node that cannot reach the owner.
const StayPatience = 5 * time.Second

// mayHaveFrozenNode reports whether a member that looked for its coordinator might ask a node that will not answer, while
// this one can serve it. A node that has just woken does not know yet.
func (c *directConn) mayHaveFrozenNode(now instant) bool {
	r := c.snapshot()
	woke := c.Clients.TimeOf(now).Sub(c.WokeAt()) < StayPatience
	return r.absenceOf(c.Cluster.Self().ID) == nil && (woke || r.at < r.uneasyUntil)
}

// CoordinatorError takes the outcome of a heartbeat or a commit. If that would have Java look for its coordinator at a bad time,
// Java is told to try again here. Any node serves any group, and nothing ends its wait for a frozen one.
func (c *directConn) CoordinatorError(err error, now instant) error {
	if !coordinatorMoved(err) {
		c.failingSince.Store(0)
		return err
	}
	c.failingSince.CompareAndSwap(0, int64(now))
	if c.client.Gets(compat.StayAtDeputy) && now-instant(c.failingSince.Load()) < StayPatience && c.mayHaveFrozenNode(now) {
		return kerr.CoordinatorLoadInProgress
	}
	return err
}

func coordinatorMoved(err error) bool {
	code := compat.GroupCode(err)
	return code == kerr.NotCoordinator.Code || code == kerr.CoordinatorNotAvailable.Code
}
