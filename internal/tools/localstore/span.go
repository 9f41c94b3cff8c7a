package localstore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

// A Span is a range of durations to draw from evenly. As a flag and in JSON it reads "30ms..150ms",
// or "50ms" if both ends are the same.
type Span struct {
	Min, Max time.Duration
	// LogNormal draws as a real store does, with Min as the median and Max as the 99th percentile.
	// It reads "60ms~400ms".
	LogNormal bool
}

// deviationsToP99 is how far above its mean a normal distribution has its 99th percentile.
const deviationsToP99 = 2.326

// DefaultLatency is about that of a cloud store.
var DefaultLatency = Span{Min: 30 * time.Millisecond, Max: 150 * time.Millisecond}

func (s Span) draw(random *rand.Rand) time.Duration {
	if s.LogNormal {
		return time.Duration(float64(s.Min) * math.Pow(float64(s.Max)/float64(s.Min), random.NormFloat64()/deviationsToP99))
	}
	return s.Min + time.Duration(random.Float64()*float64(s.Max-s.Min))
}

func (s Span) String() string {
	switch {
	case s.Min == s.Max:
		return s.Min.String()
	case s.LogNormal:
		return s.Min.String() + "~" + s.Max.String()
	}
	return s.Min.String() + ".." + s.Max.String()
}

// Set parses a Span.
func (s *Span) Set(text string) error {
	logNormal := strings.Contains(text, "~")
	low, high, isRange := strings.Cut(strings.Replace(text, "~", "..", 1), "..")
	if !isRange {
		high = low
	}
	shortest, badLow := time.ParseDuration(low)
	longest, badHigh := time.ParseDuration(high)
	if badLow != nil || badHigh != nil || shortest < 0 || longest < shortest || logNormal && shortest == 0 {
		return fmt.Errorf("%q is not a duration such as 50ms, a range such as 30ms..150ms, or a median and p99 such as 60ms~400ms", text)
	}
	*s = Span{shortest, longest, logNormal}
	return nil
}

// Type names a Span in a command's help.
func (Span) Type() string { return "min..max" }

func (s Span) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s *Span) UnmarshalText(text []byte) error { return s.Set(string(text)) }
