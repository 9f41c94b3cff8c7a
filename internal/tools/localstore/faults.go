package localstore

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Everyone stands for all clients, where a client's access key id is expected.
const Everyone = ""

const (
	// burstSeconds is how much unused rate a RateLimit saves up.
	burstSeconds = 0.1
	// maxClients bounds what is remembered by access key id. Further clients are lumped together.
	maxClients = 10_000
)

// An Outage is a way for the store to be out of reach.
type Outage string

const (
	// Hang holds requests and answers, as a cut network does. Those whose clients still wait when the
	// outage ends go on.
	Hang Outage = "hang"
	// Reset resets the connection of every request, and of every answer under way.
	Reset Outage = "reset"
)

// Faults are what goes wrong, on top of the store's latency. The zero value is a healthy store.
// A client suffers its own Faults and Everyone's. Shares run from 0 to 1, and are drawn per request.
type Faults struct {
	// Kinds, KeyContains and BodyOver, if set, narrow all the rest to some requests.
	Kinds       []Kind `json:"kinds,omitempty"`
	KeyContains string `json:"key_contains,omitempty"`
	BodyOver    int64  `json:"body_over,omitempty"` // bytes

	// Delay is added to the latency of every request, and TailDelay to a TailShare of them.
	Delay     Span    `json:"delay,omitzero"`
	TailShare float64 `json:"tail_share,omitempty"`
	TailDelay Span    `json:"tail_delay,omitzero"`
	// TransferMBps adds the time that each body would take at that many megabytes a second.
	TransferMBps float64 `json:"transfer_mbps,omitempty"`
	// RateLimit is in requests a second, for all who suffer it together. The rest get 503 SlowDown.
	RateLimit float64 `json:"rate_limit,omitempty"`
	// KeyWriteRate is in writes a second to any one key, of which Google takes 1. A put or a delete that comes sooner gets 429.
	KeyWriteRate float64 `json:"key_write_rate,omitempty"`

	// ConflictShare of conditional writes get 409, and are not applied.
	ConflictShare float64 `json:"conflict_share,omitempty"`
	// OverlapConflictShare of those that arrive while another to their key is under way get 409 too.
	// InStepShare of those are as slow as that one, and so gain nothing by being copies of it.
	OverlapConflictShare float64 `json:"overlap_conflict_share,omitempty"`
	InStepShare          float64 `json:"in_step_share,omitempty"`
	// ErrorBeforeShare get 500, and are not applied. ErrorAfterShare are applied, and get 500.
	ErrorBeforeShare float64 `json:"error_before_share,omitempty"`
	ErrorAfterShare  float64 `json:"error_after_share,omitempty"`
	// LostAnswerShare are applied, and their connection is reset. SilentShare are applied, and hear nothing.
	LostAnswerShare float64 `json:"lost_answer_share,omitempty"`
	SilentShare     float64 `json:"silent_share,omitempty"`
	// LateWriteShare of puts and deletes have their connection reset, and are applied LateWriteDelay later.
	LateWriteShare float64 `json:"late_write_share,omitempty"`
	LateWriteDelay Span    `json:"late_write_delay,omitzero"`

	// DamagedBodyShare of puts have one bit flipped on their way. Only a checksum gives that away.
	DamagedBodyShare float64 `json:"damaged_body_share,omitempty"`

	Outage Outage `json:"outage,omitempty"`

	// Also are more faults in force at the same time, each narrowed by its own fields alone.
	Also []Faults `json:"also,omitempty"`
}

func (f *Faults) validate() error {
	if f.Outage != "" && f.Outage != Hang && f.Outage != Reset {
		return fmt.Errorf("an outage is %q or %q, not %q", Hang, Reset, f.Outage)
	}
	for _, kind := range f.Kinds {
		if calls[kind] == nil {
			return fmt.Errorf("%q is not a kind of request, such as %q or %q", kind, Put, Get)
		}
	}
	for _, share := range []float64{f.TailShare, f.ConflictShare, f.OverlapConflictShare, f.InStepShare, f.ErrorBeforeShare, f.ErrorAfterShare,
		f.LostAnswerShare, f.SilentShare, f.LateWriteShare, f.DamagedBodyShare} {
		if share < 0 || share > 1 {
			return fmt.Errorf("a share of requests runs from 0 to 1, not %v; one percent is 0.01", share)
		}
	}
	if f.TransferMBps < 0 || f.RateLimit < 0 || f.KeyWriteRate < 0 {
		return fmt.Errorf("a rate cannot be negative; 0 means no limit")
	}
	for _, other := range f.Also {
		if err := other.validate(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Faults) cover(req *request) bool {
	return (len(f.Kinds) == 0 || slices.Contains(f.Kinds, req.kind)) && strings.Contains(req.subject(), f.KeyContains) &&
		(f.BodyOver == 0 || req.body.size() > f.BodyOver)
}

// A fate is everything that will happen to one request, drawn when it arrives.
type fate struct {
	latency        time.Duration
	secondsPerByte float64
	mishap         Outcome // empty if there is none
	lateBy         time.Duration
	damagedBit     int64
	// ahead is the fate of the conditional write to its key that was under way when it came, if it is one too.
	ahead *fate
}

// leg is the time that half of the round trip takes, with a body of the given size.
func (f fate) leg(bodyBytes int64) time.Duration {
	return f.latency/2 + time.Duration(f.secondsPerByte*float64(bodyBytes)*float64(time.Second))
}

// An injector holds the latency and the Faults in force, and draws fates from them.
type injector struct {
	seed uint64

	mu       sync.Mutex
	latency  Span
	inForce  map[string][]*activeFaults // by client: its Faults, and then their Also
	changed  chan struct{}              // closed and replaced when inForce changes
	byClient map[string]*rand.Rand      // so that one client's draws do not depend on the others' timing
	writing  map[string]*fate           // by subject: the first conditional write that is under way
}

type activeFaults struct {
	Faults
	limiter *rate.Limiter
	written keyLimit
}

func newInjector(seed uint64, latency Span) *injector {
	return &injector{
		seed: seed, latency: latency,
		inForce: map[string][]*activeFaults{}, changed: make(chan struct{}), byClient: map[string]*rand.Rand{}, writing: map[string]*fate{},
	}
}

func (in *injector) setLatency(latency Span) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.latency = latency
}

func (in *injector) set(client string, f Faults) {
	in.change(func() { in.inForce[client] = activate(f) })
}

func activate(f Faults) []*activeFaults {
	all := []*activeFaults{{Faults: f}}
	if f.RateLimit > 0 {
		all[0].limiter = rate.NewLimiter(rate.Limit(f.RateLimit), 1+int(f.RateLimit*burstSeconds))
	}
	for _, other := range f.Also {
		all = append(all, activate(other)...)
	}
	return all
}

func (in *injector) heal() { in.change(func() { clear(in.inForce) }) }

func (in *injector) change(edit func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	edit()
	close(in.changed)
	in.changed = make(chan struct{})
}

func (in *injector) snapshot() map[string]Faults {
	in.mu.Lock()
	defer in.mu.Unlock()
	all := map[string]Faults{}
	for client, active := range in.inForce {
		all[client] = active[0].Faults
	}
	return all
}

// covering is called with the lock held.
func (in *injector) covering(req *request) (found []*activeFaults) {
	for _, client := range slices.Compact([]string{req.client, Everyone}) {
		for _, active := range in.inForce[client] {
			if active.cover(req) {
				found = append(found, active)
			}
		}
	}
	return found
}

// outage returns the outage that a request is in, if any, and a channel that says when to ask again.
func (in *injector) outage(req *request) (Outage, <-chan struct{}) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, active := range in.covering(req) {
		if active.Outage != "" {
			return active.Outage, in.changed
		}
	}
	return "", in.changed
}

func (in *injector) draw(req *request) fate {
	in.mu.Lock()
	defer in.mu.Unlock()
	client := boundedKey(in.byClient, req.client, otherNames, maxClients)
	random := in.byClient[client]
	if random == nil {
		random = rand.New(rand.NewPCG(in.seed, uint64(crc32.ChecksumIEEE([]byte(client)))))
		in.byClient[client] = random
	}
	drawn := fate{latency: in.latency.draw(random)}
	if req.isConditionalWrite() {
		if drawn.ahead = in.writing[req.subject()]; drawn.ahead == nil {
			in.writing[req.subject()] = &drawn
		}
	}
	for _, active := range in.covering(req) {
		active.worsen(&drawn, req, random)
	}
	return drawn
}

// applied ends the time for which a request is under way at its key.
func (in *injector) applied(req *request, drawn fate) {
	if req.isConditionalWrite() && drawn.ahead == nil {
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.writing, req.subject())
	}
}

func (f *activeFaults) worsen(drawn *fate, req *request, random *rand.Rand) {
	strikes := func(share float64) bool { return share > 0 && random.Float64() < share }
	drawn.latency += f.Delay.draw(random)
	if strikes(f.TailShare) {
		drawn.latency += f.TailDelay.draw(random)
	}
	if drawn.ahead != nil && strikes(f.InStepShare) {
		drawn.latency = drawn.ahead.latency
	}
	if f.TransferMBps > 0 {
		drawn.secondsPerByte = max(drawn.secondsPerByte, 1/(f.TransferMBps*1e6))
	}
	switch {
	case drawn.mishap != "":
	case f.limiter != nil && !f.limiter.Allow():
		drawn.mishap = Throttled
	case req.key != "" && req.kind.changesObjects() && !f.written.allow(req.name(), f.KeyWriteRate, time.Now()):
		drawn.mishap = KeyBusy
	case req.isConditionalWrite() && strikes(f.ConflictShare), drawn.ahead != nil && strikes(f.OverlapConflictShare):
		drawn.mishap = Conflict
	case strikes(f.ErrorBeforeShare):
		drawn.mishap = ErrorBefore
	case strikes(f.ErrorAfterShare):
		drawn.mishap = ErrorAfter
	case strikes(f.LostAnswerShare):
		drawn.mishap = LostAnswer
	case strikes(f.SilentShare):
		drawn.mishap = Silent
	case req.kind.changesObjects() && strikes(f.LateWriteShare):
		drawn.mishap, drawn.lateBy = LateWrite, f.LateWriteDelay.draw(random)
	case (req.kind == Put || req.kind == UploadPart) && req.body.size() > 0 && strikes(f.DamagedBodyShare):
		drawn.mishap, drawn.damagedBit = DamagedBody, random.Int64N(8*req.body.size())
	}
}
