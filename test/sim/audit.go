package sim

import (
	"fmt"
	"time"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/fold"
	"driftlog/internal/tools/verify"
)

// audit checks that the bucket alone, as it is at this instant, gives a new node the whole truth.
// It changes nothing, so it can be made at any time.
func (w *world) audit() (report *verify.Report, states []*fold.State) {
	report, err := verify.Run(background, w.bucket, func(verify.Progress) {})
	if err != nil || len(report.Problems) > 0 {
		w.failf("damage: verify reports %+v, %v", report, err)
	}
	for id := range format.LaneID(w.truth.catalog.Lanes()) {
		follower := fold.NewFollower(w.bucket, id)
		if _, err := follower.CatchUp(background); err != nil {
			w.failf("damage: lane %d cannot be opened: %v", id, err)
		}
		if found, want := follower.State().Next, w.truth.chain(id).next; found != want {
			w.failf("lost events: the bucket leads to %v of lane %d, whose chain runs to %v", found, id, want)
		}
		states = append(states, follower.State())
	}
	states = w.finishMoves(states)
	for _, p := range w.truth.keptPartitions() {
		w.auditPartition(p, states)
	}
	for _, c := range w.groups {
		c.audit(states)
	}
	return report, states
}

// auditLive runs verify as an operator would beside a running cluster: slowly, and through whatever
// befalls its machine. One runs at a time.
func (w *world) auditLive() {
	n := w.anyNode()
	if n == nil || w.auditor != nil && !w.auditor.dead {
		return
	}
	w.auditor = n
	n.spawn(func() {
		n.tracef("%v begins to verify", n)
		report, err := verify.Run(background, n.store, func(verify.Progress) {
			if n.chance(0.01) {
				n.wait(n.upTo(8 * time.Second))
			}
		})
		if err != nil || len(report.Problems) > 0 {
			w.failf("false alarm: verify reports %+v, %v, of a bucket that is in use", report, err)
		}
		w.auditor = nil
		w.count(auditedLive, true)
	})
}

// finishMoves adds a state of its own for each part of a release that has not been adopted.
func (w *world) finishMoves(states []*fold.State) []*fold.State {
	for _, source := range states {
		for _, id := range source.Moves().Destinations() {
			from, to := format.LaneSlot{Lane: source.Lane, At: source.Moves().Outgoing.At}, states[id]
			if to.Moves().HasAdopted(from) {
				continue
			}
			adoption, err := fold.ReadRelease(background, w.bucket, from, to.Lane, nil)
			if err != nil {
				w.failf("lost events: a release cannot be read: %v", err)
			}
			limbo := fold.NewState(to.Lane)
			upkeep := format.Upkeep{Adoptions: []format.Adoption{adoption}}
			if err := limbo.Apply(&format.Segment{Lane: to.Lane, At: limbo.Next, Upkeep: upkeep}); err != nil {
				w.failf("lost events: a release cannot be adopted: %v", err)
			}
			states = append(states, limbo)
		}
	}
	return states
}

func (w *world) auditPartition(p format.Partition, states []*fold.State) {
	l, holders := w.truth.log(p), 0
	for _, state := range states {
		if state.Partition(p) == nil {
			continue
		}
		holders++
		reader, next := readerOf(archive.Index{Client: w.bucket, Cache: archive.NewIndexCache(0)}, state, p), l.start
		err := reader.read(l.start, l.end, func(data []byte, _ bool) { next = w.truth.kept(p, next, data) })
		if err != nil || next != l.end || reader.state.Start != l.start || reader.state.End != l.end {
			w.failf("lost events: %v holds offsets %d to %d, but the bucket has %d to %d and gives them up to %d: %v",
				p, l.start, l.end, reader.state.Start, reader.state.End, next, err)
		}
		w.auditParts(reader)
	}
	if holders > 1 || holders == 0 && l.end > 0 {
		w.failf("lost events: %v is on %d lanes", p, holders)
	}
}

func (c *committer) audit(states []*fold.State) {
	groups := loadShard(format.ShardOf(c.name), states).groups
	c.check("the bucket", must(groups.Fetch(c.fetchRequest()).Wait(background)), c.newest)
}

// unopposed is a chain for a shard that is only read.
type unopposed struct{ shard.Chain }

func (unopposed) Confirm(_ format.Shard, done func(error)) { done(nil) }

// garbage names something that the bucket should no longer hold, now that the clients have stopped.
func (w *world) garbage() string {
	for id := range format.LaneID(w.truth.catalog.Lanes()) {
		if leftover := w.leftoverOfChain(id); leftover != "" {
			return leftover
		}
	}
	for _, p := range w.truth.keptPartitions() {
		l, settings := w.truth.log(p), w.truth.catalog.Kept(p.Topic).Settings
		if settings.Deletes && settings.RetentionMillis >= 0 && l.start < l.end {
			return fmt.Sprintf("%v keeps offsets %d to %d beyond %v", p, l.start, l.end, time.Duration(settings.RetentionMillis)*ms)
		}
	}
	if leftover := w.uncleaned(); leftover != "" {
		return leftover
	}
	report, states := w.audit()
	if report.DeadPacks > 0 {
		return fmt.Sprintf("%d packs are dead", report.DeadPacks)
	}
	if key := w.deadSpill(states); key != "" {
		return key + " is dead"
	}
	for _, state := range states {
		for _, root := range state.History().Roots() {
			if w.truth.catalog.Deleted(root.Partition.Topic) {
				return fmt.Sprintf("lane %d keeps the packs of %v, which is deleted", state.Lane, root.Partition)
			}
		}
	}
	return ""
}

func (w *world) deadSpill(states []*fold.State) (key string) {
	live := map[string]bool{}
	for _, state := range states {
		for _, p := range state.Partitions() {
			for _, ref := range state.Partition(p).Spills.Refs {
				live[ref.Key(p)] = true
			}
		}
	}
	for _, object := range w.bucket.under(format.SpillsPrefix) {
		if !live[object.Key] {
			return object.Key
		}
	}
	return ""
}

func (w *world) leftoverOfChain(id format.LaneID) string {
	checkpoints := w.bucket.under(format.CheckpointsPrefix(id))
	if len(checkpoints) != 2 {
		return fmt.Sprintf("lane %d has %d checkpoints", id, len(checkpoints))
	}
	c, older := w.truth.chain(id), must(format.ParseCheckpointKey(id, checkpoints[1].Key))
	for _, slot := range w.bucket.under(format.SlotsPrefix(id)) {
		if c.closingSeals[slot.Key] || w.truth.setAside[slot.Key] && w.truth.retainsAnyOf(slot.Key) {
			continue
		}
		if at := must(format.ParseSlotKey(id, slot.Key)); at.Epoch < c.next.Epoch || at.Before(older) {
			return slot.Key + " is not collected"
		}
	}
	return ""
}
