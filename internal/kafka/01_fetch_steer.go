package kafka

import (
	"math/bits"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/workaround"
)

// Any node serves any reader, so nothing makes one leave the wrong node. This file does: a reader that names a rack
// is steered to a node in that zone, and any other is nudged towards the node that its map names.

const (
	// steerAgainAfter is how long a reader that comes back is served here. It may have been sent
	// back, or need new metadata first, or be a client that does not follow.
	steerAgainAfter = 3 * time.Second
	// strayCheckInterval is how often a reader's partitions are held against its map. It is nudged at the second
	// check in a row that it fails, the fourth, the eighth and so on: its map may differ from one address to the next.
	strayCheckInterval = 3 * time.Second
)

// A course is what a connection remembers of where its reader should be.
type course struct {
	steerFrom, checkedAt instant
	// strayChecks is how many in a row it has failed.
	strayChecks uint
	// answeredAt is when its last fetch ended, for [fetch.topUp].
	answeredAt instant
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

func (f *fetch) takesDetours() bool {
	return f.call.version >= fetchSteeringVersion && !f.call.conn.gets(workaround.NeverSteer)
}

// isSteerable takes a rack as the client's consent.
func (f *fetch) isSteerable() bool { return f.zone != "" && f.takesDetours() }

// steer takes back the reads that another node is to serve. The fetch then has fewer reads than partitions, and so does not wait.
func (f *fetch) steer() {
	course, now := &f.call.conn.course, f.server.now()
	if !f.isSteerable() || now < course.steerFrom {
		return
	}
	f.takeBack(func(p *fetchPartition) bool {
		broker, steered := f.server.backend.Steer(f.zone, p.read)
		if steered {
			p.detour, course.steerFrom = detour{true, broker, p.read.Start, p.read.End}, now+steerAgainAfter
			f.server.metrics.steered.Inc()
		}
		return steered
	})
}

// nudgeStrays refuses one partition, which makes the client ask for its map. If that has not helped, it sends back each.
// A nameless client may have been deflected to this node.
func (f *fetch) nudgeStrays() {
	course, now := &f.call.conn.course, f.server.now()
	if now-course.checkedAt < strayCheckInterval || f.call.isNameless() {
		return
	}
	routes, checks, strays := f.call.clientMap(), course.strayChecks+1, 0
	f.takeBack(func(p *fetchPartition) bool {
		if !f.strays(routes, p.read.Partition) {
			return false
		}
		if strays++; checks < 2 || bits.OnesCount(checks) > 1 || checks == 2 && strays > 1 {
			return false
		}
		if p.code = codeRetry; checks > 2 {
			f.sendBack(p, routes)
		}
		f.server.metrics.nudged.Inc()
		return true
	})
	if course.checkedAt, course.strayChecks = now, checks; strays == 0 {
		course.strayChecks = 0
	}
}

func (f *fetch) strays(routes clientMap, p format.Partition) bool {
	leader, _, known := routes.Leader(p)
	return known && leader.ID != f.server.backend.Self().ID && !(f.isSteerable() && f.server.backend.ServesZone(f.zone, p))
}

// takeBack drops the reads of some partitions.
func (f *fetch) takeBack(taken func(*fetchPartition) bool) {
	kept := 0
	for _, p := range f.partitions {
		switch {
		case p.read == nil:
		case taken(p):
			p.read = nil
		default:
			to := &f.reads[kept]
			*to, *p.read, p.read = *p.read, *to, to // so that each keeps an array of its own
			kept++
		}
	}
	f.reads = f.reads[:kept]
}

// sendBack names the client's leader as the preferred replica, beside the error, unless a newer leader epoch will take
// it there. Each client heeds one of the two: Java's returns on the error, but franz-go stays until it is told to go.
func (f *fetch) sendBack(p *fetchPartition, routes clientMap) {
	leader, leaderEpoch, known := routes.Leader(p.read.Partition)
	current := p.leaderEpoch == leaderEpoch || p.leaderEpoch == lane.AnyLeaderEpoch && f.isSteerable()
	if known && current && leader.ID != f.server.backend.Self().ID && f.takesDetours() {
		p.detour = detour{taken: true, broker: leader.ID}
	}
}
