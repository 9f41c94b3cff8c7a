package wire

// An ItemCounter goes through a request as kmsg will, and allocates nothing.
type ItemCounter struct {
	Decoder
	Version     int16
	Items, Tags int
}

func (n *ItemCounter) list(item func()) {
	for left := n.Count(1); left > 0 && !n.Failed; left-- {
		n.Items++
		item()
	}
}

func (n *ItemCounter) name() { n.NullableText() }

// end is for the tagged fields that end a structure.
func (n *ItemCounter) end() {
	if ahead := n.Decoder; n.Flexible {
		n.Tags += ahead.uvarint()
	}
	n.SkipTags()
}

// since skips a field that came with a version.
func (n *ItemCounter) since(version int16, bytes int) {
	if n.Version >= version {
		n.Take(bytes)
	}
}

func (n *ItemCounter) nameSince(version int16) {
	if n.Version >= version {
		n.name()
	}
}

func (n *ItemCounter) namedBytes() {
	n.name()
	n.Bytes()
	n.end()
}

// Metadata counts a request of that API.
func (n *ItemCounter) Metadata() {
	n.list(func() {
		n.since(10, 16) // id
		n.name()
		n.end()
	})
	n.since(4, 1) // create
	if n.Version <= 10 {
		n.since(8, 1) // the cluster's operations
	}
	n.since(8, 1) // the topics' operations
	n.end()
}

// DescribeConfigs counts a request of that API.
func (n *ItemCounter) DescribeConfigs() {
	n.list(func() {
		n.Take(1) // type
		n.name()
		n.list(n.name)
		n.end()
	})
	n.since(1, 1) // synonyms
	n.since(3, 1) // documentation
	n.end()
}

// JoinGroup counts a request of that API.
func (n *ItemCounter) JoinGroup() {
	n.name()       // group
	n.Take(4)      // session timeout
	n.since(1, 4)  // rebalance timeout
	n.name()       // member
	n.nameSince(5) // instance
	n.name()       // protocol type
	n.list(n.namedBytes)
	n.nameSince(8) // reason
	n.end()
}

// SyncGroup counts a request of that API.
func (n *ItemCounter) SyncGroup() {
	n.name()       // group
	n.Take(4)      // generation
	n.name()       // member
	n.nameSince(3) // instance
	n.nameSince(5) // protocol type
	n.nameSince(5) // protocol
	n.list(n.namedBytes)
	n.end()
}
