package store

import (
	"fmt"
	"slices"
	"time"
)

// A TwinPolicy says when a request gets a twin: a second attempt beside one that has not failed.
// Only the Flush and Live classes, and gets for catching up, ever do.
type TwinPolicy uint8

const (
	TwinsAuto   TwinPolicy = iota // as TwinsLate, and a busy lane's flushes start with as many copies as make its acks quickest
	TwinsLate                     // when the first is slower than the store usually is
	TwinsNone                     // only when the first has timed out
	TwinsAlways                   // as TwinsAuto, but with two copies at least
)

// Late is when an attempt gets a twin, by the 90th percentile of such attempts: after 159 ms on a 30-150 ms store.
// Below its floor, lateness is more often this machine's scheduler than the store.
var Late = Wait{RoundTrips: 1.15, AtLeast: 25 * time.Millisecond}

var twinPolicyNames = []string{"auto", "late", "none", "always"}

func (p TwinPolicy) String() string { return twinPolicyNames[p] }

// AtOnce reports whether a twin may leave together with the first attempt.
func (p TwinPolicy) AtOnce() bool { return p == TwinsAuto || p == TwinsAlways }

// Set and Type make a *TwinPolicy a flag's value.
func (p *TwinPolicy) Set(name string) error {
	i := slices.Index(twinPolicyNames, name)
	if i < 0 {
		return fmt.Errorf("%q is not auto, late, none or always", name)
	}
	*p = TwinPolicy(i)
	return nil
}

func (p *TwinPolicy) Type() string { return "auto|late|none|always" }
