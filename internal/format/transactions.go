package format

import (
	"math"
	"slices"
	"sort"
)

// An OpenPart is one transaction's batches in one partition, until its marker follows them.
type OpenPart struct {
	// LeaderEpoch and First name it in its partition. A zombie's part may have the same offset, but not the same leader epoch.
	LeaderEpoch int32
	First       int64

	Producer int64
	Epoch    int16
	// ID is the transactional id, which leads to the shard that knows the outcome.
	ID string
}

// A Marker closes its producer's open part. It takes one offset.
type Marker struct {
	Producer, Offset int64
	Commit           bool
}

// An Abort says that a producer's batches from First up to the offset of their Marker are not for read_committed.
type Abort struct{ Producer, First, Marker int64 }

// Parts is what a partition knows of transactions. Its slices never change, but for being appended to.
type Parts struct {
	// Open are in the order of their offsets. A producer has one at most.
	Open []OpenPart
	// Aborts are all those whose markers are at AbortsFrom or later, in that order. The others are only in packs.
	Aborts     []Abort
	AbortsFrom int64
	// MarkedTo is the offset after the last marker. It and the gaps are hints.
	MarkedTo int64
	Gap      Gap
	OpenGap  *OpenGap
}

// keptAborts is how many stay in a partition's state once they are packed, so that a reader who is a little behind needs no pack.
const keptAborts = 32

// What a part adds to a segment's head at most, besides its batches and its id.
const OpenPartHeadBytes, MarkerHeadBytes = 48, 32

// Stable is the last stable offset: read_committed sees only what is before it.
func (p *PartitionState) Stable() int64 {
	if len(p.Parts.Open) == 0 {
		return p.End
	}
	return max(p.Start, p.Parts.Open[0].First)
}

// HasAborts reports whether there are any, here or in packs.
func (p Parts) HasAborts() bool { return len(p.Aborts) > 0 || p.AbortsFrom > 0 }

// Index is the place in Open of a producer's part, or -1.
func (p Parts) Index(producer int64) int {
	return slices.IndexFunc(p.Open, func(open OpenPart) bool { return open.Producer == producer })
}

// After returns the parts once a run has opened and closed its own.
func (p Parts) After(run *Run) (Parts, error) {
	p.Open = slices.Clone(p.Open)
	opened, markers := run.Opened, run.Markers
	for last := run.Base - 1; len(opened)+len(markers) > 0; {
		var producer, offset int64
		opens := len(markers) == 0 || len(opened) > 0 && opened[0].First < markers[0].Offset
		if opens {
			producer, offset = opened[0].Producer, opened[0].First
		} else {
			producer, offset = markers[0].Producer, markers[0].Offset
		}
		i := p.Index(producer)
		if offset <= last || offset >= run.Base+run.Count || opens == (i >= 0) {
			return p, Damaged("opens or closes a part of producer %d out of turn, at offset %d of partition %v", producer, offset, run.Partition)
		}
		if last = offset; opens {
			p.Open, opened = append(p.Open, opened[0]), opened[1:]
			continue
		}
		if !markers[0].Commit {
			p.Aborts = append(p.Aborts, Abort{producer, p.Open[i].First, offset})
		}
		p.Open, p.MarkedTo, markers = slices.Delete(p.Open, i, i+1), offset+1, markers[1:]
	}
	if len(p.Open) == 0 {
		p.Open = nil
	}
	return p, nil
}

// Packed returns the parts once all that is before an offset is in packs, or has been given up.
func (p Parts) Packed(end int64) Parts {
	if dropped := len(AbortsIn(p.Aborts, 0, end)) - keptAborts; dropped > 0 {
		p.AbortsFrom, p.Aborts = p.Aborts[dropped-1].Marker+1, slices.Clone(p.Aborts[dropped:])
	}
	return p
}

// AbortsIn returns the aborts whose markers are from one offset up to another.
func AbortsIn(aborts []Abort, from, to int64) []Abort {
	aborts = aborts[sort.Search(len(aborts), func(i int) bool { return aborts[i].Marker >= from }):]
	n := sort.Search(len(aborts), func(i int) bool { return aborts[i].Marker >= to })
	return aborts[:n:n]
}

// AppendAborts adds those of the aborts that a reader of the offsets from one up to another must hear of.
// One whose marker it has passed is left out, or it would drop that producer's later events too.
func AppendAborts(told, aborts []Abort, from, to int64) []Abort {
	for _, abort := range AbortsIn(aborts, from, math.MaxInt64) {
		if abort.First < to {
			told = append(told, abort)
		}
	}
	return told
}

func (e *Encoder) openPart(p OpenPart) {
	e.Uint(uint64(p.LeaderEpoch))
	e.Uint(uint64(p.First))
	e.Uint(uint64(p.Producer))
	e.Uint(uint64(p.Epoch))
	e.Text(p.ID)
}

func (d *Decoder) openPart() OpenPart {
	return OpenPart{d.Uint31(), d.Uint62(), d.producerID(), int16(d.UintUpTo(math.MaxInt16)), d.Text()}
}

func (e *Encoder) marker(m Marker) {
	e.Uint(uint64(m.Producer))
	e.Uint(uint64(m.Offset))
	e.Bool(m.Commit)
}

func (d *Decoder) marker() Marker { return Marker{d.producerID(), d.Uint62(), d.Bool()} }

func (e *Encoder) aborts(aborts []Abort) {
	var before int64
	EncodeList(e, aborts, func(e *Encoder, a Abort) {
		e.Uint(uint64(a.Producer))
		e.Uint(uint64(a.Marker - before))
		e.Uint(uint64(a.Marker - a.First))
		before = a.Marker
	})
}

func (d *Decoder) aborts() []Abort {
	var before int64
	return DecodeList(d, func(d *Decoder) Abort {
		a := Abort{Producer: d.producerID(), Marker: before + d.Uint62()}
		if a.First = a.Marker - d.Uint62(); a.Marker <= before || a.Marker > math.MaxInt64/2 || a.First < 0 || a.First == a.Marker {
			d.Fail("an abort of offsets %d to %d, after one up to %d", a.First, a.Marker, before)
		}
		before = a.Marker
		return a
	})
}

// taggedSome has a value for some of an object's items, each after its place among them.
func taggedSome(tag uint64, items int, has func(i int) bool, encode func(*Encoder, int), decode func(*Decoder, int)) tagged {
	field := tagged{tag: tag, feature: Transactions}
	for i := 0; i < items && !field.set; i++ {
		field.set = has(i)
	}
	field.encode = func(e *Encoder) {
		for i := range items {
			if has(i) {
				e.Len(i)
				encode(e, i)
			}
		}
	}
	field.decode = func(d *Decoder) {
		for last := -1; d.More(); {
			i := int(d.Uint31())
			if i <= last || i >= items {
				d.Fail("transactions for item %d of %d", i, items)
				return
			}
			decode(d, i)
			last = i
		}
	}
	return field
}

// taggedRunParts has the parts that each run opens and closes.
func taggedRunParts(tag uint64, runs []Run) tagged {
	return taggedSome(tag, len(runs), func(i int) bool { return runs[i].ChangesParts() },
		func(e *Encoder, i int) {
			EncodeList(e, runs[i].Opened, (*Encoder).openPart)
			EncodeList(e, runs[i].Markers, (*Encoder).marker)
		},
		func(d *Decoder, i int) {
			runs[i].Opened, runs[i].Markers = DecodeList(d, (*Decoder).openPart), DecodeList(d, (*Decoder).marker)
		})
}

// ChangesParts reports whether the run opens or closes any.
func (r *Run) ChangesParts() bool { return len(r.Opened)+len(r.Markers) > 0 }

// taggedParts has those of each partition that an object describes.
func taggedParts(tag uint64, partitions []*PartitionState) tagged {
	return taggedSome(tag, len(partitions),
		func(i int) bool { p := &partitions[i].Parts; return len(p.Open)+len(p.Aborts) > 0 || p.AbortsFrom > 0 },
		func(e *Encoder, i int) {
			p := partitions[i].Parts
			EncodeList(e, p.Open, (*Encoder).openPart)
			e.aborts(p.Aborts)
			e.Uint(uint64(p.AbortsFrom))
		},
		func(d *Decoder, i int) {
			partitions[i].Parts = Parts{Open: DecodeList(d, (*Decoder).openPart), Aborts: d.aborts(), AbortsFrom: d.Uint62()}
		})
}

// taggedAborts has those whose markers are in each section of a pack.
func taggedAborts(tag uint64, p *Pack) tagged {
	return taggedSome(tag, len(p.Sections), func(i int) bool { return len(p.Aborts[p.Sections[i].Partition]) > 0 },
		func(e *Encoder, i int) { e.aborts(p.Aborts[p.Sections[i].Partition]) },
		func(d *Decoder, i int) {
			if p.Aborts == nil {
				p.Aborts = map[Partition][]Abort{}
			}
			p.Aborts[p.Sections[i].Partition] = d.aborts()
		})
}
