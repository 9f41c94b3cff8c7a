package api

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/catalog"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

// A commit in a topic that is in the trash holds again if the topic is restored, and is void if another topic takes the name.
// A consumer that checks the commit's leader epoch will find out which. Either answer could make any other skip events,
// so it is told to ask again. See journal/bugs/undelete-skips-commit.md.

// firstUnstableVersion is the first whose clients know UNSTABLE_OFFSET_COMMIT.
const firstUnstableVersion = 7

// askedTopics are what one group's topics stood for when its coordinator was asked. The reply goes by these alone:
// of a topic that has been restored since, the coordinator's silence would pass for "no commit".
type askedTopics struct {
	byID bool
	// live has an entry for each topic of the request, which may be nil.
	live []*catalog.Topic
	// trashed are those that a restoration would give the others' names or ids, while no topic has taken the name.
	// byTrashedID has the same, if they were asked for by id.
	trashed     map[format.TopicID]*catalog.Topic
	byTrashedID map[wire.TopicRef]*catalog.Topic
}

type askedPartition struct {
	topic wire.TopicRef
	index int32
}

func (a askedTopics) refOf(t kmsg.OffsetFetchRequestGroupTopic) wire.TopicRef {
	return a.ref(t.Topic, t.TopicID)
}

func (a askedTopics) ref(name string, id [16]byte) wire.TopicRef {
	if a.byID {
		return wire.TopicRef{ID: id, ByID: true}
	}
	return wire.TopicRef{Name: name}
}

// findAsked judges a topic that is not found at once by one snapshot, so that it cannot be missed on its way out of the trash.
func (s *Server) findAsked(asked askedGroup, byID, inTrash bool) askedTopics {
	a := askedTopics{byID: byID, live: make([]*catalog.Topic, len(asked.Topics))}
	var snapshot *catalog.Snapshot
	unknown := map[wire.TopicRef]bool{}
	for i, t := range asked.Topics {
		ref := a.refOf(t)
		if a.live[i] = s.cachedTopic(ref); a.live[i] != nil || !inTrash || s.backend.Trash == nil {
			continue
		} else if snapshot == nil {
			snapshot = s.backend.Trash.Snapshot()
		}
		if a.live[i] = snapshot.TopicByName(ref.Name); byID {
			a.live[i] = snapshot.TopicByUUID(ref.ID)
		}
		unknown[ref] = a.live[i] == nil
	}
	if snapshot == nil {
		return a
	}
	a.trashed, a.byTrashedID = map[format.TopicID]*catalog.Topic{}, map[wire.TopicRef]*catalog.Topic{}
	for t := range snapshot.EachTrashed() {
		if ref := a.ref(t.Name, t.UUID); unknown[ref] && snapshot.TopicByName(t.Name) == nil {
			if a.trashed[t.ID] = t; byID {
				a.byTrashedID[ref] = t
			}
		}
	}
	return a
}

// trashedPartitions are those of the trashed topics that a request asks about.
func (a askedTopics) trashedPartitions(asked askedGroup) (partitions []format.Partition) {
	if len(a.trashed) == 0 {
		return nil
	}
	wanted := map[askedPartition]bool{}
	for i, t := range asked.Topics {
		if a.live[i] == nil {
			for _, index := range t.Partitions {
				wanted[askedPartition{a.refOf(t), index}] = true
			}
		}
	}
	for _, t := range a.trashed {
		for index := range t.Partitions() {
			if wanted[askedPartition{a.ref(t.Name, t.UUID), index}] {
				partitions = append(partitions, format.Partition{Topic: t.ID, Index: index})
			}
		}
	}
	return partitions
}

// trashedCommits has them as they were asked for. If the group has one in each of two namesakes, it is unstable.
func (a askedTopics) trashedCommits(commits []group.Commit) map[askedPartition]group.Commit {
	found := map[askedPartition]group.Commit{}
	for _, commit := range commits {
		if t := a.trashed[commit.Partition.Topic]; t != nil {
			p := askedPartition{a.ref(t.Name, t.UUID), commit.Partition.Index}
			if _, has := found[p]; has {
				commit = withheld(commit)
			}
			found[p] = commit
		}
	}
	return found
}

// withholdTrashed makes the commits in deleted topics unstable, unless their epochs make them safe. For an older client it returns an error that all of those retry.
func (a askedTopics) withholdTrashed(commits []group.Commit, version int16, checksEpochs bool) error {
	for i, commit := range commits {
		if a.trashed[commit.Partition.Topic] == nil || checksEpochs && commit.LeaderEpoch >= 0 {
			continue
		} else if version < firstUnstableVersion {
			return kerr.CoordinatorLoadInProgress
		}
		commits[i] = withheld(commit)
	}
	return nil
}

func withheld(commit group.Commit) group.Commit {
	unstable := noCommit
	unstable.Partition, unstable.Unstable = commit.Partition, true
	return unstable
}
