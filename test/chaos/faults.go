package chaos

import (
	"math/rand/v2"
	"slices"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
)

// Each fault here takes effect at once, and returns the function that ends it.

func (r *rig) sigkill(m *member) (restart func()) { return r.down(history.Killed, m, r.kill) }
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
	others := append(namesOf(r.running()), network.Clients, doorsParty)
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
	mend, _ = r.cutPeersApart(shape, random)
	return mend
}

// cutPeersApart also returns the node that is left with no other, if one is.
func (r *rig) cutPeersApart(shape peerCut, random *rand.Rand) (mend func(), alone *member) {
	members := r.running()
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	cut, paths := anyCut(random), shape.paths(namesOf(members), 1+random.IntN(len(members)-1))
	for _, m := range members {
		if !slices.ContainsFunc(members, func(other *member) bool {
			return other != m && !slices.Contains(paths, network.Path{From: m.Name, To: other.Name}) && !slices.Contains(paths, network.Path{From: other.Name, To: m.Name})
		}) {
			alone = m
		}
	}
	return r.cut(shape.name, history.PeerCut, nil, cut, paths), alone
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
