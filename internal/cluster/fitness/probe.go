package fitness

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An idle node looks well whatever its link, so it shows what it can do by moving bytes to the store and back.

const (
	// A probe has as many bytes as headroom+1 times a node's rate brings in probeTime, and must show headroom times
	// that rate. So one that is as able as that node, and no more, fails by a wide margin.
	headroom, probeTime = 2, 250 * time.Millisecond
	// minProbeBytes is far more than one packet, and partBytes is a full segment of the default size. The largest
	// stands for a node that moves 1.4 GB/s. Whatever its size, a probe takes a link like that node's for under a second.
	minProbeBytes, partBytes, maxProbeBytes = 64 << 10, 8 << 20, 1 << 30
	// A node that is full, though nothing queues yet, has little room for another's work. A probe of more than strainedBytes would take its own.
	strainedBytes = 1 << 20
	// mostShown is what the largest can be expected to show.
	mostShown = maxProbeBytes * int64(time.Second/probeTime) * headroom / (headroom + 1)
	// An owner with ampleWitnesses members leaves large probes to them.
	ampleWitnesses = 3
	// A node's rates are even if the most is no more than evenRates times the least.
	evenRates = 4
	// A store that loses over one attempt in erraticShare will sooner or later leave any node waiting.
	erraticShare = 8
	// A node rests for probeRest after each, and for as long as its bytes would take at restRate, up to shownFor.
	probeRest, restRate, shownFor = 500 * time.Millisecond, 2 << 20, 8 * time.Second
)

// A Probe is work like a node's. A Whole one reads back all of a part. One that Computes must also get the use of its processors for a moment.
type Probe struct {
	Bytes           int64
	Whole, Computes bool
}

// probing is the probe that is running, or else the last.
type probing struct {
	Probe
	running, forReads bool
	// troubledUntil is when the store will have served this node well for as long as it takes another to be stuck.
	troubledUntil time.Duration
	// age is that of its present step, and longest that of any earlier one, not counting pauses.
	age, longest time.Duration
	began, ended time.Duration
	// shown is the rate of the last that ended, which began at shownAt. provedAt is when one began that was good enough to end a spell.
	shown             int64
	shownAt, provedAt time.Duration
}

func probeBytes(rate int64) int64 {
	return min(max((headroom+1)*rate/int64(time.Second/probeTime), minProbeBytes), maxProbeBytes)
}

// asks for no probe that would prove nothing.
func (j *Judge) asks() int64 {
	switch {
	case j.condition() != format.Ready:
	case j.stalled() >= j.length(suspectLag) && (j.lag >= j.length(suspectLag) || j.mayAskForRate(true)):
		return max(probeBytes(j.backlog()), min(j.work.UndecidedBytes, partBytes))
	case j.signs.Late && j.arrears > lateWeight && !j.window.busy && headroom*j.signs.Rate <= mostShown && j.spell == spell{} && j.mayAskForRate(j.arrears >= slowAt):
		return probeBytes(j.signs.Rate)
	case !j.storeless && j.unanswered():
		return minProbeBytes
	}
	return 0
}

// mayAskForRate keeps a large probe for when nothing else is lacking. Each neighbour fills its link for most of a second, which makes it late in its turn. So a
// passing lateness asks for none, and nor does a rate that is only a burst's, as when a cut has healed, or only a memory, as when a link has just narrowed.
func (j *Judge) mayAskForRate(lasted bool) bool {
	return probeBytes(j.signs.Rate) <= partBytes || lasted && evenRates*slices.Min(j.window.rates[:]) >= j.signs.Rate
}

// unanswered holds early enough for neighbours' probes to be in by the time that the silence can be a fault.
func (j *Judge) unanswered() bool { return j.work.Store.Silence >= j.length(store.Silent)/2 }

func (j *Judge) observeProbe() {
	p, health, suspect := &j.probing, j.work.Store, j.length(suspectLag)
	w, earlier := &j.window, j.window.attempts[1]
	erratic := health.Lost > w.attempts[0].lost && erraticShare*(health.Lost-earlier.lost) > health.Attempts-earlier.sent
	if p.age += j.work.Awake; erratic || health.Throttling || j.unanswered() || j.lag >= suspect || p.running && p.age >= suspect {
		p.troubledUntil = j.now + j.length(store.GiveUp)
	}
}

// shown is nothing while the store gives this node trouble too. A probe that passes then was only lucky.
func (j *Judge) shown() (rate int64, ago time.Duration) {
	p := &j.probing
	if j.now-p.ended > shownFor+probeRest || j.now < p.troubledUntil {
		return 0, 0
	}
	return p.shown, j.now - p.shownAt
}

// wantedProbe rests by the lesser of the last probe and the next, since a neighbour that is stuck cannot wait out a large one's rest.
func (j *Judge) wantedProbe() Probe {
	p, next := &j.probing, j.neededProbe()
	if p.running || j.now-p.ended < probeRest+min(store.TransferTime(min(p.Bytes, next.Bytes), restRate), shownFor) {
		return Probe{}
	}
	return next
}

func (j *Judge) neededProbe() (probe Probe) {
	s := j.spell
	for _, n := range j.company.Neighbours {
		probe.Bytes = max(probe.Bytes, min(n.Asks, maxProbeBytes))
	}
	if j.queues() {
		probe.Bytes = min(probe.Bytes, minProbeBytes) // it has no room for another node's work, and to try would take its own
	} else if j.fullOfBytes() {
		probe.Bytes = min(probe.Bytes, strainedBytes)
	} else if j.signs.Crew.Members >= ampleWitnesses {
		probe.Bytes = min(probe.Bytes, partBytes) // its whole crew's appends would wait behind it
	}
	// Neighbours are not asked to compute, so only a node that was shorter of processor than they are is held to that.
	starved := s.condition == format.Slow && j.crowding.exceeds(s.stalled)
	switch {
	case s.condition == format.Slow && j.now-s.began >= longestSpell:
		return Probe{minProbeBytes, true, starved} // a sound node may not have so much to spare either
	case s != spell{} && j.hasWaited():
		return Probe{s.proof, s.condition == format.Slow, starved}
	case s != spell{}:
		return Probe{}
	case j.debt.due, j.readsHang():
		return Probe{Bytes: minProbeBytes}
	case j.doubtsPuts():
		probe.Bytes = max(probe.Bytes, minProbeBytes)
	}
	return probe
}

// probeFailed says that the one which is running can show nothing any more. Its puts would go on filling a link that is full.
func (j *Judge) probeFailed() bool {
	p := &j.probing
	return p.running && p.age >= j.length(suspectLag) && !p.forReads
}

func (j *Judge) readsHang() bool { return j.work.Reading >= lateFactor*j.length(suspectLag) }

// doubtsPuts holds for an owner that has too few appends to tell whether they would be late.
func (j *Judge) doubtsPuts() bool {
	return j.work.Owns && j.window.idle && max(j.signs.Put, j.signs.Latency) > lateFactor*j.usualPut()+workMargin && len(j.company.Neighbours) > 0
}

// ProbeBegan is for the one in the Verdict. ProbeStepped follows each of its steps, and ProbeEnded says whether all went well.
func (j *Judge) ProbeBegan(probe Probe) {
	p := &j.probing
	p.Probe, p.running, p.forReads, p.age, p.longest, p.began = probe, true, j.readsHang(), 0, 0, j.now
}

func (j *Judge) ProbeStepped() {
	p := &j.probing
	p.longest, p.age = max(p.longest, p.age), 0
}

func (j *Judge) ProbeEnded(well bool) {
	p := &j.probing
	if p.running, p.ended, p.shown, p.shownAt = false, j.now, 0, p.began; !well || p.longest >= j.length(suspectLag) {
		return
	}
	moving := max(p.longest-j.usualLatency(), probeTime)
	if p.shown = p.Bytes * int64(time.Second) / int64(moving); j.spell.condition == format.Stuck || p.Whole && headroom*moving <= (headroom+1)*probeTime {
		p.provedAt = p.began
	}
}

// padding is never written to, so its pages take no memory.
var padding [partBytes]byte

// Make does to a node's own object what an owner and a follower do to a segment. The nonce is to differ each time.
// Its class keeps a probe that hangs from counting as the store's silence.
func (p Probe) Make(ctx context.Context, client store.Client, key string, nonce uint64, stepped func()) (err error) {
	step := func(count int64, r store.Request) (result store.Result) {
		r.Class, r.Key = store.Live, key
		var pending []store.Pending
		for ; count > 0 && err == nil; count-- {
			pending = append(pending, client.Start(ctx, r))
		}
		for _, request := range pending {
			if result = request.Wait(); result.Err != nil {
				err = result.Err
			}
		}
		stepped()
		return result
	}
	parts := (p.Bytes + partBytes - 1) / partBytes
	head := binary.BigEndian.AppendUint64(format.EncodeTrial(), nonce)
	// The first put is timed as a segment's is. A large one would make this node look late, and ask for probes in its turn.
	small, part := [][]byte{head, padding[:min(p.Bytes, minProbeBytes)]}, [][]byte{head, padding[:p.Bytes/parts]}
	// If an earlier one was never deleted, a read alone can find that out, so no put need have got through.
	if won := step(1, store.Request{Op: store.Claim, Body: small, Range: store.Range{Length: 1}}).Won; !won || p.Bytes > minProbeBytes {
		step(parts, store.Request{Op: store.Put, Body: part})
	}
	read := store.Range{Length: minProbeBytes}
	if p.Whole {
		read.Length = p.Bytes / parts
	}
	step(1, store.Request{Op: store.Get, Range: read})
	return err
}
