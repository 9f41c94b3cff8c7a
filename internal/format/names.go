package format

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"
)

// A LaneID numbers a lane, from 0.
type LaneID int32

// MaxLanes is how many lanes there can be.
const MaxLanes = 1 << 14

// An Epoch is one owner's time on a lane, from 0.
type Epoch int32

// NoEpoch is the epoch of a lane that has never been opened.
const NoEpoch Epoch = -1

// A Slot is a position in an epoch, from 0.
type Slot int64

// A Position is a slot of a lane. Positions are ordered by epoch, then by slot.
type Position struct {
	Epoch Epoch
	Slot  Slot
}

func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Slot, q.Slot))
}

func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }
func (p Position) String() string         { return fmt.Sprintf("%d/%d", p.Epoch, p.Slot) }

// Later is whichever is further on.
func Later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// A TopicID is the catalog's number for a topic, from 1. It is never used again, even if the name is.
type TopicID int32

// A Partition is one partition of one topic.
type Partition struct {
	Topic TopicID
	Index int32
}

func (p Partition) Compare(q Partition) int {
	return cmp.Or(cmp.Compare(p.Topic, q.Topic), cmp.Compare(p.Index, q.Index))
}

// SortedPartitions are a map's keys. It leaves no garbage, since a lane may have very many.
func SortedPartitions[V any](of map[Partition]V) []Partition {
	sorted := slices.AppendSeq(slices.Grow([]Partition(nil), len(of)), maps.Keys(of))
	slices.SortFunc(sorted, Partition.Compare)
	return sorted
}

func (p Partition) String() string { return fmt.Sprintf("%d-%d", p.Topic, p.Index) }

// A Shard is a fixed share of all consumer groups, placed on a lane as a partition is.
type Shard int32

// Shards is how many there are. Changing it would separate groups from their commits.
const Shards = 64

// ShardOf is the shard that holds a group.
func ShardOf(group string) Shard {
	h := fnv.New32a()
	h.Write([]byte(group))
	return Shard(h.Sum32() % Shards)
}

// A NodeID is drawn at random by a process when it starts. Zero is no node.
type NodeID uint64

func (n NodeID) String() string { return fmt.Sprintf("%016x", uint64(n)) }

// A Nonce makes a claim's bytes differ from anyone else's, so that reading it back tells who won.
type Nonce [16]byte

// NewNonce draws one at random.
func NewNonce() (n Nonce) {
	rand.Read(n[:])
	return n
}

// A ShardRecord sets or deletes one key in a shard. The lane keeps the last value of each key;
// the tenants of package shard give them their meaning.
type ShardRecord struct {
	Shard Shard
	Key   string
	Value []byte // empty deletes the key
}

func (e *Encoder) Position(p Position) {
	e.Uint(uint64(p.Epoch))
	e.Uint(uint64(p.Slot))
}

func (e *Encoder) Partition(p Partition) {
	e.Uint(uint64(p.Topic))
	e.Uint(uint64(p.Index))
}

func (e *Encoder) Lane(l LaneID)   { e.Uint(uint64(l)) }
func (e *Encoder) Topic(t TopicID) { e.Uint(uint64(t)) }
func (e *Encoder) Node(n NodeID)   { e.Uint(uint64(n)) }
func (e *Encoder) Shard(s Shard)   { e.Uint(uint64(s)) }

func (d *Decoder) Epoch() Epoch         { return Epoch(d.UintUpTo(math.MaxInt32 - 1)) }
func (d *Decoder) Position() Position   { return Position{d.Epoch(), Slot(d.Uint62())} }
func (d *Decoder) Partition() Partition { return Partition{d.Topic(), d.Uint31()} }
func (d *Decoder) Lane() LaneID         { return LaneID(d.UintUpTo(MaxLanes)) }
func (d *Decoder) Topic() TopicID       { return TopicID(d.Uint31()) }
func (d *Decoder) Node() NodeID         { return NodeID(d.Uint()) }
func (d *Decoder) Shard() Shard         { return Shard(d.UintUpTo(Shards - 1)) }
func (d *Decoder) Nonce() Nonce         { return Nonce(d.Raw(len(Nonce{}))) }

// Mix is a hash of two numbers that every node, of every release, agrees on.
func Mix[A, B ~uint64 | ~int32](a A, b B) uint64 {
	x := uint64(a) ^ (uint64(b)+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
