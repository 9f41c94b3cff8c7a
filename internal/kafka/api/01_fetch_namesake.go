package api

import (
	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// mayMeanNamesake reports whether a fetch by name may have the position that its client had in a deleted topic. Any other old leader epoch is served.
func (s *Server) mayMeanNamesake(p format.Partition, leaderEpoch int32) bool {
	_, current, _ := s.backend.Routes.Leader(p)
	return catalog.OfEarlierNamesake(leaderEpoch, current)
}
