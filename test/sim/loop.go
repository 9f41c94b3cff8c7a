package sim

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/roles"
	"driftlog/internal/cluster/routing"
	"driftlog/internal/format"
	"driftlog/internal/log/fold"
	"driftlog/internal/log/lane"
)

const (
	maxQueuedOffers = 256
	// stepTimeout is shorter than a real node's, so that steps do get cut off.
	stepTimeout = 8 * time.Second
	// usurpPeriod is how long an unprovoked takeover is tried for.
	usurpPeriod = 2 * time.Second
)

// A laneLoop follows one lane for a node, and owns it if that falls to the node.
type laneLoop struct {
	*node
	lane     format.LaneID
	offers   [][]byte
	hasOffer signal
	// usurpUntil makes it take the lane whatever the cluster wants, which must be safe.
	usurpUntil time.Duration
}

// laneLoop returns the lane's, starting one if need be.
func (n *node) laneLoop(id format.LaneID) *laneLoop {
	if n.laneLoops[id] == nil {
		n.laneLoops[id] = &laneLoop{node: n, lane: id}
		n.spawn(n.laneLoops[id].loop)
	}
	return n.laneLoops[id]
}

func (t *laneLoop) loop() {
	for state := t.follow(); state != nil; state = t.follow() {
		t.usurpUntil = 0
		t.own(state)
	}
	delete(t.laneLoops, t.lane)
	t.update(func(c *cluster.Core) { c.SetWarm(t.lane, format.NoEpoch) })
}

func (t *laneLoop) offered(object []byte) {
	if len(t.offers) < maxQueuedOffers {
		t.offers = append(t.offers, object)
		t.hasOffer.raise()
	}
}

func (t *laneLoop) role() routing.Role {
	route := t.view().Lane(t.lane)
	if t.now < t.usurpUntil {
		return routing.Role{Action: routing.Take, Epoch: route.Epoch}
	}
	return route.Role
}

// follow returns the lane's state if it takes the lane over, and nil if its role ends.
func (t *laneLoop) follow() *fold.State {
	successor := roles.NewSuccessor(t.store, t.lane, t.id, t.clock, t.nonce)
	for role := t.role(); role.Action != routing.Ignore; role = t.role() {
		for _, object := range t.offers {
			t.mustWork("follow", successor.Offer(object))
		}
		if t.offers = nil; successor.HasNews() {
			t.update(successor.Report)
			continue
		}
		if rest := successor.Rest(role); rest > 0 {
			t.wait(rest, &t.changed, &t.hasOffer)
		} else if won := t.step(successor, role); won != nil {
			return won
		}
	}
	return nil
}

func (t *laneLoop) step(successor *roles.Successor, role routing.Role) (won *fold.State) {
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	t.after(stepTimeout, cancel)
	handedOver, wasWarm := successor.HandedOver(), successor.State() != nil
	if state := successor.State(); state != nil && role.Action != routing.Follow {
		t.replicas.Offer(state)
	}
	won, err := successor.Step(ctx, role, t.scenario.latency.most)
	t.mustWork("follow", err)
	if won != nil {
		t.count(handOver, handedOver)
		t.count(stalledChainTaken, !handedOver && role.Action == routing.Watch && won.Next.Epoch > 0)
		return won
	}
	t.count(checkpointPassedSeal, wasWarm && successor.State() == nil)
	return nil
}

// mustWork fails on what a real node would report as damage, since no fault damages an object.
func (t *laneLoop) mustWork(what string, err error) {
	if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, lane.ErrNotOwner) {
		t.failf("%v cannot %s lane %d: %v", t.node, what, t.lane, err)
	}
}
