package lane

import (
	"time"

	"driftlog/internal/format"
)

// checkpointInterval bounds how many slots a node must read to open a lane that it was not following.
const checkpointInterval = 10 * time.Second

// runChores does the owner's background work until the epoch ends.
func (l *Lane) runChores() {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	checkpointed := format.Position{Epoch: format.NoEpoch}
	for {
		select {
		case <-l.ctx.Done():
			return
		case <-ticker.C:
		}
		var state *State
		l.Inspect(func(s *State) {
			if checkpointed.Before(s.Next) {
				state = s
			}
		})
		if state != nil {
			// It fails only when the epoch ends.
			checkpointed, _ = WriteCheckpoint(l.ctx, l.config.Store, l.mu.RLocker(), state)
		}
	}
}
