package archive

import (
	"context"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Only the lane that wrote a pack knows when it is sparse, and only the lane that has a partition can replace its section.
// So the first leaves a hint in the store, and every lane that has taken part in a move looks through those. A hint decides
// nothing: one that is wrong costs a copy, and one that is lost is left again by the next sweep.

// Hint asks other lanes to rewrite their partitions' sections of a pack.
func (k Keeper) Hint(ctx context.Context, pack format.PackID) error {
	return store.Do(ctx, k.Client, store.Request{Op: store.Put, Class: store.Collect, Key: pack.SparseKey(), Body: [][]byte{format.SparseHint()}}).Err
}

// Hinted returns the heads of some packs that have hints, from those after a key, and the key to go on from. It deletes the hints of packs that have gone.
func (k Keeper) Hinted(ctx context.Context, afterKey string) (packs []*format.Pack, next string, err error) {
	const limit = 8 * maxHeadsLoading
	listed, err := store.Do(ctx, k.Client, store.Request{Op: store.List, Class: store.Collect, Key: format.SparsePrefix, After: afterKey, Limit: limit}).Listing()
	if err != nil {
		return nil, afterKey, err
	}
	var spent []string
	var failures []error
	if len(listed) == limit {
		next = listed[limit-1].Key
	}
	for some := range slices.Chunk(listed, maxHeadsLoading) {
		var ids []format.PackID
		for _, object := range some {
			if id, ok := format.ParseSparseKey(object.Key); ok {
				ids = append(ids, id)
			}
		}
		var read []format.PackID
		full := false
		failed := k.readHeads(ctx, ids, func(pack *format.Pack) {
			read, packs = append(read, pack.ID), KeepHead(packs, pack)
			full = packs[len(packs)-1] != pack
		})
		failures = append(failures, failed...)
		for _, id := range ids {
			if len(failed) == 0 && !slices.Contains(read, id) {
				spent = append(spent, id.SparseKey())
			}
		}
		if full {
			next = packs[len(packs)-1].ID.SparseKey()
			break
		}
	}
	_, err = store.DeleteAll(ctx, k.Client, spent)
	return packs, next, errors.Join(append(failures[:min(len(failures), maxFailuresNamed)], err)...)
}

// Pinned returns those of the packs that have a section which h points at.
func (k Keeper) Pinned(ctx context.Context, h *History, packs []*format.Pack) (pinned []*format.Pack, err error) {
	var sections [][2]int
	for i, pack := range packs {
		for j := range pack.Sections {
			sections = append(sections, [2]int{i, j})
		}
	}
	found := make([]bool, len(packs))
	err = k.runEach(ctx, len(sections), func(w *walk, n int) {
		if i, j := sections[n][0], sections[n][1]; !found[i] {
			found[i] = w.pointsAt(h, packs[i].ID, packs[i].Sections[j])
		}
	})
	for i, pack := range packs {
		if found[i] {
			pinned = append(pinned, pack)
		}
	}
	return pinned, err
}
