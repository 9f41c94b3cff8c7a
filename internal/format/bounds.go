package format

import (
	"errors"
	"fmt"
	"math"
)

// Nothing is written that could not be read. Each writer keeps within the bounds here, by splitting
// what it has or by refusing it before it is accepted. In case one does not, [Bounds.Check] stands
// between them all and the store.
const (
	// MaxObjectBytes is the most that is put or got at once. Only a pack with very many index pages
	// comes near it, or a segment of release 0.1, whose body had no bound.
	MaxObjectBytes = math.MaxInt32
	// MaxHeadBytes is for a segment's head, which its owner sends to the standby in one message, a
	// checkpoint's root and a catalog slot. It has room for a full shard, and more.
	MaxHeadBytes = 48 << 20
	// MaxBodyBytes is for a segment's body, and so for a batch.
	MaxBodyBytes = 16 << 20
	// maxOffset leaves room for one more batch below what [Decoder.Uint62] reads.
	maxOffset = math.MaxInt64/2 - math.MaxInt32
)

// Bounds are those that a test may lower, in order to reach them. Readers never depend on them.
type Bounds struct {
	HeadBytes, BodyBytes, CatalogSlotBytes int
	// Offset is the first at which no batch may begin.
	Offset int64
	// RootProducers is the most that a checkpoint has in its root, and not in parts.
	RootProducers int
}

// DefaultBounds are a node's.
var DefaultBounds = Bounds{HeadBytes: MaxHeadBytes, BodyBytes: MaxBodyBytes, CatalogSlotBytes: MaxHeadBytes, Offset: maxOffset, RootProducers: 1 << 10}

// ErrTooLarge refuses what would not fit in the object that has to hold it.
var ErrTooLarge = errors.New("too large to store")

// Within returns an ErrTooLarge if something has more bytes than its bound.
func Within(what string, bytes, bound int) error {
	if bytes > bound {
		return fmt.Errorf("%w: %s has %d bytes, and may have %d", ErrTooLarge, what, bytes, bound)
	}
	return nil
}

// Check returns an error unless an object is within the bounds, and its head decodes. That covers
// every count and length, since it is the decoders that bound those. The first part is the head.
func (b Bounds) Check(parts [][]byte) error {
	head, bodyBytes := parts[0], 0
	for _, part := range parts[1:] {
		bodyBytes += len(part)
	}
	if err := Within("an object", len(head)+bodyBytes, MaxObjectBytes); err != nil {
		return err
	}
	kind, _, err := Peek(head)
	switch kind {
	case KindSegment:
		err = errors.Join(Within("a segment's head", len(head), b.HeadBytes), Within("a segment's body", bodyBytes, b.BodyBytes))
	case KindCheckpoint, KindFragment:
		err = Within("a checkpoint's root, or a fragment of it,", len(head)+bodyBytes, b.rootBytes(head))
	case KindCatalog:
		err = Within("a catalog slot", len(head), b.CatalogSlotBytes)
	}
	if err != nil {
		return err
	}
	return decodes(head, kind)
}

func decodes(head []byte, kind Kind) (err error) {
	switch kind {
	case KindSegment:
		_, err = DecodeSegment(head)
	case KindSeal:
		_, err = DecodeSeal(head)
	case KindOpen:
		_, err = DecodeOpen(head)
	case KindCheckpoint:
		_, err = DecodeCheckpointOutline(head)
	case KindCheckpointPart:
		_, err = DecodeCheckpointPart(head)
	case KindFragments:
		_, err = DecodeFragments(head)
	case KindCatalog:
		_, err = DecodeCatalogSlot(head)
	case KindCatalogCheckpoint:
		_, err = DecodeCatalogCheckpoint(head)
	case KindMember:
		_, err = DecodeHeartbeat(head)
	case KindPack:
		_, err = DecodePack(head)
	case KindSpill:
		_, err = DecodeSpill(head)
	case KindAudit:
		_, err = DecodeAuditSlot(head)
	case KindGreeters:
		_, err = DecodeGreeters(head)
	default: // it has no counts
		_, err = Unwrap(head, kind)
	}
	return err
}

// What things add to a segment's head, at most.
const (
	// bareHeadBytes is for the fields that every segment has, and the lengths of its lists.
	bareHeadBytes = 188
	// BatchHeadBytes is for a batch's sequence, and a run of its own, with what merging saved of that.
	BatchHeadBytes = 98
	// recordHeadBytes is for a group record's shard and lengths.
	recordHeadBytes = 11
)

// HeadRoom is how much may be added to a segment's head.
func (b Bounds) HeadRoom() int { return b.HeadBytes - bareHeadBytes }

// RecordsHeadBytes is the most that group records add to a segment's head.
func RecordsHeadBytes(records []ShardRecord) (bytes int) {
	for _, r := range records {
		bytes += recordHeadBytes + len(r.Key) + len(r.Value)
	}
	return bytes
}

// ShardHeadBytes is the most that a shard's records add to a segment's head, in a parcel.
func ShardHeadBytes(records map[string][]byte) (bytes int) {
	for key, value := range records {
		bytes += recordHeadBytes + len(key) + len(value)
	}
	return bytes
}

// HeadBytes is the most that upkeep adds to a segment's head.
func (u Upkeep) HeadBytes() int { return len((&Segment{Upkeep: u}).Head()) - emptyHeadBytes }

// HeadBytes is the most that a placement adds to a segment's head.
func (p Placement) HeadBytes() int {
	bytes := len((&Segment{Placement: p}).Head()) - emptyHeadBytes
	if len(p.FirstEpochs) > 0 {
		bytes += laneSlotBytes
	}
	return bytes
}

// laneSlotBytes is the most that a [LaneSlot] takes.
const laneSlotBytes = 17

var emptyHeadBytes = len(new(Segment).Head())

// ParcelRoom is the most that a parcel may have, so that any lane can adopt it.
func (b Bounds) ParcelRoom() int {
	return b.HeadRoom() - laneSlotBytes
}

// Bytes is what a parcel adds to the head that has its release or its adoption, tagged sections included.
func (p Parcel) Bytes() int { return (&Release{Parcel: p}).Bytes() }

// Bytes is that of its parcel, and of where each thing in that goes.
func (r *Release) Bytes() int {
	var e Encoder
	e.parcel(r.Parcel)
	e.tagged((&Segment{Upkeep: Upkeep{Release: r}}).tagged())
	return len(e.Buf)
}

// Bytes is the most that a change adds to a catalog slot.
func (c CatalogChange) Bytes() int {
	var e Encoder
	e.catalogChange(c)
	if c.Action == ChangeAccess {
		encodeOptional(&e, c.Access.Security, (*Encoder).security)
		e.Uint(securityTag)
		e.Len(MaxHeadBytes) // the longest that the tagged field's length can be
	}
	if c.Action == DeleteTopic {
		e.Uint(uint64(c.EarlierDeletedBy))
		e.Uint(earlierDeletionsTag)
		e.Len(MaxHeadBytes)
	}
	e.quotaFields(c)
	return len(e.Buf) + 1 // by which the list's length may grow
}

// Divide cuts upkeep into shares that each add at most so much to a head, and that have the same
// effect if they are committed in order. One notice, or the records of a move, cannot be cut.
func (u Upkeep) Divide(headBytes int) ([]Upkeep, error) {
	tooLarge := Within("a record", u.HeadBytes(), headBytes)
	if tooLarge == nil {
		return []Upkeep{u}, nil
	}
	var first Upkeep
	switch {
	case len(u.SetAside) > 0: // before their stand-ins, or the segments could be collected
		first.SetAside, u.SetAside = halves(u.SetAside)
	case len(u.Bases) > 0: // before their packs are announced, or a sweep could take those for orphans
		first.Bases, u.Bases = halves(u.Bases)
	case len(u.Packs) > 0:
		first.Packs, u.Packs = halves(u.Packs)
	case len(u.Trims) > 0:
		first.Trims, u.Trims = halves(u.Trims)
	case len(u.Spills) > 0:
		first.Spills, u.Spills = halves(u.Spills)
	case len(u.LetGo) > 0:
		first.LetGo, u.LetGo = halves(u.LetGo)
	case len(u.Copies) > 0:
		first.Copies, u.Copies = halves(u.Copies)
	}
	if first.HeadBytes() == 0 || u.HeadBytes() == 0 {
		return nil, tooLarge
	}
	before, err := first.Divide(headBytes)
	if err != nil {
		return nil, err
	}
	after, err := u.Divide(headBytes)
	return append(before, after...), err
}

// halves gives the first an odd item.
func halves[T any](items []T) (first, second []T) {
	return items[:(len(items)+1)/2], items[(len(items)+1)/2:]
}
