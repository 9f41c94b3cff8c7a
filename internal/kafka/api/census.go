package api

import (
	"fmt"

	"driftlog/internal/kafka/wire"
)

// [decodedCost] must assume that a request is nothing but tagged fields. The requests that grow with a cluster are mostly names
// and opaque bytes, and would be refused long before they were too large. So their items are counted before they are decoded.

// countedDivisor gives the largest frame that is read to be counted, as a part of the memory for requests.
const countedDivisor = 8

// counted lets an API's requests be as large as their contents allow.
func counted(h handler, count func(*wire.ItemCounter)) handler {
	start := h.start
	h.counted = true
	h.start = func(s *Server, c *call, body []byte) error {
		n := wire.ItemCounter{Decoder: wire.Decoder{Rest: body, Flexible: c.flexible()}, Version: c.version}
		if decodedCost(len(body)) > c.Charged() {
			if count(&n); n.Failed {
				return wire.ErrMalformed
			} else if countedCost(&n, len(body)) > c.Charged() {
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

func countedCost(n *wire.ItemCounter, bodyBytes int) int {
	const decodedItemBytes, tagBytes = 256, 384
	return goroutineBytes + workingRatio*bodyBytes + decodedItemBytes*n.Items + tagBytes*n.Tags
}
