package format

import (
	"fmt"
	"slices"
	"sort"
)

// A SpillRef leads to a spill: an object with the idle producers of one partition, for a range of ids.
//
// A partition's spills never overlap, so one get says whether a producer has ever appended there.
// More are added by rewriting. Ids rise with time, so that seldom touches any but the last. Files
// that overlap and are merged later would be cheaper to write, and need a filter each to be read.
type SpillRef struct {
	// LeaderEpoch and Number name it. Only one owner ever has a partition in a leader epoch.
	LeaderEpoch int32
	Number      int64
	// First and Last bound its ids. Any producer between them whose last batch is
	// before the offset Below is in the spill, and not in the partition's table.
	First, Last, Below int64
	Producers          int32
	// Stamp is when it was written, in milliseconds by the store's clock.
	Stamp int64
	// Partial says that it has the range of a spill that was lost. Only the log can tell of an id that it lacks.
	Partial bool
}

// Spills is what a partition knows of the producers that are not in its table. It never changes.
type Spills struct {
	// Refs are in the order of their ids.
	Refs []SpillRef
	// ForgottenBelow is an offset. Producers whose last batch is before it need not be known any more.
	ForgottenBelow int64
}

// Find returns the spill that has a producer, if any has.
func (s Spills) Find(id int64) (ref SpillRef, found bool) {
	if i := s.Index(id); i < len(s.Refs) && s.Refs[i].First <= id {
		return s.Refs[i], true
	}
	return SpillRef{}, false
}

// Index returns the index of the first ref that does not end before an id.
func (s Spills) Index(id int64) int {
	return sort.Search(len(s.Refs), func(i int) bool { return s.Refs[i].Last >= id })
}

// Replaces reports whether a table's entry has been spilled or forgotten.
func (s Spills) Replaces(p *Producer) bool {
	ref, _ := s.Find(p.ID)
	return p.Offset < max(ref.Below, s.ForgottenBelow)
}

// Below is an offset after the last batch of every producer that has been spilled or forgotten.
func (s Spills) Below() int64 {
	below := s.ForgottenBelow
	for _, ref := range s.Refs {
		below = max(below, ref.Below)
	}
	return below
}

// With returns the spills after a notice.
func (s Spills) With(n SpillNotice) Spills {
	added := Spills{Refs: n.Refs}
	s.ForgottenBelow = max(s.ForgottenBelow, n.ForgottenBelow)
	s.Refs = slices.DeleteFunc(slices.Clone(s.Refs), func(old SpillRef) bool {
		i := added.Index(old.First)
		return old.Below <= s.ForgottenBelow || i < len(n.Refs) && n.Refs[i].First <= old.Last
	})
	s.Refs = append(s.Refs, n.Refs...)
	sort.Slice(s.Refs, func(i, j int) bool { return s.Refs[i].First < s.Refs[j].First })
	return s
}

// A SpillNotice commits spills that are already in the store, in place of any that they overlap.
// It has no effect unless the partition is still in the leader epoch.
type SpillNotice struct {
	Partition   Partition
	LeaderEpoch int32
	Spills
}

// A RecalledProducer brings an entry back into its partition's table, ahead of its segment's runs.
// So the fold never has to read a spill.
type RecalledProducer struct {
	Partition Partition
	Producer  Producer
}

// RecalledHeadBytes is the most that one adds to a segment's head.
const RecalledHeadBytes = 116

// SpillsPrefix begins the key of every spill. They go by partition, so that a move leaves them as they are.
const SpillsPrefix = "producers/"

// PartitionSpillsPrefix begins the key of every spill of a partition.
func PartitionSpillsPrefix(p Partition) string {
	return fmt.Sprintf("%s%010d/%010d/", SpillsPrefix, p.Topic, p.Index)
}

// Key is producers/TOPIC/PARTITION/LEADER-EPOCH-NUMBER.
func (r SpillRef) Key(p Partition) string {
	return fmt.Sprintf("%s%010d-%012d", PartitionSpillsPrefix(p), r.LeaderEpoch, r.Number)
}

// ParseSpillKey is the inverse of [SpillRef.Key]. Of the ref it gives only the name.
func ParseSpillKey(key string) (p Partition, r SpillRef, ok bool) {
	_, err := fmt.Sscanf(key, SpillsPrefix+"%d/%d/%d-%d", &p.Topic, &p.Index, &r.LeaderEpoch, &r.Number)
	return p, r, err == nil && r.Key(p) == key
}

// EncodeSpill takes producers in the order of their ids.
func EncodeSpill(p Partition, ref SpillRef, producers []Producer) []byte {
	const usualProducerBytes = 44
	e := Begin(KindSpill, usualProducerBytes*len(producers))
	e.uses(ProducerSpills)
	e.Partition(p)
	e.spillRef(ref)
	for _, producer := range producers {
		e.producer(producer)
	}
	return e.Object()
}

// A Spill stays encoded, at half the memory, and has an index of every few producers.
type Spill struct {
	Partition Partition
	Ref       SpillRef
	blocks    []spillBlock
}

type spillBlock struct {
	first int64
	from  []byte // to the spill's end
}

const producersPerBlock = 64

// DecodeSpill keeps the object.
func DecodeSpill(object []byte) (*Spill, error) {
	d, err := Unwrap(object, KindSpill)
	if err != nil {
		return nil, err
	}
	s := &Spill{Partition: d.Partition(), Ref: d.spillRef()}
	for i, last := int32(0), s.Ref.First-1; i < s.Ref.Producers && d.Err() == nil; i++ {
		from, p := d.rest, Producer{}
		if p = d.producer(); p.ID <= last || p.ID > s.Ref.Last || p.Offset >= s.Ref.Below {
			d.Fail("producer %d is out of place", p.ID)
		}
		if last = p.ID; i%producersPerBlock == 0 {
			s.blocks = append(s.blocks, spillBlock{p.ID, from})
		}
	}
	return s, d.Finish()
}

// From yields the producers in order, from an id on.
func (s *Spill) From(id int64) func(yield func(Producer) bool) {
	return func(yield func(Producer) bool) {
		after := sort.Search(len(s.blocks), func(i int) bool { return s.blocks[i].first > id })
		for d := NewDecoder(s.blocks[max(0, after-1)].from); d.More(); {
			if p := d.producer(); p.ID >= id && !yield(p) {
				return
			}
		}
	}
}

// Find returns nil if the spill does not have the producer.
func (s *Spill) Find(id int64) *Producer {
	for p := range s.From(id) {
		if p.ID == id {
			return &p
		}
		break
	}
	return nil
}

// MemoryBytes is roughly what it takes to keep.
func (s *Spill) MemoryBytes() int {
	const bytesPerBlock, bytesPerSpill = 32, 512
	return len(s.blocks[0].from) + bytesPerBlock*len(s.blocks) + bytesPerSpill
}

func (e *Encoder) spillRef(r SpillRef) {
	for _, field := range []int64{int64(r.LeaderEpoch), r.Number, r.First, r.Last - r.First, r.Below, int64(r.Producers)} {
		e.Uint(uint64(field))
	}
	e.Int(r.Stamp)
	e.Bool(r.Partial)
}

func (d *Decoder) spillRef() SpillRef {
	r := SpillRef{LeaderEpoch: d.Uint31(), Number: d.Uint62(), First: d.producerID()}
	r.Last, r.Below, r.Producers, r.Stamp = r.First+d.producerID(), d.Uint62(), d.Uint31(), d.Int()
	if r.Partial = d.Bool(); r.Last < r.First || r.Producers == 0 {
		d.Fail("a spill of %d producers, from %d to %d", r.Producers, r.First, r.Last)
	}
	return r
}

func (e *Encoder) spills(s Spills) {
	EncodeList(e, s.Refs, (*Encoder).spillRef)
	e.Uint(uint64(s.ForgottenBelow))
}

func (d *Decoder) spills() Spills {
	s := Spills{DecodeList(d, (*Decoder).spillRef), d.Uint62()}
	for i := 1; i < len(s.Refs); i++ {
		if s.Refs[i].First <= s.Refs[i-1].Last {
			d.Fail("spills overlap at producer %d", s.Refs[i].First)
		}
	}
	return s
}

// taggedSpills has those of each partition that an object describes, in order.
func taggedSpills(tag uint64, partitions []*PartitionState) tagged {
	return tagged{
		tag: tag, feature: ProducerSpills,
		set: slices.ContainsFunc(partitions, func(p *PartitionState) bool { return len(p.Spills.Refs) > 0 || p.Spills.ForgottenBelow > 0 }),
		encode: func(e *Encoder) {
			for _, p := range partitions {
				e.spills(p.Spills)
			}
		},
		decode: func(d *Decoder) {
			for _, p := range partitions {
				p.Spills = d.spills()
			}
		},
	}
}

func (e *Encoder) spillNotice(n SpillNotice) {
	e.Partition(n.Partition)
	e.Uint(uint64(n.LeaderEpoch))
	e.spills(n.Spills)
}

func (d *Decoder) spillNotice() SpillNotice {
	return SpillNotice{d.Partition(), d.Uint31(), d.spills()}
}

func (e *Encoder) recalledProducer(r RecalledProducer) {
	e.Partition(r.Partition)
	e.producer(r.Producer)
}

func (d *Decoder) recalledProducer() RecalledProducer {
	return RecalledProducer{d.Partition(), d.producer()}
}
