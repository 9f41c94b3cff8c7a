package transport

import (
	"bytes"
	"context"
	"time"
)

// keptOutboxPieces is the most that an idle connection keeps room for.
const keptOutboxPieces = 8

// unlockAndWrite releases mu, and sends the replies whose turn has come.
// It never waits: what the socket cannot take is left to a goroutine.
func (c *Conn) unlockAndWrite() {
	if c.unlockAsWriter() {
		c.write(0)
	}
}

// unlockAndQueue leaves that to the server's [writers].
func (c *Conn) unlockAndQueue() {
	if c.unlockAsWriter() {
		c.server.writers.add(c)
	}
}

// unlockAsWriter releases mu, and reports whether the caller has become the connection's writer.
func (c *Conn) unlockAsWriter() bool {
	defer c.mu.Unlock()
	c.endHoldsIfBlockingLocked()
	if c.hasWriter || c.first == nil || !c.first.answered {
		return false
	}
	c.hasWriter = true
	return true
}

// write is the connection's writer until no reply is ready. The first sent calls are done with.
func (c *Conn) write(sent int) {
	for {
		taken, shares := c.turnOver(sent)
		if taken == 0 {
			return
		}
		if c.sendNow(); len(c.outbox) > 0 {
			go func() {
				c.sendSlowly(shares)
				c.write(taken)
			}()
			return
		}
		sent = taken
	}
}

// turnOver releases the calls that have been sent, and puts the next replies in the outbox. If
// it takes none, the caller is no longer the writer.
func (c *Conn) turnOver(sent int) (taken int, sharesMemory bool) {
	c.mu.Lock()
	for range sent {
		done := c.first
		c.first, c.places = done.next, c.places-done.places
		if done == c.heavy {
			c.heavy = nil
		}
		done.free()
	}
	for next, waits := c.first, c.awaitsPromisesLocked(); !waits && next != nil && next.answered; next = next.next {
		taken++
		if next.pieces != nil {
			c.outbox, next.pieces = append(c.outbox, next.pieces...), nil
			sharesMemory = sharesMemory || next.room == nil
		} else if len(next.encoded) > 0 {
			c.outbox = append(c.outbox, next.encoded)
		}
	}
	if c.first == nil {
		c.last, c.lastCall = nil, c.server.Now()
	}
	if c.hasWriter = taken > 0; c.hasWriter && c.grace > 0 {
		time.AfterFunc(c.grace, c.endGrace)
		c.grace = 0
	}
	c.shortened.Broadcast()
	c.forgetIfOverLocked()
	finished, parting, gap := c.finishing && c.first == nil, c.parting, c.endGap
	c.mu.Unlock()
	if finished && gap > 0 {
		time.AfterFunc(gap, func() { c.end(parting) })
	} else if finished {
		c.end(parting)
	}
	return taken, sharesMemory
}

func (c *Conn) end(parting bool) {
	if parting {
		c.part()
	} else {
		c.Close()
	}
}

// sendNow sends what the socket takes without waiting, and returns how much that was.
func (c *Conn) sendNow() int {
	n, err := c.socket.writeNow(c.outbox)
	if err != nil {
		c.abandonOutbox()
		return 0
	}
	c.server.bytesOut.Add(int64(n))
	whole, left := 0, n
	for ; whole < len(c.outbox) && left >= len(c.outbox[whole]); whole++ {
		left -= len(c.outbox[whole])
	}
	if whole == len(c.outbox) {
		c.emptyOutbox()
	} else {
		clear(c.outbox[:whole])
		c.outbox = c.outbox[whole:]
		c.outbox[0] = c.outbox[0][left:]
	}
	return n
}

func (c *Conn) emptyOutbox() {
	clear(c.outbox)
	if c.outbox = c.outbox[:0]; cap(c.outbox) > keptOutboxPieces {
		c.outbox = nil
	}
}

func (c *Conn) abandonOutbox() {
	c.emptyOutbox()
	c.Close()
}

// sendSlowly empties the outbox at the client's pace. The check ends a wait that is too long.
func (c *Conn) sendSlowly(sharesMemory bool) {
	s := c.server
	c.tab.borrow(stackBytes)
	defer c.tab.borrow(-stackBytes)
	c.writing.begin(s.Now())
	defer c.writing.end()
	defer c.noteWrite(s.Now())
	if !sharesMemory {
		c.sendUntil(nil)
		return
	}
	pinned, unpin := context.WithTimeout(s.ctx, MaxPinTime)
	defer unpin()
	if c.sendUntil(pinned.Done()); len(c.outbox) > 0 {
		c.sendCopy()
	}
}

func (c *Conn) sendUntil(stop <-chan struct{}) {
	for len(c.outbox) > 0 && c.socket.awaitRoom(stop) {
		sent := c.sendNow()
		c.writing.advance(sent, c.server.Now())
		if copied := c.writing.transfer.Load(); copied != nil {
			copied.moved.Add(int64(sent))
		}
	}
}

// sendCopy goes on sending while it waits for the memory, which it may then not need.
// One batch can be larger than a whole share. It is charged as such a request is while it arrives, and is the only one.
func (c *Conn) sendCopy() {
	s := c.server
	size := min(totalBytes(c.outbox), s.onTrial.mostBytes)
	share := s.onTrial.partFor(size)
	copied := &transfer{conn: c, share: share, bytes: size, isReply: true}
	waiting, stopWaiting := context.WithTimeout(s.ctx, MaxPinTime)
	granted := make(chan bool)
	go func() {
		taken := share.take(copied, size, waiting.Done())
		if taken && !s.memory.Take(size, waiting.Done()) {
			share.give(c.host, size)
			taken = false
		}
		stopWaiting()
		granted <- taken
	}()
	c.sendUntil(waiting.Done())
	if stopWaiting(); !<-granted {
		if len(c.outbox) > 0 {
			c.emptyOutbox()
			c.Drop("no memory for a slow reader")
		}
		return
	}
	defer share.give(c.host, size)
	defer s.memory.Give(size)
	copied.total = totalBytes(c.outbox)
	copied.begin()
	c.writing.transfer.Store(copied)
	defer c.writing.transfer.Store(nil)
	if len(c.outbox) > 0 {
		rest := bytes.Join(c.outbox, nil)
		c.emptyOutbox()
		c.outbox = append(c.outbox, rest)
		c.sendUntil(nil)
	}
}

// AwaitTurn returns once every earlier reply on the connection has been sent or discarded.
func (c *Call) AwaitTurn() {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	for c.conn.first != c {
		c.conn.shortened.Wait()
	}
}

func totalBytes(pieces [][]byte) (total int) {
	for _, piece := range pieces {
		total += len(piece)
	}
	return total
}
