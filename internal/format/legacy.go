package format

// A Legacy is what an owner that gives a partition up on purpose tells the next one about producers without idempotence.
// It is a hint: no checkpoint has it, and an owner that gets none takes any stored event for any client's.
type Legacy struct {
	Partition Partition
	// End is the partition's. The legacy says nothing once that has moved.
	End    int64
	Trails []Trail
	// Rest is the Last of whatever the trails leave out.
	Rest int64
}

// A Trail is the batches of one client that were stored by way of one node.
type Trail struct {
	Client uint64
	Node   NodeID
	// Last is no less than the first timestamp of any batch that the client sent before one of them.
	Last int64
	// Rising says that the client's timestamps have been seen to rise, and Shared that several producers have its address and id.
	Rising, Shared bool
}

// CountNode marks a trail as a count. Its Last is the correlation id of the last batch that a client has had stored.
const CountNode = ^NodeID(0)

// CountName is the Client of a client's count. No client has that name, so a build that knows nothing of counts holds no batch to one.
func CountName(client uint64) uint64 { return ^client }

// Bind turns a [CountName] into the name that the count has in this legacy, and back.
// A build that knows nothing of counts passes them on as they were. Once it has stored more, they then name nobody.
func (l Legacy) Bind(name uint64) uint64 { return name ^ uint64(l.End)<<1 }

// HeadBytes is the most that a legacy adds to a segment's head.
func (l Legacy) HeadBytes() int {
	const legacyBytes, trailBytes = 64, 32
	return legacyBytes + trailBytes*len(l.Trails)
}

func (e *Encoder) legacy(l Legacy) {
	e.Partition(l.Partition)
	e.Uint(uint64(l.End))
	EncodeList(e, l.Trails, func(e *Encoder, t Trail) {
		e.Uint(t.Client)
		e.Node(t.Node)
		e.Int(t.Last)
		e.Bool(t.Rising)
		e.Bool(t.Shared)
	})
	e.Int(l.Rest)
}

func (d *Decoder) legacy() Legacy {
	trail := func(d *Decoder) Trail { return Trail{d.Uint(), d.Node(), d.Int(), d.Bool(), d.Bool()} }
	return Legacy{d.Partition(), d.Uint62(), DecodeList(d, trail), d.Int()}
}
