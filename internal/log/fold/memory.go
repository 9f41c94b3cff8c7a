package fold

const (
	// partitionBytes is what a partition takes in a state, beside its root and its producers, with a few leader epochs and runs.
	partitionBytes = 400
	// entryBytes is what a producer takes in a table that has few.
	entryBytes = 112
	// BareBytes is what a partition of a wide lane takes in a bare state, with as long a root as it can have.
	BareBytes = partitionBytes + 300
	// WholeBytes is the same for a state that has its producer too.
	WholeBytes = BareBytes + entryBytes
)

// MemoryBytes is about what the state takes, but for its groups.
func (s *State) MemoryBytes() int64 {
	return partitionBytes*int64(len(s.held)) + entryBytes*int64(s.producerEntries) + s.history.MemoryBytes()
}
