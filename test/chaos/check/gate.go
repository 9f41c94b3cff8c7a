package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"driftlog/test/chaos/history"
	"driftlog/test/known"
)

// ofTime lists the promises that a busy machine can break. Resumes is not among them, since it is
// also what says that every client finished. Nor are those of copies.go: a node that is behind can always refuse.
var ofTime = []Promise{
	DeadMembersGo, ReadableInTime, DeliveredInTime, Refuses, Unready, Rerouted, GivesWay, StuckUnready, ExpiresInTime, StopsCleanly,
}

// rare lists the promises that only a coincidence of timing puts to the test.
var rare = []Promise{MappedOrder, ReusedSequences}

// A Gate says which promises decide whether a run fails. All are judged and reported, whatever it says.
type Gate struct {
	// SafetyOnly leaves out the promises of time.
	SafetyOnly bool
	// Strict has the expected failures fail the run too.
	Strict bool
	// AllFeatures is for a short run that is about the features. It must put each of them to the test, over TLS,
	// whatever it was started with. It need not come upon the rare promises or the crews' cases, which longer runs must.
	AllFeatures bool
}

func (g Gate) ignores(p Promise) bool { return g.SafetyOnly && slices.Contains(ofTime, p) }

// expects is false of a bug that has left the list.
func (g Gate) expects(name string) (_ known.Bug, expected bool) {
	bug, open := known.Find(name)
	return bug, open && !g.Strict
}

// unexpected counts a promise's breaches that no open bug explains, and has an example of them.
func (r *Report) unexpected(p Promise) (count int64, example string) {
	breaches := r.Promises[p].Breaches
	for _, name := range slices.Sorted(maps.Keys(breaches)) {
		if _, expected := r.Gate.expects(name); !expected {
			count, example = count+breaches[name].Count, cmp.Or(example, breaches[name].Examples[0])
		}
	}
	return count, example
}

// breach is what a report calls it when a promise was not kept.
func (r *Report) breach(p Promise) string {
	if count, _ := r.unexpected(p); count == 0 {
		return "EXPECTED FAILURE"
	}
	return "BROKEN"
}

// shortfall is what the run should have put to the test or come upon, and did not.
func (r *Report) shortfall() (untested []Promise, unmet []Case) {
	if !r.Gate.AllFeatures {
		return r.Untested(), r.Unmet
	}
	all := &Report{Promises: map[Promise]*Verdict{}}
	all.use(history.AllFeatures)
	untested = slices.DeleteFunc(r.Untested(), func(p Promise) bool { return slices.Contains(rare, p) })
	return untested, slices.DeleteFunc(slices.Concat(all.cases, []Case{EndedOverTLS}, r.doorCases), func(what Case) bool { return r.Met[what] > 0 })
}

// Err is nil only if every promise that the Gate asks for was put to the test and kept, and every case came up.
// Otherwise it is a summary, with a line for each thing that fails the run.
func (r *Report) Err() (err error) {
	for _, p := range slices.DeleteFunc(r.Broken(), r.Gate.ignores) {
		if count, example := r.unexpected(p); count > 0 {
			err = errors.Join(err, fmt.Errorf("%q was broken %d times, first %s", p, count, known.Beside(example, resembles(p, example))))
			if unexplained := r.Promises[p].Breaches[""]; unexplained != nil && len(unexplained.LeadUp) > 0 {
				err = fmt.Errorf("%w\n  %s", err, strings.Join(unexplained.LeadUp, "\n  "))
			}
		}
	}
	untested, unmet := r.shortfall()
	if untested = slices.DeleteFunc(untested, r.Gate.ignores); len(untested) > 0 {
		err = errors.Join(err, fmt.Errorf("promises were not put to the test: %q", untested))
	}
	if r.crashed {
		err = errors.Join(err, errors.New("a node exited with an error on SIGTERM, which no busy machine explains"))
	}
	if len(unmet) > 0 {
		err = errors.Join(err, fmt.Errorf("it never happened that: %q", unmet))
	}
	return err
}
