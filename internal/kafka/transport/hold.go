package transport

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Hold is for a reply that may get better by waiting. Replies leave in order, so wait's context
// ends as soon as one is ready behind one that is not, or a request that is [Plan.Alone] waits for it.
func (c *Conn) Hold(ctx context.Context, wait func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.mu.Lock()
	c.holds = append(c.holds, &cancel)
	c.endHoldsIfBlockingLocked()
	c.mu.Unlock()

	wait(ctx)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.holds = slices.DeleteFunc(c.holds, func(hold *context.CancelFunc) bool { return hold == &cancel })
}

// ClaimTurn is AwaitTurn for a call that will then answer at once. So it ends the holds before it, as its reply would.
func (c *Call) ClaimTurn() {
	c.conn.mu.Lock()
	c.ready = true
	c.conn.endHoldsIfBlockingLocked()
	c.conn.mu.Unlock()
	c.AwaitTurn()
}

func (c *Conn) endHoldsIfBlockingLocked() {
	waiting := false
	for call := c.first; call != nil && len(c.holds) > 0; call = call.next {
		if c.clearing || waiting && (call.answered || call.ready) {
			for _, cancel := range c.holds {
				(*cancel)()
			}
			c.holds = nil
		}
		waiting = waiting || !call.answered
	}
}

// delayGrain lets many delayed replies share one timer.
const delayGrain = 4 * time.Millisecond

// delayedReplies are encoded replies that wait for their time.
type delayedReplies struct {
	mu  sync.Mutex
	due map[Instant][]*Call
}

// add reports false if the time is too near to wait for.
func (d *delayedReplies) add(c *Call, now, until Instant) bool {
	if until = until.Round(delayGrain); until-now < delayGrain/2 {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.due == nil {
		d.due = map[Instant][]*Call{}
	}
	if d.due[until] = append(d.due[until], c); len(d.due[until]) == 1 {
		time.AfterFunc(until-now, func() { d.send(until) })
	}
	return true
}

func (d *delayedReplies) send(at Instant) {
	d.mu.Lock()
	calls := d.due[at]
	delete(d.due, at)
	d.mu.Unlock()
	for _, c := range calls {
		conn := c.conn
		conn.mu.Lock()
		c.answered = true
		conn.unlockAndQueue()
	}
}
