package fitness

import (
	"slices"
	"testing"
	"time"

	"driftlog/internal/format"
)

// A lapse is what follows an owner's time without trouble. Its neighbours pass no probe.
type lapse struct {
	heir     Heir
	soundFor time.Duration
	// These are percentages of what the owner did before.
	committed, moved, computed int64
	othersToo                  bool
}

// A policing is what follows an owner's time without trouble, on a link that drops packets. Its puts are late, and its round trips are not.
type policing struct {
	// rate is what it moves until then, and the next two are percentages of what it did.
	rate, committed, moved int64
	storeIsSlow, throttles bool
	// Its puts stay quick for quickFor. If one hangs, some request does so from the start.
	quickFor time.Duration
	oneHangs bool
}

func (p policing) play() (givesUpAfter time.Duration, abandons bool) {
	const begins = 10 * time.Second
	j, work := new(Judge), Work{Awake: tick, Store: soundStore, Owns: true}
	for now := tick; now < begins+time.Minute; now += tick {
		others, is := sound, policing{committed: 100, moved: 100}
		work.Store.Claims, work.Store.LastClaim = work.Store.Claims+1, sound.Put
		if now > begins {
			is, work.Store.LastClaim, work.Store.Throttling = p, 900*time.Millisecond, p.throttles
		}
		if now <= begins+p.quickFor {
			work.Store.LastClaim = sound.Put
		}
		if is.oneHangs {
			work.Flushing = now - begins
		}
		if is.storeIsSlow {
			others.Latency = 900 * time.Millisecond
		}
		work.Committing = p.rate * is.committed / 100
		work.Moved += p.rate * is.moved / 100 / int64(time.Second/tick)
		j.Echoed(1, time.Millisecond)
		j.Tick(now, work, Company{Nodes: 5, Heir: Standby, Neighbours: slices.Repeat([]Neighbour{{Signs: others, Follows: true}}, 4)})
		if v := j.Verdict(); v.Condition == format.Slow {
			return now - begins, v.Far
		}
	}
	return 0, false
}

func TestAnOwnerWhosePutsAloneAreLateGivesWayOnlyIfItDoesFarLess(t *testing.T) {
	for name, c := range map[string]struct {
		policing
		want     time.Duration
		abandons bool
	}{
		"it does a quarter":            {policing{rate: ownRate, committed: 25, moved: 25}, 2 * time.Second, true},
		"it does two thirds":           {policing{rate: ownRate, committed: 66, moved: 66}, 4 * time.Second, false},
		"appends hardly reach it":      {policing{rate: ownRate, committed: 10, moved: 10, quickFor: time.Hour, oneHangs: true}, 2 * time.Second, true},
		"its puts are late only later": {policing{rate: ownRate, committed: 10, moved: 10, quickFor: 3 * time.Second}, 5 * time.Second, true},
		"its clients have gone":        {policing{rate: ownRate, committed: 10, moved: 10, quickFor: time.Hour}, 0, false},
		"they had gone long before":    {policing{rate: ownRate, committed: 30, moved: 30, quickFor: 30 * time.Second}, 0, false},
		"only a request hangs":         {policing{rate: ownRate, committed: 100, moved: 100, quickFor: time.Hour, oneHangs: true}, 0, false},
		"it keeps up":                  {policing{rate: ownRate, committed: 100, moved: 100}, 0, false},
		"its link is full":             {policing{rate: ownRate, committed: 25, moved: 100}, 0, false},
		"the store is slow for all":    {policing{rate: ownRate, committed: 25, moved: 25, storeIsSlow: true}, 0, false},
		"the store throttles":          {policing{rate: ownRate, committed: 25, moved: 25, throttles: true}, 0, false},
		"a small probe would do":       {policing{rate: 1 << 20, committed: 25, moved: 25}, 0, false},
	} {
		if got, abandons := c.play(); got != c.want || abandons != c.abandons {
			t.Errorf("%s: it gives up after %v, want %v; it abandons its lane: %v", name, got, c.want, abandons)
		}
	}
}

// givesUpAfter is 0 if the owner keeps its lane.
func (l lapse) givesUpAfter() time.Duration {
	j, work := new(Judge), Work{Awake: tick, Store: soundStore, Owns: true}
	for now := tick; now < l.soundFor+time.Minute; now += tick {
		roundTrip, others, is := time.Millisecond, sound, lapse{committed: 100, moved: 100, computed: 100}
		if now > l.soundFor {
			roundTrip, is, others.Strained = 200*time.Millisecond, l, l.othersToo
		}
		work.Committing = ownRate * is.committed / 100
		work.Moved += ownRate * is.moved / 100 / int64(time.Second/tick)
		work.Computed += tick / 2 * time.Duration(is.computed) / 100
		j.Echoed(1, roundTrip)
		j.Tick(now, work, Company{Nodes: 5, Heir: l.heir, Neighbours: slices.Repeat([]Neighbour{{Signs: others, Owns: true}}, 4)})
		if j.Verdict().Condition == format.Slow {
			return now - l.soundFor
		}
	}
	return 0
}

func TestAnOwnerGivesWayOnlyIfItIsLateForNoMoreThanItDidOnTime(t *testing.T) {
	const long = 10 * time.Second
	for name, c := range map[string]struct {
		lapse
		want time.Duration
	}{
		"to a reserve":                {lapse{Reserve, long, 100, 100, 100, false}, 2 * time.Second},
		"to a standby":                {lapse{Standby, long, 60, 60, 60, false}, 4 * time.Second},
		"to a standby, at a collapse": {lapse{Standby, long, 50, 50, 50, false}, 2 * time.Second},
		"its quota has been cut":      {lapse{Reserve, long, 80, 80, 200, false}, 2 * time.Second},
		"it has no heir":              {lapse{NoHeir, long, 50, 50, 50, false}, 0},
		"it has never been on time":   {lapse{Reserve, time.Second, 50, 50, 50, false}, 0},
		"its load has risen":          {lapse{Reserve, long, 120, 100, 100, false}, 0},
		"its readers take more":       {lapse{Reserve, long, 100, 150, 100, false}, 0},
		"its clients are logging in":  {lapse{Standby, long, 100, 100, 200, false}, 0},
		"other owners are late too":   {lapse{Reserve, long, 50, 50, 50, true}, 0},
	} {
		if got := c.givesUpAfter(); got != c.want {
			t.Errorf("%s: it gives up after %v, want %v", name, got, c.want)
		}
	}
}

// A choke is what follows a member's time without trouble. Its neighbours pass no probe.
type choke struct {
	// rate is what it moves until then, and left the percentage of that afterwards.
	// gets is the percentage that it then reads from the store besides.
	rate, left, gets                         int64
	fed, readsEnd, ownerIsStrained, stranded bool
	// live says that the gets are for new events.
	live, throttles bool
}

// play returns the judge at the end of a minute or when the member gives up, and how long that took.
func (c choke) play() (*Judge, time.Duration) {
	const begins = 10 * time.Second
	j, work := new(Judge), Work{Awake: tick, Store: soundStore}
	for now := tick; now < begins+time.Minute; now += tick {
		owner, moved := Neighbour{Signs: sound, Owns: true, Leads: true}, c.rate/int64(time.Second/tick)
		if work.Seat = (Seat{Taken: true, Fed: true, Owned: true, Held: true}); now > begins {
			moved, work.Seat.Fed, owner.Strained = moved*c.left/100, c.fed, c.ownerIsStrained
			work.Seat.Stranded = c.stranded
			gets := c.rate / int64(time.Second/tick) * c.gets / 100
			moved, work.Store.Moved = moved+gets, work.Store.Moved+gets
			work.Reading = (now - begins) * time.Duration(oneIf(!c.readsEnd))
			work.ReadingLive, work.Store.Throttling = work.Reading*time.Duration(oneIf(c.live)), c.throttles
		}
		work.Moved += moved
		j.Echoed(1, time.Millisecond)
		if j.Tick(now, work, Company{Nodes: 5, Neighbours: []Neighbour{owner, {Signs: sound}}}); j.Verdict().Condition == format.Slow {
			return j, now - begins
		}
	}
	return j, 0
}

func TestABusyMemberGivesUpIfItMovesFarLessAndItsLaneReachesItByNoWay(t *testing.T) {
	for name, c := range map[string]struct {
		choke
		want time.Duration
	}{
		"its link drops most packets": {choke{rate: ownRate, left: 20}, 2 * time.Second},
		"and its appends are stuck":   {choke{rate: ownRate, left: 20, stranded: true}, time.Second},
		"only its owner is cut off":   {choke{rate: ownRate, left: 20, stranded: true, readsEnd: true}, 0},
		"its gets take its link":      {choke{rate: ownRate, left: 20, gets: 60}, 2 * time.Second},
		"it moves more than ever":     {choke{rate: ownRate, left: 20, gets: 100}, 0},
		"it moves nearly as much":     {choke{rate: ownRate, left: 70}, 0},
		"it is fed":                   {choke{rate: ownRate, left: 20, fed: true}, 0},
		"it is fed only headers":      {choke{rate: ownRate, left: 20, fed: true, live: true}, 2 * time.Second},
		"and the store throttles":     {choke{rate: ownRate, left: 20, fed: true, live: true, throttles: true}, 0},
		"the store serves it":         {choke{rate: ownRate, left: 20, readsEnd: true}, 0},
		"its owner is strained":       {choke{rate: ownRate, left: 20, ownerIsStrained: true}, 0},
		"a small probe would do":      {choke{rate: 1 << 20, left: 20}, 0},
	} {
		if _, got := c.play(); got != c.want {
			t.Errorf("%s: it gives up after %v, want %v", name, got, c.want)
		}
	}
}

func TestASlowNodeMustShowTheRateThatItHadWhenSoundEvenAfterARelapse(t *testing.T) {
	j, _ := choke{rate: ownRate, left: 1}.play()
	first := j.spell.proof
	j.spell, j.wait.endedAt = spell{}, j.now
	if j.beginSpell(format.Slow, leastSlow, minProbeBytes); first < probeBytes(ownRate/headroom)*99/100 || j.spell.proof != first {
		t.Errorf("it must move %d bytes, and then %d", first, j.spell.proof)
	}
	j.spell, j.wait.endedAt, j.now = spell{}, j.now, j.now+2*forgiveAfter
	if j.beginSpell(format.Slow, leastSlow, minProbeBytes); j.spell.proof != minProbeBytes {
		t.Errorf("much later it must still move %d bytes", j.spell.proof)
	}
}
