package kafka

import (
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
)

// Visits is what shows that clients reach this node, and have a use for it. ApiVersions, and
// Metadata that names no topic, are left out: health checks send those.
type Visits struct {
	served, asked, reached, left atomic.Bool
	shards                       atomic.Uint64
	// polls are waiting now, and visitors are the open connections that have been served.
	polls, visitors atomic.Int64
}

// Visited is what clients have done in some span.
type Visited struct {
	// Served says that one has appended, read, waited in a fetch or kept its place in a group.
	// Asked says that one has asked where a topic or group is.
	Served, Asked bool
	// Reached says that one has asked for an offset, or to join a group.
	Reached bool
	// Left says that a connection has closed on which one was served, and Connected that some such is open.
	Left, Connected bool
	// Shards has a bit for each that has had its members' requests.
	Shards uint64
}

// Take covers the time since it was last called.
func (v *Visits) Take() Visited {
	shards := v.shards.Swap(0)
	return Visited{
		Served: v.served.Swap(false) || shards != 0 || v.polls.Load() > 0, Asked: v.asked.Swap(false), Reached: v.reached.Swap(false),
		Left: v.left.Swap(false), Connected: v.visitors.Load() > 0, Shards: shards,
	}
}

// These are the stages of [conn.visit].
const (
	notServed = iota
	visiting
	gone
)

func (c *conn) noteRequest(key kmsg.Key) {
	switch v := c.server.config.Visits; key {
	case kmsg.Produce, kmsg.Fetch:
		raise(&v.served)
		c.noteServed()
	case kmsg.ListOffsets, kmsg.OffsetFetch, kmsg.JoinGroup, kmsg.SyncGroup:
		raise(&v.reached)
	}
}

func (c *conn) noteMember(group string) {
	c.server.config.Visits.shards.Or(1 << format.ShardOf(group))
	c.noteServed()
}

func (c *conn) noteServed() {
	if c.visit.Load() == notServed && c.visit.CompareAndSwap(notServed, visiting) {
		c.server.config.Visits.visitors.Add(1)
	}
}

func (c *conn) Closed() {
	if v := c.server.config.Visits; c.visit.Swap(gone) == visiting {
		v.visitors.Add(-1)
		raise(&v.left)
	}
}

// raise is on the hot path, so it rarely writes.
func raise(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}
