package fitness

import (
	"time"

	"driftlog/internal/format"
)

// Signs are how a node's work is going. They change often, so only its neighbours are told.
type Signs struct {
	// Delays are those of its last window, and Latency is the store's.
	Delays
	Latency time.Duration
	// Rate is the bytes a second that it sends and receives. Shown is as many as its last probe moved in good time.
	Rate, Shown int64
	// ShownAgo is since that probe began.
	ShownAgo time.Duration
	// Asks is the size of a probe that it wants its neighbours to make.
	Asks int64
	// Late says that it is worse off than they are, and Strained that it is that or full. Unfit says that it is in a spell.
	Late, Strained, Unfit bool
	// Unfed says that it is a member and out of touch with its owner. Crew is an owner's sum of its members' signs.
	Unfed bool
	Crew  Crew
	// Served, Asked and Left are as in [Clients], lately. Missing says that it expects clients and has none, and Unvisited that it has left the maps.
	Served, Asked, Left, Missing, Unvisited bool
	// Referrals are those since the last ping.
	Referrals
}

// FartherFromStore reports whether the node's requests take much longer than those of a node with some latency.
func (s Signs) FartherFromStore(latency time.Duration) bool {
	return s.Latency > max(lateFactor*latency, latency+stalledMargin)
}

// A Crew is what members know of their mates, who need not be their neighbours.
type Crew struct {
	Members, Unfed int64
	// Append is the median of its nodes', or zero unless two of them have appends.
	Append time.Duration
}

func (s *Signs) fields() (durations []*time.Duration, counts []*int64, flags []*bool) {
	return []*time.Duration{&s.Stalled, &s.Link, &s.Put, &s.Append, &s.Latency, &s.Crew.Append, &s.ShownAgo},
		[]*int64{&s.Rate, &s.Shown, &s.Asks, &s.Crew.Members, &s.Crew.Unfed},
		[]*bool{&s.Late, &s.Strained, &s.Unfit, &s.Unfed, &s.Served, &s.Asked, &s.Left, &s.Missing, &s.Unvisited}
}

// maxFigure keeps sums and products of a peer's figures from overflowing.
const maxFigure = 1 << 40

func (s Signs) Encode(e *format.Encoder) {
	durations, counts, flags := s.fields()
	for _, d := range durations {
		EncodeDuration(e, *d)
	}
	for _, count := range counts {
		e.Uint(uint64(min(*count, maxFigure)))
	}
	for _, flag := range flags {
		e.Bool(*flag)
	}
	e.Uint(s.Named)
	e.Uint(s.Sent)
	e.Uint(s.Sought)
}

func DecodeSigns(d *format.Decoder) (s Signs) {
	durations, counts, flags := s.fields()
	for _, duration := range durations {
		*duration = DecodeDuration(d)
	}
	for _, count := range counts {
		*count = int64(d.UintUpTo(maxFigure))
	}
	for _, flag := range flags {
		*flag = d.Bool()
	}
	s.Referrals = Referrals{d.Uint(), d.Uint(), d.Uint()}
	return s
}

// EncodeDuration rounds up, since zero means none.
func EncodeDuration(e *format.Encoder, d time.Duration) {
	e.Uint(uint64((d + time.Microsecond - 1).Microseconds()))
}

func DecodeDuration(d *format.Decoder) time.Duration {
	const maxMicroseconds = 1 << 50
	return time.Duration(d.UintUpTo(maxMicroseconds)) * time.Microsecond
}
