package check

import (
	"errors"
	"fmt"
	"slices"
)

// ofTime lists the promises that a busy machine can break. Resumes is not among them, since it is
// also what says that every client finished.
var ofTime = []Promise{
	DeadMembersGo, ReadableInTime, DeliveredInTime, CopiesKeepUp, CopiesAreClose, ListedIsServed,
	Refuses, Unready, Rerouted, GivesWay, StuckUnready, ExpiresInTime, StopsCleanly,
}

// expectedFailures are the promises that Driftlog does not keep yet: see the known misses in docs/guarantees.md.
// They are judged as strictly as any, and must be put to the test. A promise that is gated may never be added.
var expectedFailures = []Promise{DeliveredInTime}

// A Gate says which promises decide whether a run fails. All are judged and reported, whatever it says.
type Gate struct {
	// SafetyOnly leaves out the promises of time.
	SafetyOnly bool
	// Strict has the expected failures fail the run too.
	Strict bool
}

func (g Gate) ignores(p Promise) bool { return g.SafetyOnly && slices.Contains(ofTime, p) }

func (g Gate) expects(p Promise) bool { return !g.Strict && slices.Contains(expectedFailures, p) }

// breach is what a report calls it when a promise was not kept.
func (g Gate) breach(p Promise) string {
	if g.expects(p) {
		return "EXPECTED FAILURE"
	}
	return "BROKEN"
}

// Err is nil only if every promise that the Gate asks for was put to the test and kept, and every case came up.
func (r *Report) Err() (err error) {
	if broken := slices.DeleteFunc(r.Broken(), func(p Promise) bool { return r.Gate.ignores(p) || r.Gate.expects(p) }); len(broken) > 0 {
		err = fmt.Errorf("promises were broken: %q", broken)
	}
	if untested := slices.DeleteFunc(r.Untested(), r.Gate.ignores); len(untested) > 0 {
		err = errors.Join(err, fmt.Errorf("promises were not put to the test: %q", untested))
	}
	if r.crashed {
		err = errors.Join(err, errors.New("a node exited with an error on SIGTERM, which no busy machine explains"))
	}
	if len(r.Unmet) > 0 {
		err = errors.Join(err, fmt.Errorf("it never happened that: %q", r.Unmet))
	}
	return err
}
