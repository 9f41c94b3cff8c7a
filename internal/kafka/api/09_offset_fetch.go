// OffsetFetch, v0 to v10.

package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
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

var noCommit = group.Commit{Offset: -1, LeaderEpoch: compat.NoLeaderEpoch}

// askedGroups has each group once.
func askedGroups(req *kmsg.OffsetFetchRequest) []askedGroup {
	if req.Version < manyGroupsVersion {
		return []askedGroup{singleGroup(req)}
	}
	req.Groups = withoutRepeats(req.Groups, func(g askedGroup) string { return g.Group })
	return req.Groups
}

func (s *Server) weighCommits(_ *call, req *kmsg.OffsetFetchRequest) (bytes int) {
	for _, asked := range askedGroups(req) {
		commits := s.config.Groups.CommitsExtent(asked.Group)
		if asked.Topics != nil {
			commits.Items = 0 // the request has them
		}
		bytes += weightOf(commits.Items, commits.Bytes)
	}
	return bytes
}

// weighWaitingCommits is for the coordinator's answers, which share their metadata with its state.
func (s *Server) weighWaitingCommits(req *kmsg.OffsetFetchRequest) (bytes int) {
	const commitBytes = 64 // with the name of its partition, in an array that has grown
	for _, asked := range askedGroups(req) {
		if bytes += itemBytes; asked.Topics == nil {
			bytes += commitBytes * s.config.Groups.CommitsExtent(asked.Group).Items
		}
		for _, topic := range asked.Topics {
			bytes += commitBytes * len(topic.Partitions)
		}
	}
	return bytes
}

func (s *Server) offsetFetch(ctx context.Context, req *kmsg.OffsetFetchRequest) (respond func() kmsg.Response) {
	groups, byID := askedGroups(req), req.Version >= commitsByIDVersion
	c, clientID := connOf(ctx), callOf(ctx).clientID
	// Sarama and aiokafka ask about one partition after another as they start. A monitor may too, and is in no hurry.
	serial := c.committing.begin(s.now()) && c.client.IsMember() && len(groups) == 1
	c.client.BeginOffsetFetch(s.now())
	commits, topics, errs := s.fetchCommits(ctx, groups, byID, req.RequireStable, serial)
	if len(groups) == 1 {
		errs[0] = cmp.Or(errs[0], topics[0].withholdTrashed(commits[0], req.Version, byID || c.client.ChecksCommittedEpochs(req.Version)))
	}
	refused := slices.ContainsFunc(errs, func(err error) bool { return kerr.IsRetriable(kerr.ErrorForCode(compat.GroupCode(err))) })
	unstable := len(groups) == 1 && slices.ContainsFunc(commits[0], func(commit group.Commit) bool { return commit.Unstable })
	c.client.EndOffsetFetch(s.now(), refused, unstable)
	c.committing.end()
	return func() kmsg.Response {
		outcomes := make([]kmsg.OffsetFetchResponseGroup, len(groups))
		for i, asked := range groups {
			outcomes[i] = kmsg.OffsetFetchResponseGroup{Group: asked.Group, ErrorCode: c.client.OffsetFetchCode(errs[i])}
			if errs[i] == nil && asked.Topics == nil {
				outcomes[i].Topics = s.allCommits(callerOf(ctx), commits[i])
			} else if errs[i] == nil {
				outcomes[i].Topics = askedCommits(callerOf(ctx), asked, topics[i], commits[i])
			}
			if clientID != format.ImporterClientID {
				hideImportMarks(outcomes[i].Topics)
			}
			c.client.AmendCommits(req, asked, &outcomes[i])
		}
		if req.Version < manyGroupsVersion {
			return singleGroupResponse(req, outcomes[0])
		}
		return &kmsg.OffsetFetchResponse{Groups: outcomes}
	}
}

// fetchCommits must read the catalog, or a name could bring the commits of a topic that has been
// deleted and made again. It asks the coordinator meanwhile, and again only if a name has moved.
func (s *Server) fetchCommits(ctx context.Context, groups []askedGroup, byID, stable, serial bool) (commits [][]group.Commit, topics []askedTopics, errs []error) {
	caller, inTrash := callerOf(ctx), len(groups) == 1 // as a consumer asks
	requests := make([]group.FetchRequest, len(groups))
	pending := make([]shard.Pending[[]group.Commit], len(groups))
	for i, asked := range groups {
		requests[i] = commitsRequest(asked, s.findAsked(asked, byID, inTrash), stable)
		requests[i].Serial = serial
		pending[i] = ifAllowed(caller, auth.Describe, asked.Group, callOf(ctx).groups().Fetch, requests[i])
	}
	refreshErr := s.backend.Topics.RefreshTopics(ctx)

	commits, topics, errs = make([][]group.Commit, len(groups)), make([]askedTopics, len(groups)), make([]error, len(groups))
	for i, asked := range groups {
		topics[i] = s.findAsked(asked, byID, inTrash)
		if again := commitsRequest(asked, topics[i], stable); !slices.Equal(again.Partitions, requests[i].Partitions) {
			pending[i] = ifAllowed(caller, auth.Describe, asked.Group, callOf(ctx).groups().Fetch, again)
		}
		commits[i], errs[i] = pending[i].Wait(ctx)
		errs[i] = cmp.Or(errs[i], refreshErr)
	}
	return commits, topics, errs
}

func commitsRequest(asked askedGroup, topics askedTopics, stable bool) group.FetchRequest {
	fetch := group.FetchRequest{
		Group: asked.Group, From: identity(orEmpty(asked.MemberID), nil, asked.MemberEpoch), All: asked.Topics == nil, Stable: stable,
		Partitions: topics.trashedPartitions(asked),
	}
	for i, t := range asked.Topics {
		if topic := topics.live[i]; topic != nil {
			for _, index := range t.Partitions {
				fetch.Partitions = append(fetch.Partitions, format.Partition{Topic: topic.ID, Index: index})
			}
		}
	}
	slices.SortFunc(fetch.Partitions, format.Partition.Compare)
	fetch.Partitions = slices.Compact(fetch.Partitions) // or an owner would send its deputy a copy of the commit for each repeat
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

// askedCommits gives an unknown name no commits and no error, as Kafka does, unless the group has one in the trash.
func askedCommits(caller *auth.Session, asked askedGroup, known askedTopics, commits []group.Commit) (topics []fetchedTopic) {
	found, inTrash := make(map[format.Partition]group.Commit, len(commits)), known.trashedCommits(commits)
	for _, commit := range commits {
		found[commit.Partition] = commit
	}
	told := map[format.Partition]bool{} // see withoutRepeats
	for i, t := range asked.Topics {
		ref, live := known.refOf(t), known.live[i]
		topic := cmp.Or(live, known.byTrashedID[ref])
		denied := denies(caller, auth.Describe, ref, topic)
		outcome := fetchedTopic{Topic: t.Topic, TopicID: t.TopicID}
		for _, index := range t.Partitions {
			commit, has := inTrash[askedPartition{ref, index}]
			if live != nil {
				commit, has = found[format.Partition{Topic: live.ID, Index: index}]
			}
			fetched := fetchedCommit(index, noCommit)
			switch {
			case denied:
				caller.Authorize(auth.Describe, auth.Topic(foundTopic{ref: ref, topic: topic}.name())) // for its record
				fetched.ErrorCode = codeTopicDenied
			case has && told[commit.Partition]:
				continue
			case has:
				fetched, told[commit.Partition] = fetchedCommit(index, commit), true
			case topic == nil && ref.ByID:
				fetched.ErrorCode = kerr.UnknownTopicID.Code
			}
			outcome.Partitions = append(outcome.Partitions, fetched)
		}
		topics = append(topics, outcome)
	}
	return topics
}

func hideImportMarks(topics []fetchedTopic) {
	for _, topic := range topics {
		for i := range topic.Partitions {
			if epoch := &topic.Partitions[i].LeaderEpoch; *epoch == format.ImportedCommit {
				*epoch = compat.NoLeaderEpoch
			}
		}
	}
}

func fetchedCommit(index int32, commit group.Commit) fetchedPartition {
	fetched := fetchedPartition{Partition: index, Offset: commit.Offset, LeaderEpoch: commit.LeaderEpoch, Metadata: &commit.Metadata}
	if commit.Unstable {
		fetched.ErrorCode = kerr.UnstableOffsetCommit.Code
	}
	return fetched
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
			p.ErrorCode = cmp.Or(p.ErrorCode, partitionCode)
			outcome.Partitions = append(outcome.Partitions, kmsg.OffsetFetchResponseTopicPartition(p))
		}
		resp.Topics = append(resp.Topics, outcome)
	}
	return resp
}
