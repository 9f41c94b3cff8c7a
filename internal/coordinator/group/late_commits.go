package group

import (
	"hash/crc32"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// A client may give up on a commit, and commit again by another connection. The first must not then undo the second.
// So an owner remembers how each partition's last commit came.
//
// A deputy may have held it. So a commit is refused if one of its partitions has since had another, which reached its node later.
//
// The network may have held it, for any time. If its client has hung up, it may not follow a commit that came by another connection while its own was open,
// nor go back from an earlier owner's. If the connection looks open, the commit is in doubt unless the client has used that connection since it last committed by another.

// ErrInDoubt refuses a commit until its client has shown that it still uses the connection. It is for the client's node, and not for the client.
var ErrInDoubt = kerr.OffsetNotAvailable

// A commitOrigin says who sent a commit, by which connection, and when it reached that one's node.
type commitOrigin struct {
	part.Connection
	// member is a checksum of the id, which may be long. Two that share one cost a retry.
	member uint32
}

// unproved is for when no connection is known to be the client's latest: a commit was in doubt, and was taken since
// it moved nothing, or one has followed that has no origin, such as a transaction's. It is nil of nil.
func (o *commitOrigin) unproved() *commitOrigin {
	const noConnection = 2 // a client's has an odd id
	if o == nil || o.ID == noConnection {
		return o
	}
	return &commitOrigin{part.Connection{ID: noConnection, Since: o.Since}, o.member}
}

// origin is nil if it is not known.
func (r datedCommit) origin() *commitOrigin {
	if r.arrival.ID == 0 {
		return nil
	}
	return &commitOrigin{r.arrival, crc32.ChecksumIEEE([]byte(r.From.Member))}
}

// refuseIfLate returns nil for a request that can undo no later one.
func (g *group) refuseIfLate(r datedCommit, origin *commitOrigin) error {
	if origin == nil {
		return nil
	}
	inDoubt := map[format.Partition]bool{} // of several commits to one partition, the last counts
	for _, commit := range r.Commits {
		old, has := g.commits[commit.Partition]
		if old.origin != nil && r.overtakenBy(old.origin) || has && old.origin == nil && r.Unawaited && commit.Offset < old.Offset {
			return kerr.CoordinatorLoadInProgress
		}
		if g.doubts(r, commit, origin) && (commit.Offset != old.Offset || commit.Metadata != old.Metadata) {
			inDoubt[commit.Partition] = true
		} else {
			delete(inDoubt, commit.Partition)
		}
	}
	if len(inDoubt) > 0 {
		return ErrInDoubt
	}
	return nil
}

// doubts is true of a commit that may have been sent before the one that it would replace. Generations keep different members apart.
func (g *group) doubts(r datedCommit, commit Commit, origin *commitOrigin) bool {
	old, has := g.commits[commit.Partition]
	if last := old.origin; last != nil {
		return r.Unproved > 0 && last.member == origin.member && r.mayPrecede(last)
	}
	const toolsConnection = 2 * timing.Request // is younger than this
	return has && commit.Offset < old.Offset && r.Unproved > min(g.machine.now-g.machine.openedAt, toolsConnection)
}

// overtakenBy allows for the error in a time that has come from another node. A commit that came during the wait for the audit log only
// puts this one in doubt: each retry has that wait too, so another client could overtake them all.
func (r datedCommit) overtakenBy(last *commitOrigin) bool {
	return r.Unawaited && r.mayPrecede(last) || last.ID != r.arrival.ID && last.Since.Sub(r.arrival.Since) > timing.Tick+r.Audited
}

// mayPrecede is true if another connection has brought a commit since this one was last known to be in use. An earlier build does not say when that was.
func (r datedCommit) mayPrecede(other *commitOrigin) bool {
	return other.ID != r.arrival.ID && (r.Unproved == 0 || other.Since.After(r.arrival.Since.Add(-r.Unproved)))
}

// takeCommit stores one of a request that is not late.
func (g *group) takeCommit(r datedCommit, commit Commit, origin *commitOrigin) error {
	if origin == nil {
		origin = g.commits[commit.Partition].origin.unproved()
	} else if g.doubts(r, commit, origin) {
		origin = origin.unproved()
	}
	return g.commit(commit, origin)
}
