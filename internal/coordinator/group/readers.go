package group

import (
	"context"
	"math"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
)

// A Progress is that of a group which has a member that a reader may be. A fetch names no group, so a reader is known only as a [Client].
type Progress struct {
	Shard format.Shard
	// Commits has one for each partition that was asked about. It is -1 if there is none, and math.MaxInt64 if no such member subscribes to it.
	Commits []int64
	// Marks change as any of the group's commits do. If a partition's topic has none, its mark is below zero and
	// changes only with the commits of the member that has that partition. It is zero if there are none of those either.
	Marks []int64
}

// ProgressOf asks some shards, which answer from memory. silent are those that have not.
func (c *Coordinator) ProgressOf(ctx context.Context, ids []format.Shard, reader Client, partitions []format.Partition) (all []Progress, silent []format.Shard) {
	origin := &deputy.Origin{Caller: auth.Unrestricted}
	defer origin.Close()
	asked := make([]shard.Pending[[]Listing], len(ids))
	for i, id := range ids {
		asked[i] = askShard[[]Listing](c.For(origin), id, ListRequest{Reader: &reader, Partitions: partitions})
	}
	for i, pending := range asked {
		listings, err := pending.Wait(ctx)
		if err != nil {
			silent = append(silent, ids[i])
		}
		for _, listing := range listings {
			if listing.Progress != nil {
				all = append(all, *listing.Progress)
			}
		}
	}
	return all, silent
}

func (m *machine) listGroupsOf(reader Client, partitions []format.Partition) (listings []Listing) {
	for _, g := range m.groups {
		if topics := g.topicsOf(reader); len(topics) > 0 {
			listings = append(listings, g.progressOf(reader, topics, partitions))
		}
	}
	for name, topics := range m.lonersTopics(reader) {
		listings = append(listings, m.group(name).progressOf(reader, topics, partitions))
	}
	return listings
}

// progressOf is for a reader that may commit in some topics.
func (g *group) progressOf(reader Client, topics map[string]bool, partitions []format.Partition) Listing {
	progress := &Progress{Shard: format.ShardOf(g.name), Commits: make([]int64, len(partitions)), Marks: make([]int64, len(partitions))}
	mark, committed := int64(0), map[format.TopicID]bool{}
	for p, commit := range g.commits {
		mark, committed[p.Topic] = mark+commit.Offset+1, true
	}
	ownMarks := sync.OnceValue(func() map[format.Partition]int64 { return g.ownMarksOf(reader) })
	for i, p := range partitions {
		if progress.Marks[i] = mark; !committed[p.Topic] {
			progress.Marks[i] = -ownMarks()[p]
		}
		if topic := g.machine.topics.TopicByID(p.Topic); topic != nil && !topics[topic.Name] {
			progress.Commits[i] = math.MaxInt64
		} else if commit, ok := g.commits[p]; ok {
			progress.Commits[i] = commit.Offset
		} else {
			progress.Commits[i] = -1
		}
	}
	return Listing{Group: g.name, Progress: progress}
}

// ownMarksOf has, for each partition of the members with a client's id and host, a mark of the commits in all that member's partitions.
func (g *group) ownMarksOf(client Client) map[format.Partition]int64 {
	marks := map[format.Partition]int64{}
	for _, assigned := range g.assignmentsOf(client) {
		var mark int64
		for _, p := range assigned {
			if commit, ok := g.commits[p]; ok {
				mark += commit.Offset + 1
			}
		}
		for _, p := range assigned {
			marks[p] = mark
		}
	}
	return marks
}

func (g *group) assignmentsOf(client Client) map[string][]format.Partition {
	all, topics := map[string][]format.Partition{}, g.machine.topics
	add := func(member string, topic *catalog.Topic, indexes ...int32) {
		for i := 0; topic != nil && i < len(indexes); i++ {
			all[member] = append(all[member], format.Partition{Topic: topic.ID, Index: indexes[i]})
		}
	}
	switch c := g.membership.(type) {
	case *classic:
		for id, member := range c.members {
			var assignment kmsg.ConsumerMemberAssignment
			if member.client != client || assignment.ReadFrom(member.assignment) != nil {
				continue
			}
			for _, topic := range assignment.Topics {
				add(id, topics.TopicByName(topic.Topic), topic.Partitions...)
			}
		}
	case *consumer:
		for id, member := range c.members {
			if member.client != client {
				continue
			}
			for _, p := range member.assigned {
				add(id, topics.TopicByUUID(p.Topic), p.Index)
			}
		}
	}
	return all
}

// topicsOf are those that the members with a client's id and host subscribe to.
func (g *group) topicsOf(client Client) map[string]bool {
	var names []string
	switch c := g.membership.(type) {
	case *classic:
		for _, member := range c.members {
			var subscription kmsg.ConsumerMemberMetadata
			if member.client == client && c.protocolType == consumerProtocolType && len(member.protocols) > 0 && subscription.ReadFrom(member.protocols[0].Metadata) == nil {
				names = append(names, subscription.Topics...)
			}
		}
	case *consumer:
		for _, member := range c.members {
			if member.client == client {
				names = append(names, c.topicNames(member.subscription)...)
			}
		}
	}
	if names == nil {
		return nil
	}
	topics := map[string]bool{}
	for _, name := range names {
		topics[name] = true
	}
	return topics
}
