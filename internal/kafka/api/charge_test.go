package api

import "testing"

func TestLargeAnswersFromOwnersLeaveMemoryForSmallOnes(t *testing.T) {
	const memoryBytes = 16 << 20
	s := NewServer(backendOf(newFakeBackend()), Config{MemoryBytes: memoryBytes})
	defer s.Shutdown(t.Context())
	fill := func(bytes int) (releases []func()) {
		for release := s.Charge(bytes); release != nil; release = s.Charge(bytes) {
			releases = append(releases, release)
		}
		return releases
	}
	large, small := fill(memoryBytes/16), fill(1<<10)
	if len(large) != 4 || len(small)<<10 < memoryBytes/2 || len(small)<<10 > memoryBytes {
		t.Errorf("%d large charges were granted, and then %d small ones", len(large), len(small))
	}
	for _, release := range append(large, small...) {
		release()
	}
	if giants := fill(2 * memoryBytes); len(giants) != 1 {
		t.Errorf("%d were granted of those that are larger than all the memory", len(giants))
	}
}
