// What a node does about a request that the network may have held while its client went on by another connection.
// A request is no older than its connection, and nothing else bounds its age: see journal/bugs/delayed-commit.md.

package api

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
	"driftlog/internal/pause"
)

const reasonHeld = "too old to show that a request is new"

// closeTime is how long a request in doubt waits for its client's close, if that client would not send it again. That proves nothing,
// but a close seldom comes much later than what was sent before it.
const closeTime = pause.Long + pause.Long/2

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

// staysOpen waits for closeTime, and reports whether the client is still there.
func (c *conn) staysOpen() bool {
	sleep(c.ctx, closeTime)
	return !c.Gone()
}

// takesWhatItFinds is true of a deletion that, if it came late, would take things that were made since it was sent.
func takesWhatItFinds(req kmsg.Request) bool {
	switch req := req.(type) {
	case *kmsg.DeleteRecordsRequest:
		return slices.ContainsFunc(req.Topics, func(t kmsg.DeleteRecordsRequestTopic) bool {
			return slices.ContainsFunc(t.Partitions, func(p kmsg.DeleteRecordsRequestTopicPartition) bool { return p.Offset == lane.AllEvents })
		})
	case *kmsg.DeleteTopicsRequest:
		return len(req.TopicNames) > 0 || slices.ContainsFunc(req.Topics, func(t kmsg.DeleteTopicsRequestTopic) bool { return t.Topic != nil })
	case *kmsg.DeleteGroupsRequest, *kmsg.OffsetDeleteRequest:
		return true
	}
	return false
}

// mayHaveOutlived is true of such a deletion if its timeout may have passed on its way here. Only the reader may call it.
func (c *call) mayHaveOutlived(req kmsg.Request) bool {
	if !takesWhatItFinds(req) {
		return false
	}
	came, timeout := c.conn.server.transport.TimeOf(c.WaitingSince()), min(adminTimeout(req), defaultAdminTimeout)
	lingered := instant(c.conn.lingeredAt.Load())
	return came.Sub(c.conn.openedAt()) > timeout && (lingered == 0 || c.WaitingSince()-lingered > timeout)
}

// provesNew is for such a request, before any of it is done. It reports false if it has hung up instead, and answered the call.
// A client that tries again does so on a new connection, which is proof. Any other would fail, so its request only waits for a close.
// So does any deletion of topics, which can be undone: tools send many to one broker, by calls that are not retried.
func (c *call) provesNew() bool {
	if c.conn.client.RepeatsAdminRequests() && c.api.key != kmsg.DeleteTopics || !c.conn.staysOpen() {
		c.hangUp(reasonHeld)
		return false
	}
	c.conn.lingeredAt.Store(int64(c.conn.server.now())) // or a tool would wait so long for each of many
	return true
}
