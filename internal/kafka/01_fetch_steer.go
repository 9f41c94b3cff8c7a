package kafka

import "driftlog/internal/workaround"

// isSteerable takes a rack as the consent of a client that is not known either way.
func (f *fetch) isSteerable() bool {
	c := f.call.conn
	return f.call.version >= fetchSteeringVersion && (c.gets(workaround.AlwaysRelay) || f.zone != "" && !c.gets(workaround.NeverRelay))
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
	if !f.isSteerable() {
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
