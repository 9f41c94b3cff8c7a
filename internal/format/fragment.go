package format

import (
	"math"
	"slices"
)

// Fragments stands at a checkpoint's key if its root is over [Bounds.HeadBytes], as it is with full
// shards or very many partitions. The root's bytes are then in so many objects, which are written first.
type Fragments struct {
	Lane  LaneID
	Next  Position
	Count int32
	// Checksum is the whole root's. It is in the fragments' keys, so two attempts never mix.
	Checksum uint32
}

// fragmentHeadBytes is more than a fragment's envelope and header take.
const fragmentHeadBytes = 32

// Fragment returns what to put for an encoded root: at its key, and before that at [Fragments.Keys].
// There are no fragments if the root is within the bounds, or older than they are.
func (b Bounds) Fragment(lane LaneID, next Position, root []byte) (f Fragments, atKey []byte, fragments [][][]byte, err error) {
	if len(root) <= b.rootBytes(root) {
		return f, root, nil, nil
	}
	// Check will see only the fragments.
	if err := Within("a checkpoint's root", len(root), math.MaxUint32); err != nil {
		return f, nil, nil, err
	}
	if _, err := DecodeCheckpointOutline(root); err != nil {
		return f, nil, nil, err
	}
	for body := range slices.Chunk(root, b.HeadBytes-fragmentHeadBytes) {
		e := Begin(KindFragment, 0)
		e.uses(RootFragments)
		e.Len(len(fragments))
		e.Checksum(Checksum(body))
		fragments = append(fragments, [][]byte{e.Object(), body})
	}
	f = Fragments{lane, next, int32(len(fragments)), Checksum(root)}
	return f, f.Encode(), fragments, nil
}

// rootBytes is the most that one object may have of a root.
func (b Bounds) rootBytes(root []byte) int {
	if Version(root[4]).Has(RootFragments) {
		return b.HeadBytes
	}
	return MaxObjectBytes
}

// Keys are the fragments', in order. They lie among the checkpoint's parts, so one listing finds both.
func (f Fragments) Keys() (keys []string) {
	for number := range f.Count {
		keys = append(keys, fragmentKey(f.Lane, f.Next, f.Checksum, int(number)))
	}
	return keys
}

func (f Fragments) Encode() []byte {
	e := Begin(KindFragments, 0)
	e.uses(RootFragments)
	e.Lane(f.Lane)
	e.Position(f.Next)
	e.Uint(uint64(f.Count))
	e.Checksum(f.Checksum)
	return e.Object()
}

func DecodeFragments(object []byte) (Fragments, error) {
	const maxCount = 99_999 // which keys have digits for
	d, err := Unwrap(object, KindFragments)
	if err != nil {
		return Fragments{}, err
	}
	f := Fragments{d.Lane(), d.Position(), int32(d.UintUpTo(maxCount)), d.Checksum()}
	return f, d.Finish()
}

// FragmentBody checks a fragment, and returns its share of the root.
func FragmentBody(object []byte, number int) ([]byte, error) {
	d, err := Unwrap(object, KindFragment)
	if err != nil {
		return nil, err
	}
	_, headBytes, _ := Peek(object)
	if d.Uint() != uint64(number) || d.Checksum() != Checksum(object[headBytes:]) {
		d.Fail("is not fragment %d, or has a wrong checksum", number)
	}
	return object[headBytes:], d.Finish()
}
