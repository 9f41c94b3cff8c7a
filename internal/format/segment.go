package format

import (
	"math"
	"slices"
)

// A Segment is the header of one flush: everything that it changes in its lane. The body holds
// the runs' batches, back to back in the order of Runs:
//
//	| envelope | header | run 0: batch batch ... | run 1: batch ... | ...
//
// A merged batch is followed by its rows, which package batch defines.
//
// Offsets, producer sequences and data are in one object, so they commit together.
type Segment struct {
	Lane LaneID
	At   Position
	// Nonce is that of the epoch's open record.
	Nonce Nonce
	// Committed is how many of the epoch's slots were committed when this one was put. It lets an
	// audit tell a segment that has gone missing from one that never landed.
	Committed Slot
	// ClockMillis is the lane's own clock, which runs only while it has an owner that is awake.
	ClockMillis int64
	// Date is a hint, and is set only beside runs.
	Date Date

	Recalled     []RecalledProducer
	Runs         []Run
	ShardRecords []ShardRecord
	Upkeep       Upkeep
	// Placement takes effect after all the rest.
	Placement Placement
	// Needs are those that the lane did not have yet.
	Needs Needs
}

// A Run is the batches that a segment adds to one partition.
type Run struct {
	Partition    Partition
	Base         int64 // the first offset
	Count        int64 // of events
	MaxTimestamp int64
	Bytes        int32
	Checksum     uint32
	// SavedBytes is how much larger the batches were as the owner received them. Only a run that has some may have merged batches.
	SavedBytes int32
	Sequences  []Sequence // one for each idempotent batch that was sent, in order
	// Opened and Markers are the parts of transactions that it begins and ends, each in order.
	Opened  []OpenPart
	Markers []Marker
}

// ReceivedBytes is the size of the run's batches before any were merged or compressed at the flush.
func (r *Run) ReceivedBytes() int64 { return int64(r.Bytes) + int64(r.SavedBytes) }

// A Sequence says who sent a batch, which is what recognises its retry.
type Sequence struct {
	Producer     int64
	Epoch        int16
	First, Count int32
	// Digest is of the batch's events. It is 0 unless the write version has [Digests].
	Digest uint32
	Offset int64 // of the batch; stored relative to the run's Base
}

// A Placement is what the catalog's slots, up to CatalogSlots, mean for one lane. A lane takes
// each catalog slot exactly once. The zero Placement changes nothing.
type Placement struct {
	CatalogSlots int64
	Partitions   []Partition // new and empty
	Shards       []Shard     // likewise
	Dropped      []TopicID
	// FirstEpochs has the first leader epoch of those topics whose partitions do not begin in the lane's epoch.
	FirstEpochs map[TopicID]int32
	// Trash replaces the lane's. It has topics that are on other lanes too, since their partitions may move here.
	Trash Trash
	// Version is the write version. A build that is too old for it cannot follow the lane any further.
	Version Version
}

// Head encodes the segment's envelope and header.
func (s *Segment) Head() []byte {
	const bytesPerRun, bytesPerSequence = 32, 16
	hint := 128
	for _, run := range s.Runs {
		hint += bytesPerRun + bytesPerSequence*len(run.Sequences)
	}
	s = s.asStored()
	e := Begin(KindSegment, hint)
	e.Lane(s.Lane)
	e.Position(s.At)
	e.Raw(s.Nonce[:])
	e.Uint(uint64(s.Committed))
	e.Uint(uint64(s.ClockMillis))
	e.Uint(0) // release 0.1 said here which producers to forget
	EncodeList(e, s.Runs, (*Encoder).run)
	EncodeList(e, s.ShardRecords, (*Encoder).shardRecord)
	e.upkeep(s.Upkeep)
	e.placement(s.Placement)
	e.tagged(s.tagged())
	return e.Object()
}

func (s *Segment) tagged() []tagged {
	var moved []*PartitionState
	if release := s.Upkeep.Release; release != nil {
		moved = release.Parcel.states()
	}
	for _, adoption := range s.Upkeep.Adoptions {
		moved = append(moved, adoption.Parcel.states()...)
	}
	return []tagged{
		taggedList(2, ProducerSpills, &s.Recalled, (*Encoder).recalledProducer, (*Decoder).recalledProducer),
		taggedList(4, ProducerSpills, &s.Upkeep.Spills, (*Encoder).spillNotice, (*Decoder).spillNotice),
		taggedSpills(6, moved),
		taggedVersion(8, &s.Placement.Version),
		taggedList(9, Crews, &s.Upkeep.Legacies, (*Encoder).legacy, (*Decoder).legacy),
		taggedValue(10, Crews, &s.Upkeep.Raise, (*Encoder).Bool, (*Decoder).Bool),
		taggedDigests(11, s.Runs),
		taggedBound(12, s.Upkeep.Release),
		taggedTrash(14, &s.Placement.Trash),
		taggedRunParts(20, s.Runs),
		taggedParts(22, moved),
		taggedGaps(23, moved),
		taggedTrimGaps(25, s.Upkeep.Trims),
		taggedPartitionsOpenGaps(27, moved),
		taggedNeeds(29, &s.Needs),
		taggedList(30, Compaction, &s.Upkeep.Bases, (*Encoder).baseNotice, (*Decoder).baseNotice),
		taggedCopies(32, &s.Upkeep.Copies),
		taggedRoots(34, s.Upkeep.movedRoots()),
		taggedValue(41, Compaction, &s.Date, (*Encoder).date, (*Decoder).date),
		taggedSavings(42, s.Runs),
		taggedTrimsOpenGaps(61, s.Upkeep.Trims),
	}
}

// taggedSavings has a number for each run, in order.
func taggedSavings(tag uint64, runs []Run) tagged {
	return tagged{
		tag: tag, feature: MergedBatches, set: slices.ContainsFunc(runs, func(r Run) bool { return r.SavedBytes > 0 }),
		encode: func(e *Encoder) {
			for i := range runs {
				e.Uint(uint64(runs[i].SavedBytes))
			}
		},
		decode: func(d *Decoder) {
			for i := range runs {
				runs[i].SavedBytes = d.Uint31()
			}
		},
	}
}

// taggedDigests has one for each of the runs' sequences, in order.
func taggedDigests(tag uint64, runs []Run) tagged {
	digests := func(yield func(*uint32) bool) {
		for i := range runs {
			for j := range runs[i].Sequences {
				if !yield(&runs[i].Sequences[j].Digest) {
					return
				}
			}
		}
	}
	field := tagged{tag: tag, feature: Digests}
	for digest := range digests {
		if field.set = *digest != 0; field.set {
			break
		}
	}
	field.encode = func(e *Encoder) {
		for digest := range digests {
			e.Checksum(*digest)
		}
	}
	field.decode = func(d *Decoder) {
		for digest := range digests {
			*digest = d.Checksum()
		}
	}
	return field
}

// DecodeSegment reads a segment's head. The body may be missing.
func DecodeSegment(object []byte) (*Segment, error) {
	d, err := Unwrap(object, KindSegment)
	if err != nil {
		return nil, err
	}
	s := &Segment{
		Lane:        d.Lane(),
		At:          d.Position(),
		Nonce:       d.Nonce(),
		Committed:   Slot(d.Uint62()),
		ClockMillis: d.Uint62(),
	}
	d.Uint()
	s.Runs, s.ShardRecords = DecodeList(d, (*Decoder).run), DecodeList(d, (*Decoder).shardRecord)
	s.Upkeep, s.Placement = d.upkeep(), d.placement()
	d.tagged(s.tagged())
	s.joinPlacement()
	var bodyBytes int64
	for _, run := range s.Runs {
		bodyBytes += int64(run.Bytes)
	}
	if bodyBytes > MaxObjectBytes { // as release 0.1 could write; a StoredRun could not point into it
		d.stop(Within("the segment's body", int(bodyBytes), MaxObjectBytes))
	}
	return s, d.Finish()
}

// SegmentBody checks a whole segment, which must be the one for the given slot, and returns its body.
func SegmentBody(object []byte, lane LaneID, at Position) ([]byte, error) {
	s, body, err := openSegment(object, lane, at)
	if err != nil {
		return nil, err
	}
	rest := body
	for _, run := range s.Runs {
		if _, err := run.batchesAt(rest); err != nil {
			return nil, err
		}
		rest = rest[run.Bytes:]
	}
	if len(rest) > 0 {
		return nil, Damaged("%d bytes after the last run", len(rest))
	}
	return body, nil
}

// openSegment does not check the body.
func openSegment(object []byte, lane LaneID, at Position) (s *Segment, body []byte, err error) {
	if s, err = DecodeSegment(object); err != nil {
		return nil, nil, err
	}
	if s.Lane != lane || s.At != at {
		return nil, nil, Damaged("holds lane %d's segment %v", s.Lane, s.At)
	}
	_, headBytes, _ := Peek(object)
	return s, object[headBytes:], nil
}

// batchesAt checks that data begins with the run's batches, and returns those.
func (r *Run) batchesAt(data []byte) ([]byte, error) {
	if int(r.Bytes) > len(data) || Checksum(data[:r.Bytes]) != r.Checksum {
		return nil, Damaged("wrong checksum for offsets %d to %d of partition %v", r.Base, r.Base+r.Count-1, r.Partition)
	}
	return data[:r.Bytes], nil
}

func (e *Encoder) run(r Run) {
	e.Partition(r.Partition)
	e.Uint(uint64(r.Base))
	e.Uint(uint64(r.Count))
	e.Int(r.MaxTimestamp)
	e.Uint(uint64(r.Bytes))
	e.Checksum(r.Checksum)
	EncodeList(e, r.Sequences, func(e *Encoder, s Sequence) {
		e.Uint(uint64(s.Producer))
		e.Uint(uint64(s.Epoch))
		e.Uint(uint64(s.First))
		e.Uint(uint64(s.Count))
		e.Uint(uint64(s.Offset - r.Base))
	})
}

func (d *Decoder) run() Run {
	r := Run{
		Partition:    d.Partition(),
		Base:         d.Uint62(),
		Count:        d.Uint62(),
		MaxTimestamp: d.Int(),
		Bytes:        d.Uint31(),
		Checksum:     d.Checksum(),
	}
	r.Sequences = DecodeList(d, func(d *Decoder) Sequence {
		return Sequence{
			Producer: d.producerID(),
			Epoch:    int16(d.UintUpTo(math.MaxInt16)),
			First:    d.Uint31(),
			Count:    d.Uint31(),
			Offset:   r.Base + d.Uint62(),
		}
	})
	return r
}

// The first byte of a group record's key is its kind. These are the kinds of [StoredDeadlines].
const WatchRecordKind, ClockRecordKind = 6, 7

// The kinds from one of these to the other are those of [Transactions].
const FirstTransactionKind, LastTransactionKind = 8, 18

func (e *Encoder) shardRecord(r ShardRecord) {
	if len(r.Value) > 0 && r.OfTransaction() {
		e.uses(Transactions)
	}
	if len(r.Value) > 0 && r.Key != "" && (r.Key[0] == WatchRecordKind || r.Key[0] == ClockRecordKind) {
		e.uses(StoredDeadlines)
	}
	e.Shard(r.Shard)
	e.Text(r.Key)
	e.Bytes(r.Value)
}

func (d *Decoder) shardRecord() ShardRecord { return ShardRecord{d.Shard(), d.Text(), d.Bytes()} }

func (e *Encoder) placement(p Placement) {
	e.Uint(uint64(p.CatalogSlots))
	EncodeList(e, p.Partitions, (*Encoder).Partition)
	EncodeList(e, p.Shards, (*Encoder).Shard)
	EncodeList(e, p.Dropped, (*Encoder).Topic)
}

func (d *Decoder) placement() Placement {
	return Placement{
		CatalogSlots: d.Uint62(),
		Partitions:   DecodeList(d, (*Decoder).Partition),
		Shards:       DecodeList(d, (*Decoder).Shard),
		Dropped:      DecodeList(d, (*Decoder).Topic),
	}
}
