package transport

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftlog/internal/admission"
)

// A slow transfer keeps its room in a share for long. So when a frame has waited for a while, the check hangs up on as many slow
// transfers as are in its way, and lets it go first. Their clients try again.
//
// That pays only if the frame is much quicker than they were, which is seldom known beforehand. So it is a bet, and each one that is
// lost doubles the pause before the next. If all links are slow, or the server's own is, few are hung up on and the rest wait in turn.
// See journal/bugs/h23-slow-clients-give-way.md.

const (
	// hogTime is how long a frame waits before anyone is hung up on for it, and rateTime how long a transfer is watched before that.
	hogTime, rateTime = 500 * time.Millisecond, 400 * time.Millisecond
	// A bet is won if the frame is quickerRatio times as quick as any that gave way, and lost if that has not shown within betTime.
	quickerRatio = 4
	betTime      = 2 * time.Second
	// These bound the pause after a lost bet.
	minBetPause, maxBetPause = 5 * time.Second, 160 * time.Second
	// drawPause follows a frame that was too small to tell, or had all gathered in its socket.
	drawPause = time.Second
	// A host that has been hung up on for putOffRatio times as long as its transfer needs, and for minPutOff, has a turn in which it is not.
	putOffRatio, minPutOff = 2, 30 * time.Second
	// slowMemory is how long a host is remembered as slow.
	slowMemory = 2 * time.Minute
	// maxSlowHosts bounds how many are.
	maxSlowHosts = 4096
)

// Waiting frames are of three kinds, each with bets of its own, so that a slow crowd's losses do not count against the others.
const (
	// measuredKind has a connection whose rate is known.
	measuredKind = iota
	strangerKind
	// suspectKind has a host that has lately been slow.
	suspectKind
	kinds
)

// hogs is the check's own.
type hogs struct {
	bets  [kinds]bet
	hosts map[string]slowHost
	// nextTurnAt keeps slow hosts' turns from following each other.
	nextTurnAt Instant
}

type bet struct {
	// on is nil while none is open. toBeat is the rate of the quickest that gave way to it.
	on       *transfer
	toBeat   float64
	placedAt Instant
	// pause is how long it is from the last that was lost to nextAt.
	pause  time.Duration
	nextAt Instant
}

type slowHost struct {
	// putOffAt is when it was first hung up on since its last turn, or 0.
	seenAt, putOffAt Instant
}

// A sighting is what the check knows of a transfer.
type sighting struct {
	at       Instant
	progress int64
	// rate is 0 until it has been watched for rateTime.
	rate float64
	// needs is how much longer it will take at that rate.
	needs time.Duration
	// favoured says that others gave way to it. Until turnEndsAt it gives way to none.
	favoured   bool
	turnEndsAt Instant
}

// check hangs up on nobody while the server has no memory to read into: then its clients wait for the server, and not for each other.
func (h *hogs) check(s *Server, conns []*Conn, now Instant) {
	maps.DeleteFunc(h.hosts, func(_ string, host slowHost) bool { return now-host.seenAt > slowMemory })
	for kind := range h.bets {
		h.bets[kind].settle(now)
	}
	if s.onTrial.waiting()+s.onTrust.waiting() == 0 || s.memory.Waiting() > 0 {
		return
	}
	waiting, slow := h.survey(conns, now)
	if len(slow) == 0 {
		return
	}
	// The newest lose least by giving way, and are the likeliest of those that wait to have a client that is still waiting too.
	slices.SortFunc(slow, func(a, b *transfer) int { return cmp.Compare(b.movingAt.Load(), a.movingAt.Load()) })
	slices.SortFunc(waiting, func(a, b *transfer) int {
		return cmp.Or(cmp.Compare(b.lastRate, a.lastRate), cmp.Compare(b.askedAt, a.askedAt))
	})
	type queue struct {
		kind int
		of   *admission.Allowance
	}
	tried := map[queue]bool{}
	for _, t := range waiting {
		kind := h.kindOf(t)
		b, q := &h.bets[kind], queue{kind, t.waiter.Load().Of()}
		if b.on == t || b.on == nil && now >= b.nextAt && !tried[q] {
			tried[q] = true
			h.makeWay(t, kind, slow, now)
		}
	}
}

// survey finds the frames that have waited for long, and the transfers that will keep them waiting.
func (h *hogs) survey(conns []*Conn, now Instant) (waiting, slow []*transfer) {
	for _, c := range conns {
		for _, t := range [...]*transfer{c.reading.transfer.Load(), c.writing.transfer.Load()} {
			switch {
			case t == nil:
			case t.movingAt.Load() == 0:
				if !t.isReply && t.waiter.Load() != nil && now-t.askedAt >= hogTime {
					waiting = append(waiting, t)
				}
			case t.cut.Load() || t.isSlow(now):
				slow = append(slow, t)
				h.noteSlow(c.host, now)
			}
		}
	}
	return waiting, slow
}

func (h *hogs) noteSlow(name string, now Instant) {
	if host, known := h.hosts[name]; known || len(h.hosts) < maxSlowHosts {
		host.seenAt = now
		h.hosts[name] = host
	}
}

func (h *hogs) kindOf(t *transfer) int {
	if t.lastRate != 0 {
		return measuredKind
	} else if _, slow := h.hosts[t.conn.host]; slow {
		return suspectKind
	}
	return strangerKind
}

// isSlow is false of a transfer that waits for the server, or that is too near its end to be worth doing again.
func (t *transfer) isSlow(now Instant) bool {
	moved := t.moved.Load()
	progress := moved
	traffic, known := t.conn.socket.traffic()
	if known && t.isReply {
		progress = int64(traffic.deliveredBytes) // the writer is woken too seldom to tell
	}
	seen := &t.seen
	waitsForServer := known && (t.isReply && !traffic.undelivered || !t.isReply && traffic.unreadBytes >= strideBytes)
	if seen.at == 0 || now-seen.at > MaxPinTime || waitsForServer {
		seen.at, seen.progress, seen.rate = now, progress, 0
	} else if now-seen.at >= rateTime {
		seen.at, seen.progress, seen.rate = now, progress, rateOf(progress-seen.progress, now-seen.at)
	}
	if seen.rate == 0 || seen.rate >= briskRate {
		return false
	}
	seen.needs = time.Duration(float64(int64(t.total)-moved) / seen.rate * float64(time.Second))
	return seen.needs > min(MaxPinTime+(now-Instant(t.movingAt.Load()))/4, lately)
}

// makeWay lets a frame go first, if it fits once enough of the slow ones have been hung up on. That may be none.
func (h *hogs) makeWay(t *transfer, kind int, slow []*transfer, now Instant) {
	waiter := t.waiter.Load()
	lacking, mayGoFirst := waiter.Lacking()
	if !mayGoFirst {
		return
	}
	var slower, chosen []*transfer
	for _, hog := range slow {
		if bytes := hog.holds(waiter.Of()); hog.cut.Load() {
			lacking -= bytes
		} else if bytes > 0 && hog.mayBeSlowerThan(t, kind) {
			slower = append(slower, hog)
		}
	}
	for _, hog := range slower {
		if lacking > 0 && hog.isRepeatable() && !h.hasTurn(hog, now) {
			chosen, lacking = append(chosen, hog), lacking-hog.holds(waiter.Of())
		}
	}
	if lacking > 0 || len(slower) == 0 {
		return
	}
	b := &h.bets[kind]
	if b.on != t {
		b.on, b.toBeat, b.placedAt = t, slower[0].seen.rate, now
	}
	t.seen.favoured = true
	waiter.GoFirst()
	for _, hog := range chosen {
		b.toBeat = max(b.toBeat, hog.seen.rate)
		if host, known := h.hosts[hog.conn.host]; known {
			h.hosts[hog.conn.host] = slowHost{now, cmp.Or(host.putOffAt, now)}
		}
		hog.hangUp()
	}
}

func (t *transfer) mayBeSlowerThan(other *transfer, kind int) bool {
	switch kind {
	case measuredKind:
		return other.lastRate >= quickerRatio*t.seen.rate
	case suspectKind:
		// The other may be the very one that gave way to this, or one of a crowd that came with it.
		return !t.seen.favoured && other.askedAt > Instant(t.movingAt.Load())+briskTime
	}
	return true
}

// hasTurn begins a transfer's turn if that is due. So a slow client gets through in the end, however many quick ones there are.
func (h *hogs) hasTurn(t *transfer, now Instant) bool {
	host, needs := h.hosts[t.conn.host], t.seen.needs
	if host.putOffAt != 0 && now-host.putOffAt >= max(minPutOff, putOffRatio*needs) && now >= h.nextTurnAt {
		h.hosts[t.conn.host] = slowHost{seenAt: now}
		t.seen.turnEndsAt, h.nextTurnAt = now+needs+needs/2, now+(1+putOffRatio)*needs
	}
	return now < t.seen.turnEndsAt
}

func (b *bet) settle(now Instant) {
	if b.on == nil {
		return
	}
	endedAt := Instant(b.on.endedAt.Load())
	if endedAt == 0 && now-b.placedAt < betTime {
		return
	}
	if now-b.nextAt > maxBetPause {
		b.pause = 0
	}
	switch moved, rate := b.on.moved.Load(), b.on.rate(cmp.Or(endedAt, now)); {
	case moved > 0 && rate >= quickerRatio*b.toBeat:
		b.pause /= 2
	case moved == int64(b.on.total) && rate == 0:
		b.nextAt = now + drawPause
	default:
		b.pause = min(max(2*b.pause, minBetPause), maxBetPause)
		b.nextAt = now + b.pause
	}
	b.on = nil
}
