package format

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// A Checkpoint is a lane's committed state before the slot Next.
//
// Producer tables can be a hundred megabytes, too much to copy at one instant. Each is copied
// at its own moment, at or after Next, and folding a segment into a table that already has it
// changes nothing. Small ones are here. Large ones are in Parts more objects, which are written
// first, and which hold only what has changed since the parts of the Earlier checkpoints.
type Checkpoint struct {
	Lane         LaneID
	Next         Position
	Owner        NodeID
	Nonce        Nonce
	ClockMillis  int64
	CatalogSlots int64
	Partitions   []*PartitionState
	Shards       []ShardState
	History      History
	SetAside     []Position
	SweptTo      string
	Moves        Moves
	Departures   []Departure
	Parts        int32
	Producers    []ProducerTable
	Earlier      []CheckpointParts
	Version      Version
	Needs        Needs
	Trash        Trash
	ClockMarks   ClockMarks
}

// CheckpointParts names the parts of one checkpoint.
type CheckpointParts struct {
	Next      Position
	Parts     int32
	Producers int64 // in them all
}

// A PartitionState is what a lane knows of one partition, apart from its table of producers.
type PartitionState struct {
	Partition Partition
	// Start is the first offset that can be read, and End the one after the last.
	Start, End int64
	// PlacedIn is the lane's epoch in which the partition was created, or NoEpoch if it has moved. Only release 0.1 uses it.
	PlacedIn Epoch
	// AdoptedAt is what End was when the partition last came to this lane from another.
	AdoptedAt int64
	// EpochShift is its leader epoch less the lane's epoch.
	EpochShift int32
	// Epochs says where the most recent leader epochs that have events began.
	Epochs []EpochStart
	// Runs are those that are not in a pack yet, in order and with no gaps.
	Runs   []StoredRun
	Spills Spills
	Parts  Parts
}

// An EpochStart is the first offset of a leader epoch.
type EpochStart struct {
	LeaderEpoch int32
	Offset      int64
}

// A StoredRun is a committed run, and where to find it.
type StoredRun struct {
	Base, End    int64
	MaxTimestamp int64
	Segment      Position
	// From and Bytes are its place in the segment's body.
	From, Bytes int32
}

// A ShardState is the last value of each key in a shard.
type ShardState struct {
	Shard   Shard
	Records map[string][]byte
}

// A ProducerTable is the idempotent producers of one partition, but for those that are spilled.
type ProducerTable struct {
	Partition Partition
	// ForgottenBelow is above every id that release 0.1 has dropped for being idle. Only that release uses it.
	ForgottenBelow uint64
	Producers      []Producer
}

// RetryWindow is how many batches an idempotent client may have in flight to one partition.
const RetryWindow = 5

// A Producer is one producer's last batches in one partition. There are twenty million at full
// size, so it is laid out to take 80 bytes.
type Producer struct {
	ID     int64
	Offset int64 // of the newest batch
	// Digests go with Counts. One that is 0 is not known.
	Digests [RetryWindow]uint32
	// Back is how far before Offset each of the older batches starts.
	Back         [RetryWindow - 1]uint32
	NextSequence int32
	SeenSeconds  uint32 // on the lane's clock
	Epoch        int16
	// Overflowed says that this epoch had batches before those in Counts.
	Overflowed bool
	// Counts are the batches' sizes, newest first, then zeros.
	Counts [RetryWindow]Count
}

// A Count is a batch's number of events. Three bytes hold any, since an event takes seven at least.
type Count [3]byte

func CountOf(events int32) Count {
	events = min(events, 1<<24-1)
	return Count{byte(events), byte(events >> 8), byte(events >> 16)}
}

func (c Count) Events() int32 { return int32(c[0]) | int32(c[1])<<8 | int32(c[2])<<16 }

func (c *Checkpoint) Encode() []byte {
	e := Begin(KindCheckpoint, c.likelyBytes())
	e.Lane(c.Lane)
	e.Position(c.Next)
	e.Node(c.Owner)
	e.Raw(c.Nonce[:])
	e.Uint(uint64(c.ClockMillis))
	e.Uint(uint64(c.CatalogSlots))
	EncodeList(e, c.Partitions, func(e *Encoder, p *PartitionState) { e.partitionState(*p) })
	EncodeList(e, c.Shards, (*Encoder).shardState)
	e.History(c.History)
	EncodeList(e, c.SetAside, (*Encoder).Position)
	e.Text(c.SweptTo)
	e.moves(c.Moves)
	EncodeList(e, c.Departures, (*Encoder).departure)
	e.Uint(uint64(c.Parts))
	EncodeList(e, c.Producers, (*Encoder).producerTable)
	e.tagged(c.tagged())
	return e.Object()
}

// likelyBytes errs on the high side. A buffer that grew to a wide lane's size would leave four times that as garbage.
func (c *Checkpoint) likelyBytes() int {
	bytes := 256 + 8*len(c.Departures) + likelyTableBytes(c.Producers)
	for _, p := range c.Partitions {
		bytes += 20 + 5*len(p.Epochs) + 24*len(p.Runs)
	}
	for _, root := range c.History.Roots {
		bytes += 8 + cmp.Or(len(root.section), 32*root.Refs())
	}
	for _, shard := range c.Shards {
		for key, value := range shard.Records {
			bytes += 4 + len(key) + len(value)
		}
	}
	return bytes
}

func likelyTableBytes(tables []ProducerTable) (bytes int) {
	for _, table := range tables {
		bytes += 8 + 48*len(table.Producers)
	}
	return bytes
}

func (c *Checkpoint) tagged() []tagged {
	return []tagged{
		taggedSpills(2, c.Partitions),
		taggedList(4, PartSeries, &c.Earlier, (*Encoder).checkpointParts, (*Decoder).checkpointParts),
		taggedVersion(6, &c.Version),
		taggedList(8, SplitReleases, &c.Moves.AlsoTo, (*Encoder).Lane, (*Decoder).Lane),
		taggedTrash(10, &c.Trash),
		taggedParts(20, c.Partitions),
		taggedGaps(23, c.Partitions),
		taggedPartitionsOpenGaps(27, c.Partitions),
		taggedNeeds(29, &c.Needs),
		taggedKeptRoots(30, c.History.Roots),
		taggedClockMarks(61, &c.ClockMarks),
	}
}

func (e *Encoder) checkpointParts(p CheckpointParts) {
	e.Position(p.Next)
	e.Uint(uint64(p.Parts))
	e.Uint(uint64(p.Producers))
}

func (d *Decoder) checkpointParts() CheckpointParts {
	return CheckpointParts{d.Position(), d.Uint31(), d.Uint62()}
}

func DecodeCheckpoint(object []byte) (*Checkpoint, error) {
	return decodeCheckpoint(object, func(d *Decoder) *PartitionState { return new(d.partitionState()) }, (*Decoder).shardState, (*Decoder).History)
}

// DecodeBareCheckpoint drops each shard's records before it decodes the next.
func DecodeBareCheckpoint(object []byte) (*Checkpoint, error) {
	return decodeCheckpoint(object, func(d *Decoder) *PartitionState { return new(d.partitionState()) }, (*Decoder).bareShard, (*Decoder).History)
}

func (d *Decoder) bareShard() ShardState {
	return ShardState{Shard: d.shardState().Shard, Records: map[string][]byte{}}
}

// DecodeCheckpointOutline checks all that DecodeCheckpoint does, but leaves out the partitions, the records and the history, which are most of a large one.
func DecodeCheckpointOutline(object []byte) (*Checkpoint, error) {
	partition, root := new(PartitionState), new(Root).Keep(1)
	c, err := decodeCheckpoint(object, func(d *Decoder) *PartitionState { d.partitionState(); return partition }, (*Decoder).bareShard, func(d *Decoder) History {
		return History{DecodeList(d, func(d *Decoder) *KeptRoot { d.Root(); return root }), d.PackID()}
	})
	if err == nil {
		c.Partitions, c.History = nil, History{}
	}
	return c, err
}

func decodeCheckpoint(object []byte, partition func(*Decoder) *PartitionState, shard func(*Decoder) ShardState, history func(*Decoder) History) (*Checkpoint, error) {
	d, err := Unwrap(object, KindCheckpoint)
	if err != nil {
		return nil, err
	}
	c := &Checkpoint{
		Lane:         d.Lane(),
		Next:         d.Position(),
		Owner:        d.Node(),
		Nonce:        d.Nonce(),
		ClockMillis:  d.Uint62(),
		CatalogSlots: d.Uint62(),
		Partitions:   DecodeList(d, partition),
		Shards:       DecodeList(d, shard),
		History:      history(d),
		SetAside:     DecodeList(d, (*Decoder).Position),
		SweptTo:      d.Text(),
		Moves:        d.moves(),
		Departures:   DecodeList(d, (*Decoder).departure),
		Parts:        d.Uint31(),
		Producers:    DecodeList(d, (*Decoder).producerTable),
	}
	d.tagged(c.tagged())
	return c, d.Finish()
}

// A CheckpointPart is some of a checkpoint's producer tables.
type CheckpointPart struct {
	Lane      LaneID
	Next      Position
	Number    int32
	Producers []ProducerTable
}

func (p *CheckpointPart) Encode() []byte {
	e := Begin(KindCheckpointPart, likelyTableBytes(p.Producers))
	e.Lane(p.Lane)
	e.Position(p.Next)
	e.Uint(uint64(p.Number))
	EncodeList(e, p.Producers, (*Encoder).producerTable)
	return e.Object()
}

func DecodeCheckpointPart(object []byte) (*CheckpointPart, error) {
	d, err := Unwrap(object, KindCheckpointPart)
	if err != nil {
		return nil, err
	}
	p := &CheckpointPart{d.Lane(), d.Position(), d.Uint31(), DecodeList(d, (*Decoder).producerTable)}
	return p, d.Finish()
}

func (e *Encoder) partitionState(p PartitionState) {
	e.Partition(p.Partition)
	e.Uint(uint64(p.Start))
	e.Uint(uint64(p.End))
	e.Uint(uint64(p.PlacedIn - NoEpoch))
	e.Uint(uint64(p.AdoptedAt))
	e.Int(int64(p.EpochShift))
	EncodeList(e, p.Epochs, func(e *Encoder, s EpochStart) {
		e.Uint(uint64(s.LeaderEpoch))
		e.Uint(uint64(s.Offset))
	})
	EncodeList(e, p.Runs, (*Encoder).storedRun)
}

func (d *Decoder) partitionState() PartitionState {
	return PartitionState{
		Partition:  d.Partition(),
		Start:      d.Uint62(),
		End:        d.Uint62(),
		PlacedIn:   d.Epoch() + NoEpoch,
		AdoptedAt:  d.Uint62(),
		EpochShift: int32(d.Int()),
		Epochs:     DecodeList(d, func(d *Decoder) EpochStart { return EpochStart{d.Uint31(), d.Uint62()} }),
		Runs:       DecodeList(d, (*Decoder).storedRun),
	}
}

func (e *Encoder) storedRun(r StoredRun) {
	e.Uint(uint64(r.Base))
	e.Uint(uint64(r.End - r.Base))
	e.Int(r.MaxTimestamp)
	e.Position(r.Segment)
	e.Uint(uint64(r.From))
	e.Uint(uint64(r.Bytes))
}

func (d *Decoder) storedRun() StoredRun {
	base := d.Uint62()
	return StoredRun{base, base + d.Uint62(), d.Int(), d.Position(), d.Uint31(), d.Uint31()}
}

func (e *Encoder) shardState(s ShardState) {
	e.Shard(s.Shard)
	EncodeList(e, slices.Sorted(maps.Keys(s.Records)), func(e *Encoder, key string) {
		e.Text(key)
		e.Bytes(s.Records[key])
	})
}

func (d *Decoder) shardState() ShardState {
	s := ShardState{Shard: d.Shard(), Records: map[string][]byte{}}
	for n := d.Len(); n > 0 && d.Err() == nil; n-- {
		key := d.Text()
		s.Records[key] = d.Bytes()
	}
	return s
}

func (e *Encoder) producerTable(t ProducerTable) {
	e.Partition(t.Partition)
	e.Uint(t.ForgottenBelow)
	EncodeList(e, t.Producers, (*Encoder).producer)
}

func (d *Decoder) producerTable() ProducerTable {
	return ProducerTable{d.Partition(), d.Uint(), DecodeList(d, (*Decoder).producer)}
}

func (e *Encoder) producer(p Producer) {
	e.Uint(uint64(p.ID))
	e.Uint(uint64(p.Offset))
	for _, count := range p.Counts {
		e.Uint(uint64(count.Events()))
	}
	for _, back := range p.Back {
		e.Uint(uint64(back))
	}
	e.Uint(uint64(p.NextSequence))
	e.Uint(uint64(p.SeenSeconds))
	e.Uint(uint64(p.Epoch))
	digests := len(p.Digests)
	for digests > 0 && p.Digests[digests-1] == 0 {
		digests--
	}
	// With no digests this is the Bool of release 0.1. An entry is in too many kinds of object to have a tag in each.
	if p.Overflowed {
		e.Len(2*digests + 1)
	} else {
		e.Len(2 * digests)
	}
	for _, digest := range p.Digests[:digests] {
		e.uses(Digests)
		e.Checksum(digest)
	}
}

func (d *Decoder) producerID() int64 { return int64(d.UintUpTo(math.MaxInt64)) }

func (d *Decoder) producer() Producer {
	p := Producer{ID: d.producerID(), Offset: d.Uint62()}
	for i := range p.Counts {
		p.Counts[i] = CountOf(d.Uint31())
	}
	for i := range p.Back {
		p.Back[i] = uint32(d.UintUpTo(math.MaxUint32))
	}
	p.NextSequence = d.Uint31()
	p.SeenSeconds = uint32(d.UintUpTo(math.MaxUint32))
	p.Epoch = int16(d.UintUpTo(math.MaxInt16))
	last := d.UintUpTo(2*RetryWindow + 1)
	p.Overflowed = last%2 == 1
	for i := range last / 2 {
		p.Digests[i] = d.Checksum()
	}
	return p
}
