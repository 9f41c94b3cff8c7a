package lane

import (
	"cmp"
	"math"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/fold"
)

// A ProducerListing lists a partition's producers: all that have an open part, and up to MaxOthers of those that have come last.
type ProducerListing struct {
	Partition format.Partition
	MaxOthers int
	// Only, unless it is nil, is the id of the one producer to list.
	Only *int64

	Producers []Enrolled // in the order of their ids
	Err       error
}

// An Enrolled is one producer in a [ProducerListing].
type Enrolled struct {
	ID    int64
	Epoch int16
	// LastSequence and IdleSeconds are -1 if it has been spilled, and OpenFrom if it has no open part.
	LastSequence int32
	IdleSeconds  int64
	OpenFrom     int64
	// LastDigest is that of its newest batch. It is 0 if that is not known, or unless this is the [ProducerListing.Only] one.
	LastDigest uint32 `json:",omitempty"`
}

// DescribeProducers needs an owner's log, since a replica knows no producers. It may be a zombie's.
func (l *Log) DescribeProducers(r *ProducerListing) {
	if _, r.Err = l.serve(r.Partition, AnyLeaderEpoch); r.Err != nil {
		return
	}
	p, now := l.state.Held(r.Partition), int64(fold.Seconds(l.state.ClockMillis))
	enrol := func(entry *format.Producer, openFrom int64) Enrolled {
		return Enrolled{entry.ID, entry.Epoch, (entry.NextSequence - 1) & math.MaxInt32, max(0, now-int64(entry.SeenSeconds)), openFrom, 0}
	}
	if r.Only != nil {
		if entry := p.Producers.Find(*r.Only); entry != nil {
			only := enrol(entry, -1)
			if i := slices.IndexFunc(p.Parts.Open, func(open format.OpenPart) bool { return open.Producer == only.ID }); i >= 0 {
				only.OpenFrom = p.Parts.Open[i].First
			}
			only.LastDigest = entry.Digests[0]
			r.Producers = []Enrolled{only}
		}
		return
	}
	for _, open := range p.Parts.Open {
		if entry := p.Producers.Find(open.Producer); entry != nil {
			r.Producers = append(r.Producers, enrol(entry, open.First))
		} else {
			r.Producers = append(r.Producers, Enrolled{open.Producer, open.Epoch, -1, -1, open.First, 0})
		}
	}
	for _, entry := range p.Producers.Last(r.MaxOthers) {
		r.Producers = append(r.Producers, enrol(&entry, -1))
	}
	slices.SortStableFunc(r.Producers, func(a, b Enrolled) int { return cmp.Compare(a.ID, b.ID) })
	r.Producers = slices.CompactFunc(r.Producers, func(a, b Enrolled) bool { return a.ID == b.ID })
}
