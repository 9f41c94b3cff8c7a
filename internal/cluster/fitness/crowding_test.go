package fitness

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

// A plight is how an owner and its two neighbours fare. All their probes move bytes in good time, and the owner's fail if they compute.
type plight struct {
	// stalled and othersStalled are in each second.
	stalled, othersStalled time.Duration
	link                   time.Duration
}

// endure lets time pass, and returns for how much of it the owner was slow.
func (p plight) endure(j *Judge, length time.Duration) (slowFor time.Duration) {
	others := Neighbour{Signs: sound, Owns: true}
	others.Stalled, others.Shown = p.othersStalled, 3*ownRate
	for end := j.now + length; j.now < end; {
		j.Echoed(1, max(p.link, sound.Link))
		work := Work{Awake: tick, Overdue: p.stalled / (time.Second / tick), Store: soundStore, Owns: true}
		j.Tick(j.now+tick, work, Company{Nodes: 3, Neighbours: slices.Repeat([]Neighbour{others}, 2)})
		if probe := j.Verdict().Probe; probe != (Probe{}) {
			j.ProbeBegan(probe)
			j.ProbeEnded(!probe.Computes)
		}
		if j.Verdict().Condition == format.Slow {
			slowFor += tick
		}
	}
	return slowFor
}

const ms = time.Millisecond

func TestBeingAsShortOfProcessorAsTheNeighboursIsNoIllness(t *testing.T) {
	for name, c := range map[string]struct {
		plight
		slow bool
	}{
		"all are starved, and its round trips wait longest": {plight{880 * ms, 800 * ms, 270 * ms}, false},
		"all are a little starved":                          {plight{200 * ms, 120 * ms, 90 * ms}, false},
		"it alone is starved":                               {plight{800 * ms, 20 * ms, 0}, true},
		"it is starved far worse":                           {plight{900 * ms, 150 * ms, 0}, true},
		"it alone is a little starved, and late for that":   {plight{250 * ms, 5 * ms, 90 * ms}, true},
		"all are a little starved, and its link is slow":    {plight{150 * ms, 150 * ms, 500 * ms}, true},
		"only the others are starved, and its link is slow": {plight{0, 800 * ms, 90 * ms}, true},
	} {
		if slowFor := c.endure(new(Judge), 6*time.Second); (slowFor > 0) != c.slow {
			t.Errorf("%s: it was slow for %v", name, slowFor)
		}
	}
}

func TestNeighboursThatAreStarvedByFitsStillShareTheShortage(t *testing.T) {
	j := new(Judge)
	for i := range 60 {
		p := plight{stalled: 800 * ms, othersStalled: []time.Duration{600 * ms, 200 * ms, 100 * ms}[i%3]}
		if p.endure(j, time.Second) > 0 {
			t.Fatalf("it is slow after %v", j.now)
		}
	}
}

func TestOnlyANodeThatIsShorterOfProcessorThanItsNeighboursMustComputeToComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		first, then plight
		returns     bool
	}{
		"the others starve too once they have its work":       {plight{stalled: 800 * ms}, plight{stalled: 200 * ms, othersStalled: 700 * ms}, true},
		"its link was slow, and it has always had little CPU": {plight{link: 500 * ms}, plight{}, true},
		"it alone is starved, which shows only at work":       {plight{stalled: 800 * ms}, plight{othersStalled: 20 * ms}, false},
	} {
		j := new(Judge)
		if c.first.endure(j, 5*time.Second) == 0 {
			t.Fatalf("%s: it never was slow", name)
		}
		c.then.endure(j, leastSlow)
		if slowFor := c.then.endure(j, time.Minute); c.returns && slowFor > 0 || !c.returns && slowFor < time.Minute {
			t.Errorf("%s: it was slow for %v of the minute after its spell", name, slowFor)
		}
	}
}
