package format

import (
	"fmt"
	"strings"
)

// A Mark ends the key of every object that holds a cluster's state, as in epochs/LANE/EPOCH.MARK. A put or a delete
// may land at any time after it was sent, even once the bucket has been emptied and another cluster has begun there.
// It then meets none of that cluster's keys. Clusters that earlier builds founded have the empty Mark.
type Mark string

const (
	markBytes = 8
	// markTag is even, so that a build which knows no marks stops at it.
	markTag = 12
)

// The old cluster may be of a build that knows no marks, and that deletes keys which it has listed. Such builds pass over a pack,
// a spill or a hint that has anything behind its numbers. From the rest they are kept as follows.
const (
	// slotLetter goes before the slot of a segment, a checkpoint or a part, of whose keys they read only the start.
	slotLetter = "s"
	// markedFolder goes before CatalogCheckpointsPrefix, below which they delete all keys but the first two, unread.
	markedFolder = "marked-"
)

// MarkKey holds the mark. A cluster without one has its catalog's first slot there, so the store decides which kind a bucket is.
var MarkKey = CatalogKey(0)

// markedPrefixes leave out what is the same for any cluster, is only a hint, or can only waste a number.
var markedPrefixes = [...]string{
	"segments/0", "packs/", "checkpoints/", "checkpoint-parts/", EpochsPrefix, MilestonesPrefix, DependentsPrefix, SpillsPrefix, SparsePrefix, CatalogPrefix, CatalogCopiesPrefix, CatalogCheckpointsPrefix,
	AuditPrefix,
}

func takesMark(key string) bool {
	for _, prefix := range markedPrefixes {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

// cutAtSlot splits the key of a segment, a checkpoint or a part before its slot. Any other key is all head.
func cutAtSlot(key string) (head, rest string) {
	if names := strings.SplitN(key, "/", 4); len(names) == 4 && (names[0] == "segments" || names[0] == "checkpoints" || names[0] == "checkpoint-parts") {
		rest = names[3]
	}
	return key[:len(key)-len(rest)], rest
}

// StoredPrefix is how the bucket's keys begin, for the objects whose keys have a prefix.
func (m Mark) StoredPrefix(prefix string) string {
	if m.Recovered() {
		return m.storedAfterRecovery(prefix, Mark.StoredPrefix)
	}
	if m == "" {
		return prefix
	}
	if strings.HasPrefix(prefix, CatalogCheckpointsPrefix) {
		return markedFolder + prefix
	}
	if head, rest := cutAtSlot(prefix); rest != "" {
		return head + slotLetter + rest
	}
	return prefix
}

// Stored is the key under which the bucket has an object. Keys of one kind sort as they do without the mark.
func (m Mark) Stored(key string) string {
	if m.Recovered() {
		return m.storedAfterRecovery(key, Mark.Stored)
	}
	if m == "" || !takesMark(key) || strings.HasSuffix(key, "/") {
		return m.StoredPrefix(key)
	}
	return m.StoredPrefix(key) + "." + string(m)
}

// Own is the inverse of Stored. It reports false for another cluster's key.
func (m Mark) Own(stored string) (key string, own bool) {
	if m.Recovered() {
		return m.ownAfterRecovery(stored)
	}
	if !takesMark(strings.TrimPrefix(stored, markedFolder)) {
		return stored, true
	}
	key, theirs := CutMark(stored)
	return key, theirs == m && m.Stored(key) == stored
}

// CutMark returns the key and the mark that a stored key is made of, whichever cluster's it is.
func CutMark(stored string) (string, Mark) {
	if dot := len(stored) - 2*markBytes - 1; dot >= 0 && stored[dot] == '.' && strings.Trim(stored[dot+1:], "0123456789abcdef") == "" {
		head, rest := cutAtSlot(strings.TrimPrefix(stored[:dot], markedFolder))
		return head + strings.TrimPrefix(rest, slotLetter), Mark(stored[dot+1:])
	}
	return stored, ""
}

// EncodeMark makes a mark of a nonce. To an earlier build, the object is a catalog slot that is too new.
func EncodeMark(nonce Nonce) []byte {
	e := Begin(KindCatalog, 0)
	e.Uint(0) // the slot
	e.Raw(nonce[:])
	e.Raw([]byte{0, 0, 0}) // no lanes, shards or changes
	e.tagged([]tagged{markField(new(true))})
	return e.Object()
}

// MarkIn returns the mark in what MarkKey holds. Anything else has none, and is left for the catalog to judge.
func MarkIn(object []byte) Mark {
	d, err := Unwrap(object, KindCatalog)
	if err != nil {
		return ""
	}
	slot, nonce, rest, marked := d.Uint(), d.Nonce(), d.Raw(3), false
	if slot != 0 || string(rest) != "\x00\x00\x00" {
		return ""
	}
	if d.tagged([]tagged{markField(&marked)}); d.Finish() != nil || !marked {
		return ""
	}
	return Mark(fmt.Sprintf("%x", nonce[:markBytes]))
}

// NewID makes an id for the mark's cluster: the mark, and then its complement. So the cluster's record has the mark too.
// A new field would not do, since an earlier build must read the record to see that its bucket is another cluster's.
func (m Mark) NewID() (id Nonce) {
	var mark []byte
	if _, err := fmt.Sscanf(string(m.Digits()), "%x", &mark); err != nil || len(mark) != markBytes {
		return NewNonce()
	}
	for i, b := range mark {
		id[i], id[markBytes+i] = b, ^b
	}
	return id
}

// Mark is empty if an earlier build wrote the record.
func (c Cluster) Mark() Mark {
	for i, b := range c.ID[:markBytes] {
		if c.ID[markBytes+i] != ^b {
			return ""
		}
	}
	return Mark(fmt.Sprintf("%x", c.ID[:markBytes]))
}

func markField(set *bool) tagged {
	return tagged{markTag, MarkedKeys, *set, func(*Encoder) {}, func(*Decoder) { *set = true }}
}
