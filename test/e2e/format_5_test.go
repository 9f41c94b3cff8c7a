package e2e

import (
	"slices"
	"testing"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
)

// TestBucketsOfEveryFormatSoFarAreReadAndCarriedOn reads these commits back.
func TestTheFixtureOfFormat5HasCommitsWithTheirOrigins(t *testing.T) {
	const bareBytes = 4 // of a small offset with no metadata
	hasOrigin := func(r format.ShardRecord) bool {
		s, wanted, err := group.Salvage(r.Key, r.Value)
		must(t, err)
		return wanted && s.Kind == group.SalvagedCommit && s.Group == fixtureGroup && s.Commit.Offset == fixtureCommit && len(r.Value) > bareBytes
	}
	for _, s := range decodeAll(t, unpack(t, "testdata/format-5.zip"), format.KindSegment, format.DecodeSegment) {
		if slices.ContainsFunc(s.ShardRecords, hasOrigin) {
			return
		}
	}
	t.Error("no segment has one")
}
