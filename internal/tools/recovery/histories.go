package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A bucket's old versions may be those of a history that was given up, and that had the same keys. There are two kinds.
//
//   - A drill is a recovery whose record was deleted, after which the cluster before it was put back. The record and its packs are passed over.
//   - At a fork, the bucket was put back to a backup and nodes went on from there. That shows in an open record which has been written twice,
//     or which contradicts a segment or a checkpoint. A backup is complete, so nothing that was deleted by then is needed, or used.
//
// A bucket that was put back and on which no node has run since has one history, of which a part has been deleted.

// A lineage says which of a bucket's deleted objects are of the history to recover.
type lineage struct {
	bucket   store.Bucket
	versions store.Versions
	// drills has the epoch of each, by its record's key.
	drills map[string]format.Epoch
	// forkedBy is zero if there has been no fork.
	forkedBy time.Time
	// hasCatalog says that the bucket has not been emptied since.
	hasCatalog bool
}

// view shows the bucket with those objects.
func (n lineage) view() store.Bucket {
	if n.versions == nil {
		return n.bucket
	}
	return withDeleted{n.bucket, n.versions, n.has}
}

func (n lineage) has(h store.KeyHistory) bool {
	if h.Deleted.IsZero() {
		return true
	}
	key, _ := format.CutMark(h.Versions[0].Key)
	pack, isPack := format.ParsePackKey(key)
	for record, epoch := range n.drills {
		if key == record || isPack && pack.Epoch/format.RecoveryEpochs == epoch/format.RecoveryEpochs {
			return false
		}
	}
	// A sync may delete only after it has copied. Nodes delete no slot of the catalog, so one from before the fork that is gone was given up.
	if n.hasCatalog && strings.Contains(key, "catalog") && !h.Versions[0].Modified.After(n.forkedBy) {
		return false
	}
	return h.Deleted.After(n.forkedBy)
}

// histories returns those of the keys that have a prefix, as they are stored and in order.
func (n *lineage) histories(ctx context.Context, prefix string) (all []store.KeyHistory, err error) {
	if n.versions == nil {
		return nil, nil
	}
	var mu sync.Mutex
	seen := map[string]store.KeyHistory{}
	note := func(h store.KeyHistory) bool {
		mu.Lock()
		defer mu.Unlock()
		seen[h.Versions[0].Key] = h
		return true
	}
	_, err = list(ctx, rawClientOf(withDeleted{n.bucket, n.versions, note}), prefix, "")
	mu.Lock()
	defer mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(seen)) {
		all = append(all, seen[key])
	}
	return all, err
}

// history has no versions if the key has never had an object.
func (n *lineage) history(ctx context.Context, key string) (store.KeyHistory, error) {
	all, err := n.histories(ctx, key)
	if len(all) == 0 || all[0].Versions[0].Key != key {
		return store.KeyHistory{}, err
	}
	return all[0], err
}

func getVersion(ctx context.Context, source store.Client, v store.Version) store.Result {
	return get(ctx, source, v.Key+versionSign+v.ID, store.Range{})
}

func (n *lineage) findDrills(ctx context.Context) error {
	records, err := n.histories(ctx, format.RecoveriesPrefix)
	if err != nil || !slices.ContainsFunc(records, func(h store.KeyHistory) bool { return !h.Deleted.IsZero() }) {
		return err
	}
	source := rawClientOf(n.view())
	founding, err := get(ctx, source, format.MarkKey, store.Range{}).Bytes()
	if err := unlessUnusable(err); err != nil {
		return err
	}
	drills, earlier := map[string]format.Epoch{}, []format.Mark{format.MarkIn(founding)}
	var reached format.Epoch
	for _, h := range slices.Backward(records) { // the oldest first
		if !format.IsRecoveryKey(h.Versions[0].Key) {
			continue
		}
		record, err := store.Decode(getVersion(ctx, source, h.Versions[0]), format.DecodeRecovery)
		if err != nil {
			return format.InObject(h.Versions[0].Key, err)
		}
		deleted := !h.Deleted.IsZero()
		// The claim on a cluster's successor comes first, and has the last run that won it. That run has passed over any lower epoch.
		drill := deleted && record.Epoch < reached
		for _, mark := range earlier {
			if deleted && !drill && err == nil && mark != record.Mark {
				drill, err = n.isPutBack(ctx, source, mark, record.Mark, h)
			}
		}
		if err != nil {
			return err
		} else if drill {
			drills[h.Versions[0].Key] = record.Epoch
		} else {
			earlier, reached = append(earlier, record.Mark), max(reached, record.Epoch)
		}
	}
	n.drills = drills
	return nil
}

// isPutBack reports whether a cluster has taken the place of a successor, whose recovery's record has been deleted.
// A recovery leaves a fence in place of the first one's record. A late copy may undo that, but deletes nothing of the successor.
func (n *lineage) isPutBack(ctx context.Context, source store.Client, mark, successor format.Mark, recovery store.KeyHistory) (bool, error) {
	key := mark.Stored(format.ClusterKey)
	own, err := n.history(ctx, key)
	if len(own.Versions) == 0 || err != nil {
		return false, err
	}
	record, err := store.Decode(getVersion(ctx, source, own.Versions[0]), format.DecodeCluster)
	if err != nil {
		return false, unlessUnusable(err)
	}
	genuine := record.Mark() == mark.Digits()
	// A later fence is that of a run which has found the record put back, and was interrupted.
	if _, fenced := record.Fences(); (genuine || fenced) && own.Versions[0].Modified.After(recovery.Deleted) {
		return true, nil
	}
	theirs, err := n.history(ctx, successor.Stored(format.ClusterKey))
	if replaced := own.Deleted.IsZero() && !theirs.Deleted.IsZero(); err != nil || !replaced || genuine {
		return replaced, err
	}
	milestones, err := list(ctx, clientOf(n.bucket, mark), format.MilestonesPrefix, "")
	if slices.ContainsFunc(milestones, func(o store.Object) bool { return o.Modified.After(recovery.Versions[0].Modified) }) {
		return false, fmt.Errorf("an earlier recovery has been deleted and the cluster before it has gone on, but %s is still that recovery's fence, "+
			"which a sync takes for up to date: copy the original's %[1]s in", key)
	}
	return false, err
}

// findFork looks for open records that have been written twice. There was a fork between each pair, so the last is over by the first rewrite after all the earlier writes.
func (n *lineage) findFork(ctx context.Context, source store.Client, mark format.Mark) error {
	opens, err := n.histories(ctx, mark.StoredPrefix(format.EpochsPrefix))
	if err != nil {
		return err
	}
	spans := make([]span, len(opens))
	err = each(opens, requestsAtOnce, func(i int, h store.KeyHistory) (err error) {
		if _, ours := mark.Own(h.Versions[0].Key); ours && len(h.Versions) > 1 {
			spans[i], err = lastRewrite(ctx, source, h.Versions)
		}
		return err
	})
	if spans = slices.DeleteFunc(spans, func(s span) bool { return s.by.IsZero() }); err != nil || len(spans) == 0 {
		return err
	}
	last := slices.MaxFunc(spans, func(a, b span) int { return a.after.Compare(b.after) })
	for _, s := range spans {
		if s.by.After(last.after) && s.by.Before(last.by) {
			last.by = s.by
		}
	}
	_, err = n.forkAt(ctx, mark, last.by)
	return err
}

type span struct{ after, by time.Time }

// lastRewrite says when an open record's key was last given to another owner. It returns the zero span if it never was.
func lastRewrite(ctx context.Context, source store.Client, versions []store.Version) (span, error) {
	var newest format.Open
	var by time.Time
	for _, v := range versions {
		open, err := store.Decode(getVersion(ctx, source, v), format.DecodeOpen)
		switch {
		case unusable(err): // such as a fence
		case err != nil:
			return span{}, format.InObject(v.Key, err)
		case by.IsZero() || open == newest:
			newest, by = open, v.Modified
		default:
			return span{v.Modified, by}, nil
		}
	}
	return span{}, nil
}

// forkAt reports whether it has moved the fork on. A bucket whose catalog was gone at that time had not been put back, but emptied under a running node.
func (n *lineage) forkAt(ctx context.Context, mark format.Mark, at time.Time) (bool, error) {
	first, err := n.history(ctx, mark.Stored(format.CatalogKey(0)))
	if err != nil || !at.After(n.forkedBy) || !first.Deleted.IsZero() && !first.Deleted.After(at) {
		return false, err
	}
	n.forkedBy, n.hasCatalog = at, first.Deleted.IsZero()
	return true, nil
}

// ErrTwoHistories refuses a copy that has objects of a history which was given up, and nothing to tell them by.
var ErrTwoHistories = errors.New("the copy has two histories, as when its original was put back to a backup and the copy gets no deletes: " +
	"delete the objects that were written between that backup and its restore")

// A contradiction is the keys of two objects that no one history has.
type contradiction [2]string

func (c contradiction) Error() string {
	return fmt.Sprintf("%s contradicts %s, so %v", c[0], c[1], ErrTwoHistories)
}

func (contradiction) Unwrap() error { return ErrTwoHistories }

// settle takes the one that was deleted first for that of the history which was given up. It reports false if neither was.
func (n *lineage) settle(ctx context.Context, mark format.Mark, c contradiction) (bool, error) {
	var written, deleted time.Time
	for _, key := range c {
		h, err := n.history(ctx, mark.Stored(key))
		if len(h.Versions) == 0 || err != nil {
			return false, err
		}
		if h.Versions[0].Modified.After(written) {
			written = h.Versions[0].Modified
		}
		if !h.Deleted.IsZero() && (deleted.IsZero() || h.Deleted.Before(deleted)) {
			deleted = h.Deleted
		}
	}
	if deleted.IsZero() {
		return false, nil
	}
	return n.forkAt(ctx, mark, slices.MaxFunc([]time.Time{written, deleted}, time.Time.Compare))
}

// A signature is the nonce that some object of an epoch has.
type signature struct {
	key   string
	nonce format.Nonce
}

// vouch holds a segment or a checkpoint, and the position up to which it says that the lane had committed, against the epoch's other objects.
func (l *lane) vouch(ctx context.Context, key string, nonce format.Nonce, reached format.Position) error {
	if reached.Epoch == format.NoEpoch {
		return nil
	}
	first, known := l.signatures[reached.Epoch]
	if !known {
		open, err := l.open(ctx, reached.Epoch)
		if first = (signature{key, nonce}); err != nil {
			return err
		} else if open != nil {
			first = signature{format.OpenKey(l.id, open.Epoch), open.Nonce}
		}
		l.signatures[reached.Epoch] = first
	}
	if first.nonce != nonce {
		return contradiction{key, first.key}
	}
	next, err := l.open(ctx, reached.Epoch+1)
	if next != nil && next.ClosingSeal < reached.Slot {
		return contradiction{key, format.OpenKey(l.id, next.Epoch)}
	}
	return err
}
