package kafka

import (
	"errors"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/workaround"
)

// isSteerable takes a rack as the consent of a client that is not known either way.
func (f *fetch) isSteerable() bool {
	c := f.call.conn
	return f.call.version >= fetchSteeringVersion && (c.gets(workaround.AlwaysRelay) || f.zone != "" && !c.gets(workaround.NeverRelay))
}

func (f *fetch) reader() Reader {
	steerable := f.isSteerable()
	return Reader{Steerable: steerable, NeedsLifeline: steerable && f.call.conn.gets(workaround.Lifeline), Zone: f.zone}
}

// learningTime is how long librdkafka may need to take in Metadata, which it does on another thread
// than fetches. If it is steered to a new node sooner, it does not know it, and does not go.
const learningTime = 20 * time.Millisecond

func (c *conn) noteMetadata() {
	if c.gets(workaround.Lifeline) {
		c.learningUpTo.Store(int64(c.server.now() + learningTime))
	}
}

// A detour sends a partition's reader to another node, as its preferred read replica (KIP-392).
type detour struct {
	taken      bool
	broker     int32
	start, end int64 // of the partition, since it is not read
}

func (d detour) preferredReplica() int32 {
	if !d.taken {
		return -1
	}
	return d.broker
}

// steer takes back the read that was just added, if a relay is to serve it. The fetch then has
// fewer reads than partitions, and so does not wait.
func (f *fetch) steer(p *fetchPartition) {
	if !f.isSteerable() || f.server.now() < instant(f.call.conn.learningUpTo.Load()) {
		return
	}
	if relay, steered := f.server.backend.Steer(f.zone, p.read); steered {
		p.detour = detour{true, relay, p.read.Start, p.read.End}
		p.read, f.reads = nil, f.reads[:len(f.reads)-1]
	}
}

// sendBack names the owner as the preferred replica, beside the error. Each client heeds one of
// the two: Java's returns on the error, but franz-go stays until the leader changes or it is told to go.
func (f *fetch) sendBack(p *fetchPartition) {
	if f.call.version >= fetchSteeringVersion {
		p.detour.broker, p.detour.taken = f.server.backend.SteeredFrom(p.read)
	}
}

// errKept leaves a partition out of the reply, so that its reader asks here again. Any error would
// send librdkafka back to the owner, and if that is frozen it would never be heard from again.
var errKept = errors.New("the reader is kept here")

func (f *fetch) lifeline(p format.Partition) (holds, ownerSilent bool) {
	if !f.mayKeep {
		return false, false
	}
	return f.server.backend.Lifeline(p)
}

// keep is for a read that would be refused.
func (f *fetch) keep(read *lane.Read) bool {
	holds, ownerSilent := f.lifeline(read.Partition)
	if holds && ownerSilent {
		read.Err = errKept
	}
	return holds && ownerSilent
}

// takesHint is false if the client must ask for Metadata, which frees it from a silent node. With
// a hint it would move the one partition, and leave the others and its coordinator there.
func (f *fetch) takesHint(p format.Partition) bool {
	_, ownerSilent := f.lifeline(p)
	return f.call.version >= fetchHintsVersion && !ownerSilent
}

func (p *fetchPartition) isKept() bool { return p.code == 0 && p.read != nil && p.read.Err == errKept }
