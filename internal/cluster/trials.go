package cluster

import (
	"context"
	"fmt"

	"driftlog/internal/store"
)

// A spreadTrial gives each of a probe's writes a key of its own, and has its read go to the last.
// At a store that takes one write a second for a key, each further part would otherwise make a probe a second later, and so fail it.
type spreadTrial struct {
	store.Client
	probe uint64
	keys  []string
}

func (s *spreadTrial) Start(ctx context.Context, r store.Request) store.Pending {
	if r.Op != store.Get {
		s.keys = append(s.keys, fmt.Sprintf("%s-%d-%d", r.Key, s.probe, len(s.keys)))
	}
	r.Key = s.keys[len(s.keys)-1]
	return s.Client.Start(ctx, r)
}

// clear does not wait. What it leaves is deleted along with the next dead node's heartbeat.
func (s *spreadTrial) clear(ctx context.Context) {
	s.Client.Start(ctx, store.Request{Op: store.Delete, Class: store.Collect, Key: s.keys[0], Keys: s.keys, Impatient: true})
}
