// What a node does about a request that the network may have held while its client went on by another connection.
// A request is no older than its connection, and nothing else bounds its age: see journal/bugs/delayed-commit.md.

package api

import (
	"errors"
	"time"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
)

const reasonHeld = "too old to show that a request is new"

// openedAt is before the client sent any request on the connection, other than a greeting that it waited for. Only the reader may call it.
// It counts the wait at a door, and any long one in the listen backlog. A short one cannot be told from none.
func (c *conn) openedAt() time.Time {
	opened := c.server.transport.TimeOf(c.accepted)
	if relayed := c.Relayed(); relayed != nil && c.transactingSince.Before(opened) {
		opened = opened.Add(-relayed.Age)
	}
	if latest := c.transactingSince.Add(pause.Long); latest.Before(opened) {
		return latest
	}
	return opened
}

// hidesItsAge is true behind a proxy that states none, unless the client has waited for its greeting. A frozen HAProxy's
// kernel goes on accepting connections, and they reach a node as new when it wakes. Only the reader may call it.
func (c *conn) hidesItsAge() bool {
	return c.door() != nil && c.door().Age == 0 && c.transactingSince.Before(c.server.transport.TimeOf(c.accepted))
}

// retire ends a connection that is too old for what its client asks, so that the retry comes on a new one. It does not wait.
// The client first gets its answers, or a heartbeat or a fetch on the same connection would fail too.
func (c *conn) retire() {
	if c.dismissed.Swap(true) {
		return
	}
	c.server.transport.CountDropped(reasonHeld)
	go func() {
		for until := c.server.now() + quietWait; c.client.RedialsAtOnce() && c.server.now() < until && c.server.ctx.Err() == nil; {
			if sleep(c.server.ctx, compat.WireGap/4); c.IsQuiet() {
				c.Dismiss(false)
				return
			}
		}
		c.Dismiss(true)
	}()
}

// mayHaveOutlived is for a deletion that takes whatever there is when it comes. It doubts one whose timeout may have passed on the way.
// That is any on an old connection, so it spares the clients that would not try again. Theirs are doubted once somebody has done it again.
func (c *call) mayHaveOutlived(timeout time.Duration) bool {
	if c.conn.client.RepeatsAdminRequests() && time.Since(c.sender.OpenedAt) > timeout {
		c.sender.Doubt()
	}
	return c.sender.Doubted()
}

// deletingGroups is [call.groups] for a deletion. Its outcomes are for [call.noteDoubt].
func (c *call) deletingGroups() *group.Coordinator {
	c.shardOrigin().Connection = part.Connection{ID: c.sender.Connection, Since: c.sender.OpenedAt}
	return c.groups()
}

func (c *call) noteDoubt(err error) {
	if errors.Is(err, group.ErrInDoubt) {
		c.sender.Doubt()
	}
}
