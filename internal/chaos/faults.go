package chaos

import (
	"math/rand/v2"
	"time"

	"driftlog/internal/chaos/history"
	"driftlog/internal/chaos/network"
	"driftlog/internal/localstore"
)

// Each fault here takes effect at once, and returns the function that ends it.

func (r *rig) sigkill(m *member) (restart func()) { return r.down("SIGKILL", m, r.kill) }
func (r *rig) sigterm(m *member) (restart func()) { return r.down("SIGTERM", m, r.terminate) }

func (r *rig) down(name string, m *member, end func(*member)) (restart func()) {
	heal := r.inflict(name, history.Down, m, func() { end(m) })
	return func() { heal(func() { r.start(m) }) }
}

func (r *rig) sigstop(m *member) (resume func()) {
	heal := r.inflict("SIGSTOP", history.Frozen, m, m.Pause)
	return func() { heal(m.Resume) }
}

func (r *rig) cut(name string, effect history.Effect, m *member, cut network.Cut, paths []network.Path) (mend func()) {
	heal := r.inflict(name, effect, m, func() { r.network.Cut(cut, paths...) })
	return func() { heal(func() { r.network.Heal(paths...) }) }
}

// isolate leaves a node nothing but the store.
func (r *rig) isolate(m *member, cut network.Cut) (mend func()) {
	others := append(namesOf(r.running()), network.Clients)
	return r.cut("isolation", history.Isolated, m, cut, bothWays([]string{m.Name}, others))
}

// A peerCut is a shape of cut, between the nodes before some place in a list and those after it.
type peerCut struct {
	name  string
	paths func(nodes []string, place int) []network.Path
}

var (
	fullCut   = peerCut{"full cut", func(nodes []string, place int) []network.Path { return bothWays(nodes[:place], nodes[place:]) }}
	oneWayCut = peerCut{"one-way cut", func(nodes []string, place int) []network.Path { return oneWay(nodes[:place], nodes[place:]) }}
	// partialCut leaves the last node hearing all.
	partialCut = peerCut{"partial cut", func(nodes []string, place int) []network.Path {
		place = min(place, len(nodes)-2)
		return bothWays(nodes[:place], nodes[place:len(nodes)-1])
	}}
)

func (r *rig) cutPeers(shape peerCut, random *rand.Rand) (mend func()) {
	nodes := namesOf(r.running())
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return r.cut(shape.name, history.PeerCut, nil, anyCut(random), shape.paths(nodes, 1+random.IntN(len(nodes)-1)))
}

func anyCut(random *rand.Rand) network.Cut { return oneOf(random, network.Blackhole, network.Reset) }

func namesOf(members []*member) (names []string) {
	for _, m := range members {
		names = append(names, m.Name)
	}
	return names
}

func oneWay(from, to []string) (paths []network.Path) {
	for _, a := range from {
		for _, b := range to {
			paths = append(paths, network.Path{From: a, To: b})
		}
	}
	return paths
}

func bothWays(a, b []string) []network.Path { return append(oneWay(a, b), oneWay(b, a)...) }

// spoilStore does so for one member, or for all if that is nil.
func (r *rig) spoilStore(name string, m *member, faults localstore.Faults) (mend func()) {
	client, effect := localstore.Everyone, history.StoreTrouble
	if m != nil {
		client = m.Name
	}
	if faults.Outage != "" {
		effect = history.Storeless
	}
	heal := r.inflict(name, effect, m, func() { r.must(r.Admin.SetFaults(r.life, client, faults)) })
	return func() { heal(func() { r.must(r.Admin.SetFaults(r.life, client, localstore.Faults{})) }) }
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
	{"no writes", localstore.Faults{Kinds: []localstore.Kind{localstore.Put}, ErrorBeforeShare: 1}},
	{"no reads", localstore.Faults{Kinds: []localstore.Kind{localstore.Get}, ErrorBeforeShare: 1}},
}
