package fitness

import (
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

var (
	// After suspectLag with no progress a node asks its neighbours for a probe, each step of which must pass within as long.
	// The floor is for moving a full segment. After store.GiveUp the node is stuck.
	suspectLag = store.Wait{RoundTrips: 4, Plus: 400 * time.Millisecond, AtLeast: time.Second}
	// A store that has said nothing at all for as long as outage is not just slow. Most nodes may be cut off from it, and the rest must take over.
	outage = store.Wait{RoundTrips: 4, Plus: 10 * time.Second}
)

const (
	// refuseAfter is a promise's, so it does not follow the store. An idle node may begin to count a second late.
	refuseAfter = 3 * time.Second

	// A late window adds lateWeight to a node's arrears, and any other takes one away. At slowAt it is slow.
	lateWeight, slowAt = 4, 16
	// One node in slowShare may be out for being slow or refused a pack, and one always may. A stuck one does no work, so it is always spared.
	slowShare = 4

	// A spell lasts twice as long as the last, from the least for its kind up to longestSpell. A probe shows
	// all that a stuck node lacked, and only part of what a slow one may.
	leastStuck, leastSlow, longestSpell = time.Second, 10 * time.Second, 10 * time.Minute
	// forgiveAfter is how long a node must have been fit for its next spell to count as a first.
	forgiveAfter = 2 * time.Minute
)

// Work is what a node knows of its own at one tick.
type Work struct {
	// Awake is the time since the last tick, less any pause. Overdue is the part of it by which the tick was late.
	Awake, Overdue time.Duration
	Store          store.Health
	// Moved counts the bytes to and from clients, peers and the store. Computed is CPU time, divided among the processors that it may use.
	Moved    int64
	Computed time.Duration
	Clients  Clients

	// Ready says that it is a place to send clients to, and Named that maps do, or would if it were visited. Coordinates says that it has groups.
	Ready, Named, Coordinates bool
	// Owns says that it has a lane, and no seat. One has committed nothing for Undecided while UndecidedBytes waited. HoldsBack says that one admits no more.
	Owns, HoldsBack bool
	Undecided       time.Duration
	UndecidedBytes  int64
	// Committing is the load that its lanes take in just now.
	Committing int64
	// Pressed says that its gate admits less, and Queued is how long appends wait there.
	Pressed bool
	Queued  time.Duration
	// Reading is for how long it has been trying to read something from the store. ReadingLive counts only what waits for no pace, such as new events.
	Reading, ReadingLive time.Duration
	// Flushing is the age of its oldest request of a flush's class.
	Flushing time.Duration
	// Refused says that the store denies it old events, which its peers have shown that they can get.
	Refused bool
	Seat    Seat
}

// Company is what a node knows of the others.
type Company struct {
	// Neighbours are those that are ready. While some may be too old to send any signs, there are none.
	Neighbours []Neighbour
	// Nodes are all that are in reach, itself included. Slow of the others are out for that, SlowAhead of them with lower ids.
	Nodes, Slow, SlowAhead int
	// Stuck and StuckAhead are likewise.
	Stuck, StuckAhead int
	// Heir is the least of those that stand by for this node's lanes.
	Heir Heir
}

type Neighbour struct {
	Signs
	// Owns is as in [Work]. Leads says that this node is one of its members, and Follows that it is one of this node's.
	Owns, Leads, Follows bool
}

// A Verdict is what follows for a node.
type Verdict struct {
	// Condition is Stuck or Slow if it is to leave its work to others, and otherwise Ready.
	Condition format.Condition
	// Lag is for how long a lane has committed nothing, not counting pauses. Stuck says that the node
	// cannot count on the store, whether or not another node can.
	Lag   time.Duration
	Stuck bool
	// Silent says that the store does not answer this node, and Refusing that appends are to get an error for that.
	// Storeless says that it is silent, and that others may do better.
	Silent, Refusing, Storeless bool
	// Witnessed says that it is storeless while its neighbours have shown that the store serves them.
	Witnessed bool
	// Far says that it is slow because its puts take as long as a silence, so that a hand-over would too.
	Far bool
	// Behind says that it is late or full, or the store silent, so that its lanes may commit less than they are offered.
	Behind bool
	Delays Delays
	// Outpaced says that it is a member whose processors make it late while its crew is not, so some of its clients would do better at its mates.
	// Relieves says that it should get its lane's events from the store, to spare its owner's link.
	Outpaced, Relieves bool
	// Probe is to be made now, unless it is zero. DropProbe says that the one which is running is to be given up.
	Probe     Probe
	DropProbe bool
	// Unvisited keeps the node out of the maps. CallSelf asks for a call to its own address. Answers says that
	// the last got through, and Shut that an unvisited node's did not, though an earlier one had, or that its clients' machines have stopped answering it.
	Unvisited, CallSelf, Answers, Shut bool
}

// A Judge is one node's opinion of itself. The zero Judge is ready for use.
type Judge struct {
	now  time.Duration
	work Work
	// company has only the neighbours that are in no spell.
	company       Company
	accompaniedAt time.Duration
	signs         Signs

	lag       time.Duration
	storeless bool
	farness   farness
	debt      debt
	recovery  recovery
	crowding  crowding
	window    window
	decline   decline
	arrears   int
	// timelyAt is when it last had no arrears, and doubtedUntil when those that it has had will be forgiven.
	timelyAt, doubtedUntil time.Duration
	probing                probing
	unfed                  time.Duration
	relieves               bool
	visits                 visits

	spell spell
	wait  backoff
	// soundRate is from before the first spell of a series.
	soundRate int64
}

// A spell is a time of being unfit. The zero spell is none.
type spell struct {
	condition format.Condition
	began     time.Duration
	// proof is the size of the probe that will end it.
	proof int64
	// stalled is the worst of the windows that led to it.
	stalled time.Duration
	// refused says that it began only for a refused pack.
	refused bool
	// far says that it began with a silence, after which the store's answers stayed as late, or with an owner's collapse.
	far bool
}

// A backoff is a wait that doubles with each relapse. Another kind of trouble is no relapse.
type backoff struct{ length, least, endedAt time.Duration }

func (b *backoff) begin(now, least time.Duration) {
	if now-b.endedAt > forgiveAfter || least != b.least {
		b.length, b.least = 0, least
	}
	b.length = min(max(2*b.length, least), longestSpell)
}

// Tick lets time pass. It keeps the company's neighbours.
func (j *Judge) Tick(now time.Duration, work Work, company Company) {
	j.signs.Crew = crewOf(j.signs, company.Neighbours)
	company.Neighbours = slices.DeleteFunc(company.Neighbours, func(n Neighbour) bool { return n.Unfit })
	if len(company.Neighbours) > 0 {
		j.accompaniedAt = now
	} else if j.signs.Late && now-j.accompaniedAt < j.length(store.GiveUp) {
		company = j.company // a late node loses its links again and again
	}
	earlier := j.work
	j.now, j.work, j.company = now, work, company
	j.lag = min(work.Undecided, j.lag+work.Awake)
	j.observeProbe()
	j.observeSilence(earlier.Store)
	j.observeDebt(earlier)
	j.observeRecovery(earlier.Store)
	j.observeDelays()
	j.observeSeat()
	j.observeVisits()

	switch s := j.spell; {
	case s.condition != format.Stuck && j.condition() == format.Ready && j.stuck():
		j.beginSpell(format.Stuck, leastStuck, min(max(work.UndecidedBytes, minProbeBytes), partBytes))
	case s == spell{} && work.Refused && len(company.Neighbours) > 0 && company.Slow+company.Stuck < j.quota():
		j.beginSpell(format.Stuck, leastStuck, minProbeBytes)
		j.spell.refused = true
	case s.refused && company.SlowAhead+company.StuckAhead >= j.quota() && j.stalled() < j.length(suspectLag):
		j.spell, j.wait.endedAt = spell{}, now // more have fallen at the same moment, and it can still take appends
	case s == spell{} && j.far() && company.Slow < j.quota():
		j.beginSpell(format.Slow, leastSlow, probeBytes(j.signs.Rate))
		j.spell.far = true
	case s == spell{} && j.declined() && company.Slow < j.quota():
		collapsed := j.decline.collapsed()
		j.beginSpell(format.Slow, leastSlow, minProbeBytes)
		j.spell.far = collapsed
	case s == spell{} && j.slow() && company.Slow < j.quota():
		j.beginSpell(format.Slow, leastSlow, probeBytes(j.signs.Rate))
	case s != spell{} && j.hasWaited() && j.probing.provedAt > s.began && j.stalled() < j.length(suspectLag):
		j.spell, j.wait.endedAt, j.arrears = spell{}, now, slowAt/2 // so a relapse shows sooner
	}
	if j.spell != (spell{}) || j.arrears > lateWeight {
		j.doubtedUntil = now + forgiveAfter
	}
	j.signs.Unfit, j.signs.Strained, j.signs.Asks = j.spell != spell{} || j.debt.due, j.strained(), j.asks()
	j.signs.Shown, j.signs.ShownAgo = j.shown()
}

func (j *Judge) beginSpell(condition format.Condition, least time.Duration, proof int64) {
	// A slow node must show the rate that its work took when it was sound. What it moves now may be next to nothing.
	if j.wait.begin(j.now, least); condition == format.Slow {
		j.soundRate = max(j.decline.sound.moved, j.soundRate*int64(oneIf(j.wait.length > least)))
		proof = max(proof, probeBytes(j.soundRate/headroom))
	}
	j.spell, j.arrears = spell{condition: condition, began: j.now, proof: proof, stalled: j.crowding.worst()}, 0
	j.decline = decline{}
}

// InDoubt reports whether the node has lately been unfit, or late for a cause that could have made it so.
func (j *Judge) InDoubt() bool { return j.now < j.doubtedUntil }

func (j *Judge) hasWaited() bool {
	return j.now-j.spell.began >= j.wait.length && !j.signs.Late && !j.work.Refused
}

// stalled is for how long the store has done nothing for this node. A read that hangs may be the
// object's fault, or be giving way to others, so it counts only by the probe that it causes.
func (j *Judge) stalled() time.Duration {
	if j.probing.running && j.probing.forReads {
		return max(j.lag, j.probing.age)
	}
	return j.lag
}

// backlog is the rate that would get through what the store has left waiting, in half of store.GiveUp. A neighbour
// with a link like this node's cannot show that, if the bytes are still moving and only too many.
func (j *Judge) backlog() int64 {
	if j.lag < j.length(suspectLag) {
		return j.signs.Rate
	}
	return j.work.UndecidedBytes * int64(time.Second) / int64(j.length(store.GiveUp))
}

func (j *Judge) silent() bool { return j.work.Store.Silence > j.length(store.Silent) }

// observeSilence needs no witness for a node that has no neighbour, since its lanes may be gone without its hearing of it.
func (j *Judge) observeSilence(earlier store.Health) {
	health := j.work.Store
	witnessed := j.outdone(1, health.Silence) || len(j.company.Neighbours) == 0
	j.storeless = j.silent() && (j.storeless || witnessed || health.Silence > j.length(outage) && !health.Throttling)
	j.storeless = j.observeFarness(earlier) || j.storeless
}

func (j *Judge) stuck() bool {
	return j.stalled() >= j.length(store.GiveUp) && !j.excused() && j.outdone(min(headroom*j.backlog(), mostShown), j.stalled())
}

// slow never holds for a node that has the use of its processors, since bytes say nothing of what keeps those busy.
// Nor does it hold by a rate that it would not ask about, whoever the probes were made for.
func (j *Judge) slow() bool {
	return j.arrears >= slowAt && j.signs.Late && !j.window.busy && j.mayAskForRate(true) && j.outdone(headroom*max(j.signs.Rate, j.backlog()), j.now-j.timelyAt)
}

// outdone reports whether half of the neighbours have shown a rate, by probes that they began during this node's
// trouble. An older probe says nothing of the store as it is now, and one neighbour may only have been lucky.
func (j *Judge) outdone(rate int64, troubledFor time.Duration) bool {
	better := 0
	for _, n := range j.company.Neighbours {
		better += oneIf(n.Shown > 0 && n.Shown >= rate && n.ShownAgo <= troubledFor)
	}
	return better > 0 && 2*better >= len(j.company.Neighbours)
}

func (j *Judge) quota() int { return max(1, j.company.Nodes/slowShare) }

// condition allows for more nodes than the quota having fallen at the same moment.
func (j *Judge) condition() format.Condition {
	if j.debt.due && len(j.company.Neighbours) > 0 {
		return format.Stuck
	}
	if j.spell == (spell{}) || len(j.company.Neighbours) == 0 || j.spell.condition == format.Slow && j.company.SlowAhead >= j.quota() {
		return format.Ready
	}
	return j.spell.condition
}

// Verdict is as of the last event.
func (j *Judge) Verdict() Verdict {
	v := &j.visits
	unvisited := v.absent && j.someVisited(func(Neighbour) bool { return true })
	return Verdict{
		Condition: j.condition(), Lag: j.lag, Stuck: j.lag >= j.length(store.GiveUp) || j.spell.condition == format.Stuck || j.debt.due,
		Silent: j.silent(), Refusing: j.work.Store.Silence > refuseAfter, Storeless: j.storeless, Witnessed: j.storeless && j.farness.watching, Far: j.spell.far,
		Behind: j.strained() || j.silent(), Outpaced: j.outpaced(), Relieves: j.relieves,
		Delays: j.signs.Delays, Probe: j.wantedProbe(), DropProbe: j.probeFailed(),
		Unvisited: unvisited, CallSelf: j.wantsCall(), Answers: v.answered.happened && !v.shut(), Shut: unvisited && (v.shut() || v.unheard.cut > 0),
	}
}

// Ping returns the signs for one.
func (j *Judge) Ping() Signs {
	signs := j.signs
	j.signs.Referrals = Referrals{}
	return signs
}

// length is how long a wait is on the store as this node finds it.
func (j *Judge) length(wait store.Wait) time.Duration { return wait.At(j.work.Store.Latency) }

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}
