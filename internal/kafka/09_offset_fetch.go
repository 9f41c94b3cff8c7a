// OffsetFetch, v0 to v10. There are no transactions, so every commit is stable.

package kafka

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/group"
	"driftlog/internal/shard"
	"driftlog/internal/workaround"
)

const (
	groupErrorVersion = 2 // before it, each partition carries the group's error
	// aiokafka speaks up to this one, and yet reads only the partitions' errors. It takes a partition
	// that is left out to have no commit, and so repeats or skips events.
	lastPartitionErrorVersion = 3
	manyGroupsVersion         = 8
)

type (
	askedGroup       = kmsg.OffsetFetchRequestGroup
	fetchedTopic     = kmsg.OffsetFetchResponseGroupTopic
	fetchedPartition = kmsg.OffsetFetchResponseGroupTopicPartition
)

var noCommit = group.Commit{Offset: -1, LeaderEpoch: noLeaderEpoch}

func (s *Server) offsetFetch(ctx context.Context, req *kmsg.OffsetFetchRequest) kmsg.Response {
	if req.Version < manyGroupsVersion {
		return singleGroupResponse(req, s.fetchCommits(ctx, []askedGroup{singleGroup(req)}, false)[0])
	}
	return &kmsg.OffsetFetchResponse{Groups: s.fetchCommits(ctx, req.Groups, req.Version >= commitsByIDVersion)}
}

// fetchCommits must read the catalog, or a name could bring the commits of a topic that has been
// deleted and made again. It asks the coordinator meanwhile, and again only if a name has moved.
func (s *Server) fetchCommits(ctx context.Context, groups []askedGroup, byID bool) []kmsg.OffsetFetchResponseGroup {
	groups = withoutRepeats(groups, func(g askedGroup) string { return g.Group })
	caller := callerOf(ctx)
	requests := make([]group.FetchRequest, len(groups))
	pending := make([]shard.Pending[[]group.Commit], len(groups))
	for i, asked := range groups {
		requests[i] = s.commitsRequest(asked, byID)
		pending[i] = ifAllowed(caller, auth.Describe, asked.Group, s.config.Groups.Fetch, requests[i])
	}
	refreshErr := s.backend.RefreshTopics(ctx)

	outcomes := make([]kmsg.OffsetFetchResponseGroup, len(groups))
	for i, asked := range groups {
		if again := s.commitsRequest(asked, byID); !slices.Equal(again.Partitions, requests[i].Partitions) {
			pending[i] = ifAllowed(caller, auth.Describe, asked.Group, s.config.Groups.Fetch, again)
		}
		commits, err := pending[i].Wait(ctx)
		if err == nil {
			err = refreshErr
		}
		outcomes[i] = kmsg.OffsetFetchResponseGroup{Group: asked.Group, ErrorCode: connOf(ctx).repeatingCode(workaround.RepeatOffsetFetch, err)}
		if err == nil && asked.Topics == nil {
			outcomes[i].Topics = s.allCommits(caller, commits)
		} else if err == nil {
			outcomes[i].Topics = s.askedCommits(caller, asked, byID, commits)
		}
		tellPositionEpochs(ctx, outcomes[i].Topics)
	}
	return outcomes
}

func tellPositionEpochs(ctx context.Context, topics []fetchedTopic) {
	for _, topic := range topics {
		for i, p := range topic.Partitions {
			topic.Partitions[i].LeaderEpoch = positionEpoch(ctx, p.LeaderEpoch)
		}
	}
}

func (s *Server) commitsRequest(asked askedGroup, byID bool) group.FetchRequest {
	fetch := group.FetchRequest{
		Group: asked.Group, From: identity(orEmpty(asked.MemberID), nil, asked.MemberEpoch), All: asked.Topics == nil,
	}
	for _, t := range asked.Topics {
		if topic := s.cachedTopic(topicRef{t.Topic, t.TopicID, byID}); topic != nil {
			for _, index := range t.Partitions {
				fetch.Partitions = append(fetch.Partitions, format.Partition{Topic: topic.ID, Index: index})
			}
		}
	}
	return fetch
}

// allCommits leaves out those in topics that are deleted, or hidden from the client.
func (s *Server) allCommits(caller *auth.Session, commits []group.Commit) (topics []fetchedTopic) {
	for _, commit := range commits {
		topic := s.config.Groups.Topics().TopicByID(commit.Partition.Topic)
		if topic == nil || !caller.Allows(auth.Describe, auth.Topic(topic.Name)) {
			continue
		}
		if len(topics) == 0 || topics[len(topics)-1].TopicID != topic.UUID {
			topics = append(topics, fetchedTopic{Topic: topic.Name, TopicID: topic.UUID})
		}
		last := &topics[len(topics)-1]
		last.Partitions = append(last.Partitions, fetchedCommit(commit.Partition.Index, commit))
	}
	return topics
}

// askedCommits gives an unknown name no commits and no error, as Kafka does.
func (s *Server) askedCommits(caller *auth.Session, asked askedGroup, byID bool, commits []group.Commit) (topics []fetchedTopic) {
	found := make(map[format.Partition]group.Commit, len(commits))
	for _, commit := range commits {
		found[commit.Partition] = commit
	}
	told := map[format.Partition]bool{} // see withoutRepeats
	for _, t := range asked.Topics {
		ref := topicRef{t.Topic, t.TopicID, byID}
		topic := s.cachedTopic(ref)
		denied := denies(caller, auth.Describe, ref, topic)
		outcome := fetchedTopic{Topic: t.Topic, TopicID: t.TopicID}
		for _, index := range t.Partitions {
			fetched := fetchedCommit(index, noCommit)
			if denied {
				fetched.ErrorCode = codeTopicDenied
			} else if topic != nil {
				p := format.Partition{Topic: topic.ID, Index: index}
				if told[p] {
					continue
				}
				if commit, ok := found[p]; ok {
					fetched, told[p] = fetchedCommit(index, commit), true
				}
			} else if byID {
				fetched.ErrorCode = kerr.UnknownTopicID.Code
			}
			outcome.Partitions = append(outcome.Partitions, fetched)
		}
		topics = append(topics, outcome)
	}
	return topics
}

func fetchedCommit(index int32, commit group.Commit) fetchedPartition {
	return fetchedPartition{Partition: index, Offset: commit.Offset, LeaderEpoch: commit.LeaderEpoch, Metadata: &commit.Metadata}
}

func singleGroup(req *kmsg.OffsetFetchRequest) askedGroup {
	asked := askedGroup{Group: req.Group, MemberEpoch: group.NoGeneration}
	if req.Topics != nil { // nil asks for all
		asked.Topics = make([]kmsg.OffsetFetchRequestGroupTopic, len(req.Topics))
	}
	for i, topic := range req.Topics {
		asked.Topics[i] = kmsg.OffsetFetchRequestGroupTopic{Topic: topic.Topic, Partitions: topic.Partitions}
	}
	return asked
}

func singleGroupResponse(req *kmsg.OffsetFetchRequest, fetched kmsg.OffsetFetchResponseGroup) kmsg.Response {
	if fetched.ErrorCode != 0 && req.Version <= lastPartitionErrorVersion {
		for _, topic := range req.Topics {
			refused := fetchedTopic{Topic: topic.Topic}
			for _, index := range topic.Partitions {
				refused.Partitions = append(refused.Partitions, fetchedCommit(index, noCommit))
			}
			fetched.Topics = append(fetched.Topics, refused)
		}
	}
	resp, partitionCode := &kmsg.OffsetFetchResponse{ErrorCode: fetched.ErrorCode}, fetched.ErrorCode
	if req.Version >= groupErrorVersion && partitionCode == kerr.CoordinatorNotAvailable.Code {
		partitionCode = kerr.NotCoordinator.Code // aiokafka gives up on the other
	}
	for _, topic := range fetched.Topics {
		outcome := kmsg.OffsetFetchResponseTopic{Topic: topic.Topic}
		for _, p := range topic.Partitions {
			p.ErrorCode = cmp.Or(partitionCode, p.ErrorCode)
			outcome.Partitions = append(outcome.Partitions, kmsg.OffsetFetchResponseTopicPartition(p))
		}
		resp.Topics = append(resp.Topics, outcome)
	}
	return resp
}
