package lanes

import (
	"fmt"
	"sync"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// followedDivisor discounts a follower's records. An owner has two more copies of each, and a follower's
// may be of shards that have since left its lane.
const followedDivisor = 2

// GroupMemory shuts a node out once it is given more of groups than it can hold. They are part of its lanes' states, so
// it can leave none out. What it does not load stays in the store, for a node that has the memory.
type GroupMemory struct {
	MaxBytes int64
	// OpenBytes is what the shards that the node serves are charged.
	OpenBytes func() int64
	// Expel must not wait.
	Expel func(reason error)

	mu sync.Mutex
	// loaded is what is charged for each lane that the node does not serve yet.
	loaded      map[format.LaneID]int64
	loadedBytes int64
	refusal     error
}

// Fits returns a [catalog.ErrTooLittleMemory] if the groups do not, and from then on.
func (m *GroupMemory) Fits() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refusal == nil && m.OpenBytes()+m.loadedBytes > m.MaxBytes {
		m.refusal = fmt.Errorf("%w: the groups take more than the %d MiB that it can hold; start the node with more, and delete some before you lower it again",
			catalog.ErrTooLittleMemory, m.MaxBytes>>20)
		m.Expel(m.refusal)
	}
	return m.refusal
}

func (m *GroupMemory) charge(id format.LaneID, bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loaded == nil {
		m.loaded = map[format.LaneID]int64{}
	}
	m.loadedBytes += bytes - m.loaded[id]
	m.loaded[id] = bytes
}

// follow is Fits with a followed lane's records.
func (m *GroupMemory) follow(id format.LaneID, recordBytes int64) error {
	m.charge(id, recordBytes/followedDivisor)
	return m.Fits()
}

// win judges a lane before its shards are opened. One that does not fit must still be owned, to be handed over.
func (m *GroupMemory) win(id format.LaneID, recordBytes int64) {
	m.charge(id, recordBytes)
	_ = m.Fits()
}
