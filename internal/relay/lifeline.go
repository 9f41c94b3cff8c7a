package relay

import (
	"slices"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

// While one node owns every partition, its consumers talk to no other. If it froze, nobody could
// tell them, and librdkafka would lose its session. So it reads two partitions through a relay,
// from the moment that there is another node. See journal/a-lifeline.md.

// A client that is sent to a node it does not know asks for Metadata. That is answered behind the
// fetch after the one that sent it.
const introductionReplies, introductionTime = 2, 20 * time.Millisecond

// maxKeep is how long after its owner's last answer a partition's readers may be kept. It outlasts
// a takeover, and the second within which librdkafka might still ask the owner for Metadata.
const maxKeep = 2500 * time.Millisecond

// lostFor is how long a silent owner's readers may take to come and hear of it.
const lostFor = 10 * time.Second

// A lifeline is how one consumer keeps in touch with another node.
type lifeline struct {
	// It takes one of the readers to introduce the relay, and that one then rests for half a second.
	readers [2]*reader
	// repliesDue is how many more the introduction lasts.
	repliesDue int
}

// NeedsLifeline notes a reply to a consumer that cannot leave a frozen node by itself.
func (s *Steering) NeedsLifeline(now time.Duration, zone string, reads []lane.Read) {
	if len(reads) == 0 {
		return
	}
	line := s.lifelines[reads[0].Consumer]
	if line == nil {
		s.chooseLifeline(now, zone, reads)
		return
	}
	for i := range reads {
		for _, r := range line.readers {
			if r.partition == reads[i].Partition {
				r.seenAt = now
			}
		}
	}
	if line.repliesDue > 0 {
		line.repliesDue--
		line.hold(now)
	}
}

// chooseLifeline always leaves a partition here, or the consumer would hang on the relay alone.
func (s *Steering) chooseLifeline(now time.Duration, zone string, reads []lane.Read) {
	var line lifeline
	if len(reads) <= len(line.readers) {
		return
	}
	for i := range line.readers {
		r := s.meet(now, &reads[i])
		if r == nil {
			return
		}
		r.zone, r.seenAt, line.readers[i] = zone, now, r
	}
	s.lifelines[reads[0].Consumer] = new(line)
}

// keepLifelines gives each a relay. One whose reader is forgotten is chosen anew.
func (s *Steering) keepLifelines(now time.Duration, picture Picture) {
	for consumer, line := range s.lifelines {
		if !picture.OwnsAll || slices.ContainsFunc(line.readers[:], func(r *reader) bool { return s.readers[r.readerID] != r }) {
			delete(s.lifelines, consumer)
			continue
		}
		relay := lifelineRelay(line.readers[0], picture)
		for _, r := range line.readers {
			if r.relay == 0 && relay != nil {
				a := s.assign(now, r, relay)
				a.live, a.lifeline = true, true
			}
		}
	}
}

// lifelineRelay takes no reader out of its zone.
func lifelineRelay(r *reader, picture Picture) *format.Member {
	fit := slices.DeleteFunc(slices.Clone(picture.Others), func(m *format.Member) bool { return m.Zone != r.zone })
	if r.zone == "" || len(fit) == 0 && r.zone != picture.Self.Zone {
		fit = picture.Others
	}
	if len(fit) == 0 {
		return nil
	}
	return fit[r.consumer%uint64(len(fit))]
}

// introduce keeps the other reader of a lifeline here until its client knows where to go.
func (s *Steering) introduce(now time.Duration, steered *reader) {
	if line := s.lifelines[steered.consumer]; line != nil && slices.Contains(line.readers[:], steered) {
		line.repliesDue = introductionReplies
		line.hold(now)
	}
}

func (l *lifeline) hold(now time.Duration) {
	for _, r := range l.readers {
		r.holdUpTo = max(r.holdUpTo, now+introductionTime)
	}
}

// Lifeline is the relay's end. It reports whether a partition's readers have no node but this one and
// its owner, and whether the owner that steered them here has lately fallen silent.
func (cs *Copies) Lifeline(now time.Duration, view *cluster.View, p format.Partition) (holds, ownerSilent bool) {
	from, known := cs.origins[p]
	silence := now - from.heardAt
	if !known || silence >= lostFor {
		return false, false
	}
	unanswered := cs.copies[p] != nil && silence >= maxStaleness
	inReach := slices.ContainsFunc(view.Members, func(m *format.Member) bool { return m.Broker == from.broker })
	return silence < maxKeep && view.OwnsAll(from.broker), unanswered || !inReach
}
