package sim

import (
	"io"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
)

// TrashCoverage counts what has become of deleted topics.
type TrashCoverage map[string]int

// TrashPaths are its keys.
var TrashPaths = []string{topicTrashed, topicRestored, restoredAfterReuse, topicPurged, purgeLost, restorationLost, markerInTrash, movedInTrash, trimmedInTrash}

const (
	topicTrashed       = "a topic goes to the trash"
	topicRestored      = "a topic is restored"
	restoredAfterReuse = "a topic is restored after another has had its name"
	topicPurged        = "a topic is purged"
	purgeLost          = "a purge comes after a restoration"
	restorationLost    = "a restoration comes after a purge"
	markerInTrash      = "a transaction ends in the trash"
	movedInTrash       = "a partition in the trash is adopted"
	trimmedInTrash     = "retention trims a partition in the trash"
)

func (c TrashCoverage) count(path string, reached bool) {
	if reached {
		c[path]++
	}
}

// RunTrash is a run of transactions or of compaction whose topics are deleted, restored and purged. Their clients
// keep trying meanwhile, and a topic in the trash is held to all the promises about what is stored.
func RunTrash(seed uint64, trace io.Writer) (TrashCoverage, error) {
	w, play := drawCompaction(seed/2, trace)
	if seed%2 == 0 {
		w = drawTransactions(seed/2, trace)
		play = w.playTransactions
	}
	_, err := w.run(seed, func() {
		w.startTrashing()
		play()
	})
	return w.trash, err
}

func (w *world) startTrashing() {
	w.trash = TrashCoverage{}
	w.every(600*ms, &w.faulty, func() {
		// Two nodes set out at once, so that their changes race.
		for range oneOf(w, 1, 2) {
			if n := w.anyNode(); n != nil {
				w.ask(n, n.useTrash)
			}
		}
	})
}

// useTrash restores a topic only under its own name. Another is safe only because real nodes stop going by an old catalog.
func (n *node) useTrash() {
	const day = 24 * time.Hour
	s, now := n.catalog.Snapshot(), clockZero.Add(n.clock())
	commit := func(plan catalog.Plan) error { return n.catalog.Commit(background, []catalog.Plan{plan})[0] }
	for _, plan := range s.Expire(now) {
		n.trash.count(purgeLost, commit(plan) == catalog.ErrNotInTrash)
	}
	switch topics, trash := s.Topics(), s.Trash(); {
	case len(topics) > 0 && n.chance(0.12):
		_ = commit(catalog.Trash(oneOf(n.world, topics...).ID, now.Add(oneOf(n.world, 2*time.Second-day, 0))))
	case len(trash) > 0 && n.chance(0.1):
		n.trash.count(purgeLost, commit(catalog.Purge(oneOf(n.world, trash...).ID)) == catalog.ErrNotInTrash)
	case len(trash) > 0:
		t := oneOf(n.world, trash...)
		n.trash.count(restorationLost, commit(catalog.Restore(t.ID, t.Name, n.nonce(), n.view().PlacedSlots)) == catalog.ErrNotInTrash)
	}
}

// sparesName makes it likely that a deleted topic is back before its name is taken.
func (n *node) sparesName(name string) bool {
	return n.trash != nil && n.faulty && len(n.catalog.Snapshot().ListTrash(func(had string) bool { return had == name })) > 0 && n.chance(0.7)
}

// keptPartitions is [truth.partitions], with those in the trash.
func (t *truth) keptPartitions() []format.Partition { return partitionsOf(t.catalog.AllKept()) }

func (t *truth) restored(id format.TopicID) {
	t.trash.count(topicRestored, true)
	t.trash.count(restoredAfterReuse, t.topics[id].nameReused)
	t.giveName(id)
}

// checkTrash sees that a segment adds nothing but markers to a topic whose deletion its lane has committed.
func (t *truth) checkTrash(segment *format.Segment, body []byte) {
	c := t.chain(segment.Lane)
	for _, run := range segment.Runs {
		for b, _, rest := batch.Cut(body[:run.Bytes]); b != nil && c.trash.Has(run.Partition.Topic); b, _, rest = batch.Cut(rest) {
			marker := b.Control()
			restoredHere := segment.Placement.CatalogSlots > 0 && !t.topics[run.Partition.Topic].nameReused
			if t.trash.count(markerInTrash, marker); !marker && !restoredHere {
				t.failf("resurrected: lane %d appends to %v, which it knows to be deleted", segment.Lane, run.Partition)
			}
		}
		body = body[run.Bytes:]
	}
	for _, trim := range segment.Upkeep.Trims {
		t.trash.count(trimmedInTrash, c.trash.Has(trim.Partition.Topic))
	}
	if segment.Placement.CatalogSlots > 0 {
		c.trash = segment.Placement.Trash
	}
}
