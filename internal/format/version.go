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
	Newest Version = 5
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
	Compaction
	Digests
	SplitReleases
	Transactions
	SharedRoom
	MarkedKeys
	Quotas
	Undelete
	TokenLogins
	ClusterIdempotence
	OwnedProducerIDs
	ImportedGaps
	MergedBatches
	ClientRules
	CommitOrigins
)

// features says since when each may be used, and what an operator has to live with until then.
// To add one, give it a line here, and ask [Version.Has] before writing it. Nodes need not ask about those of OldestServed.
var features = [...]struct {
	since   Version
	without string
}{
	WriteVersions:     {since: 2},
	ProducerSpills:    {since: 2},
	PartSeries:        {since: 2},
	RootFragments:     {since: 2},
	SecurityRecord:    {since: 2},
	NamedDeletions:    {since: 2},
	StoredDeadlines:   {since: 2},
	HealthSigns:       {since: 2},
	MissedCheckpoints: {since: 2},
	Crews:             {since: 2},
	ClusterSettings:   {since: 2},
	Compaction:        {since: 2},
	Digests:           {since: 2},
	SplitReleases:     {since: 2},
	Transactions:      {since: 2},
	SharedRoom:        {since: 2},
	MarkedKeys:        {since: 2},
	Quotas:            {since: 3, without: "no quota can be set, and one user can take all the room for partitions, groups or transactional ids"},
	Undelete:          {since: 3, without: "a deleted topic cannot be brought back, and no topic can have deletion.protection"},
	TokenLogins:       {since: 3, without: "no node can take OAuth tokens"},

	ClusterIdempotence: {since: 3, without: "require.idempotence can be set only topic by topic"},
	OwnedProducerIDs:   {since: 3, without: "producer ids cannot be bound to their users"},
	ImportedGaps:       {since: 3, without: "no topic whose offsets have gaps can be imported"},

	MergedBatches: {since: 4, without: "each small batch is compressed alone, and compression.type can be set only topic by topic"},
	ClientRules:   {since: 4, without: "no release of a client can be refused, and the audit log has no logins or reads"},

	CommitOrigins: {since: 5, without: "a commit that the network has held can undo a seek back, if its group's coordinator has changed meanwhile"},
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
var ErrNotRaised = errors.New("the cluster's write version is too low")

// Served returns an ErrNotRaised, which says what to do, unless this build's nodes run at the write version.
func (v Version) Served() error {
	if v >= OldestServed {
		return nil
	}
	return fmt.Errorf(`%w: the bucket is in format %d, so stop all its nodes and run "driftlog upgrade" with their security flags or --no-security`, ErrNotRaised, v)
}

// Allows returns an ErrNotRaised, which says what to do, unless the write version has the feature.
func (v Version) Allows(f Feature) error { return v.require(f.Since()) }

func (v Version) require(needed Version) error {
	if v = max(v, Oldest); v < needed {
		return fmt.Errorf(`%w (it is %d, and this needs %d): see "driftlog upgrade --help"`, ErrNotRaised, v, needed)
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
