package format

import (
	"errors"
	"fmt"
)

// A Version numbers everything that builds must agree on: stored objects, and what nodes say to each other.
//
// A build reads every version up to its Newest, and writes only what the cluster's write version has.
// That is in the catalog. It is raised once every live node can read the new one, and never falls.
// So nodes are upgraded one at a time, and until the raise they can be put back. Zero means Oldest.
type Version uint8

const (
	// Oldest is that of release 0.1. Its objects are still read.
	Oldest Version = 1
	// OldestServed is the lowest write version at which this build's nodes run.
	OldestServed Version = 2
	// Newest is what this build reads, and where its new clusters begin.
	Newest Version = 2
)

// KafkaFeature is the name under which ApiVersions tells of a node's versions, and the write version (KIP-584).
const KafkaFeature = "driftlog.version"

// A Feature is something that an earlier build would not read, or would act on wrongly. The numbers are not stored.
type Feature uint8

const (
	WriteVersions Feature = iota
	ProducerSpills
	PartSeries
	RootFragments
	SecurityRecord
	NamedDeletions
	StoredDeadlines
	HealthSigns
	MissedCheckpoints
	Crews
	ClusterSettings
	RewrittenBatches
	Compaction
	Digests
	SplitReleases
	Transactions
	RequiredIdempotence
	StoredJoins
	StoredClaims
	SharedRoom
	MarkedKeys
)

// features says since when each may be used, and what an operator has to live with until then.
// To add one, give it a line here, and ask [Version.Has] before writing it.
var features = [...]struct {
	since   Version
	without string
}{
	WriteVersions:   {2, ""},
	ProducerSpills:  {2, "idle producers stay in memory, however many there are"},
	PartSeries:      {2, "each checkpoint writes all of its lane's producers again"},
	RootFragments:   {2, ""},
	SecurityRecord:  {2, "a node that is started without security flags serves everyone"},
	NamedDeletions:  {2, ""},
	StoredDeadlines: {2, "a dead member's session starts afresh whenever its group's coordinator changes"},
	HealthSigns:     {2, "a node keeps its lanes when only its own writes fail, or only its own clients cannot reach it"},

	MissedCheckpoints: {2, "while checkpoints cannot be written, reads after a failure take ever longer"},
	Crews:             {2, "each node has a lane of its own, whatever the load, and serves only that lane's partitions and groups; a consumer may be sent to a coordinator that has just frozen; KafkaJS's consumers get events later"},
	ClusterSettings:   {2, "topics are not created on first use"},
	RewrittenBatches:  {2, "a topic cannot have LogAppendTime, or a compression.type of its own"},
	Compaction:        {2, "a topic cannot be compacted, and a pack that is mostly dead stays for as long as a partition that has moved has events in it"},
	Digests:           {2, "each retry waits for its original to be read and compared, and may be stored again if that has been deleted"},
	SplitReleases:     {2, ""},
	Transactions:      {2, "there are no transactions"},

	RequiredIdempotence: {2, "a topic cannot refuse producers without idempotence"},
	StoredJoins:         {2, "a classic group's rebalance may not end while its coordinators freeze one after another"},
	StoredClaims:        {2, "under KIP-848, a partition may have two readers for a heartbeat after a change of coordinator"},
	SharedRoom:          {2, "each node fills its own room for groups, so one that takes over from several full nodes can pass --memory"},
	MarkedKeys:          {2, ""},
}

// Since is the first version that has the feature.
func (f Feature) Since() Version { return features[f].since }

func (v Version) Has(f Feature) bool { return v >= f.Since() }

// Drawbacks are what a cluster would be rid of by raising its write version from v to Newest.
func (v Version) Drawbacks() (drawbacks []string) {
	for f, feature := range features {
		if !v.Has(Feature(f)) && feature.without != "" {
			drawbacks = append(drawbacks, feature.without)
		}
	}
	return drawbacks
}

// ErrNotRaised refuses what the cluster's write version does not have.
var ErrNotRaised = errors.New(`the cluster's write version is too low: see "driftlog upgrade --help"`)

// Served returns an ErrNotRaised, which says what to do, unless this build's nodes run at the write version.
func (v Version) Served() error {
	if v >= OldestServed {
		return nil
	}
	return fmt.Errorf(`the bucket is in format %d: stop all its nodes, and run "driftlog upgrade" with their security flags or --no-security: %w`, v, ErrNotRaised)
}

// Require returns an ErrNotRaised unless the version has the feature.
func (v Version) Require(f Feature) error { return v.require(f.Since()) }

func (v Version) require(needed Version) error {
	if v = max(v, Oldest); v < needed {
		return fmt.Errorf("%w (it is %d, and this needs %d)", ErrNotRaised, v, needed)
	}
	return nil
}

// Check returns an ErrNotRaised if an object is newer than the write version. Only the catalog slot
// that raises it may be, so that a build which is too old stops there.
func (v Version) Check(head []byte) error {
	kind, _, err := Peek(head)
	if err != nil {
		return err
	}
	if err = v.require(Version(head[4])); err != nil && kind == KindCatalog {
		if slot, damage := DecodeCatalogSlot(head); damage == nil {
			return max(v, slot.raisesTo()).require(Version(head[4]))
		}
	}
	return err
}

// uses puts the feature's version in the envelope, unless the object needs a later one.
func (e *Encoder) uses(f Feature) { e.needs = max(e.needs, f.Since()) }

// version also goes in the envelope.
func (e *Encoder) version(v Version) {
	e.Uint(uint64(v))
	e.needs = max(e.needs, v)
}

func (d *Decoder) version() Version { return Version(d.UintUpTo(uint64(Newest))) }

// taggedVersion is for a write version, which is left out while it is the oldest.
func taggedVersion(tag uint64, v *Version) tagged {
	field := taggedValue(tag, WriteVersions, v, (*Encoder).version, (*Decoder).version)
	field.set = *v > Oldest
	return field
}
