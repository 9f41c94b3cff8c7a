package laneio

import (
	"maps"
	"sync"
	"sync/atomic"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
)

// Owned is the lanes that a node serves as their owner. Its zero value has none. Reading it takes no lock.
type Owned struct {
	mu    sync.Mutex // held to replace lanes
	lanes atomic.Pointer[map[format.LaneID]*Lane]
}

// All returns a map that is never changed.
func (o *Owned) All() map[format.LaneID]*Lane {
	if all := o.lanes.Load(); all != nil {
		return *all
	}
	return nil
}

// Lane returns nil for one that the node does not own.
func (o *Owned) Lane(id format.LaneID) *Lane { return o.All()[id] }

// Set adds a lane, or with nil removes it.
func (o *Owned) Set(id format.LaneID, l *Lane) {
	o.mu.Lock()
	defer o.mu.Unlock()
	all := map[format.LaneID]*Lane{}
	maps.Copy(all, o.All())
	if all[id] = l; l == nil {
		delete(all, id)
	}
	o.lanes.Store(&all)
}

// Append gives a lane some appends, if the node owns it.
func (o *Owned) Append(id format.LaneID, appends []*lane.Append) (owned bool) {
	l := o.Lane(id)
	if l != nil {
		l.Append(appends)
	}
	return l != nil
}

func (o *Owned) ProducerEntries() (entries int) {
	for _, l := range o.All() {
		l.Inspect(func(s *fold.State) { entries += s.ProducerEntries() })
	}
	return entries
}

// MemoryBytes is about what their states take.
func (o *Owned) MemoryBytes() (bytes int64) {
	for _, l := range o.All() {
		l.Inspect(func(s *fold.State) { bytes += s.MemoryBytes() })
	}
	return bytes
}

// LimitProducers lets a lane have what the others leave, and no less than an equal share. It returns how many entries they all have.
func (o *Owned) LimitProducers(room int) (total int) {
	entries := map[*Lane]int{}
	for _, l := range o.All() {
		l.Inspect(func(s *fold.State) { entries[l] = s.ProducerEntries() })
		total += entries[l]
	}
	for l, own := range entries {
		l.LimitProducers(own, max(room/len(entries), room-(total-own)))
	}
	return total
}
