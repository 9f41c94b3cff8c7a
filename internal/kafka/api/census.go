package api

import "fmt"

// [decodedCost] must assume that a request is nothing but tagged fields. The requests that grow with a cluster are mostly names
// and opaque bytes, and would be refused long before they were too large. So their items are counted before they are decoded.

// A census goes through a request as kmsg will, and allocates nothing.
type census struct {
	decoder
	version     int16
	items, tags int
}

// countedDivisor gives the largest frame that is read to be counted, as a part of the memory for requests.
const countedDivisor = 8

// counted lets an API's requests be as large as their contents allow.
func counted(h handler, count func(*census)) handler {
	start := h.start
	h.counted = true
	h.start = func(s *Server, c *call, body []byte) error {
		n := census{decoder: decoder{rest: body, flexible: c.flexible()}, version: c.version}
		if decodedCost(len(body)) > c.Charged() {
			if count(&n); n.failed {
				return errMalformed
			} else if n.cost(len(body)) > c.Charged() {
				return tooLarge(c.api, len(body))
			}
		}
		return start(s, c, body)
	}
	return h
}

func tooLarge(api *servedAPI, bytes int) error {
	return fmt.Errorf("a %s request of %d bytes is too large for this node's memory", api.key.Name(), bytes)
}

func (n *census) cost(bodyBytes int) int {
	const decodedItemBytes, tagBytes = 256, 384
	return goroutineBytes + workingRatio*bodyBytes + decodedItemBytes*n.items + tagBytes*n.tags
}

func (n *census) list(item func()) {
	for left := n.count(1); left > 0 && !n.failed; left-- {
		n.items++
		item()
	}
}

func (n *census) name() { n.nullableText() }

// end is for the tagged fields that end a structure.
func (n *census) end() {
	if ahead := n.decoder; n.flexible {
		n.tags += ahead.uvarint()
	}
	n.skipTags()
}

// since skips a field that came with a version.
func (n *census) since(version int16, bytes int) {
	if n.version >= version {
		n.take(bytes)
	}
}

func (n *census) nameSince(version int16) {
	if n.version >= version {
		n.name()
	}
}

func (n *census) namedBytes() {
	n.name()
	n.bytes()
	n.end()
}

func (n *census) metadata() {
	n.list(func() {
		n.since(10, 16) // id
		n.name()
		n.end()
	})
	n.since(4, 1) // create
	if n.version <= 10 {
		n.since(8, 1) // the cluster's operations
	}
	n.since(8, 1) // the topics' operations
	n.end()
}

func (n *census) describeConfigs() {
	n.list(func() {
		n.take(1) // type
		n.name()
		n.list(n.name)
		n.end()
	})
	n.since(1, 1) // synonyms
	n.since(3, 1) // documentation
	n.end()
}

func (n *census) joinGroup() {
	n.name()       // group
	n.take(4)      // session timeout
	n.since(1, 4)  // rebalance timeout
	n.name()       // member
	n.nameSince(5) // instance
	n.name()       // protocol type
	n.list(n.namedBytes)
	n.nameSince(8) // reason
	n.end()
}

func (n *census) syncGroup() {
	n.name()       // group
	n.take(4)      // generation
	n.name()       // member
	n.nameSince(3) // instance
	n.nameSince(5) // protocol type
	n.nameSince(5) // protocol
	n.list(n.namedBytes)
	n.end()
}
