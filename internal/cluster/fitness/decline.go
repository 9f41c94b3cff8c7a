package fitness

import (
	"time"

	"driftlog/internal/timing"
)

// An owner that is late for no more work than it did on time has got worse, and its own past is all the proof that this needs.
// Its heir must have had the lane on time too before it can say the same, so a load that is too much for any node is not passed round.
// A member's work comes and goes with its mates, so it has got worse only if it serves far less, and its lane reaches it by no way.
// See journal/demand-alone.md.

const (
	// An owner must have been on time for soundWindows, and remembers about as many.
	soundWindows = 4
	// It gives way to a reserve after reserveWindows, since that moves no client. To a standby that has clients, it does after as many as make it slow.
	reserveWindows, standbyWindows = 2, slowAt / lateWeight
	// A member is choked if it serves one part in chokedShare of what it did, for chokedWindows. One is enough if it cannot pass appends on either.
	chokedShare, chokedWindows = 2, 2
	// An owner's load and bytes may be loadPercent of what they were, and its processor time effortPercent.
	loadPercent, effortPercent = 110, 125
	// If its lateness shows only in its puts, its load and bytes must have fallen to falterPercent.
	falterPercent = 75
)

// An Heir is who could take a lane at once: a standby that is warm and on time, and has no busy lane.
type Heir uint8

const (
	NoHeir Heir = iota
	Standby
	// A Reserve has no clients.
	Reserve
)

// An output is what a node did in a second.
type output struct {
	committed, moved, computed int64
	// served is the part of moved that was not to or from the store.
	served int64
}

// towards is the mean of so many windows, of which the last is new.
func (o output) towards(last output, windows int64) output {
	step := func(mean, last int64) int64 { return mean + (last-mean)/windows }
	return output{step(o.committed, last.committed), step(o.moved, last.moved), step(o.computed, last.computed), step(o.served, last.served)}
}

// A decline has the mean output of a node's last windows that were on time, and of those since that have been late without a break.
type decline struct {
	owns, stranded    bool
	sound, late       output
	soundFor, lateFor int64
	// shownFor counts the last of the late ones, in which an owner's lateness showed in its own ticks or round trips.
	shownFor int64
	// dipFor counts the last windows that were on time and left out of sound, since an owner did far less in them.
	dipFor int64
	// mostMoved is the highest rate of the last windows that were on time. Bytes come in lumps, with packs.
	mostMoved int64
}

// observeDecline is for the end of a window. Late puts alone may be the store's, so they count only if the owner does less too.
func (j *Judge) observeDecline(o output, w *window) {
	d, own := &j.decline, j.signs.Delays.less(j.crowding.shared())
	queues := j.crowding.exceeds(own.Stalled) || over(own.Link, j.usual(func(n Neighbour) time.Duration { return n.Link }), queueMargin)
	// A member that has been cut off altogether starts afresh, and has lost its clients anyway.
	if d.owns != j.work.Owns || !j.work.Owns && (!j.work.Seat.Taken || j.signs.Link >= delayWindow || j.silent()) {
		*d = decline{owns: j.work.Owns}
		return
	}
	shows := d.owns && j.signs.Late && queues
	if d.shownFor++; !shows {
		d.shownFor = 0
	}
	switch {
	case shows, d.owns && j.lags(o, w), !d.owns && j.choked(o, w):
		d.lateFor++
		d.stranded = j.work.Seat.Stranded && j.now-w.began == w.awake // a pause strands any member
		d.late = d.late.towards(o, d.lateFor)
	case j.strained() || j.signs.Unfed || j.signs.Link >= queueMargin || j.signs.Stalled > stalledMargin:
		d.lateFor = 0
	case d.halved(o) && d.dipFor < soundWindows: // its trouble may only have kept its work from it so far
		d.lateFor, d.dipFor = 0, d.dipFor+1
	default:
		if !d.halved(o) {
			d.dipFor = 0
		}
		d.lateFor, d.soundFor = 0, min(d.soundFor+1, soundWindows)
		d.sound, d.mostMoved = d.sound.towards(o, d.soundFor), j.signs.Rate
	}
}

// A link that drops packets, and queues none, leaves a node's round trips and its median append as they were. The next two see it all the same.

// choked is for a member. Its gets may take the whole link, so it need not move less in all.
// One in another zone is fed only headers, which get through any link. Its events come by gets.
func (j *Judge) choked(o output, w *window) bool {
	owner, known := j.owner()
	sound, long := j.decline.sound, j.length(suspectLag)
	lacksEvents := j.signs.Unfed && w.reading >= long || w.readingLive >= long && j.storeServesOthers()
	return known && !owner.Strained && lacksEvents && chokedShare*o.served <= sound.served && 100*o.moved <= loadPercent*sound.moved
}

// halved is of a large owner's window.
func (d *decline) halved(o output) bool {
	return d.owns && d.isLarge() && chokedShare*o.committed <= d.sound.committed
}

// lags is for an owner, whose puts the store answers late while it answers others on time. They land in lumps, so any strain keeps that up.
// If appends hardly reach it, most of its puts are small and quick, and only some request hangs. A slot that hangs may be the store's doing.
func (j *Judge) lags(o output, w *window) bool {
	d := &j.decline
	starved := d.halved(o) && len(w.puts) > 0 && j.lag < j.length(suspectLag) && w.flushing >= j.length(suspectLag)
	late := j.signs.Late || starved || d.lateFor > 0 && j.strained()
	return late && d.isLarge() && !j.silent() && !j.excused() && j.storeServesOthers()
}

func (j *Judge) storeServesOthers() bool {
	return !j.work.Store.Throttling && j.usualLatency() < timing.Brief
}

// fellTo reports whether an owner has lately done no more than so much of what it did. One that is only full moves as much as ever.
func (d *decline) fellTo(percent int64) bool {
	return d.owns && d.isLarge() && 100*d.late.committed <= percent*d.sound.committed && 100*d.late.moved <= percent*d.sound.moved
}

// collapsed is of an owner that gets so little through that its lane is better left at once, whatever clients its heir has.
func (d *decline) collapsed() bool { return d.lateFor >= chokedWindows && d.fellTo(100/chokedShare) }

// isLarge is false of a node that small probes can judge. Those are quick, and surer.
func (d *decline) isLarge() bool { return probeBytes(d.sound.moved) > partBytes }

// declined reports whether this node should leave its work to others.
func (j *Judge) declined() bool {
	d, heir := &j.decline, j.company.Heir
	if !d.owns {
		lasted := d.lateFor >= chokedWindows || d.lateFor > 0 && d.stranded
		return lasted && d.soundFor == soundWindows && d.isLarge()
	}
	windows := d.shownFor
	if d.fellTo(falterPercent) {
		windows = d.lateFor
	}
	lasted := heir == Reserve && windows >= reserveWindows || heir == Standby && (windows >= standbyWindows || d.collapsed())
	// Logins and handshakes show only as processor time, and an owner that has a reserve has none.
	computesMore := heir != Reserve && 100*d.late.computed > effortPercent*d.sound.computed
	return lasted && !computesMore && d.soundFor == soundWindows && d.sound.committed > 0 && !j.MostOwnersAreStrained() &&
		100*d.late.committed <= loadPercent*d.sound.committed && 100*d.late.moved <= loadPercent*d.mostMoved
}
