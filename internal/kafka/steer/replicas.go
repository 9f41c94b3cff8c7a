package steer

import (
	"maps"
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

// A referral is the reads of one fetch that were sent to preferred replicas. It never changes.
type referral struct {
	offsets map[format.Partition]int64
	at      instant
	// key is by its client, rack and last partition, or 0 if that client would come back on the same connection.
	key uint64
}

// franz-go closes its idle connection to the leader while it waits for a node that it cannot reach, and comes back on a new one.
// A client that comes sooner than one timeout, or later than several, is rather another of the same name.
const (
	rememberedReferrals     = 1 << 10
	soonestBack, latestBack = 10 * time.Second, 90 * time.Second
)

func (c *directConn) referralKey(f *FetchRoute, p format.Partition) uint64 {
	if !c.asksSeldom() {
		return 0
	}
	return format.Mix(format.Mix(f.Client().Key^compat.ClientOf("", f.Rack).Key, uint64(p.Topic)), p.Index)
}

func (c *directConn) Closed() {
	if sent := c.referral.Load(); sent != nil && sent.key != 0 {
		c.orphans[sent.key%rememberedReferrals].Store(sent)
	}
}

// adoptReferral is for a connection's first fetch that could be steered.
func (c *directConn) adoptReferral(f *FetchRoute, reads []lane.Read, now instant) {
	for i := range reads {
		key := c.referralKey(f, reads[i].Partition)
		place := &c.orphans[key%rememberedReferrals]
		if sent := place.Load(); sent != nil && sent.key == key && now-sent.at >= soonestBack && now-sent.at <= latestBack && place.CompareAndSwap(sent, nil) {
			c.referral.Store(sent)
			return
		}
	}
}

// preferReplicas redirects the reads that another node is to serve.
func (c *directConn) preferReplicas(f *FetchRoute, reads []lane.Read, now instant) (away redirects) {
	if !f.isSteerable() {
		return nil
	}
	if c.steerFrom == 0 {
		c.steerFrom = now
		c.adoptReferral(f, reads, now)
	}
	if c.noteReturn(f, reads, now); now < c.steerFrom {
		return nil
	}
	var last *lane.Read
	var offsets map[format.Partition]int64
	for i := range reads {
		if broker, steered := c.Cluster.Steer(f.Rack, &reads[i]); steered {
			*away.of(reads, i) = Redirect{Preferred: true, Replica: broker}
			if last = &reads[i]; offsets == nil {
				offsets = map[format.Partition]int64{}
			}
			offsets[last.Partition] = last.Offset
		}
	}
	if last != nil {
		c.steerFrom = now + steerAgainAfter
		c.referral.Store(&referral{offsets, now, c.referralKey(f, last.Partition)})
	}
	return away
}

// noteReturn keeps a reader here that has come back with nothing, though there was something to read.
func (c *directConn) noteReturn(f *FetchRoute, reads []lane.Read, now instant) {
	sent := c.referral.Load()
	if sent == nil {
		return
	}
	var stillAway map[format.Partition]int64
	for i := range reads {
		offset, back := sent.offsets[reads[i].Partition]
		if !back {
			continue
		}
		if stillAway == nil {
			stillAway = maps.Clone(sent.offsets)
		}
		read := reads[i]
		delete(stillAway, read.Partition)
		if _, steered := c.Cluster.Steer(f.Rack, &read); steered && read.Offset == offset && read.Offset < read.Limit() {
			c.steerFrom = max(c.steerFrom, now+min(RestPerAbsence*(now-sent.at), timing.MetadataAge))
		}
	}
	if len(stillAway) > 0 {
		c.referral.Store(&referral{stillAway, sent.at, sent.key})
	} else if stillAway != nil {
		c.referral.Store(nil)
	}
}

// sendBack names the client's leader as the preferred replica, beside the error, unless a newer leader epoch will take
// it there. Each client heeds one of the two: Java's returns on the error, but franz-go stays until it is told to go.
//
// franz-go follows at once, and asks for no Metadata. But its address for that leader may be an alias that leads here, or
// that leader may send it back in turn. So a reader that has come straight back gets the error alone, and looks again.
func (c *directConn) sendBack(f *FetchRoute, read *lane.Read, routes clientMap, redirect *Redirect) {
	leader, leaderEpoch, known := routes.Leader(read.Partition)
	current := read.LeaderEpoch == leaderEpoch || read.LeaderEpoch == lane.AnyLeaderEpoch && f.isSteerable()
	if known && current && leader.ID != c.self() && f.takesPreferredReplicas() && !f.cameBack {
		redirect.Preferred, redirect.Replica, c.sentBack = true, leader.ID, new(read.Partition)
	}
}

// cameStraightBack is called once for each fetch.
func (c *directConn) cameStraightBack(reads []lane.Read) bool {
	sent := c.sentBack
	c.sentBack = nil
	return sent != nil && slices.ContainsFunc(reads, func(r lane.Read) bool { return r.Partition == *sent })
}
