package format

import "encoding/binary"

const (
	// ImporterClientID is that of "driftlog import".
	ImporterClientID = "driftlog-import"
	// ImportedCommit is the leader epoch of the commits that it copies, by which a later run knows them from a consumer's or an operator's.
	// Any other client is shown no epoch.
	ImportedCommit = -2
	// NoCommit is the offset of a commit that does not exist.
	NoCommit = -1
	// PremiseTag is a tagged field like [StatusTag], of a partition in OffsetCommit. Earlier builds ignore it.
	PremiseTag = 0x4470
)

// A Premise is what an import had seen when it decided on a commit. That is refused with POLICY_VIOLATION unless this still holds.
type Premise struct {
	// Replaces is the group's offset, or [NoCommit].
	Replaces int64
	// Locked says that the topic had not been cut over.
	Locked bool
}

// Encode returns the value for [PremiseTag].
func (p Premise) Encode() []byte {
	value, _ := binary.Append(nil, binary.BigEndian, p) // its size is fixed
	return value
}

// DecodePremise is the reverse of [Premise.Encode].
func DecodePremise(value []byte) (p Premise, ok bool) {
	_, err := binary.Decode(value, binary.BigEndian, &p)
	return p, err == nil
}
