package format

import (
	"maps"
	"slices"
)

// A CatalogSlot is one link of the catalog: the changes that one node made at once.
type CatalogSlot struct {
	Slot  int64
	Nonce Nonce
	// Lanes is how many lanes there are from now on. It never falls.
	Lanes int32
	// Shards is the first lane of each shard. It is in slot 0, and only there.
	Shards  []LaneID
	Changes []CatalogChange
}

// NameClasses is how many classes the names of topics fall into. The catalog remembers deletions
// by class, so that they take a fixed space.
const NameClasses = 1024

// NameClass is the class of a topic's name.
func NameClass(name string) int { return int(Checksum([]byte(name)) % NameClasses) }

// A CatalogAction says what a CatalogChange does. The numbers are stored.
type CatalogAction uint8

const (
	CreateTopic    CatalogAction = 0 // uses every field of a topic
	GrowTopic      CatalogAction = 1 // adds partitions on Lanes
	ConfigureTopic CatalogAction = 2 // replaces Overrides
	DeleteTopic    CatalogAction = 3 // has Name and EarlierDeletedBy, except in format 1
	ChangeAccess   CatalogAction = 4 // uses only Access
	RaiseVersion   CatalogAction = 5 // has the new write Version, and may have an Access.Security that begins with it
	// ConfigureCluster replaces the cluster's Overrides, and uses nothing else.
	ConfigureCluster CatalogAction = 6
	TrashTopic       CatalogAction = 7 // is DeleteTopic, but keeps the topic for a Stay
	RestoreTopic     CatalogAction = 8 // takes it out of the trash, with a Name and a UUID
	PurgeTopic       CatalogAction = 9 // ends it there
)

// A CatalogChange is one change to one topic, to the users and ACLs, to the cluster's settings, or to the write version.
type CatalogChange struct {
	Action CatalogAction
	Topic  TopicID
	UUID   [16]byte
	Name   string
	// Lanes are the first lanes of new partitions, whose indexes begin at FirstIndex.
	FirstIndex int32
	Lanes      []LaneID
	Overrides  map[string]string
	Access     AccessChange
	// EarlierDeletedBy is the length of the catalog just after the last deletion in Name's class, or 0.
	EarlierDeletedBy int64
	Version          Version
	// Maker is the user who adds partitions, if that is known.
	Maker string
	Stay  Stay
	// Cause says why a topic is purged. It is for the audit log, and is not stored here.
	Cause string
}

// raisesTo is 0 if the slot leaves the write version as it is.
func (s *CatalogSlot) raisesTo() (v Version) {
	for _, c := range s.Changes {
		v = max(v, c.Version)
	}
	return v
}

func (s *CatalogSlot) Encode() []byte {
	e := Begin(KindCatalog, 0)
	e.Uint(uint64(s.Slot))
	e.Raw(s.Nonce[:])
	e.Uint(uint64(s.Lanes))
	EncodeList(e, s.Shards, (*Encoder).Lane)
	EncodeList(e, s.Changes, (*Encoder).catalogChange)
	e.tagged(s.tagged())
	return e.Object()
}

// securityTag is even: a node that did not know it would open a secured cluster.
const earlierDeletionsTag, securityTag, versionTag, overridesTag, compactedTag, exactSubjectsTag, staysTag = 1, 2, 4, 6, 8, 9, 10

func (s *CatalogSlot) tagged() []tagged {
	setsSecurity := func(c CatalogChange) bool { return c.Action == ChangeAccess && c.Access.Security != nil }
	return []tagged{
		{earlierDeletionsTag, NamedDeletions, slices.ContainsFunc(s.Changes, CatalogChange.deletesByName), s.encodeEarlierDeletions, s.decodeEarlierDeletions},
		{securityTag, SecurityRecord, slices.ContainsFunc(s.Changes, setsSecurity), s.encodeSecurity, s.decodeSecurity},
		taggedExactSubjects(s.accessChanges),
		s.taggedQuotas(), s.taggedMakers(), taggedTokens(s.accessChanges),
	}
}

func (s *CatalogSlot) accessChanges() (changes []AccessChange) {
	for _, c := range s.Changes {
		changes = append(changes, c.Access)
	}
	return changes
}

func (c CatalogChange) deletesByName() bool { return c.Action == DeleteTopic && c.Name != "" }

func (s *CatalogSlot) encodeEarlierDeletions(e *Encoder) {
	for _, c := range s.Changes {
		if c.deletesByName() {
			e.Uint(uint64(c.EarlierDeletedBy))
		}
	}
}

func (s *CatalogSlot) decodeEarlierDeletions(d *Decoder) {
	for i, c := range s.Changes {
		if c.deletesByName() {
			s.Changes[i].EarlierDeletedBy = d.Uint62()
		}
	}
}

// encodeSecurity writes the Security, or that there is none, of each ChangeAccess in turn.
func (s *CatalogSlot) encodeSecurity(e *Encoder) {
	for _, c := range s.Changes {
		if c.Action == ChangeAccess {
			encodeOptional(e, c.Access.Security, (*Encoder).security)
		}
	}
}

func (s *CatalogSlot) decodeSecurity(d *Decoder) {
	for i, c := range s.Changes {
		if c.Action == ChangeAccess {
			s.Changes[i].Access.Security = decodeOptional(d, (*Decoder).security)
		}
	}
}

func DecodeCatalogSlot(object []byte) (*CatalogSlot, error) {
	d, err := Unwrap(object, KindCatalog)
	if err != nil {
		return nil, err
	}
	s := &CatalogSlot{d.Uint62(), d.Nonce(), int32(d.Lane()), DecodeList(d, (*Decoder).Lane), DecodeList(d, (*Decoder).catalogChange)}
	d.tagged(s.tagged())
	return s, d.Finish()
}

func (e *Encoder) catalogChange(c CatalogChange) {
	e.Uint(uint64(c.Action))
	switch c.Action {
	case ChangeAccess:
		e.accessChange(c.Access)
		return
	case RaiseVersion:
		e.version(c.Version)
		encodeOptional(e, c.Access.Security, (*Encoder).security)
		return
	case ConfigureCluster:
		e.uses(ClusterSettings)
		e.overrides(c.Overrides)
		return
	}
	e.Topic(c.Topic)
	e.Raw(c.UUID[:])
	e.Text(c.Name)
	e.Uint(uint64(c.FirstIndex))
	EncodeList(e, c.Lanes, (*Encoder).Lane)
	e.overrides(c.Overrides)
	if c.Action >= TrashTopic {
		e.uses(Undelete)
		e.Uint(uint64(c.EarlierDeletedBy))
		e.stay(c.Stay)
	}
}

func (d *Decoder) catalogChange() CatalogChange {
	action := CatalogAction(d.UintUpTo(uint64(PurgeTopic)))
	switch action {
	case ChangeAccess:
		return CatalogChange{Action: action, Access: d.accessChange()}
	case RaiseVersion:
		return CatalogChange{Action: action, Version: d.version(), Access: AccessChange{Security: decodeOptional(d, (*Decoder).security)}}
	case ConfigureCluster:
		return CatalogChange{Action: action, Overrides: d.overrides()}
	}
	c := CatalogChange{
		Action:     action,
		Topic:      d.Topic(),
		UUID:       d.Nonce(),
		Name:       d.Text(),
		FirstIndex: d.Uint31(),
		Lanes:      DecodeList(d, (*Decoder).Lane),
		Overrides:  d.overrides(),
	}
	if action >= TrashTopic {
		c.EarlierDeletedBy, c.Stay = d.Uint62(), d.stay()
	}
	return c
}

func (e *Encoder) overrides(overrides map[string]string) {
	EncodeList(e, slices.Sorted(maps.Keys(overrides)), func(e *Encoder, name string) {
		e.Text(name)
		e.Text(overrides[name])
	})
}

func (d *Decoder) overrides() map[string]string {
	overrides := map[string]string{}
	for n := d.Len(); n > 0 && d.Err() == nil; n-- {
		name := d.Text()
		overrides[name] = d.Text()
	}
	return overrides
}

// A CatalogCheckpoint is the fold of the catalog's first slots. It has no nonce: whoever writes
// the one for so many slots writes the same bytes.
type CatalogCheckpoint struct {
	Slots  int64
	Lanes  int32
	Shards []LaneID
	// LastTopic and PartitionsMade count what has been deleted too.
	LastTopic      TopicID
	PartitionsMade int64
	// DeletedBy has, for each [NameClass], the length of the catalog just after its last deletion.
	DeletedBy []int64
	// Topics are in the order of their ids.
	Topics []CatalogTopic
	// Access makes the users and ACLs from nothing.
	Access  AccessChange
	Version Version
	// Overrides are the cluster's settings.
	Overrides map[string]string
	// EverCompacted are those of the topics that have had that policy, in order.
	EverCompacted []TopicID
}

// A CatalogTopic is a topic that exists, or is in the trash.
type CatalogTopic struct {
	ID   TopicID
	UUID [16]byte
	Name string
	Stay Stay
	// Lanes and MadeIn are the first lane of each partition, and the slot that made it.
	Lanes     []LaneID
	MadeIn    []int64
	Overrides map[string]string
	Makers    []Maker
}

func (c *CatalogCheckpoint) Encode() []byte {
	e := Begin(KindCatalogCheckpoint, 0)
	e.Uint(uint64(c.Slots))
	e.Uint(uint64(c.Lanes))
	EncodeList(e, c.Shards, (*Encoder).Lane)
	e.Topic(c.LastTopic)
	e.Uint(uint64(c.PartitionsMade))
	e.catalogSlots(c.DeletedBy)
	EncodeList(e, c.Topics, (*Encoder).catalogTopic)
	e.accessChange(c.Access)
	e.tagged(c.tagged())
	return e.Object()
}

func (c *CatalogCheckpoint) tagged() []tagged {
	return []tagged{
		taggedValue(securityTag, SecurityRecord, &c.Access.Security, (*Encoder).security, (*Decoder).security),
		taggedVersion(versionTag, &c.Version),
		{overridesTag, ClusterSettings, len(c.Overrides) > 0, func(e *Encoder) { e.overrides(c.Overrides) }, func(d *Decoder) { c.Overrides = d.overrides() }},
		taggedList(compactedTag, Compaction, &c.EverCompacted, (*Encoder).Topic, (*Decoder).Topic),
		taggedExactSubjects(func() []AccessChange { return []AccessChange{c.Access} }),
		taggedStays(staysTag, c.Topics),
		taggedList(quotasTag, Quotas, &c.Access.Quotas, (*Encoder).quota, (*Decoder).quota), c.taggedMakers(),
		taggedTokens(func() []AccessChange { return []AccessChange{c.Access} }),
	}
}

func DecodeCatalogCheckpoint(object []byte) (*CatalogCheckpoint, error) {
	d, err := Unwrap(object, KindCatalogCheckpoint)
	if err != nil {
		return nil, err
	}
	c := &CatalogCheckpoint{
		Slots:          d.Uint62(),
		Lanes:          int32(d.Lane()),
		Shards:         DecodeList(d, (*Decoder).Lane),
		LastTopic:      d.Topic(),
		PartitionsMade: d.Uint62(),
		DeletedBy:      DecodeList(d, (*Decoder).Uint62),
		Topics:         DecodeList(d, (*Decoder).catalogTopic),
		Access:         d.accessChange(),
	}
	d.tagged(c.tagged())
	return c, d.Finish()
}

func (e *Encoder) catalogTopic(t CatalogTopic) {
	e.Topic(t.ID)
	e.Raw(t.UUID[:])
	e.Text(t.Name)
	EncodeList(e, t.Lanes, (*Encoder).Lane)
	e.catalogSlots(t.MadeIn)
	e.overrides(t.Overrides)
}

func (d *Decoder) catalogTopic() CatalogTopic {
	return CatalogTopic{ID: d.Topic(), UUID: d.Nonce(), Name: d.Text(), Lanes: DecodeList(d, (*Decoder).Lane), MadeIn: DecodeList(d, (*Decoder).Uint62), Overrides: d.overrides()}
}

func (e *Encoder) catalogSlots(slots []int64) {
	EncodeList(e, slots, func(e *Encoder, slot int64) { e.Uint(uint64(slot)) })
}

// An IDOwner says who may write with the producer ids of a block. It is a principal, or one of these.
type IDOwner string

const (
	Anybody IDOwner = ""
	// Transactors are all who write in transactions, whose coordinator knows the transactional id that each producer id is for.
	Transactors IDOwner = "transactions"
)

// EncodeIDBlock is the claim on one block of producer ids.
func EncodeIDBlock(nonce Nonce, owner IDOwner) []byte {
	e := Begin(KindIDBlock, 0)
	if e.Raw(nonce[:]); owner != Anybody {
		e.uses(OwnedProducerIDs)
		e.Text(string(owner))
	}
	return e.Object()
}

// DecodeIDBlock returns a claim's owner.
func DecodeIDBlock(object []byte) (owner IDOwner, _ error) {
	d, err := Unwrap(object, KindIDBlock)
	if err != nil {
		return Anybody, err
	}
	if d.Raw(len(Nonce{})); d.More() {
		owner = IDOwner(d.Text())
	}
	return owner, d.Finish()
}
