package audit

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// readAhead is the offsets whose slots one Read looks for, and readAtOnce the slots that it gets side by side.
const readAhead, readAtOnce = 256, 32

// A tip is the end of the log, and the stamp of its last slot.
type tip struct{ end, millis int64 }

func (l *Log) knownTip() (tip, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tip, l.known
}

func (l *Log) noteTip(at tip) tip {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known = true; at.end > l.tip.end {
		l.tip = at
	}
	return l.tip
}

func (l *Log) noteSlot(slot *format.AuditSlot) tip { return l.noteTip(tip{slot.End(), slot.Millis}) }

// findTip takes two trips to the store, however long the log is.
func (l *Log) findTip(ctx context.Context) (tip, error) {
	slot, err := l.slotAt(ctx, math.MaxInt64-1)
	if err != nil {
		return tip{}, err
	} else if slot == nil {
		return l.noteTip(tip{}), nil
	}
	return l.noteSlot(slot), nil
}

// slotAt returns the last slot that begins at or before an offset, or nil.
func (l *Log) slotAt(ctx context.Context, offset int64) (*format.AuditSlot, error) {
	request := listing(offset, 1)
	found, err := store.FirstWanted(ctx, l.config.Store, request, store.Do(ctx, l.config.Store, request), func(key string) bool {
		_, stray := format.ParseAuditKey(key)
		return stray == nil
	})
	if found == nil {
		return nil, err
	}
	first, _ := format.ParseAuditKey(found.Key) // it was wanted
	return decodeSlot(l.get(ctx, first).Wait(), first)
}

// listing is of the slots that begin at or before an offset, newest first.
func listing(offset int64, limit int) store.Request {
	return store.Request{Op: store.List, Class: store.Flush, Key: format.AuditPrefix, After: format.AuditKey(offset + 1), Limit: limit}
}

func (l *Log) get(ctx context.Context, first int64) store.Pending {
	return l.config.Store.Start(ctx, store.Request{Op: store.Get, Class: store.Live, Key: format.AuditKey(first)})
}

// decodeSlot is for a slot that must exist.
func decodeSlot(got store.Result, first int64) (*format.AuditSlot, error) {
	slot, err := store.Decode(got, format.DecodeAuditSlot)
	if errors.Is(err, store.ErrNotFound) {
		err = format.Damaged("missing")
	} else if err == nil && slot.First != first {
		err = format.Damaged("begins at offset %d", slot.First)
	}
	return slot, format.InObject(format.AuditKey(first), err)
}

// KnownEnd is an offset that the log has reached. It asks nobody.
func (l *Log) KnownEnd() int64 {
	at, _ := l.knownTip()
	return at.end
}

// End is past every record that was stored before the call. If there is none that is new, that takes one get.
func (l *Log) End(ctx context.Context) (int64, error) {
	if at, known := l.knownTip(); known {
		if got := l.get(ctx, at.end).Wait(); got.Err != nil || got.Absent() {
			return at.end, got.Err
		}
	}
	at, err := l.findTip(ctx)
	return at.end, err
}

// Read returns consecutive slots, from the one that holds an offset below the end. They have about maxBytes, and there is at least one.
func (l *Log) Read(ctx context.Context, offset int64, maxBytes int) (slots []*format.AuditSlot, err error) {
	firsts, err := l.choose(ctx, offset, maxBytes)
	if err != nil {
		return nil, err
	}
	var gets []store.Pending
	for _, first := range firsts {
		gets = append(gets, l.get(ctx, first))
	}
	for i, get := range gets {
		slot, failed := decodeSlot(get.Wait(), firsts[i])
		if err = failed; err != nil || slot.First > offset || slot.End() <= offset {
			break
		}
		slots, offset = append(slots, slot), slot.End()
	}
	if len(slots) > 0 {
		return slots, nil // the next Read meets whatever stopped this one
	}
	return nil, cmp.Or(err, format.Damaged("the audit log has lost the slot with offset %d", offset))
}

// choose returns where the slots begin that Read is to get, in order.
func (l *Log) choose(ctx context.Context, offset int64, maxBytes int) (firsts []int64, err error) {
	objects, err := store.Do(ctx, l.config.Store, listing(offset+readAhead, 2*readAhead)).Listing()
	var sizes []int64
	for _, object := range objects {
		if first, stray := format.ParseAuditKey(object.Key); stray == nil {
			if firsts, sizes = append(firsts, first), append(sizes, object.Size); first <= offset {
				break
			}
		}
	}
	slices.Reverse(firsts)
	slices.Reverse(sizes)
	for i, size := range sizes {
		if maxBytes -= int(size); i == readAtOnce || i > 0 && maxBytes < 0 {
			return firsts[:i], err
		}
	}
	return firsts, err
}

// Search returns the first slot before an end whose stamp is at least millis, or nil.
func (l *Log) Search(ctx context.Context, millis, end int64) (found *format.AuditSlot, err error) {
	for low, high := int64(0), end; low < high; {
		middle := low + (high-low)/2
		slot, err := l.slotAt(ctx, middle)
		switch {
		case err != nil:
			return nil, err
		case slot == nil || slot.End() <= middle:
			return nil, format.Damaged("the audit log has lost the slot with offset %d", middle)
		case slot.Millis >= millis:
			found, high = slot, slot.First
		default:
			low = slot.End()
		}
	}
	return found, nil
}

// Each visits the records from one offset up to another, which is not past the end.
func (l *Log) Each(ctx context.Context, from, to int64, visit func(offset int64, record []byte) error) error {
	for from < to {
		slots, err := l.Read(ctx, from, 2*slotBytes)
		if err != nil {
			return err
		}
		for _, slot := range slots {
			for ; from < min(to, slot.End()); from++ {
				if err := visit(from, slot.Records[from-slot.First]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
