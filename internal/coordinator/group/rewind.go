package group

import (
	"slices"

	"driftlog/internal/format"
)

// A commit from outside a group's members may move an offset back only once the audit log says so. The client's node
// first asks where the group stands, with [FetchRequest.Furthest]. If it then sees nothing to record it sets OnlyForward,
// and the shard checks again in the commit's own turn. A refusal is one that clients retry.

// furthest is the group's commit in a partition, or a later offset that an open transaction holds.
func (g *group) furthest(p format.Partition) (commit Commit, ok bool) {
	kept, ok := g.commits[p]
	commit = kept.Commit
	for _, pending := range g.pending[p] {
		if !ok || pending.Offset > commit.Offset {
			commit, ok = pending.Commit, true
		}
	}
	return commit, ok
}

func (g *group) forbidsRewind(commits []Commit) bool {
	return slices.ContainsFunc(commits, func(c Commit) bool {
		if !c.OnlyForward {
			return false
		}
		old, ok := g.furthest(c.Partition)
		return ok && c.Offset < old.Offset
	})
}

func (g *group) furthestIn(partitions []format.Partition) (commits []Commit) {
	for _, p := range partitions {
		if commit, ok := g.furthest(p); ok {
			commits = append(commits, Commit{Partition: p, Offset: commit.Offset})
		}
	}
	return commits
}
