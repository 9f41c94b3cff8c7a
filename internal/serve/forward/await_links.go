package forward

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// AwaitLinks waits, within reason, until each partition's owner has shown its clock anew. To an owner, a time on this node is only as late as the reading before it.
func (f *Forwarder) AwaitLinks(partitions []format.Partition) {
	const pause = 2 * time.Millisecond
	partitions = slices.Clone(partitions)
	for began := time.Now(); len(partitions) > 0 && time.Since(began) < linkSilence; time.Sleep(pause) {
		f.step(func(c *Core) {
			partitions = slices.DeleteFunc(partitions, func(p format.Partition) bool { return c.readsClock(p, began) })
		})
	}
}

// readsClock asks the partition's owner for a reading unless there has been one since a time, and reports whether there is none to wait for.
func (c *Core) readsClock(partition format.Partition, since time.Time) bool {
	to := c.routes.Destination(partition)
	if to.Owner == nil || to.Here || !c.forwards {
		return true
	}
	switch l := c.peerFor(to.Owner).link; {
	case l == nil || !l.up:
	case l.clock[len(l.clock)-1].heardAt.Before(since):
		l.ping = true
		c.wake(l)
	default:
		l.clock.keepNewest()
		return true
	}
	return false
}
