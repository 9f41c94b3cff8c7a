package chaos

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"driftlog/internal/tools/localstore"
	"driftlog/test/chaos/history"
)

// onePacket is what still gets through a link that drops full-sized packets.
const onePacket = 1400

// storeFaults are those in force, by client. One may begin and end while another lasts.
type storeFaults struct {
	mu      sync.Mutex // held while the store is told, so that it hears of changes in order
	inForce map[string][]*localstore.Faults
	down    bool // the store is killed, and hears of them when it is back
}

// spoilStore does so for one member, or for all if that is nil.
func (r *rig) spoilStore(name string, m *member, faults localstore.Faults) (mend func()) {
	effect := history.StoreTrouble
	if faults.Outage != "" && faults.Kinds == nil && faults.KeyContains == "" && faults.BodyOver == 0 {
		effect = history.Storeless
	}
	return r.spoilStoreAs(name, effect, m, faults)
}

func (r *rig) spoilStoreAs(name string, effect history.Effect, m *member, faults localstore.Faults) (mend func()) {
	client := localstore.Everyone
	if m != nil {
		client = m.Name
	}
	heal := r.inflictAs(history.Entry{Text: name, Effect: effect, ReadsWell: sparesReads(faults)}, m, func() { r.toggle(client, &faults) })
	return func() { heal(func() { r.toggle(client, &faults) }) }
}

// toggle puts faults in force, or ends them if they are.
func (r *rig) toggle(client string, faults *localstore.Faults) {
	r.spoiled.mu.Lock()
	defer r.spoiled.mu.Unlock()
	list := r.spoiled.inForce[client]
	if i := slices.Index(list, faults); i >= 0 {
		list = slices.Delete(list, i, i+1)
	} else {
		list = append(list, faults)
	}
	r.spoiled.inForce[client] = list
	if !r.spoiled.down {
		r.tellStore(client)
	}
}

// tellStore needs r.spoiled.mu.
func (r *rig) tellStore(client string) {
	var all localstore.Faults
	for _, f := range r.spoiled.inForce[client] {
		all.Also = append(all.Also, *f)
	}
	r.must(r.Admin.SetFaults(r.life, client, all))
}

func (r *rig) killStore() {
	r.spoiled.mu.Lock()
	defer r.spoiled.mu.Unlock()
	r.spoiled.down = true
	r.Store.Kill()
}

// reviveStore also tells the store of the faults in force, which it has forgotten.
func (r *rig) reviveStore() {
	r.spoiled.mu.Lock()
	defer r.spoiled.mu.Unlock()
	if !r.must(r.Store.Restart(r.life)) {
		return
	}
	r.spoiled.down = false
	for client := range r.spoiled.inForce {
		r.tellStore(client)
	}
}

// sparesReads says that gets, heads and listings are answered as usual.
func sparesReads(f localstore.Faults) bool {
	isRead := func(kind localstore.Kind) bool {
		return kind == localstore.Get || kind == localstore.Head || kind == localstore.List
	}
	onlyWritesSuffer := reflect.DeepEqual(f, localstore.Faults{LateWriteShare: f.LateWriteShare, LateWriteDelay: f.LateWriteDelay})
	return onlyWritesSuffer || f.BodyOver > 0 || len(f.Kinds) > 0 && !slices.ContainsFunc(f.Kinds, isRead)
}

func span(least, most time.Duration) localstore.Span { return localstore.Span{Min: least, Max: most} }

// A storeTrouble is a way for the store to be unwell and still answer.
type storeTrouble struct {
	name   string
	faults localstore.Faults
}

var slowStore = storeTrouble{"slow store", localstore.Faults{Delay: span(200*time.Millisecond, 600*time.Millisecond)}}

var storeTroubles = []storeTrouble{
	slowStore,
	{"heavy tail", localstore.Faults{TailShare: 0.05, TailDelay: span(500*time.Millisecond, 4*time.Second), TransferMBps: 5}},
	{"throttling", localstore.Faults{RateLimit: 60}},
	{"store errors", localstore.Faults{ConflictShare: 0.15, ErrorBeforeShare: 0.15, ErrorAfterShare: 0.15}},
	{"lost answers", localstore.Faults{LostAnswerShare: 0.2, SilentShare: 0.1}},
	{"late writes", localstore.Faults{LateWriteShare: 0.3, LateWriteDelay: span(100*time.Millisecond, 60*time.Second)}},
	{"no writes", localstore.Faults{Kinds: puts, ErrorBeforeShare: 1}},
	{"no reads", localstore.Faults{Kinds: gets, ErrorBeforeShare: 1}},
}

var puts, gets = []localstore.Kind{localstore.Put}, []localstore.Kind{localstore.Get}

// failing makes every one of some requests fail: by an error, by a reset or by silence.
func (t *turn) failing(some localstore.Faults) localstore.Faults {
	if some.Outage = oneOf(t.random, "", localstore.Hang, localstore.Reset); some.Outage == "" {
		some.ErrorBeforeShare = 1
	}
	return some
}

const slowPuts = "puts land after their appends were refused"

// slowPuts has every put take longer than a node may keep a producer waiting. The fault lasts until the last of them has landed.
func (t *turn) slowPuts() {
	const delay = 6 * time.Second
	faults := &localstore.Faults{Kinds: puts, Delay: span(delay, delay)}
	heal := t.inflictAs(history.Entry{Text: "slow puts", Effect: history.StoreTrouble, ReadsWell: true}, nil, func() { t.toggle(localstore.Everyone, faults) })
	sleep(t.ctx, pastRefusal)
	heal(func() {
		t.toggle(localstore.Everyone, faults)
		sleep(t.life, delay)
	})
}

// failBySizeOrKey leaves most of the store's requests well, so that a node's own checks of it pass.
func (t *turn) failBySizeOrKey() {
	trouble := inTurn(t.schedule, "size or key", []storeTrouble{
		{"no large puts", localstore.Faults{BodyOver: onePacket}},
		{"no segments on one lane", localstore.Faults{Kinds: puts, KeyContains: fmt.Sprintf("segments/%05d/", t.random.IntN(leastNodes))}},
		{"no reads of packs", localstore.Faults{Kinds: gets, KeyContains: "packs/"}},
		noCheckpoints,
	})
	mend := t.spoilStore(trouble.name, nil, t.failing(trouble.faults))
	sleep(t.ctx, between(t.random, longest, pastRefusal))
	mend()
}

const (
	pastRetention = history.BriefRetention + history.ExpiryBound + 10*time.Second
	// withoutPacks is short since only what is packed can expire, and a lane that cannot pack must in the end hold appends back.
	withoutPacks = 15 * time.Second
)

var (
	noDeletes     = storeTrouble{"no deletes", localstore.Faults{Kinds: []localstore.Kind{localstore.Delete, localstore.DeleteMany}}}
	noCheckpoints = storeTrouble{"no checkpoints", localstore.Faults{Kinds: puts, KeyContains: "checkpoints/"}}
	noPacks       = storeTrouble{"no packs", localstore.Faults{Kinds: puts, KeyContains: "packs/"}}
)

// failChore runs on through later episodes, for one node or for all, and excuses nothing: appends,
// reads, takeovers and retention all keep their bounds.
func (t *turn) failChore(trouble storeTrouble, length time.Duration) {
	t.inBackground(length, t.spoilStoreAs(trouble.name, history.ChoreTrouble, oneOf(t.random, nil, nil, t.owner()), t.failing(trouble.faults)))
}
