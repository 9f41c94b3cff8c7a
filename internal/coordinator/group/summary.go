package group

import (
	"time"

	"driftlog/internal/format"
)

// A Summary is a group at a glance, for an operator. It costs no round trip to the store, and so
// may be ahead of it, or a zombie's.
type Summary struct {
	Listing
	Members int
	Commits []Position
	// LastActive is about when a group without members last committed, or lost its last member, by the store's clock.
	LastActive time.Time `json:",omitzero"`
}

// A Position is a commit without its metadata.
type Position struct {
	Partition format.Partition
	Offset    int64
}

// Summaries has the groups of every open shard, in no order.
func (c *Coordinator) Summaries() (all []Summary) {
	c.machines.Inspect(func(m *machine) { all = m.appendSummaries(all) })
	return all
}

func (m *machine) appendSummaries(all []Summary) []Summary {
	for _, g := range m.groups {
		summary := Summary{Listing: g.membership.listing(), Members: g.membership.size(), LastActive: g.committedAt}
		if idleSince := time.Unix(g.idleSince, 0); g.idleSince != 0 && idleSince.After(g.committedAt) {
			summary.LastActive = idleSince
		}
		for partition, commit := range g.commits {
			summary.Commits = append(summary.Commits, Position{partition, commit.Offset})
		}
		all = append(all, summary)
	}
	return all
}

func (r roster[Member]) size() int { return len(r.members) }
