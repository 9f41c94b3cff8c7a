// What a node that wakes from a pause does with its requests: see package pause, and journal/waking.md.

package api

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/pause"
)

// An effect is whether an API changes anything, and so what becomes of a request that is from before a pause.
// Those that do change something get a permit, which the catalog, the lanes and the coordinator check.
type effect uint8

const (
	// reads is answered however old it is.
	reads effect = iota + 1
	// changes loses its connection. No error code makes admin clients try again in all such APIs.
	changes
	// changesOrRefuses has a code that every client retries, and its handler answers with it.
	changesOrRefuses
	// appends is refused batch by batch: see [call.oldAppend].
	appends
)

// grantPermit reports false if it has hung up instead, and answered the call.
func (c *call) grantPermit() bool {
	if c.api.effect == changes || c.api.effect == changesOrRefuses {
		c.permit = c.conn.server.config.Pauses.Permit(c.Age().NotBefore).Until(c.callerGone()).Until(c.rightsLapsed())
	}
	if c.api.effect == changes && c.permit.Check() != nil {
		c.hangUp(reasonOld)
		return false
	}
	return true
}

// callerGone tells whether the client of a request has hung up, and may have gone on through another node. A barrier ends at once.
// A commit or a LeaveGroup whose client does not wait for the answer is still carried out, unless the node is late with it.
func (c *call) callerGone() func() bool {
	if c.outwaited() {
		return func() bool { return true }
	}
	conn, since, barrier := c.conn, c.WaitingSince(), c.api.isBarrier()
	return func() bool {
		if conn.server.now()-since <= pause.Long {
			return barrier && conn.Gone()
		}
		select {
		case <-conn.Ending():
			return true
		default:
			return conn.Gone()
		}
	}
}

// replyUnlessOld is for a request whose permit may have run out while it was handled.
func (c *call) replyUnlessOld(resp kmsg.Response) {
	if c.api.effect == changes && c.permit.Refused() {
		c.hangUp(reasonOld)
	} else {
		c.reply(resp)
	}
}

const reasonOld, reasonBehind = "a request from before a pause, or whose client has gone", "cannot read the ACLs after a pause"

func (c *call) hangUp(reason string) {
	c.conn.Reset(reason)
	c.Answer()
}

// oldAppend is a permit's check, except that it trusts a connection that was silent when the node woke. A late append
// undoes nothing, and not every producer retries safely, so a batch that is almost surely new is not refused.
func (c *call) oldAppend() bool {
	age, wokeAt := c.Age(), c.conn.server.config.Pauses.WokeAt()
	return age.NotBefore.Before(wokeAt) && age.Resumed.Before(wokeAt.Add(pause.Backlog))
}

// caughtUp waits, if the node has been paused, until it has the users and ACLs of after the pause.
func (c *conn) caughtUp() bool {
	return !c.server.backend.Access.Behind() || c.server.backend.Access.CatchUp(c.ctx) == nil
}
