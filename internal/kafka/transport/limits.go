package transport

import "time"

const (
	// A frame is its size and then that many bytes, of which a [Protocol] sees OpeningBytes before the rest is read.
	SizeBytes     = 4
	OpeningBytes  = 4
	MaxFrameBytes = 100 << 20 // Kafka's default, which clients assume

	// InboxBytes is all of a request that a connection holds on its own tab. A frame that is larger gets
	// no memory until it has filled the inbox, so that merely announcing one costs nothing.
	InboxBytes = 8 << 10
	// CallBytes covers a call and a short reply.
	CallBytes = 512
	// MinMemoryBytes is the least that a server works with.
	MinMemoryBytes = 4 << 20

	// A connection's calls share MaxPlaces. A [Plan.Bulk] one takes one; the others take more,
	// because their replies can be far larger than their requests.
	MaxPlaces         = 1024
	placesOfOtherCall = 16

	// CheckInterval is how late a deadline may be enforced.
	CheckInterval = time.Second
	// lookInterval is how often the server looks again at what it cannot wait on: a listener that is quiet or has failed, and, while it is short of room, its connections.
	lookInterval = 100 * time.Millisecond
	// lately is how long a sign of crowding counts: a reply that was slow, or a newcomer that was turned away and none let in since.
	lately = 5 * time.Second
	// StallTimeout is how long a client may take over one stride of a request or a reply.
	StallTimeout = 30 * time.Second
	// MaxPinTime is how long a client that has stopped may keep what others could use: the memory of a [Splice], which is then
	// copied at the expense of the server's allowance, its part of tabs that are over, or a socket that has been closed.
	MaxPinTime = time.Second
)
