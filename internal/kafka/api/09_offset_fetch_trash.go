package api

import (
	"sync"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
)

// A commit in a topic that is in the trash holds again if the topic is restored, and is void if another topic takes the name.
// Until then either answer could make a consumer skip events, so it is told to ask again. See journal/bugs/undelete-skips-commit.md.

// firstUnstableVersion is the first whose clients know UNSTABLE_OFFSET_COMMIT.
const firstUnstableVersion = 7

// topicNames has the name under which each topic's commits were asked for.
type topicNames map[format.TopicID]string

type namedPartition struct {
	topic string
	index int32
}

// partitionsOf makes its set only when that is needed, which is seldom.
func (names topicNames) partitionsOf(commits []group.Commit) func() map[namedPartition]bool {
	return sync.OnceValue(func() map[namedPartition]bool {
		set := map[namedPartition]bool{}
		for _, commit := range commits {
			if name, named := names[commit.Partition.Topic]; named {
				set[namedPartition{name, commit.Partition.Index}] = true
			}
		}
		return set
	})
}

// trashedPartitions takes what was asked of names that no topic had, and returns the partitions that a restoration would give them.
func (s *Server) trashedPartitions(unknown []kmsg.OffsetFetchRequestGroupTopic, names topicNames) (partitions []format.Partition) {
	if len(unknown) == 0 || s.backend.Trash == nil {
		return nil
	}
	wanted, asked := map[string]bool{}, map[namedPartition]bool{}
	for _, t := range unknown {
		wanted[t.Topic] = true
		for _, index := range t.Partitions {
			asked[namedPartition{t.Topic, index}] = true
		}
	}
	topics, _ := s.backend.Trash.ListTrash(func(name string) bool { return wanted[name] }) // its error says that there is no trash
	for name := range wanted {
		if t := s.backend.Topics.TopicByName(name); t != nil { // it was restored just before that listing
			topics = append(topics, format.TrashedTopic{Name: name, ID: t.ID, Partitions: t.Partitions()})
		}
	}
	for _, t := range topics {
		names[t.ID] = t.Name
		for index := range t.Partitions {
			if asked[namedPartition{t.Name, index}] {
				partitions = append(partitions, format.Partition{Topic: t.ID, Index: index})
			}
		}
	}
	return partitions
}

// withholdTrashed makes the commits in deleted topics unstable. For an older client it returns an error that all of those retry.
func (s *Server) withholdTrashed(commits []group.Commit, version int16) error {
	for i, commit := range commits {
		if s.config.Groups.Topics().TopicByID(commit.Partition.Topic) != nil {
			continue
		} else if version < firstUnstableVersion {
			return kerr.CoordinatorLoadInProgress
		}
		commits[i] = noCommit
		commits[i].Partition, commits[i].Unstable = commit.Partition, true
	}
	return nil
}
