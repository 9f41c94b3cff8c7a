package group

import (
	"hash/crc32"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
)

// A client may give up on a commit, and commit again by another connection. The first must not then undo the second.
// So each partition's last commit is kept with its origin.
//
// A deputy may have held a commit. So it is refused if one of its partitions has since had another, which reached its node later.
//
// The network may have held it, for any time, with any number of others behind it. So it must be shown to have been sent after
// the one that it replaces: it came by the same connection, or by one that was opened since, or from a later generation.
// Any other is in doubt. Nothing that comes later on that connection proves more, so its node ends it, and a live client opens another.

// ErrInDoubt refuses a commit for the age of its connection. It is for the client's node, and not for the client.
var ErrInDoubt = kerr.OffsetNotAvailable

// ErrMayBeSeek takes its place for a non-member that only follows members, as a tool does that has kept its connection.
var ErrMayBeSeek = kerr.PreferredLeaderNotAvailable

const (
	// noConnection is the id in an origin if none is known to be the client's latest. A client's is odd.
	noConnection = 2
	// redialTime covers the members that lose their connections with an owner, and are back before the next has the shard.
	redialTime = 2 * pause.Long
)

// A commitOrigin says who sent a commit, by which connection, and when it reached that one's node. A request's commits share one.
type commitOrigin struct {
	part.Connection
	// member is a checksum of the id, which may be long. Two that share one cost a retry.
	member     uint32
	generation int32
	// settled says that the connection had been open for over redialTime.
	settled bool
	// inherited says that an earlier owner took the commit. Since is then when this one opened the shard.
	inherited bool
}

// unproved is for a commit that was in doubt, and was taken since it moved nothing, or for one with no origin, such as a transaction's.
// It is nil of nil.
func (o *commitOrigin) unproved() *commitOrigin {
	if o == nil || o.ID == noConnection {
		return o
	}
	return &commitOrigin{Connection: part.Connection{ID: noConnection, Since: o.Since}, member: o.member, generation: o.generation, inherited: o.inherited}
}

// inherit dates an origin that an earlier owner stored. It may be nil.
func (m *machine) inherit(o *commitOrigin) *commitOrigin {
	if o != nil {
		o.Since, o.inherited = m.parts.now(), true
	}
	return o
}

// origin is nil if it is not known.
func (r datedCommit) origin() *commitOrigin {
	if r.arrival.ID == 0 {
		return nil
	}
	return &commitOrigin{
		Connection: r.arrival, member: crc32.ChecksumIEEE([]byte(r.From.Member)), generation: r.From.Generation, settled: r.Unproved > redialTime,
	}
}

// opened is no later than when the request's connection was made.
func (r datedCommit) opened() time.Time { return r.arrival.Since.Add(-r.Unproved) }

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
	if len(inDoubt) == 0 {
		return nil
	}
	maySeek := r.SentOnce && !r.Unawaited
	for p := range inDoubt {
		last := g.commits[p].origin
		maySeek = maySeek && last != nil && last.generation >= 0
	}
	if maySeek {
		return ErrMayBeSeek
	}
	if !g.hasRivals(r) {
		g.doubtedAt = r.arrival.Since
	}
	return ErrInDoubt
}

// overtakenBy allows for the error in a time that has come from another node. A commit that came during the wait for the audit log only
// puts this one in doubt: each retry has that wait too, so another client could overtake them all.
func (r datedCommit) overtakenBy(last *commitOrigin) bool {
	return !last.inherited && last.ID != r.arrival.ID && last.Since.Sub(r.arrival.Since) > timing.Tick+r.Audited
}

// doubts is true of a commit that may have been sent before the one that it would replace.
func (g *group) doubts(r datedCommit, commit Commit, origin *commitOrigin) bool {
	old, has := g.commits[commit.Partition]
	last := old.origin
	switch {
	case last == nil: // an earlier write version's, a transaction's or a recovery's
		const toolsConnection = 2 * timing.Request // is younger than this
		return has && commit.Offset < old.Offset && r.Unproved > min(g.machine.now-g.machine.openedAt, toolsConnection)
	case last.ID == origin.ID || r.opened().After(last.Since):
		return false
	case g.membership.empty():
		return r.Unawaited || !g.isRivalsRetry(r)
	case last.member != origin.member || origin.generation-last.generation > 0: // epochs wrap around
		return false // the group has rebalanced since, and this member has heard of that
	}
	// Only a member that went back to an older connection within redialTime can have left a commit on this one.
	redialled := last.inherited && last.settled && last.Since.Sub(r.opened()) < redialTime
	return !redialled || commit.Offset < old.Offset || r.Unawaited
}

// hasRivals is true for a while after a commit was in doubt.
func (g *group) hasRivals(r datedCommit) bool {
	return r.arrival.Since.Sub(g.doubtedAt) < timing.Request
}

// isRivalsRetry is true of a non-member that has just come back on a new connection. Several may share a partition, and one
// that commits often would otherwise put each retry of another in doubt again. Such a commit is under a second old.
func (g *group) isRivalsRetry(r datedCommit) bool {
	return g.hasRivals(r) && r.opened().After(g.doubtedAt) && r.Unproved < pause.Long
}

// takeCommit stores one of a request that is not late.
func (g *group) takeCommit(r datedCommit, commit Commit, origin *commitOrigin) error {
	if origin == nil {
		origin = g.commits[commit.Partition].origin.unproved()
	} else if g.doubts(r, commit, origin) {
		origin = origin.unproved()
	}
	return g.commit(keptCommit{commit, origin})
}
