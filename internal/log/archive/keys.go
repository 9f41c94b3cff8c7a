package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"driftlog/internal/format"
)

const (
	keySlotBytes = 24
	// A keyMap is full at keysPerTen of every ten slots.
	keysPerTen = 8
)

// A keyMap has the last offset of each key in a pass's range. It keeps 128 bits of a key's hash, and not the key. Two keys with
// one hash would cost one of them its value, so the hash begins with a secret, and no client can look for such a pair.
type keyMap struct {
	slots []keySlot
	keys  int
	// input is the secret, and then room for a key.
	input []byte
}

type keySlot struct {
	hash [2]uint64
	// next is the offset after the key's last event, and 0 in an empty slot.
	next int64
}

// newKeyMap takes no more memory than so many events can need.
func newKeyMap(secret format.Nonce, maxBytes, events int64) *keyMap {
	const leastSlots = 2
	return &keyMap{slots: make([]keySlot, max(leastSlots, min(maxBytes/keySlotBytes, events*10/keysPerTen+leastSlots))), input: secret[:]}
}

// find returns the key's slot, or the empty one that it would take.
func (m *keyMap) find(key []byte) (*keySlot, [2]uint64) {
	m.input = append(m.input[:len(format.Nonce{})], key...)
	sum := sha256.Sum256(m.input)
	hash := [2]uint64{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
	for i, _ := bits.Mul64(hash[0], uint64(len(m.slots))); ; i++ {
		if i == uint64(len(m.slots)) {
			i = 0
		}
		if slot := &m.slots[i]; slot.next == 0 || slot.hash == hash {
			return slot, hash
		}
	}
}

// put reports false if the key is new and there is no room for it.
func (m *keyMap) put(key []byte, offset int64) bool {
	slot, hash := m.find(key)
	if slot.next == 0 {
		if m.keys == len(m.slots)*keysPerTen/10 {
			return false
		}
		m.keys++
	}
	*slot = keySlot{hash, offset + 1}
	return true
}

// supersedes reports whether it has a later event of the key.
func (m *keyMap) supersedes(key []byte, offset int64) bool {
	if m.keys == 0 {
		return false
	}
	slot, _ := m.find(key)
	return slot.next > offset+1
}
