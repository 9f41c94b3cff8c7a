package node

import (
	"testing"

	"driftlog/test/known"
)

func TestANodeHasRoomToOwnAllThePartitionsThatItsCatalogTakes(t *testing.T) {
	const partitions = 100_000 // which docs/limits.md allows with 256 MiB
	if room := (Config{MemoryBytes: 512 << 20}).maxPartitions(); room < partitions {
		t.Errorf("512 MiB have room for %d", room)
	}
	if room := (Config{MemoryBytes: 256 << 20}).maxPartitions(); room < partitions*2/3 {
		t.Errorf("one of three nodes has no room to stand by another: it has room for %d", room)
	} else if room < partitions {
		known.Shows(t, "busy-partitions", "256 MiB have room for %d", room)
	}
}
