package kafka

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/lane"
	"driftlog/internal/workaround"
)

// A reader that names a rack is steered to a node in that zone.

// steerAgainAfter is how long a reader that comes back is served here. It may have been sent
// back, or need new metadata first, or be a client that does not follow.
const steerAgainAfter = 3 * time.Second

// A course is what a connection remembers of its reader's fetches.
type course struct {
	steerFrom instant
	// answeredAt is when its last fetch ended, for [fetch.topUp].
	answeredAt instant
	// inVain is for [fetch.refuseWhole].
	inVain bool
	// backlogs are the partitions on which it is behind, for [fetch.allowForBacklogs].
	backlogs []format.Partition
}

// A detour sends a partition's reader to another node, as its preferred read replica (KIP-392).
type detour struct {
	taken   bool
	broker  int32
	offsets offsets // of the partition, since it is not read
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
			p.detour, course.steerFrom = detour{true, broker, offsetsOf(p.read)}, now+steerAgainAfter
			f.server.metrics.steered.Inc()
		}
		return steered
	})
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
