package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

const (
	maxPartitionsOfTopic = 4
	maxCommitters        = 3
)

// topicNames are few, so that they are used again.
var topicNames = []string{"payments", sameClassAs("payments", "refunds")}

// sameClassAs numbers a name so that a snapshot of the catalog cannot tell its deletions from another's.
func sameClassAs(other, name string) string {
	for i := 0; ; i++ {
		if numbered := fmt.Sprint(name, i); format.NameClass(numbered) == format.NameClass(other) {
			return numbered
		}
	}
}

// administer has any node make some change to the topics.
func (w *world) administer() {
	n := w.anyNode()
	if n == nil {
		return
	}
	w.ask(n, func() {
		if plan := n.planChange(oneOf(w, topicNames...)); plan != nil {
			err := n.catalog.Commit(background, []catalog.Plan{plan})[0]
			n.tracef("%v changes the catalog: %v", n, err)
			n.count(nameStillInUse, errors.Is(err, catalog.ErrNameInUse))
			// No run has as many slots as a real node lets pass between checkpoints.
			if err == nil && n.chance(0.5) {
				n.count(catalogCheckpointed, n.catalog.WriteCheckpoint(background) == nil)
			}
		}
	})
}

// planChange returns nil to leave a topic as it is.
func (n *node) planChange(name string) catalog.Plan {
	topic, retention := n.TopicByName(name), n.withCodec(n.withCleaning(n.someRetention()))
	switch {
	case topic == nil && n.sparesName(name):
	case topic == nil:
		history := must(n.catalog.LookBack(background, name, n.view().PlacedSlots))
		placed, slots := history.Placed(n.view().PlacedSlots), n.catalog.Snapshot()
		n.count(nameLookedUp, placed(slots.Lanes()) > n.view().PlacedSlots(slots.Lanes()) && slots.Deleted(1))
		return catalog.Create(name, n.nonce(), 1+n.Int32N(maxPartitionsOfTopic), retention, placed)
	case n.count(topicDeleted, n.strikes(topicChurn, 0.15)):
		return catalog.Delete(topic.ID)
	case n.strikes(topicChurn, 0.2) && topic.Partitions() < maxPartitionsOfTopic:
		return catalog.Grow(topic.ID, topic.Partitions()+1)
	case n.strikes(topicChurn, 0.3):
		return catalog.Configure(topic.ID, func(overrides map[string]string) { maps.Copy(overrides, retention) })
	}
	return nil
}

func (w *world) someRetention() map[string]string {
	return map[string]string{
		"retention.ms":    fmt.Sprint(oneOf(w, catalog.Unlimited, catalog.Unlimited, 1000, 4000, 12000)),
		"retention.bytes": fmt.Sprint(oneOf(w, catalog.Unlimited, catalog.Unlimited, catalog.Unlimited, 0, 2000)),
	}
}

// hireClients replaces those whose topic has been deleted, or who have died.
func (w *world) hireClients() {
	partitions := w.truth.partitions()
	if len(partitions) == 0 {
		return
	}
	alive := slices.DeleteFunc(slices.Clone(w.producers), func(p *producer) bool { return p.gone })
	keep := func(kind producerKind, count int) {
		if len(slices.DeleteFunc(slices.Clone(alive), func(p *producer) bool { return p.producerKind != kind })) < count {
			w.startProducer(oneOf(w, partitions...), kind)
		}
	}
	keep(producerKind{}, w.scenario.producers)
	keep(producerKind{plain: true}, w.scenario.traffic.plainProducers)
	keep(producerKind{plain: true, routed: true}, w.scenario.traffic.routed)
	keep(producerKind{quits: true}, w.scenario.traffic.quitters)
	if len(w.groups) < maxCommitters && w.chance(0.2) {
		w.startCommitter(oneOf(w, partitions...))
	}
}
