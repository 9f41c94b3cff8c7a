package fold

import (
	"maps"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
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

// A Load is what it takes to read one segment's body back.
type Load struct {
	Segment format.LaneSlot
	Class   store.Class
	// Bytes is as far into the body as any run is known to reach.
	Bytes int64
}

// Unpacked is the segments that held a lane's unpacked runs when a node began to serve it. The
// node has to read those back. It never changes.
type Unpacked struct {
	// liveFrom is the oldest that a reader who kept up may still lack.
	liveFrom format.Position
	bytes    map[format.Position]int32
}

// LiveSegments is how many of a lane's last are read back without pacing: over 2 s of a busy lane, within
// which an event is to be readable. A reader that is further behind than that must not crowd out flushes.
const LiveSegments = 96

// Unpacked takes the last LiveSegments for live.
func (s *State) Unpacked() Unpacked {
	bytes := map[format.Position]int32{s.Next: 0}
	for _, p := range s.held {
		for i := range p.Runs {
			run := &p.Runs[i]
			bytes[run.Segment] = max(bytes[run.Segment], run.From+run.Bytes)
		}
	}
	return Unpacked{slices.SortedFunc(maps.Keys(bytes), format.Position.Compare)[max(0, len(bytes)-1-LiveSegments)], bytes}
}

// LiveFrom takes no segment before a position for live.
func (u Unpacked) LiveFrom(at format.Position) Unpacked { return Unpacked{at, u.bytes} }

// Load is for the segment of one of the lane's runs.
func (u Unpacked) Load(lane format.LaneID, run *format.StoredRun) Load {
	load := Load{format.LaneSlot{Lane: lane, At: run.Segment}, store.Live, int64(max(u.bytes[run.Segment], run.From+run.Bytes))}
	if run.Segment.Before(u.liveFrom) {
		load.Class = store.CatchUp
	}
	return load
}
