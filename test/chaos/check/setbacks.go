package check

import (
	"cmp"
	"slices"
	"time"
)

// setbacks are in order, and do not overlap.
type setbacks []span

func merged(spans ...[]span) setbacks { return bridged(0, slices.Concat(spans...)) }

// bridged also joins spans that are at most gap apart.
func bridged(gap time.Duration, spans []span) (apart setbacks) {
	for _, next := range slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.from, b.from) }) {
		if last := len(apart) - 1; last >= 0 && next.from <= apart[last].to+gap {
			apart[last].to = max(apart[last].to, next.to)
		} else if next.length() > 0 {
			apart = append(apart, next)
		}
	}
	return apart
}

// leave is how much of a span is outside all of them.
func (s setbacks) leave(of span) time.Duration {
	left := of.length()
	for _, setback := range s {
		left -= setback.within(of).length()
	}
	return left
}

// around is the one that covers a span, or else the span itself.
func (s setbacks) around(inner span) span {
	if i := slices.IndexFunc(s, func(outer span) bool { return outer.covers(inner) }); i >= 0 {
		return s[i]
	}
	return inner
}

// within has no length if the two do not overlap.
func (s span) within(other span) span    { return span{max(s.from, other.from), min(s.to, other.to)} }
func (s span) length() time.Duration     { return max(0, s.to-s.from) }
func (s span) has(at time.Duration) bool { return s.from <= at && at <= s.to }
