package group

import (
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

// A Salvaged is what a recovery reads in one of a shard's records. Members do not outlive their cluster, so it has nothing of them.
type Salvaged struct {
	Kind  SalvagedKind
	Group string
	// Deleted says that the record has no value, and so only the fields of its key are set.
	Deleted bool
	// Commit is set for a commit and a pending offset, Part for that and a part, and Producer for a part.
	Commit   Commit
	Part     part.Name
	Producer part.Producer
	Term     part.Term
}

type SalvagedKind = recordKind

const SalvagedCommit, SalvagedPart, SalvagedPending, SalvagedTerm = commitRecord, partRecord, pendingRecord, termRecord

// Salvage reports false for a record of any other kind, or of another tenant.
func Salvage(rawKey string, rawValue []byte) (s Salvaged, wanted bool, err error) {
	key, value := format.NewDecoder([]byte(rawKey)), format.NewDecoder(rawValue)
	s.Kind, s.Deleted = recordKind(key.Uint()), len(rawValue) == 0
	if s.Kind != commitRecord && (s.Kind < partRecord || s.Kind > termRecord) {
		return s, false, nil
	}
	if !s.Deleted && value.Uint() > recordVersion {
		return s, false, format.ErrTooNew
	}
	if s.Kind != termRecord {
		s.Group = key.Text()
	}
	switch s.Kind {
	case termRecord:
		s.Term = part.Term(value.Uint31())
	case commitRecord:
		s.Commit = decodeCommit(value, key.Partition())
		decodeOrigin(value) // no connection outlives its cluster
	case partRecord:
		s.Part, s.Producer = (&group{name: s.Group}).decodePartName(key), part.DecodeProducer(value)
	case pendingRecord:
		s.Part = (&group{name: s.Group}).decodePartName(key)
		value.Uint62()
		s.Commit = decodeCommit(value, key.Partition())
	}
	if err = key.Finish(); err == nil && !s.Deleted {
		err = value.Finish()
	}
	return s, err == nil, err
}

// AddVacant adds to a shard's records those of a group that has commits and no members.
func AddVacant(records map[string][]byte, name string, commits []Commit) {
	g := &group{name: name}
	g.membership = &classic{protocolType: consumerProtocolType}
	records[groupKey(name)] = encodeGroup(g)
	for _, commit := range commits {
		records[commitKey(name, commit.Partition)] = encodeCommit(commit)
	}
}
