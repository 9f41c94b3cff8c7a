package verify

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"strings"

	"driftlog/internal/cluster/roster"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// readWithCopies yields what a node would read for each key: its copy if that is sound, and else the original.
// It names either if it is damaged, and an original that is not what its copy says. The copies must have been listed first.
func (a *audit) readWithCopies(originals, copies []store.Object, kind format.Kind) iter.Seq2[string, []byte] {
	all := slices.Concat(copies, originals)
	slices.SortStableFunc(all, func(a, b store.Object) int {
		return strings.Compare(format.OriginalOf(a.Key), format.OriginalOf(b.Key))
	})
	return func(yield func(string, []byte) bool) {
		var copyKey string // of the last that was sound
		var copied []byte
		for key, data := range a.read(all) {
			_, damage := format.Unwrap(data, kind)
			original := format.OriginalOf(key)
			if number, stray := format.ParseCatalogKey(original); stray == nil {
				_, damage = format.CatalogSlotDecoder(number)(data)
			}
			switch {
			case key == format.OriginalOf(copyKey):
				if !bytes.Equal(data, copied) {
					a.problem(key, format.Damaged("differs from its copy, by which nodes go: copy %s to it", copyKey))
				}
				continue
			case key == original:
			case damage != nil:
				a.problem(key, damage)
				continue
			default:
				if copyKey, copied = key, data; !hasKey(originals, original) {
					a.problem(original, fmt.Errorf("%w, and nodes go by its copy: copy %s to it", errMissing, key))
				}
			}
			if a.problem(key, damage); !yield(original, data) {
				return
			}
		}
	}
}

func hasKey(listing []store.Object, key string) bool {
	_, found := slices.BinarySearchFunc(listing, key, func(o store.Object, key string) int { return strings.Compare(o.Key, key) })
	return found
}

func (a *audit) checkIDBlocks() {
	// The claims of a cluster that has been recovered are all below the new one's, which reads none of them.
	last, err := roster.LastRecovery(a.ctx, a.client)
	a.problem(format.RecoveriesPrefix, err)
	own := func(prefix string) []store.Object {
		return slices.DeleteFunc(a.list(prefix), func(o store.Object) bool {
			block, stray := format.ParseIDBlockKey(format.OriginalOf(o.Key))
			return stray == nil && block < last.FirstIDBlock
		})
	}
	copies := own(format.IDBlockCopiesPrefix)
	for range a.readWithCopies(own(format.IDBlocksPrefix), copies, format.KindIDBlock) { // a claim refers to nothing
	}
}

// noteUncopied is for a last slot whose loss neither a copy nor a checkpoint would show.
func (a *audit) noteUncopied(slots, copies, checkpoints []store.Object) {
	last := a.catalog.Slots() - 1
	if hasKey(slots, format.CatalogKey(last)) && !hasKey(copies, format.CatalogCopyKey(last)) && !hasKey(checkpoints, format.CatalogCheckpointKey(last+1)) {
		a.doubt("there is no %s, as when a slot's writer was of an earlier build, has died or is not done; the next node to start writes a checkpoint in its place", format.CatalogCopyKey(last))
	}
}
