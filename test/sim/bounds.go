package sim

import (
	"errors"
	"math/rand/v2"
	"strings"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
)

// drawBounds gives one seed in four bounds that a few batches reach. It has a source of its own, so
// the other seeds run as they would without it.
func drawBounds(seed uint64) format.Bounds {
	random := rand.New(rand.NewPCG(seed, 1))
	if random.IntN(4) > 0 {
		return format.DefaultBounds
	}
	either := func(a, b int) int { return []int{a, b}[random.IntN(2)] }
	bounds := format.Bounds{HeadBytes: either(700, 2000), BodyBytes: either(500, 4000), CatalogSlotBytes: 200, RootProducers: either(0, 2), Offset: format.DefaultBounds.Offset}
	if random.IntN(8) == 0 {
		bounds.Offset = 300
	}
	return bounds
}

func (s *scenario) hasTightBounds() bool { return s.limits.Bounds != format.DefaultBounds }

// judgeBounds sees every write that a node sends. A real node's last check would refuse one that is
// out of bounds, but no writer may leave it to that.
func (w *world) judgeBounds(key string, body [][]byte) {
	bounds := w.scenario.limits.Bounds
	if err := bounds.Check(body); err != nil {
		w.failf("out of bounds: %s: %v", key, err)
	}
	w.judgeVersion(key, body[0])
	kind, _, _ := format.Peek(body[0])
	w.count(rootInFragments, kind == format.KindFragments)
	if kind != format.KindSegment || !w.scenario.hasTightBounds() {
		return
	}
	segment, batches := must(format.DecodeSegment(body[0])), 0
	for _, run := range segment.Runs {
		if batches += len(run.Sequences); run.Base >= bounds.Offset {
			w.failf("out of bounds: %s has a run at offset %d", key, run.Base)
		}
	}
	const smallestBatchBytes = 70
	w.count(bodyFull, len(body[1])+smallestBatchBytes > bounds.BodyBytes)
	w.count(headFull, (batches+1)*format.BatchHeadBytes > bounds.HeadRoom())
}

// overreach asks a node for what no object could hold, or no single one.
func (w *world) overreach() {
	switch n := w.anyNode(); w.IntN(4) {
	case 0:
		w.askOwner((*ownership).appendTooMuch)
	case 1:
		if len(w.groups) > 0 {
			oneOf(w, w.groups...).commitTooMuch()
		}
	default:
		if n != nil {
			w.ask(n, n.configureTooMuch)
		}
	}
}

type waiterFunc func()

func (f waiterFunc) Done() { f() }

func (t *ownership) appendTooMuch(p format.Partition) {
	value := make([]byte, t.scenario.limits.Bounds.BodyBytes)
	a := &lane.Append{Partition: p, Batch: batchtest.Seal(batchtest.Draft(batchtest.Events(value)...))}
	a.Waiter = waiterFunc(func() { t.count(batchTooLarge, errors.Is(a.Err, format.ErrTooLarge)) })
	t.step(func(o *lane.Owner) { o.Append(a) })
}

// commitTooMuch would commit a value that no fetch may ever give.
func (c *committer) commitTooMuch() {
	commit := group.Commit{Partition: c.partition, Offset: -1, Metadata: strings.Repeat("x", c.scenario.limits.Bounds.HeadBytes)}
	if n := c.coordinator(); n != nil {
		c.ask(n, func() {
			_, _ = answerOf(n, n.groups.Commit(group.CommitRequest{Group: c.name, From: outsider, Commits: []group.Commit{commit}}))
		})
	}
}

// configureTooMuch makes two changes that need a slot each, and between them one that fits in none.
func (n *node) configureTooMuch() {
	topic := n.TopicByName(oneOf(n.world, topicNames...))
	if topic == nil {
		return
	}
	pad := func(bytes int) catalog.Plan {
		return catalog.Configure(topic.ID, func(overrides map[string]string) {
			overrides["leader.replication.throttled.replicas"] = "0:" + strings.Repeat("9", max(bytes-31, 1)) // the name is part of the padding
		})
	}
	slotBytes, before := n.scenario.limits.Bounds.CatalogSlotBytes, n.catalog.Snapshot().Slots()
	errs := n.catalog.Commit(background, []catalog.Plan{pad(slotBytes / 4), pad(slotBytes), pad(1)})
	n.count(changesDivided, errs[0] == nil && errs[2] == nil && n.catalog.Snapshot().Slots() > before+1)
	n.count(changeTooLarge, errors.Is(errs[1], format.ErrTooLarge))
}
