package chain

import (
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// An Owner is one epoch of a chain, as a pure state machine. Its methods are events; what should
// happen as a result collects in [Effects]. Times are readings of any clock that does not go back,
// and only ever decide when to write (pace.go), never what is committed.
type Owner struct {
	state   *Tip // committed
	content Content
	phase   phase
	draft   draft          // the slot being filled
	pending []*pendingSlot // those cut and not yet committed, in slot order
	// sent is how many of the pending slots have been put. The rest were full, and wait for the window.
	sent    int
	effects Effects
	pace
}

// Content is what a chain is for: whoever fills its segments and folds them. The Owner calls it from its own methods.
type Content interface {
	// Drafted reports whether the next segment would change anything, and the size of its body so far.
	Drafted() (changes bool, bytes int)
	// Cut moves all that is drafted into a segment, and returns its body.
	Cut(*format.Segment) (body []byte)
	// Commit folds a segment that is now part of the chain for good, and so moves the [Tip] on.
	Commit(segment *format.Segment, head, body []byte)
	// Empty reports whether the lane holds nothing that a client could wait for.
	Empty() bool
	// End says that nothing more will be cut or committed.
	End()
}

type phase uint8

const (
	owning      phase = iota
	handingOver       // takes nothing new, and will seal its own next slot
	sealing           // the seal is in flight
	ended
)

// A pendingSlot is a slot that takes nothing more.
type pendingSlot struct {
	at       format.Position
	segment  *format.Segment // nil for the owner's own seal
	head     []byte
	body     []byte
	waiters  []Outcome
	sentAt   time.Duration
	decision *store.Result
}

// NewOwner takes the tip of the fold that [Follower.TakeOver] returned.
func NewOwner(state *Tip, content Content, limits *Limits, now time.Duration) *Owner {
	return &Owner{state: state, content: content, draft: draft{at: state.Next}, pace: newPace(limits, state.ClockMillis, now)}
}

// Accepting reports whether anything more may be drafted.
func (o *Owner) Accepting() bool { return o.phase == owning }

// Drafting is the slot that whatever is drafted now will be in.
func (o *Owner) Drafting() format.Position { return o.draft.at }

// Uncommitted yields the segments that have been cut and are not committed yet.
func (o *Owner) Uncommitted(yield func(*format.Segment) bool) {
	for _, f := range o.pending {
		if f.segment != nil && !yield(f.segment) {
			return
		}
	}
}

// Ended reports whether the epoch is over for this owner.
func (o *Owner) Ended() bool { return o.phase == ended }

// Effects returns what has collected since it was last called.
func (o *Owner) Effects() Effects {
	effects := o.effects
	o.effects = Effects{}
	return effects
}

// HandOver ends the epoch in good order: what was accepted is flushed, unless it is a backlog, and the next slot sealed.
func (o *Owner) HandOver() {
	if o.phase == owning {
		o.phase = handingOver
	}
}

// Abandon ends the epoch at once. Puts in flight may still land, and a successor may count them.
func (o *Owner) Abandon() { o.end(End{}) }

// Tick puts a segment or probes the next slot, if either is due.
func (o *Owner) Tick(now time.Duration) {
	for now >= o.nextPut() {
		switch {
		case o.phase == handingOver && (o.sent < len(o.pending) || !o.changesLane() && len(o.draft.waiters) == 0):
			o.sealOwnSlot()
		case o.sent == len(o.pending):
			o.Cut()
		}
		o.put(o.pending[o.sent], now)
	}
	if now >= o.nextProbe() {
		o.probe(now)
	}
}

// Cut closes the draft. Its segment is put as soon as the window allows.
func (o *Owner) Cut() {
	segment := &format.Segment{Lane: o.state.Lane, At: o.draft.at, Nonce: o.state.Nonce}
	o.enqueue(&pendingSlot{segment: segment, body: o.content.Cut(segment)})
}

// sealOwnSlot takes the first slot that has not been put. A hand-over does not wait for a backlog:
// those who wait on that are refused when the epoch ends, and retry at the next owner.
func (o *Owner) sealOwnSlot() {
	backlog := draft{at: format.Position{Epoch: o.draft.at.Epoch, Slot: o.state.Next.Slot + format.Slot(o.sent)}}
	for _, f := range o.pending[o.sent:] {
		backlog.waiters = append(backlog.waiters, f.waiters...)
	}
	backlog.waiters = append(backlog.waiters, o.draft.waiters...)
	o.phase, o.pending, o.draft = sealing, o.pending[:o.sent], backlog
	o.enqueue(&pendingSlot{head: format.Seal{Lane: o.state.Lane, At: backlog.at}.Encode()})
}

func (o *Owner) enqueue(f *pendingSlot) {
	f.at, f.waiters = o.draft.at, o.draft.waiters
	o.pending = append(o.pending, f)
	o.draft = o.draft.successor()
}

// put sends the oldest pending slot that waits, under a head that is as of now. That gives the slot its
// content for good: whatever the store answers, no other bytes are ever put there by this owner.
func (o *Owner) put(f *pendingSlot, now time.Duration) {
	if segment := f.segment; segment != nil {
		o.flushed(now)
		segment.Committed, segment.ClockMillis = o.state.Next.Slot, o.clockMillis
		f.head = segment.Head()
	}
	f.sentAt, o.probingSince = now, Never
	o.sent++
	o.request(f.at, Request{Request: store.Request{Op: store.Claim, Body: [][]byte{f.head, f.body}}, Segment: f.segment, Waiters: len(f.waiters)})
}

// Revise gives a segment's put other bytes, which change the lane in the same way. The request must not have been sent: the one that
// is returned takes its place, so the store only ever sees these bytes. It reports false if the epoch has ended.
func (o *Owner) Revise(r Request, segment *format.Segment, head, body []byte) (_ Request, wanted bool) {
	if o.phase == ended {
		return Request{}, false
	}
	f := o.pending[r.slot-o.state.Next.Slot]
	f.segment, f.head, f.body = segment, head, body
	r.Segment, r.Body = segment, [][]byte{head, body}
	return r, true
}

func (o *Owner) probe(now time.Duration) {
	o.lastProbe, o.probingSince = now, min(o.probingSince, now)
	o.draft.probed = o.draft.arrived
	o.request(o.draft.at, Request{Request: store.Request{Op: store.Get}, confirms: o.draft.probed})
}

func (o *Owner) request(at format.Position, r Request) {
	r.Class, r.Key, r.Range = store.Flush, format.SlotKey(o.state.Lane, at), store.Range{Length: format.EnvelopeBytes}
	r.slot = at.Slot
	o.effects.Requests = append(o.effects.Requests, r)
}

// Decided takes the result of a request. It is rule 1: a segment is committed only when it and
// every earlier slot are known to hold this owner's segments.
func (o *Owner) Decided(r Request, result store.Result) {
	switch {
	case o.phase == ended:
		return
	case result.Err != nil:
		o.Abandon()
		return
	case r.Op == store.Get:
		o.probed(r, !result.Absent())
		return
	}
	o.pending[r.slot-o.state.Next.Slot].decision = &result
	for len(o.pending) > 0 && o.pending[0].decision != nil {
		switch f := o.pending[0]; {
		case !f.decision.Won:
			o.Abandon()
		case f.segment == nil:
			o.end(End{Seal: f.head})
		default:
			o.pending[0], o.pending, o.sent = nil, o.pending[1:], o.sent-1
			o.commit(f)
		}
	}
}

func (o *Owner) probed(r Request, sealed bool) {
	o.probingSince = Never
	switch {
	case r.slot != o.draft.at.Slot:
		// The slot has been cut since, and its put decides.
	case sealed:
		o.Abandon()
	default:
		o.effects.Outcomes = append(o.effects.Outcomes, o.draft.confirm(r.confirms)...)
	}
}

func (o *Owner) commit(f *pendingSlot) {
	o.content.Commit(f.segment, f.head, f.body)
	o.effects.Outcomes = append(o.effects.Outcomes, f.waiters...)
}

func (o *Owner) end(end End) {
	if o.phase == ended {
		return
	}
	for _, f := range o.pending {
		o.refuse(f.waiters)
	}
	o.refuse(o.draft.waiters)
	o.phase, o.pending, o.draft = ended, nil, draft{}
	o.content.End()
	o.effects.End = &end
}

func (o *Owner) refuse(waiters []Outcome) {
	for _, w := range waiters {
		o.Answer(Outcome{w.Waiter, ErrNotOwner})
	}
}
