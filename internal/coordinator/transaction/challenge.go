package transaction

import (
	"slices"

	"driftlog/internal/log/part"
)

// A challenge is an AddRequest that a new owner has put off, to learn whether its producer still waits for it. A late copy
// would pass for the start of a transaction, and the last one's outcome could then be reversed. The zero challenge is none.
type challenge struct {
	connection uint64
	// place is one of the request's. Two that are in flight at once have none in common.
	place *part.Place
}

// mayBeLate reports whether an AddRequest would begin a transaction, and may be of the one before.
func (t *id) mayBeLate(on part.Connection) bool {
	return on.ID != 0 && !t.gate.Admits(on) && t.lastEpoch == t.current && !t.open() && len(t.added) == 0
}

// put keeps to a connection's first request, so that two cannot displace each other for ever.
func (c *challenge) put(r AddRequest, on part.Connection) {
	if c.connection != on.ID {
		*c = challenge{connection: on.ID}
	}
	if c.place == nil && len(r.Places) > 0 {
		c.place = new(r.Places[0])
	}
}

// metBy reports whether a request repeats the one that was put off.
func (c *challenge) metBy(r AddRequest, on part.Connection) bool {
	return c.connection == on.ID && c.place != nil && slices.Contains(r.Places, *c.place)
}

// overhear takes note of an abort that came straight behind an AddRequest, and so is not that of a transaction which has committed.
// librdkafka aborts in place of repeating one. The two cannot both be late unless the epoch has had an abort,
// which it has not if each of the producer's aborts ends one.
func (r EndRequest) overhear(m *machine, on part.Connection) {
	t := m.ids[r.ID]
	if r.Commit || t.admit(r.From) != nil {
		return
	}
	if r.BehindAdd || on.ID != 0 && t.challenge.connection == on.ID && (!t.tainted || r.LeavesEpoch) {
		t.moveOn()
	}
}

// moveOn records that a transaction has followed the last outcome. Its abort may come to the next owner.
func (t *id) moveOn() {
	if !t.movedOn && t.lastEpoch == t.current {
		t.movedOn = true
		t.save()
	}
}
