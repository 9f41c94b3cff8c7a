package group

import (
	"cmp"
	"slices"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// An edition counts the sets of topics that a machine has seen.
type edition uint64

// arrivals tells which topics are new to a pattern. Their ids would not, since a restored topic has an old one.
type arrivals struct {
	edition edition
	cameIn  map[[16]byte]edition // by UUID, for the topics of the latest edition
	// newest is the highest id that has been seen.
	newest format.TopicID
}

// note returns the edition of the catalog's topics.
func (a *arrivals) note(topics []*catalog.Topic) edition {
	isNew := func(topic *catalog.Topic) bool { return a.cameIn[topic.UUID] == 0 }
	if len(topics) == len(a.cameIn) && !slices.ContainsFunc(topics, isNew) {
		return a.edition
	}
	a.edition++
	cameIn := make(map[[16]byte]edition, len(topics))
	for _, topic := range topics {
		cameIn[topic.UUID] = cmp.Or(a.cameIn[topic.UUID], a.edition)
		a.newest = max(a.newest, topic.ID)
	}
	a.cameIn = cameIn
	return a.edition
}
