package store

import (
	"fmt"
	"slices"
)

// A TwinPolicy says when a request gets a twin: a second attempt beside one that has not failed.
// Only the Flush and Live classes, and gets for catching up, ever do.
type TwinPolicy uint8

const (
	TwinsAuto   TwinPolicy = iota // as TwinsAlways while the store has stragglers, and else as TwinsLate
	TwinsLate                     // when the first is slower than the store usually is
	TwinsNone                     // only when the first has timed out
	TwinsAlways                   // as TwinsLate, and a busy lane's flushes start as pairs
)

var twinPolicyNames = []string{"auto", "late", "none", "always"}

func (p TwinPolicy) String() string { return twinPolicyNames[p] }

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
