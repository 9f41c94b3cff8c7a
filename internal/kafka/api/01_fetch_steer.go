package api

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// A reader that names a rack is steered to a node in that zone.

// steerAgainAfter is how long a reader that comes back is served here. It may have been sent
// back, or need new metadata first, or be a client that does not follow.
const steerAgainAfter = 3 * time.Second

// restPerAbsence is how many times longer than it was away a reader is served here, if it got nothing where it was sent.
// That node may look well to its peers while no client can reach it.
const restPerAbsence = 8

// An referral is a read that was sent to another node.
type referral struct {
	wire.TopicPartition
	offset int64
	at     instant
}

// A course is what a connection remembers of its reader's fetches.
type course struct {
	steerFrom instant
	// errand is the last one, until its partition comes back.
	errand *referral
	// answeredAt is when its last fetch ended, for [fetch.topUp].
	answeredAt instant
	// inVain is for [fetch.refuseWhole].
	inVain bool
	// backlogs are the partitions on which it is behind, for [fetch.allowForBacklogs].
	backlogs []format.Partition
}

// A preferredReplica sends a partition's reader to another node, as its preferred read replica (KIP-392).
type preferredReplica struct {
	taken   bool
	broker  int32
	offsets offsets // of the partition, since it is not read
}

func (d preferredReplica) id() int32 {
	if !d.taken {
		return -1
	}
	return d.broker
}

func (f *fetch) takesDetours() bool {
	return f.call.version >= wire.FetchRackVersion && !f.call.conn.gets(compat.NeverSteer)
}

// isSteerable takes a rack as the client's consent.
func (f *fetch) isSteerable() bool { return f.Rack != "" && f.takesDetours() }

// steer takes back the reads that another node is to serve. The fetch then has fewer reads than partitions, and so does not wait.
func (f *fetch) steer() {
	course, now := &f.call.conn.course, f.server.now()
	if !f.isSteerable() {
		return
	}
	if f.noteReturn(now); now < course.steerFrom {
		return
	}
	f.takeBack(func(p *fetchPartition) bool {
		broker, steered := f.server.backend.Steer(f.Rack, p.read)
		if steered {
			p.preferred, course.steerFrom = preferredReplica{true, broker, offsetsOf(p.read)}, now+steerAgainAfter
			course.errand = &referral{p.TopicPartition, p.Offset, now}
			f.server.metrics.steered.Inc()
		}
		return steered
	})
}

// noteReturn keeps a reader here that has come back with nothing, though there was something to read.
func (f *fetch) noteReturn(now instant) {
	course := &f.call.conn.course
	sent := course.errand
	if sent == nil {
		return
	}
	i := slices.IndexFunc(f.partitions, func(p *fetchPartition) bool { return p.TopicPartition == sent.TopicPartition && p.read != nil })
	if i < 0 {
		return
	}
	course.errand = nil
	read := *f.partitions[i].read
	if _, steered := f.server.backend.Steer(f.Rack, &read); steered && read.Offset == sent.offset && read.Offset < read.Limit() {
		course.steerFrom = max(course.steerFrom, now+min(restPerAbsence*(now-sent.at), timing.MetadataAge))
	}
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
	current := p.LeaderEpoch == leaderEpoch || p.LeaderEpoch == lane.AnyLeaderEpoch && f.isSteerable()
	if known && current && leader.ID != f.server.backend.Self().ID && f.takesDetours() {
		p.preferred = preferredReplica{taken: true, broker: leader.ID}
	}
}
