package fold

import (
	"driftlog/internal/chain"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// SegmentRequest gets a whole segment.
func SegmentRequest(id format.LaneSlot, class store.Class) store.Request {
	return store.Request{Op: store.Get, Class: class, Key: format.SlotKey(id.Lane, id.At)}
}

// SegmentBody checks the result of that request.
func SegmentBody(id format.LaneSlot, result store.Result) ([]byte, error) {
	body, err := chain.Decode(result, func(object []byte) ([]byte, error) { return format.SegmentBody(object, id.Lane, id.At) })
	return body, format.InObject(format.SlotKey(id.Lane, id.At), err)
}
