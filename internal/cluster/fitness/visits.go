package fitness

import (
	"slices"
	"time"

	"driftlog/internal/timing"
)

// A node that clients cannot reach looks idle to itself, and so does a sound one that no client needs. So it
// expects them only for a reason:
//
//	they came steadily, and maps still name it, or its groups are at work, if only through deputies
//	a neighbour has sent one here, and none has come since the node was given its work
//	none has come for a minute, and neighbours keep sending their own here
//	a neighbour has been asked again and again for the coordinator of one of its groups
//	it used to get through when it called its own advertised address, and now does not
//
// If they do not come, it leaves the maps. That is a guess, and costs a hop if it is wrong: the node keeps its
// lanes and its seat, and serves whoever comes. It stays among the brokers too, unless its own calls fail or their machines fall silent.
// Silence alone takes seconds to mean anything. With a call that fails, or with machines that
// have stopped answering (unheard.go), it takes about one, so readers keep their 2 s.

const (
	// lately is how long a request shows that clients reach a node.
	lately = 1500 * time.Millisecond
	// steadyClients is how long they must have kept coming to be missed, and what one is allowed to come where it was sent.
	steadyClients = 2 * time.Second
	// missedAfter is longer than a group member's 3 s between heartbeats, and ends before a stock franz-go asks for Metadata
	// a second time. For the last part of it, outdoneFor, the neighbours must be better off, since clients may all start at once.
	missedAfter, outdoneFor = 3500 * time.Millisecond, time.Second
	// outaskedFor is longer than a new job takes from its first Metadata to its first append.
	outaskedFor = 3 * time.Second
	// missedFor outlasts the stock timeouts, after which clients that wait in silence turn to other nodes. With no
	// sign of them, a node stays out of the maps for as long, the first time.
	missedFor = time.Minute
	// reconnectPause is the longest that a stock client waits to connect again. librdkafka's wait doubles with each hang-up.
	reconnectPause = 10 * time.Second

	// A node calls itself as soon as it has had no client for hush, and then every callInterval. A live reader leaves no such gap.
	hush, callInterval = 200 * time.Millisecond, time.Second
	// CallTimeout is how long it waits for itself to answer.
	CallTimeout = 500 * time.Millisecond
)

// Clients is what they have done at this node since the last tick.
type Clients struct {
	// Served says that one has appended, read or kept its place in a group, or waits in a fetch.
	// Asked says that one has asked where a topic or a group is. A health check does neither.
	Served, Asked bool
	// Heard are the machines of those that were served, but for the fetches that were waiting already.
	Heard Machines
	// Reached says that one has asked anything else of a partition, a group or a transaction. It shows that
	// they can come, and is no reason to expect them again.
	Reached bool
	// Left says that a connection has closed on which one was served, and Connected that some such is open.
	Left, Connected bool
	// Dismissed says that the node itself has closed the last such connection, and wants its client to make another.
	Dismissed bool
	// Grouped says that one has kept its place in a group, here or by a commit through a deputy, and Quit that one has left its group.
	Grouped, Quit bool
	Referrals
	RollCall
	// A few appends are timed. Appending says that one of them is waiting, and AppendTook is how
	// long the last took to be decided, or zero.
	Appending  bool
	AppendTook time.Duration
}

// Referrals have a bit for each broker id, modulo 64, to which a node has told clients to go.
type Referrals struct {
	// Named were given as leaders. Sent were given to clients that have been served here, which a monitor has not. Sought were given as coordinators.
	Named, Sent, Sought uint64
}

// A moment is when something last happened. The zero moment is never.
type moment struct {
	happened bool
	at       time.Duration
}

func (m *moment) mark(now time.Duration)          { *m = moment{true, now} }
func (m moment) after(t time.Duration) bool       { return m.happened && m.at > t }
func (m moment) within(d, now time.Duration) bool { return m.after(now - d) }

// lasts keeps the moment at which something began to hold, and reports whether that was so long ago.
func (m *moment) lasts(holds bool, d, now time.Duration) bool {
	if holds != m.happened {
		*m = moment{holds, now}
	}
	return holds && now-m.at >= d
}

// A doubt is how little it takes for a node to expect a client that was told of it.
type doubt uint8

const (
	proven  doubt = iota // one has come since it was last given work
	untried              // it takes a client that is at work elsewhere
	suspect              // it has been out of the maps, and no client has come since: any will do
)

type visits struct {
	// came is served, or reached. awaited is when one that was sent here should have come.
	served, came, asked, left, awaited moment
	// grouped is when a group member last came, unless one has quit since, and sought when one was first sent here in vain.
	grouped, sought moment
	// idle is since when none has come or asked, and sent when one that is at work elsewhere was first sent here after a long such time.
	idle, sent moment
	// answered and unanswered are the node's calls to itself.
	answered, unanswered moment
	// steadySince is when clients began to come with no gap of missedAfter, and attentiveSince
	// when this node was last paused, or no place to send them to, or kept one waiting.
	steadySince, attentiveSince time.Duration
	// dueBack is when the clients that it dismissed will have waited out their own pause. Silence until then is its own doing.
	dueBack time.Duration
	named   bool
	doubt   doubt
	// finished says that the clients have all hung up, just as some did at a neighbour. A job's end does that, and a cut does not.
	finished                            bool
	outdone, outasked, insisting, quiet moment

	unheard unheard

	// absent says that it has been out of the maps since leftAt. Some never stopped asking here if askedAnyway, so that proves nothing.
	absent, askedAnyway, wasShut bool
	leftAt                       time.Duration
	wait                         backoff
}

// shut reports whether the node's address has stopped working. Some networks never let a node call itself.
func (v *visits) shut() bool { return v.answered.happened && v.unanswered.after(v.answered.at) }

func (v *visits) steady() bool {
	return v.served.happened && v.served.at-v.steadySince >= steadyClients
}

// CalledSelf takes the outcome of the call that the Verdict asked for.
func (j *Judge) CalledSelf(answered bool) {
	if answered {
		j.visits.answered.mark(j.now)
	} else {
		j.visits.unanswered.mark(j.now)
	}
}

func (j *Judge) wantsCall() bool {
	v := &j.visits
	interval := callInterval
	if v.shut() && j.justLeft() {
		interval = hush
	}
	if v.answered.within(interval, j.now) || v.unanswered.within(interval, j.now) {
		return false
	}
	hushed := !j.signs.Served || j.now-v.silentSince() >= hush
	return !v.answered.happened || v.shut() || v.absent || hushed && j.othersHaveClients()
}

// silentSince is from when the node has had no client, and has been there for any.
func (v *visits) silentSince() time.Duration { return max(v.served.at, v.attentiveSince) }

func (j *Judge) justLeft() bool { return j.visits.served.within(missedAfter, j.now) }

// cutOff reports whether clients have just stopped coming, and a call that began after that has failed.
// One that failed while the node was paused, or short of its processor, shows nothing.
func (j *Judge) cutOff() bool {
	v := &j.visits
	starved := max(j.window.stalled, j.signs.Stalled) > stalledMargin
	return v.shut() && j.justLeft() && !starved && v.unanswered.after(v.silentSince()+CallTimeout)
}

// someVisited asks the neighbours that maps may name.
func (j *Judge) someVisited(shows func(Neighbour) bool) bool {
	return slices.ContainsFunc(j.company.Neighbours, func(n Neighbour) bool { return !n.Unvisited && shows(n) })
}

func (j *Judge) othersHaveClients() bool {
	return j.someVisited(func(n Neighbour) bool { return n.Served || n.Asked })
}

// Paused says that the node has not been running.
func (j *Judge) Paused(now time.Duration) { j.visits.attentiveSince = now }

// TookOnWork is for a lane, or part of one.
func (j *Judge) TookOnWork() {
	if j.someVisited(func(n Neighbour) bool { return n.Served }) {
		j.visits.doubt = max(j.visits.doubt, untried)
	}
}

// justDeserted reports whether steady clients have only just fallen silent, and are asking elsewhere. That they are sent back here must not start their time again.
func (j *Judge) justDeserted() bool {
	v := &j.visits
	return v.steady() && !v.finished && v.outasked.happened && v.served.within(missedAfter+outaskedFor, j.now)
}

// Referred takes a neighbour's ping, for the node with a broker id. Its client may have got here before the ping.
func (j *Judge) Referred(r Referrals, broker int32) {
	v, bit := &j.visits, uint64(1)<<(broker%64)
	if v.absent || v.came.within(lately, j.now) || v.awaited.within(missedFor, j.now) || j.justDeserted() {
		return
	}
	if r.Sought&bit != 0 && !v.sought.within(missedFor, j.now) {
		v.sought.mark(j.now)
	}
	sought := r.Sought&bit != 0 && (v.doubt == suspect || j.now-v.sought.at >= outdoneFor) // a client may ask twice as it starts
	// That clients came long ago does not show that they still can. One that cannot asks again, and one that has no use for this node seldom does.
	sent := r.Sent&bit != 0 && v.idle.happened && j.now-v.idle.at >= missedFor
	if sent && !v.sent.within(missedFor, j.now) {
		v.sent.mark(j.now)
	}
	if sought || v.named && (sent && j.now-v.sent.at >= outdoneFor || v.doubt == untried && r.Sent&bit != 0 || v.doubt == suspect && r.Named&bit != 0) {
		first := j.now
		if v.sought.within(missedFor, j.now) {
			first = v.sought.at
		}
		v.awaited.mark(max(j.now, first+steadyClients))
		v.finished, v.steadySince = false, j.now // so this client alone is expected
	}
}

func (j *Judge) observeVisits() {
	v, news, own, now := &j.visits, j.work.Clients, &j.signs, j.now
	if v.shut() && !news.Connected {
		// A path that resets connections may let a request through now and then, and no answer.
		news.Served, news.Reached, news.Asked, news.Appending = false, false, false, false
	}
	if v.unheard.observe(news, now); v.unheard.cut > 0 {
		news.Served = false // the fetches that wait are of clients that are gone
	}
	if news.Served {
		if !v.served.within(missedAfter, now) {
			v.steadySince = now
		}
		v.served.mark(now)
	}
	if news.Served || news.Reached || news.Asked && v.doubt != proven && !v.askedAnyway {
		v.came.mark(now)
		v.doubt, v.awaited, v.sought = proven, moment{}, moment{}
	}
	if news.Asked {
		if v.asked.mark(now); v.sent.happened && !v.sought.happened && v.doubt == proven {
			v.awaited = moment{} // it has come
		}
	}
	if !v.idle.lasts(!news.Served && !news.Reached && !news.Asked, missedFor, now) {
		v.sent = moment{}
	}
	if news.Grouped || news.Quit {
		v.grouped = moment{!news.Quit, now}
	}
	if news.Left {
		v.left.mark(now)
	}
	if v.shut() {
		v.dueBack = 0
	} else if news.Dismissed {
		v.dueBack = now + reconnectPause
	}
	if news.Reached || news.Appending || !j.work.Ready || j.lag >= suspectLag.AtLeast {
		v.attentiveSince = now
	}
	if j.work.Named && !v.named {
		v.steadySince = now
		j.TookOnWork()
	}
	own.Served, own.Asked, own.Left = v.served.within(lately, now), v.asked.within(lately, now), v.left.within(lately, now)
	own.Referrals, v.named = Referrals{own.Named | news.Named, own.Sent | news.Sent, own.Sought | news.Sought}, j.work.Named
	v.finished = !news.Connected && (v.finished && !news.Served || own.Left && j.someVisited(func(n Neighbour) bool { return n.Left }))

	if deserted := j.deserted(); !v.absent && deserted {
		if v.doubt != suspect {
			v.wait = backoff{} // or a job that comes in bursts would keep a sound node out for longer each time
		}
		v.absent, v.leftAt, v.wasShut, v.askedAnyway = true, now, v.shut(), v.asked.within(missedAfter-outdoneFor, now)
		v.doubt, v.awaited, v.sought, v.quiet, v.steadySince = suspect, moment{}, moment{}, moment{}, now
		v.wait.begin(now, missedFor)
	} else if v.absent && j.clientsMayBeBack() {
		v.absent, v.wait.endedAt = false, now
	}
	own.Unvisited = v.absent
}

// expectedSince is when clients should have come, if they should.
func (j *Judge) expectedSince() (_ time.Duration, expected bool) {
	v := &j.visits
	needed := v.named || j.work.Coordinates && v.grouped.within(lately+missedAfter, v.served.at)
	if v.shut() || needed && v.steady() && v.served.within(missedFor, j.now) {
		return v.served.at, true
	}
	return v.awaited.at, (v.named || v.sought.happened) && v.awaited.within(missedFor, j.now) && v.awaited.at <= j.now
}

func (j *Judge) deserted() bool {
	v, own := &j.visits, &j.signs
	var served, asked, missing, unasked int
	for _, n := range j.company.Neighbours {
		if !n.Unvisited {
			served, asked = served+oneIf(n.Served), asked+oneIf(n.Asked)
			missing += oneIf(n.Missing)
		}
		unasked += oneIf(n.Missing && !n.Asked) // one that has left the maps may still be what a producer is waiting for
	}
	since, expected := j.expectedSince()
	own.Missing = expected && !own.Served
	waiting := own.Missing && j.now-max(since, v.attentiveSince, v.dueBack) >= missedAfter-outdoneFor
	// If all the traffic was here, its clients are now asking the others where to go.
	outdone := served > 0 && served >= missing || asked > 0 && missing == 0 && !own.Asked || served+asked > 0 && v.shut()
	// A producer whose buffer has filled with this node's events sends the others none either. That
	// differs from its having finished only in that it keeps asking, everywhere but here.
	outasked := asked > unasked && !own.Asked
	first, second := v.outdone.lasts(waiting && outdone, outdoneFor, j.now), v.outasked.lasts(waiting && outasked, outaskedFor, j.now)
	// A neighbour's client may leave just then by chance, but those that were cut off go on asking, and not here, for longer than a new job does.
	insisted := v.insisting.lasts(v.finished && !own.Asked && !j.work.Clients.Reached && (asked > 0 || v.insisting.happened), timing.MetadataGap, j.now)
	return j.cutOff() && served+asked > 0 || v.unheard.showsCut(expected, v.leftAt) || (first || second) && (!v.finished || insisted && asked > 0 || v.shut())
}

func (j *Judge) clientsMayBeBack() bool {
	v, lasted := &j.visits, j.now-j.visits.leftAt
	if v.wasShut = v.wasShut || v.shut(); v.shut() {
		return v.steady() || lasted >= longestSpell
	}
	allFinished := v.quiet.lasts(!j.othersHaveClients(), lately+missedAfter, j.now)
	waited := lasted >= v.wait.length && !v.unheard.several() || lasted >= longestSpell
	return v.came.after(v.leftAt) || v.wasShut || j.work.Clients.Answered || allFinished || waited
}
