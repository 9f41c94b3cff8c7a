package kafka

import (
	"sync/atomic"

	"driftlog/internal/format"
)

// Visits is what shows that clients reach this node, and have a use for it. ApiVersions, and
// Metadata that names no topic, are left out: health checks send those.
type Visits struct {
	served, asked atomic.Bool
	shards        atomic.Uint64
	polls         atomic.Int64
}

// Take says whether, since it was last called, some client has appended, read or waited in a
// fetch, whether one has asked where a topic or group is, and which shards have had members' requests.
func (v *Visits) Take() (served, asked bool, shards uint64) {
	shards = v.shards.Swap(0)
	return v.served.Swap(false) || shards != 0 || v.polls.Load() > 0, v.asked.Swap(false), shards
}

// raise is on the hot path, so it rarely writes.
func raise(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}

func (v *Visits) noteMember(group string) { v.shards.Or(1 << format.ShardOf(group)) }
