package recovery

import (
	"context"
	"slices"

	"driftlog/internal/audit"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// The new cluster's audit log goes on from the old one's, so that its readers keep their places.

// auditSlot returns nil for an object that is no sound slot.
func (p *Plan) auditSlot(ctx context.Context, key string) (*format.AuditSlot, error) {
	slot, err := store.Decode(get(ctx, p.source, key, store.Range{}), format.DecodeAuditSlot)
	if err != nil || format.AuditKey(slot.First) != key {
		return nil, format.InObject(key, unlessUnusable(err))
	}
	return slot, nil
}

// findAuditEnd goes by the newest slot that is sound.
func (p *Plan) findAuditEnd(ctx context.Context) error {
	for after := ""; ; {
		listed, err := listPage(ctx, p.source, format.AuditPrefix, after, 1)
		if len(listed) == 0 {
			return err
		}
		after = listed[0].Key
		if slot, err := p.auditSlot(ctx, after); err != nil {
			return err
		} else if slot != nil {
			p.auditEnd = slot.End()
			return nil
		}
	}
}

// copyAuditLog keeps each record's offset. In place of each that is missing it puts one that says so.
func (w *writer) copyAuditLog(ctx context.Context) error {
	listed, err := list(ctx, w.source, format.AuditPrefix, "")
	if err != nil {
		return err
	}
	slices.Reverse(listed)
	var end int64
	for some := range slices.Chunk(listed, requestsAtOnce) {
		read := make([]*format.AuditSlot, len(some))
		err := each(some, requestsAtOnce, func(i int, object store.Object) (err error) { read[i], err = w.auditSlot(ctx, object.Key); return err })
		if err != nil {
			return err
		}
		var slots []*format.AuditSlot
		for _, slot := range read {
			if slot != nil && slot.First >= end {
				slots, end = append(append(slots, audit.Lost(end, slot)...), slot), slot.End()
			}
		}
		err = each(slots, requestsAtOnce, func(_ int, slot *format.AuditSlot) error {
			return put(ctx, w.target, format.AuditKey(slot.First), slot.Encode())
		})
		if err != nil {
			return err
		}
	}
	return nil
}
