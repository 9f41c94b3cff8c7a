package api

import (
	"errors"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/group"
)

// A group member that outlives a recovery has positions in the old log. Its group does not know it, so it joins again and goes
// back to the group's commits. But aiokafka first forgets its id and commits those positions from outside the group, which an empty
// group takes. So in a recovered cluster a connection may not do that, from when its member is turned away until it asks to join.

// disowned is the group that has turned a connection's member away, or nil.
type disowned struct{ atomic.Pointer[string] }

// noteOutcome takes the error of a heartbeat or a commit.
func (c *conn) noteOutcome(name string, from group.Identity, err error) {
	if c.server.config.Recovered && from.Generation >= 0 &&
		(errors.Is(err, kerr.UnknownMemberID) || errors.Is(err, kerr.GroupIDNotFound) || errors.Is(err, kerr.IllegalGeneration)) {
		c.disowned.Store(new(name))
	}
}

func (d *disowned) bars(commit group.CommitRequest) bool {
	name := d.Load()
	return name != nil && *name == commit.Group && commit.From.Generation < 0
}
