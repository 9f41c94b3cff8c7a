package localstore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// A Span is a range of durations to draw from evenly. As a flag and in JSON it reads "30ms..150ms",
// or "50ms" if both ends are the same.
type Span struct{ Min, Max time.Duration }

// DefaultLatency is about that of a cloud store.
var DefaultLatency = Span{30 * time.Millisecond, 150 * time.Millisecond}

func (s Span) draw(random *rand.Rand) time.Duration {
	return s.Min + time.Duration(random.Float64()*float64(s.Max-s.Min))
}

func (s Span) String() string {
	if s.Min == s.Max {
		return s.Min.String()
	}
	return s.Min.String() + ".." + s.Max.String()
}

// Set parses a Span.
func (s *Span) Set(text string) error {
	low, high, isRange := strings.Cut(text, "..")
	if !isRange {
		high = low
	}
	shortest, badLow := time.ParseDuration(low)
	longest, badHigh := time.ParseDuration(high)
	if badLow != nil || badHigh != nil || shortest < 0 || longest < shortest {
		return fmt.Errorf("%q is not a duration such as 50ms, or a range such as 30ms..150ms", text)
	}
	*s = Span{shortest, longest}
	return nil
}

// Type names a Span in a command's help.
func (Span) Type() string { return "min..max" }

func (s Span) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *Span) UnmarshalText(text []byte) error { return s.Set(string(text)) }
