package format

import (
	"fmt"
	"math"
	"strings"
)

// A listing may show anything: somebody's files, or another cluster that lies below this one's prefix. What a parser takes
// for this cluster's may be deleted, so each takes a key only if it prints back the same.

// ParseOpenKey is the inverse of OpenKey.
func ParseOpenKey(key string) (lane LaneID, epoch Epoch, err error) {
	if _, err := fmt.Sscanf(key, EpochsPrefix+"%d/%d", &lane, &epoch); err != nil || lane < 0 || epoch < 0 || key != OpenKey(lane, epoch) {
		return 0, 0, strayKey(key)
	}
	return lane, epoch, nil
}

// ParseSlotKey is the inverse of SlotKey.
func ParseSlotKey(lane LaneID, key string) (Position, error) {
	if at, ok := positionAfter(SlotsPrefix(lane), key); ok && key == SlotKey(lane, at) {
		return at, nil
	}
	return Position{}, strayKey(key)
}

// ParseCheckpointKey is the inverse of CheckpointKey.
func ParseCheckpointKey(lane LaneID, key string) (Position, error) {
	if p, ok := positionAfter(CheckpointsPrefix(lane), key); ok && key == CheckpointKey(lane, p.inverse()) {
		return p.inverse(), nil
	}
	return Position{}, strayKey(key)
}

// ParseCheckpointPartKey returns the position of the checkpoint that a part or a fragment belongs to.
func ParseCheckpointPartKey(lane LaneID, key string) (Position, error) {
	if next, ok := positionAfter(CheckpointPartsPrefix(lane), key); ok {
		var checksum, number uint32
		name := key[strings.LastIndex(key, "/")+1:]
		if _, err := fmt.Sscanf(name, "%d", &number); err == nil && key == CheckpointPartKey(lane, next, int(number)) {
			return next, nil
		}
		if _, err := fmt.Sscanf(name, "root-%x-%d", &checksum, &number); err == nil && key == fragmentKey(lane, next, checksum, int(number)) {
			return next, nil
		}
	}
	return Position{}, strayKey(key)
}

// positionAfter does not look at what follows the position.
func positionAfter(prefix, key string) (p Position, ok bool) {
	_, err := fmt.Sscanf(strings.TrimPrefix(key, prefix), "%d/%d", &p.Epoch, &p.Slot)
	return p, err == nil && p.Epoch >= 0 && p.Slot >= 0
}

// ParseIDBlockKey is the inverse of IDBlockKey.
func ParseIDBlockKey(key string) (block int64, err error) {
	if _, err := fmt.Sscanf(key, IDBlocksPrefix+"%d", &block); err != nil || block < 0 || key != IDBlockKey(math.MaxInt64-block) {
		return 0, strayKey(key)
	}
	return math.MaxInt64 - block, nil
}

// ParseHeartbeatKey is the inverse of HeartbeatKey.
func ParseHeartbeatKey(key string) (NodeID, error) {
	var id uint64
	if _, err := fmt.Sscanf(key, HeartbeatsPrefix+"%x", &id); err != nil || key != HeartbeatKey(NodeID(id)) {
		return 0, strayKey(key)
	}
	return NodeID(id), nil
}

// IsCatalogCheckpointKey reports whether CatalogCheckpointKey makes a key.
func IsCatalogCheckpointKey(key string) bool {
	var inverse int64
	_, err := fmt.Sscanf(key, CatalogCheckpointsPrefix+"%d", &inverse)
	return err == nil && inverse >= 0 && key == CatalogCheckpointKey(math.MaxInt64-inverse)
}

// IsUnsafeKey reports whether a key is UnsafeStoreKey, or one that UnsafeEndpointKey makes.
func IsUnsafeKey(key string) bool {
	var hash uint32
	_, err := fmt.Sscanf(key, UnsafePrefix+"endpoint-%x", &hash)
	return key == UnsafeStoreKey || err == nil && key == unsafeEndpointKey(hash)
}

func strayKey(key string) error { return InObject(key, Damaged("not a key that Driftlog writes")) }
