package audit

import (
	"slices"
	"time"

	"driftlog/internal/format"
)

// Lost returns slots to stand for the records from an offset up to a slot, which a recovery has not found.
func Lost(from int64, next *format.AuditSlot) (slots []*format.AuditSlot) {
	record := Record{Time: time.UnixMilli(next.Millis), Action: "audit.lost", Outcome: Unknown, Reason: "the copy that was recovered lacked this record"}.encode()
	for from < next.First {
		count := min(next.First-from, int64(slotBytes/len(record)))
		slots = append(slots, &format.AuditSlot{First: from, Nonce: format.NewNonce(), Millis: next.Millis, Records: slices.Repeat([][]byte{record}, int(count))})
		from += count
	}
	return slots
}
