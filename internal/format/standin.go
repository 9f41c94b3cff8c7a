package format

// A StandIn is a chunk that holds no batches, and says which segment has them. It takes the place
// of a run whose segment was missing or damaged when it came to be packed. Nothing is given up by
// that: the segment is set aside, and a reader gets whatever the store then has, or an error.
type StandIn struct {
	Segment   LaneSlot
	Partition Partition
	// The events have offsets from Base up to, but not including, End.
	Base, End    int64
	MaxTimestamp int64
}

// IsStandIn tells a stand-in from batches. Those begin with an offset, and none is as large as the magic.
func IsStandIn(chunk []byte) bool {
	_, _, err := Peek(chunk)
	return err == nil
}

func (s StandIn) Encode() []byte {
	e := Begin(KindStandIn, 0)
	e.laneSlot(&s.Segment)
	e.Partition(s.Partition)
	e.Uint(uint64(s.Base))
	e.Uint(uint64(s.End))
	e.Int(s.MaxTimestamp)
	return e.Object()
}

func DecodeStandIn(chunk []byte) (StandIn, error) {
	d, err := Unwrap(chunk, KindStandIn)
	if err != nil {
		return StandIn{}, err
	}
	s := StandIn{*d.laneSlot(), d.Partition(), d.Uint62(), d.Uint62(), d.Int()}
	return s, d.Finish()
}

// Key is the segment's.
func (s StandIn) Key() string { return SlotKey(s.Segment.Lane, s.Segment.At) }

// An Aside is a segment that was set aside, with its body not checked yet.
type Aside struct {
	runs []Run
	body []byte
}

func OpenAside(object []byte, at LaneSlot) (Aside, error) {
	segment, body, err := openSegment(object, at.Lane, at.At)
	if err != nil {
		return Aside{}, err
	}
	return Aside{segment.Runs, body}, nil
}

// BatchesOf finds a stand-in's run. Damage to the segment's other runs does not matter.
func (a Aside) BatchesOf(s StandIn) ([]byte, error) {
	body := a.body
	for _, run := range a.runs {
		if run.Partition == s.Partition && run.Base == s.Base && run.Base+run.Count == s.End {
			return run.batchesAt(body)
		}
		body = body[min(int(run.Bytes), len(body)):]
	}
	return nil, Damaged("does not hold offsets %d to %d of partition %v", s.Base, s.End-1, s.Partition)
}
