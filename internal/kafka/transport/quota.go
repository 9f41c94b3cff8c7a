package transport

import "time"

// This file is all that a client's quotas need of its connection. The protocol knows who the client is, and keeps the accounts.

// spareDivisor gives the part of a server's connections that is kept from a user who has most of the others.
const spareDivisor = 16

// awaitDelay waits out a [Plan.Delay], with no memory but the inbox and no place at the gate. It plans again
// now and then, since a quota may be raised meanwhile. A request that its client has given up is never started,
// or its cost would be added to the wait of that client's next try.
func (c *Conn) awaitDelay(p preamble) (err error) {
	for ; p.Delay > 0 && err == nil; p, err = c.readPreamble() {
		c.leaveGate()
		c.sequels = 0
		select {
		case <-time.After(min(p.Delay, CheckInterval)):
		case <-c.ending:
			return errFinishing
		}
		if c.socket.hasHungUp() && (p.OnlyForReply || p.Bulk && c.protocol.Patience(c.inbox.unread[SizeBytes:]) != Endless) {
			c.Finish()
			return errFinishing
		}
	}
	return err
}

// ReplyBytes is the size of the call's reply.
func (c *Call) ReplyBytes() int { return len(c.encoded) + c.splicedBytes() }

// HasRoomAsOneOf is for a new connection whose user has so many here. It reports false if the server is nearly full, mostly
// with that user's, and none can give way. The server then counts as crowded, and the protocol should reset the connection.
func (c *Conn) HasRoomAsOneOf(usersConnections int) bool {
	s := c.server
	limit := int(s.connectionLimit.Load())
	if usersConnections <= limit/2 || s.connections() <= limit-limit/spareDivisor {
		return true
	}
	now, cr := s.Now(), &s.crowding
	cr.mu.Lock()
	defer cr.mu.Unlock()
	if s.displaceQuietest(now) {
		return true
	}
	cr.userLockedOutAt = now
	s.metrics.turnedAway.Inc()
	return false
}
