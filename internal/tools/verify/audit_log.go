package verify

import (
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// checkAuditLog finds any slot that is damaged, or missing before the last. The listing begins
// with the newest, so all the others existed before it reached them.
func (a *audit) checkAuditLog() {
	objects := slices.DeleteFunc(a.list(format.AuditPrefix), func(o store.Object) bool {
		_, stray := format.ParseAuditKey(o.Key)
		return stray != nil
	})
	slices.Reverse(objects)
	next := format.AuditKey(0) // or empty, after a slot that does not say where it ends
	for key, data := range a.read(objects) {
		if next != "" && next != key && !a.isUnserved(next) {
			a.problem(next, errMissing)
		}
		slot, err := format.DecodeAuditSlot(data)
		if err == nil && format.AuditKey(slot.First) != key {
			err = format.Damaged("begins at offset %d", slot.First)
		}
		if next = ""; err == nil {
			next = format.AuditKey(slot.End())
		}
		a.problem(key, err)
	}
}
