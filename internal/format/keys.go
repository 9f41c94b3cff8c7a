package format

import (
	"fmt"
	"math"
)

// The bucket, below the store's prefix. Numbers are padded so that keys sort as they do.
//
//	cluster                                  the cluster's id and its peers' key   kept forever
//	catalog/000000000000                     the cluster's mark, if it has one     kept forever
//	catalog/SLOT                             topics                                kept forever
//	catalog-checkpoints/~SLOTS               the catalog, folded                   only for a quick start
//	catalog-copies/SLOT, id-copies/~BLOCK    second copies of catalog/ and ids/    kept forever
//	audit/~OFFSET                            the audit log                         kept forever
//	ids/~BLOCK                               claims on producer ids                kept forever
//	brokers/ID                               which address a broker id belongs to  kept forever
//	greeters/ID                              the oldest clients that it has met    only hints
//	members/NODE, knock                      who is alive                          only hints
//	epochs/LANE/EPOCH                        open records                          kept forever
//	milestones/LANE-~EPOCH-~SLOT             how far the lane has come             the newest two are kept
//	transactional/LANE                       the lane needs others                kept forever
//	segments/LANE/EPOCH/SLOT                 segments and seals                    closing seals are kept forever
//	segments/trials/NODE                     a node's trial of the store           deleted at once
//	checkpoints/LANE/~EPOCH/~SLOT            checkpoints
//	checkpoint-parts/LANE/EPOCH/SLOT/PART    their producer tables, and fragments of their roots, if large
//	checkpoint-parts/LANE/.../guard          keeps release 0.1 from those parts    kept forever
//	producers/TOPIC/PARTITION/EPOCH-NUMBER   spills of idle producers
//	packs/LANE/SPREAD/EPOCH-NUMBER           packs, with the index pages in them
//	sparse/packs/...                         mostly dead packs that moves left     only hints
//	recoveries/~EPOCH                        the newest names the bucket's cluster kept forever
//	recovered/MARK/...                       that cluster's own keys, but for packs
//	set-aside/EPOCH/...                      what a recovery could not use         until an operator deletes it
//	probe/...                                tests of the store                    deleted at once
//	unsafe/store, unsafe/endpoint-HASH       proof that the store is unsafe        until driftlog doctor --mended
//
// The catalog's slots and checkpoints, the audit log, and all keys from epochs/ to sparse/ but trials, end in the cluster's [Mark], which the driver adds and removes.
// With it come an s before each SLOT of a lane, and marked- before catalog-checkpoints/.
//
// A ~ marks a number that is counted down from its maximum, so that a listing of one key finds
// the newest, however many there are. S3 throttles by prefix, and each lane has its own.
const (
	ClusterKey               = "cluster"
	KnockKey                 = "knock"
	CatalogPrefix            = "catalog/"
	CatalogCheckpointsPrefix = "catalog-checkpoints/"
	AuditPrefix              = "audit/"
	IDBlocksPrefix           = "ids/"
	BrokersPrefix            = "brokers/"
	GreetersPrefix           = "greeters/"
	HeartbeatsPrefix         = "members/"
	EpochsPrefix             = "epochs/"
	SparsePrefix             = "sparse/"
	ProbePrefix              = "probe/"
	UnsafePrefix             = "unsafe/"
	// UnsafeStoreKey stops every node.
	UnsafeStoreKey = UnsafePrefix + "store"
	// TrialsPrefix is among the segments, so that what a store or a proxy does to those it does to a trial.
	TrialsPrefix = "segments/trials/"
)

// NumberedPrefixes begin the keys of the catalog's slots and of all that lanes start from, and no folder's marker or trial.
var NumberedPrefixes = [...]string{CatalogPrefix + "0", EpochsPrefix + "0", "segments/0", "checkpoints/0", "packs/0"}

// LastingPrefixes begin the keys of all objects that are more than a hint, and that only Driftlog may delete.
var LastingPrefixes = [...]string{
	ClusterKey, CatalogPrefix, CatalogCopiesPrefix, AuditPrefix, IDBlocksPrefix, IDBlockCopiesPrefix, BrokersPrefix, EpochsPrefix, MilestonesPrefix, DependentsPrefix,
	"segments/", "checkpoints/", "checkpoint-parts/", SpillsPrefix, "packs/", UnsafePrefix, RecoveriesPrefix, recoveredFolder,
}

func CatalogKey(slot int64) string { return fmt.Sprintf("%s%012d", CatalogPrefix, slot) }
func IDBlockKey(block int64) string {
	return fmt.Sprintf("%s%019d", IDBlocksPrefix, math.MaxInt64-block)
}
func BrokerKey(id int32) string       { return fmt.Sprintf("%s%010d", BrokersPrefix, id) }
func GreetersKey(id int32) string     { return fmt.Sprintf("%s%010d", GreetersPrefix, id) }
func TrialKey(node NodeID) string     { return TrialsPrefix + node.String() }
func HeartbeatKey(node NodeID) string { return HeartbeatsPrefix + node.String() }

// InvitationKey is where a node is asked to a race by one that cannot reach its peer port.
func InvitationKey(node NodeID) string { return ProbePrefix + "invitations/" + node.String() }

// UnsafeEndpointKey keeps nodes from starting through one endpoint. The store behind it may be sound for the others.
func UnsafeEndpointKey(endpoint string) string { return unsafeEndpointKey(Checksum([]byte(endpoint))) }

func unsafeEndpointKey(hash uint32) string { return fmt.Sprintf("%sendpoint-%08x", UnsafePrefix, hash) }

// CatalogCheckpointKey is for the fold of the catalog's first so many slots.
func CatalogCheckpointKey(slots int64) string {
	return fmt.Sprintf("%s%019d", CatalogCheckpointsPrefix, math.MaxInt64-slots)
}

func OpensPrefix(lane LaneID) string           { return fmt.Sprintf("%s%05d/", EpochsPrefix, lane) }
func SlotsPrefix(lane LaneID) string           { return fmt.Sprintf("segments/%05d/", lane) }
func CheckpointsPrefix(lane LaneID) string     { return fmt.Sprintf("checkpoints/%05d/", lane) }
func CheckpointPartsPrefix(lane LaneID) string { return fmt.Sprintf("checkpoint-parts/%05d/", lane) }

func OpenKey(lane LaneID, epoch Epoch) string {
	return fmt.Sprintf("%s%010d", OpensPrefix(lane), epoch)
}

// EpochSlotsPrefix begins the key of every slot of one epoch.
func EpochSlotsPrefix(lane LaneID, epoch Epoch) string {
	return fmt.Sprintf("%s%010d/", SlotsPrefix(lane), epoch)
}

// SlotKey is where a segment or a seal goes. That they share a key is what makes a seal stop an owner.
func SlotKey(lane LaneID, at Position) string { return SlotsPrefix(lane) + at.key() }

// CheckpointKey is for the state in which next is the first slot not yet folded.
func CheckpointKey(lane LaneID, next Position) string {
	return CheckpointsPrefix(lane) + next.inverse().key()
}

func CheckpointPartKey(lane LaneID, next Position, part int) string {
	return fmt.Sprintf("%s%s/%05d", CheckpointPartsPrefix(lane), next.key(), part)
}

func fragmentKey(lane LaneID, next Position, checksum uint32, number int) string {
	return fmt.Sprintf("%s%s/root-%08x-%05d", CheckpointPartsPrefix(lane), next.key(), checksum, number)
}

// PartsGuardKey sorts before the parts of every epoch but a lane's first, and release 0.1 reads it as a part of the last epoch that there can be.
func PartsGuardKey(lane LaneID) string {
	return fmt.Sprintf("%s%020d/0/guard", CheckpointPartsPrefix(lane), math.MaxInt32)
}

func (p Position) key() string { return fmt.Sprintf("%010d/%019d", p.Epoch, p.Slot) }

func (p Position) inverse() Position {
	return Position{math.MaxInt32 - p.Epoch, math.MaxInt64 - p.Slot}
}
