package transport

import (
	"cmp"
	"time"

	"driftlog/internal/admission"
)

// A request is charged for its own bytes before it is read. But a few bytes can ask for a great deal, such as a list of
// every topic. Such a call is heavy, and waits for room before it does the work. It keeps the room until its reply has left.
//
// A call gets room only when it is first on its connection, and then waits for no other call, except for brief work, which never does. So rooms cannot deadlock.
// They are apart from the memory that requests are read into, so a queue of heavy calls keeps out no light one.
// See journal/heavy-requests.md.

// A Weight is the memory that a call's work and its reply will take.
type Weight struct {
	Bytes int
	// Brief work waits for nothing but the processor. It has rooms of its own, so it never queues behind a wait for the store.
	Brief bool
}

// These are shares of [Config.MemoryBytes]. The four rooms come on top of that, and are three quarters of it together.
const (
	lightDivisor                       = 512
	smallDivisor                       = 32
	smallRoomDivisor, largeRoomDivisor = 8, 4
)

// rooms keep small calls from queueing behind large ones. One that is larger than its room has that to itself.
type rooms struct{ small, large *admission.Allowance }

func newRooms(memoryBytes int) *rooms {
	return &rooms{admission.NewAllowance(memoryBytes / smallRoomDivisor), admission.NewAllowance(memoryBytes / largeRoomDivisor)}
}

func (r *rooms) inUse() int   { return r.small.InUse() + r.large.InUse() }
func (r *rooms) waiting() int { return r.small.Waiting() + r.large.Waiting() }

// Heavy reports whether a call that takes so many bytes must wait for room.
func (s *Server) Heavy(bytes int) bool { return bytes > s.config.MemoryBytes/lightDivisor }

// Large reports whether it waits with the largest calls.
func (s *Server) Large(bytes int) bool { return bytes > s.config.MemoryBytes/smallDivisor }

// LargeRoomBytes is the most that a call can be given room for.
func (s *Server) LargeRoomBytes() int { return s.lasting.large.Capacity() }

func (s *Server) roomFor(w Weight) *admission.Allowance {
	rooms := s.lasting
	if w.Brief {
		rooms = s.brief
	}
	if s.Large(w.Bytes) {
		return rooms.large
	}
	return rooms.small
}

// BeginHeavy is for [Request.Start], and returns once the connection has no other heavy call. So a client
// that sends many is not read meanwhile, and what waits for room grows only with the connections.
func (c *Call) BeginHeavy() {
	conn := c.conn
	conn.mu.Lock()
	defer conn.mu.Unlock()
	c.sequel = conn.heavy != nil
	for conn.heavy != nil && !conn.finishing {
		conn.shortened.Wait()
	}
	conn.heavy = c
}

// AwaitRoom waits for the call's turn, and then for room. If the connection ends first, it closes that,
// answers the call with nothing, and reports false. A call that has waited for the store may ask again, for brief
// work, and then exchanges one room for the other.
func (c *Call) AwaitRoom(w Weight) bool {
	conn, room := c.conn, c.conn.server.roomFor(w)
	bytes := min(w.Bytes, room.Capacity())
	conn.tab.borrow(stackBytes)
	defer conn.tab.borrow(-stackBytes)
	c.AwaitTurn()
	conn.mu.Lock()
	closed := conn.closed
	conn.mu.Unlock()
	if closed || !room.TakeAs(c.sequel, bytes, conn.ending) {
		conn.Close()
		c.Answer()
		return false
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	if c.room != nil {
		c.keepRoom(0)
	}
	c.room, c.roomBytes = room, bytes
	return true
}

// HasRoom reports whether AwaitRoom has given the call some.
func (c *Call) HasRoom() bool { return c.room != nil }

// keepRoom leaves the call just so much of its room.
func (c *Call) keepRoom(bytes int) {
	if bytes > c.roomBytes {
		c.room.Overdraw(bytes - c.roomBytes)
	} else {
		c.room.Give(c.roomBytes - bytes)
	}
	c.roomBytes = bytes
}

// logjams finds the rooms in which nobody can be served until clients have taken their replies.
func (s *Server) logjams(conns []*Conn) map[*admission.Allowance]admission.Logjam {
	if s.awaitingRoom() == 0 {
		return nil
	}
	untaken, logjams := map[*admission.Allowance]int{}, map[*admission.Allowance]admission.Logjam{}
	for _, c := range conns {
		c.mu.Lock()
		if reply := c.heavyReplyLocked(); reply != nil {
			untaken[reply.room] += reply.roomBytes
		}
		c.mu.Unlock()
	}
	for room, bytes := range untaken {
		logjams[room] = room.JammedBy(bytes)
	}
	return logjams
}

// heavyReplyLocked is the call that is being sent, if it has room.
func (c *Conn) heavyReplyLocked() *Call {
	if first := c.first; first != nil && first.room != nil && first.answered {
		return first
	}
	return nil
}

// hogsRoomLocked is true of a client whose reply is part of a logjam for too long. One that pauses cannot be told from one that will
// never read again, so only a newcomer cuts a pause short. Clients that ask again and again wait for each other.
func (c *Conn) hogsRoomLocked(now Instant, paused time.Duration, logjams map[*admission.Allowance]admission.Logjam) bool {
	reply := c.heavyReplyLocked()
	if reply == nil || !logjams[reply.room].Anyone {
		return false
	}
	reply.jammedAt = cmp.Or(reply.jammedAt, now)
	return logjams[reply.room].Newcomer && paused > MaxPinTime || now-reply.jammedAt > pressedPileTimeout
}
