// The simulator has one thread, so the race detector would only make these slow.
//
//go:build !race

package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

var largest = flag.Int("fleet", 48, "how many nodes the largest cluster has, up to 1000")

// zoneBound is for the lanes of a lost zone to have owners again.
const zoneBound = 3 * time.Second

// eachFleet runs one seed for every few thousand of the small clusters'.
func eachFleet(t *testing.T, nodes int, play func(*fleet)) {
	t.Parallel()
	eachSeed(t, max(1, *seeds/2500), func(seed uint64) error { return runFleet(seed, nodes, play) })
}

func TestAFailureCostsWhatHasFailedAndNotWhatIsLeft(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{24, *largest} {
		err := runFleet(*firstSeed, nodes, func(f *fleet) {
			start := f.spent
			quiet := f.costOf(func() {})
			t.Logf("%d nodes: %+v to start, and then %+v in %v", nodes, start, quiet, costSpan)
			lose := func(what string, bound time.Duration, hangUp bool, victims ...*node) {
				had := f.size
				c := f.costOf(func() { f.lose(bound, hangUp, victims...) })
				// Every node has to hear of it, so statements are counted for each.
				each := cost{(c.puts - quiet.puts*f.size/nodes) / len(victims), (c.gets - quiet.gets*f.size/nodes) / len(victims), c.statements / had / len(victims)}
				if t.Logf("%d nodes: %s costs %+v for each node lost", nodes, what, each); each.puts > 150 || each.gets > 250 || each.statements > 1500 {
					t.Error("that is too much")
				}
				f.awaitQuiet()
			}
			lose("a killed owner", readableBound, true, f.ownerOf(0))
			lose("a silent owner", readableBound, false, f.ownerOf(fleetLanes-1))
			lose("a zone", zoneBound, false, f.inZoneOf(f.ownerOf(1))...)
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestALostZonesLanesSoonHaveOwners(t *testing.T) {
	eachFleet(t, *largest, func(f *fleet) {
		lostAt := f.now
		f.lose(zoneBound, f.chance(0.5), f.inZoneOf(f.ownerOf(0))...)
		t.Logf("they had settled after %v, and had owners again after %v", f.settledAt, f.now-lostAt)
		f.awaitRecovery()
	})
}

func TestBothSidesOfALargeSplitKeepTheirLanesAndKnowTheOthers(t *testing.T) {
	eachFleet(t, 36, func(f *fleet) {
		owner, epochs := f.ownerOf(fleetLanes-1), f.epochs()
		standby := f.nodes[slices.IndexFunc(f.nodes, func(n *node) bool { return n.id == owner.view().Self.Claims[0].Standby })]
		for _, side := range [][]*node{{owner, standby}, f.inZoneOf(owner)} {
			f.cutApart(side...)
			f.runFor(3 * time.Second)
			f.awaitOwners(0, f.nodes)
			f.runFor(costSpan)
			f.awaitOwners(0, f.nodes)
			clear(f.apart)
			f.awaitQuiet()
		}
		if f.epochs() != epochs {
			f.failf("%d lanes changed hands", f.epochs()-epochs)
		}
	})
}

func TestOneOfManyThatIsCutOffYieldsAndTroublesOnlyItsLookouts(t *testing.T) {
	eachFleet(t, 24, func(f *fleet) {
		victim, epochs := f.ownerOf(fleetLanes-1), f.epochs()
		rest := f.cutApart(victim)
		onAlert := func() int {
			return len(slices.DeleteFunc(slices.Clone(rest), func(n *node) bool { return !n.view().Alert }))
		}
		f.awaitOwners(zoneBound, rest)
		f.runFor(costSpan)
		for end := f.now + 4*costSpan; f.now < end; f.runFor(lookInterval) {
			if is := victim.view().Self.Condition; is != format.Yielding || onAlert() > len(rest)/4 || f.epochs() != epochs+1 {
				f.failf("it is %v, %d nodes are on alert, and lanes changed hands %d times", is, onAlert(), f.epochs()-epochs)
			}
		}
		clear(f.apart)
		f.runFor(3 * time.Second)
		if alert := onAlert(); alert > len(rest)/2 {
			f.failf("its return put %d nodes on alert", alert)
		}
		f.awaitQuiet()
	})
}

func TestANodeThatStartsCutOffFromManyTakesNoLane(t *testing.T) {
	eachFleet(t, 24, func(f *fleet) {
		epochs := f.epochs()
		f.startNode(address(f.size))
		newcomer := f.nodes[f.size]
		f.cutApart(newcomer)
		if f.runFor(3 * costSpan); f.epochs() != epochs || newcomer.view().Self.Condition != format.Yielding {
			f.failf("it is %v, and lanes changed hands %d times", newcomer.view().Self.Condition, f.epochs()-epochs)
		}
	})
}
