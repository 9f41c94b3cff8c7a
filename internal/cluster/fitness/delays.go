package fitness

import (
	"cmp"
	"slices"
	"time"

	"driftlog/internal/format"
)

const (
	// delayWindow is what each of the Delays is measured over, not counting pauses.
	delayWindow = time.Second
	// A delay counts once it is lateFactor times the neighbours', and its own margin more. Each margin
	// costs a client about half of a usual ack, and is above what a crowded machine does to all.
	lateFactor                            = 2
	stalledMargin, linkMargin, workMargin = 300 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond
	// A round trip to a peer that takes queueMargin has waited for a processor or a link.
	queueMargin = linkMargin / 5
	// If that, its ticks or its appends wait, and the node gets one part in busyShare of its processors' time, it is busy, and not starved.
	busyShare = 4
)

// Delays are those of one window. Put and Append are medians, in which a store's stragglers do not show.
type Delays struct {
	// Stalled is how much of the window the node's ticks were overdue.
	Stalled time.Duration
	// Link is the mean round trip to whichever peer had the best, so one slow peer does not count against it.
	Link time.Duration
	// Put is of a segment or a probe, in the last window that had one.
	Put time.Duration
	// Append is from a client's request to its outcome, or zero if there was none. If none ended, it is the whole window.
	Append time.Duration
}

// less takes a wait for the processor out of the delays that include it.
func (d Delays) less(wait time.Duration) Delays {
	d.Link, d.Put, d.Append = max(d.Link-wait, 0), max(d.Put-wait, 0), max(d.Append-wait, 0)
	return d
}

// A window is the Delays so far.
type window struct {
	awake, stalled time.Duration
	// reading, readingLive and flushing are the most that [Work] has had.
	reading, readingLive, flushing time.Duration
	// puts and appends have a sample for each tick in which one ended. waited is for how much of it some append was waiting.
	puts, appends []time.Duration
	waited        time.Duration
	echoes        map[format.NodeID]echoes
	// full says that the node has held appends back, and starved that it alone can get its lane neither from the owner nor from the store.
	full, starved bool
	// queued says that appends have waited at its gate for a processor.
	queued bool

	// committed is the load that its lanes have taken in.
	committed float64

	// These are as the window began, or at the last tick.
	began, computed       time.Duration
	claims, moved, stored int64
	// attempts are as it began, and as the last one did.
	attempts [2]attempts
	// These are of the last window. idle says that it had no put.
	wasFull, busy, idle bool
	wasStored           int64
	// rates are those of as many windows as it takes to become slow, the newest first.
	rates [slowAt / lateWeight]int64
}

type attempts struct{ sent, lost int64 }

type echoes struct{ sum, count time.Duration }

// Echoed takes a round trip to a peer.
func (j *Judge) Echoed(peer format.NodeID, roundTrip time.Duration) {
	w := &j.window
	if w.echoes == nil {
		w.echoes = map[format.NodeID]echoes{}
	}
	e := w.echoes[peer]
	w.echoes[peer] = echoes{e.sum + min(max(roundTrip, 1), delayWindow), e.count + 1}
}

func (w *window) link() (best time.Duration) {
	for _, e := range w.echoes {
		best = min(cmp.Or(best, e.sum/e.count), e.sum/e.count)
	}
	return best
}

// strained reports whether the node is late or full. It does not wait for the window's end, since members go by it.
func (j *Judge) strained() bool { return j.window.full || j.window.wasFull || j.queues() }

// PutsLag reports whether an owner is strained, or its puts take clearly longer than its neighbours'.
func (j *Judge) PutsLag() bool {
	return j.work.Owns && (j.strained() || !j.window.idle && j.signs.Put > j.usualPut()+linkMargin)
}

// MostOwnersAreStrained is of the neighbours, and false if none has a lane.
func (j *Judge) MostOwnersAreStrained() bool {
	owners, strained := 0, 0
	for _, n := range j.company.Neighbours {
		owners, strained = owners+oneIf(n.Owns), strained+oneIf(n.Owns && n.Strained)
	}
	return 2*strained > owners
}

// fullOfBytes leaves out a node that is full with hardly any, which is short of slots and not of bandwidth.
func (j *Judge) fullOfBytes() bool { return j.strained() && j.window.wasStored >= strainedBytes }

// queues reports whether the node's own messages or puts are waiting for something.
func (j *Judge) queues() bool {
	own := &j.signs
	return own.Late || j.window.link() > linkMargin || max(j.lag, own.Put, j.work.Store.LastClaim) >= j.length(suspectLag)/2
}

func (j *Judge) observeDelays() {
	w, work := &j.window, &j.work
	w.awake, w.stalled, w.full = w.awake+work.Awake, w.stalled+work.Overdue, w.full || work.HoldsBack
	w.reading, w.readingLive = max(w.reading, work.Reading), max(w.readingLive, work.ReadingLive)
	w.flushing = max(w.flushing, work.Flushing)
	w.committed += float64(work.Committing) * work.Awake.Seconds()
	if work.Store.Claims != w.claims {
		w.claims, w.puts = work.Store.Claims, append(w.puts, work.Store.LastClaim)
	}
	// With a pressed gate the queue only follows from appends that are late anyway. All queues that last count alike, so a flood makes nobody late.
	var queued time.Duration
	if !work.Pressed {
		queued = min(work.Queued, delayWindow)
	}
	if took := work.Clients.AppendTook; took > 0 {
		w.appends = append(w.appends, took+queued)
	}
	w.queued = w.queued || queued > workMargin
	if work.Clients.Appending {
		w.waited += work.Awake
	}
	if w.awake >= delayWindow {
		j.closeWindow()
	}
}

func (j *Judge) closeWindow() {
	w, own, length := j.window, &j.signs, j.now-j.window.began
	own.Delays = Delays{Stalled: w.stalled, Link: w.link(), Put: cmp.Or(median(w.puts), own.Put), Append: median(w.appends)}
	if own.Link == 0 && len(j.company.Neighbours) > 0 {
		own.Link = w.awake // no echo has come back
	}
	blocked := len(w.appends) == 0 && w.waited == w.awake
	if blocked {
		own.Append = w.waited
	}
	// Work comes in lumps, and to think too little of it would make a full node look ill. So would the end of a flood,
	// if the load that made the node late were forgotten before its lateness.
	moved := j.work.Moved - w.moved
	if own.Link < queueMargin && max(j.work.Store.Latency, j.work.Store.LatestLatency) > lateFactor*j.usualLatency()+workMargin {
		moved = j.work.Store.Moved - w.stored // the trouble is on the way to the store, which the other bytes do not take
	}
	push(w.rates[:], moved*1000/length.Milliseconds())
	busy := busyShare*(j.work.Computed-w.computed) >= length && (own.Link >= queueMargin || own.Stalled > stalledMargin || w.queued)
	own.Rate, own.Latency = slices.Max(w.rates[:]), j.work.Store.Latency
	j.window = window{
		began: j.now, computed: j.work.Computed, claims: w.claims, moved: j.work.Moved, stored: j.work.Store.Moved,
		wasFull: w.full, wasStored: j.work.Store.Moved - w.stored, busy: busy, idle: len(w.puts) == 0, rates: w.rates,
		attempts: [...]attempts{{j.work.Store.Attempts, j.work.Store.Lost}, w.attempts[0]},
	}
	j.observeCrowding()
	if own.Late = j.late(blocked, w.starved); own.Late && !busy {
		j.arrears = min(j.arrears+lateWeight, slowAt)
	} else {
		j.arrears = max(j.arrears-1, 0)
	}
	j.observeDecline(output{
		committed: int64(w.committed / w.awake.Seconds()), moved: (j.work.Moved - w.moved) * 1000 / length.Milliseconds(),
		computed: int64((j.work.Computed - w.computed) * time.Second / length),
		served:   (j.work.Moved - w.moved - j.window.wasStored) * 1000 / length.Milliseconds(),
	}, &w)
	if j.arrears == 0 {
		j.timelyAt = j.now
	}
}

// late reports whether the node is worse off than its neighbours. blocked says that appends waited, and none ended.
func (j *Judge) late(blocked, starved bool) bool {
	own := j.signs.Delays.less(j.crowding.shared())
	link := j.usual(func(n Neighbour) time.Duration { return n.Link })
	owner, known := j.owner()
	if known && owner.Strained {
		// It keeps all its members waiting, unevenly, and then gives them their work in lumps. That is no reason to keep a lane behind a slow link.
		return blocked && over(own.Append, owner.Crew.Append, workMargin) || j.work.Owns && over(own.Link, link, linkMargin)
	}
	// A narrow link shows in what a member's readers need, long before it does in its appends.
	if starved {
		return true
	}
	if j.crowding.exceeds(own.Stalled) || over(own.Link, link, linkMargin) {
		return true
	}
	// On a link that is only just too narrow, p99 doubles while medians hardly rise. So two small delays count as one large one.
	behind := func(delay, usual, allowed time.Duration) bool {
		return over(delay, usual, workMargin+allowed) || over(own.Link, link, queueMargin) && usual > 0 && own.Link+delay > usual+linkMargin+allowed
	}
	switch {
	case j.work.Owns:
		return !j.work.Store.Throttling && behind(own.Put, j.usualPut(), 0)
	case !known:
		return false
	case owner.Crew.Append == 0:
		return blocked && over(own.Append, max(owner.Put, owner.Latency), workMargin)
	default:
		return behind(own.Append, owner.Crew.Append, owner.Link+owner.Stalled)
	}
}

func over(delay, usual, margin time.Duration) bool {
	return usual > 0 && delay > lateFactor*usual+margin
}

// usual is the median of those neighbours' figures that are not zero.
func (j *Judge) usual(of func(Neighbour) time.Duration) time.Duration {
	var figures []time.Duration
	for _, n := range j.company.Neighbours {
		figures = append(figures, of(n))
	}
	return median(figures)
}

// usualPut is out of date for neighbours that own nothing. If that makes this node look late, the probe that it asks for puts it right.
func (j *Judge) usualPut() time.Duration {
	return j.usual(func(n Neighbour) time.Duration {
		if n.Owns {
			return cmp.Or(n.Put, n.Latency)
		}
		return max(n.Put, n.Latency)
	})
}

// usualLatency is the store's as the neighbours find it. A node's own would follow its own trouble.
func (j *Judge) usualLatency() time.Duration {
	return cmp.Or(j.usual(func(n Neighbour) time.Duration { return n.Latency }), j.work.Store.Latency)
}

// median is the lower one, and leaves out zeroes.
func median(figures []time.Duration) time.Duration {
	if figures = slices.DeleteFunc(slices.Sorted(slices.Values(figures)), func(d time.Duration) bool { return d == 0 }); len(figures) == 0 {
		return 0
	}
	return figures[(len(figures)-1)/2]
}
