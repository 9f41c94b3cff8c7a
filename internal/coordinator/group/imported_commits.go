package group

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
)

// An import reads a group's commits and then changes them, and may be paused for any time between the two.
// So the shard judges each of its commits in that commit's own turn.

// errOvertaken has the import read both clusters again.
var errOvertaken = kerr.PolicyViolation

// takeImported is takeCommit for the request's ith commit, which is an import's. One with no offset deletes an import's earlier one.
func (g *group) takeImported(r datedCommit, i int, origin *commitOrigin) error {
	commit := r.Commits[i]
	old, has := g.commits[commit.Partition]
	if !has || old.Offset < 0 {
		old.Offset, old.LeaderEpoch = format.NoCommit, format.ImportedCommit
	}
	switch {
	case i < len(r.Replaces) && r.Replaces[i] != old.Offset, old.LeaderEpoch != format.ImportedCommit && commit.Offset < old.Offset:
		return errOvertaken
	case commit.Offset != format.NoCommit:
		return g.takeCommit(r, commit, origin)
	case has:
		g.dropCommit(commit.Partition)
	}
	return nil
}
