package sim

import (
	"context"
	"errors"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/fold"
	"driftlog/internal/format"
	"driftlog/internal/lane"
)

const (
	maxQueuedOffers = 256
	// stepTimeout is shorter than a real node's, so that steps do get cut off.
	stepTimeout = 8 * time.Second
	// usurpPeriod is how long an unprovoked takeover is tried for.
	usurpPeriod = 2 * time.Second
)

// A tender follows one lane for a node, and owns it if that falls to the node.
type tender struct {
	*node
	lane     format.LaneID
	offers   [][]byte
	hasOffer signal
	// usurpUntil makes it take the lane whatever the cluster wants, which must be safe.
	usurpUntil time.Duration
}

// tender returns the lane's, starting one if need be.
func (n *node) tender(id format.LaneID) *tender {
	if n.tenders[id] == nil {
		n.tenders[id] = &tender{node: n, lane: id}
		n.spawn(n.tenders[id].tend)
	}
	return n.tenders[id]
}

func (t *tender) tend() {
	for state := t.follow(); state != nil; state = t.follow() {
		t.usurpUntil = 0
		t.own(state)
	}
	delete(t.tenders, t.lane)
	t.update(func(c *cluster.Core) { c.SetWarm(t.lane, format.NoEpoch) })
}

func (t *tender) offered(object []byte) {
	if len(t.offers) < maxQueuedOffers {
		t.offers = append(t.offers, object)
		t.hasOffer.raise()
	}
}

func (t *tender) duty() cluster.Duty {
	route := t.view().Lane(t.lane)
	if t.now < t.usurpUntil {
		return cluster.Duty{Role: cluster.Take, Epoch: route.Epoch}
	}
	return route.Duty
}

// follow returns the lane's state if it takes the lane over, and nil if its duty ends.
func (t *tender) follow() *fold.State {
	heir := cluster.NewHeir(t.store, t.lane, t.id, t.clock, t.nonce)
	for duty := t.duty(); duty.Role != cluster.Ignore; duty = t.duty() {
		for _, object := range t.offers {
			t.mustWork("follow", heir.Offer(object))
		}
		if t.offers = nil; heir.HasNews() {
			t.update(heir.Report)
			continue
		}
		if rest := heir.Rest(duty); rest > 0 {
			t.wait(rest, &t.changed, &t.hasOffer)
		} else if won := t.step(heir, duty); won != nil {
			return won
		}
	}
	return nil
}

func (t *tender) step(heir *cluster.Heir, duty cluster.Duty) (won *fold.State) {
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	t.after(stepTimeout, cancel)
	handedOver, wasWarm := heir.HandedOver(), heir.State() != nil
	won, err := heir.Step(ctx, duty, t.scenario.latency.most)
	t.mustWork("follow", err)
	if won != nil {
		t.count(handOver, handedOver)
		t.count(stalledChainTaken, !handedOver && duty.Role == cluster.Watch && won.Next.Epoch > 0)
		return won
	}
	t.count(checkpointPassedSeal, wasWarm && heir.State() == nil)
	return nil
}

// mustWork fails on what a real node would report as damage, since no fault damages an object.
func (t *tender) mustWork(what string, err error) {
	if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, lane.ErrNotOwner) {
		t.failf("%v cannot %s lane %d: %v", t.node, what, t.lane, err)
	}
}
