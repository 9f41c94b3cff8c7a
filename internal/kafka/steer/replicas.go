package steer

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

// RestPerAbsence is how many times longer than it was away a reader is served here, if it got nothing where it was sent.
// That node may look well to its peers while no client can reach it.
const RestPerAbsence = 8

func (f *FetchRoute) takesPreferredReplicas() bool {
	return f.Version >= wire.FetchRackVersion && !f.Gets(compat.NeverSteer)
}

// isSteerable takes a rack as the client's consent.
func (f *FetchRoute) isSteerable() bool { return f.Rack != "" && f.takesPreferredReplicas() }

// A referral is a read that was sent to a preferred replica.
type referral struct {
	partition format.Partition
	offset    int64
	at        instant
}

// preferReplicas redirects the reads that another node is to serve.
func (c *directConn) preferReplicas(f *FetchRoute, reads []lane.Read, now instant) (away redirects) {
	if !f.isSteerable() {
		return nil
	}
	if c.noteReturn(f, reads, now); now < c.steerFrom {
		return nil
	}
	for i := range reads {
		if broker, steered := c.Cluster.Steer(f.Rack, &reads[i]); steered {
			*away.of(reads, i) = Redirect{Preferred: true, Replica: broker}
			c.steerFrom, c.referral = now+steerAgainAfter, &referral{reads[i].Partition, reads[i].Offset, now}
		}
	}
	return away
}

// noteReturn keeps a reader here that has come back with nothing, though there was something to read.
func (c *directConn) noteReturn(f *FetchRoute, reads []lane.Read, now instant) {
	sent := c.referral
	if sent == nil {
		return
	}
	i := slices.IndexFunc(reads, func(r lane.Read) bool { return r.Partition == sent.partition })
	if i < 0 {
		return
	}
	c.referral = nil
	read := reads[i]
	if _, steered := c.Cluster.Steer(f.Rack, &read); steered && read.Offset == sent.offset && read.Offset < read.Limit() {
		c.steerFrom = max(c.steerFrom, now+min(RestPerAbsence*(now-sent.at), timing.MetadataAge))
	}
}

// sendBack names the client's leader as the preferred replica, beside the error, unless a newer leader epoch will take
// it there. Each client heeds one of the two: Java's returns on the error, but franz-go stays until it is told to go.
func (c *directConn) sendBack(f *FetchRoute, read *lane.Read, routes clientMap, redirect *Redirect) {
	leader, leaderEpoch, known := routes.Leader(read.Partition)
	current := read.LeaderEpoch == leaderEpoch || read.LeaderEpoch == lane.AnyLeaderEpoch && f.isSteerable()
	if known && current && leader.ID != c.self() && f.takesPreferredReplicas() {
		redirect.Preferred, redirect.Replica = true, leader.ID
	}
}
