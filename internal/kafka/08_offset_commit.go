// OffsetCommit, v0 to v10. The retention time of v2 to v4 is ignored: commits are kept longer.

package kafka

import (
	"errors"
	"reflect"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/group"
)

const (
	groupNotFoundVersion = 9
	// commitsByIDVersion names topics by id, in OffsetFetch too.
	commitsByIDVersion = 10
)

// offsetCommit holds the connection back while it looks for an unknown topic, so that a later
// commit cannot overtake it.
func (s *Server) offsetCommit(c *call, req *kmsg.OffsetCommitRequest) {
	c.noteMember(req.Group)
	ctx, cancel := c.conn.storeContext()
	defer cancel()
	finder := s.newTopicFinder(ctx, auth.Read)

	commit := group.CommitRequest{Group: req.Group, From: identity(req.MemberID, req.InstanceID, req.Generation)}
	resp := kmsg.NewPtrOffsetCommitResponse()
	var codes []*int16 // of each of commit.Commits
	for _, topic := range req.Topics {
		ref := topicRef{name: topic.Topic, id: topic.TopicID, byID: req.Version >= commitsByIDVersion}
		outcomes := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		for i, asked := range topic.Partitions {
			p, code := finder.partition(ref, asked.Partition)
			outcomes[i].Partition, outcomes[i].ErrorCode = asked.Partition, groupTopicCode(code)
			if code == 0 {
				codes = append(codes, &outcomes[i].ErrorCode)
				commit.Commits = append(commit.Commits, group.Commit{
					Partition: p, Offset: asked.Offset, LeaderEpoch: asked.LeaderEpoch, Metadata: orEmpty(asked.Metadata),
				})
			}
		}
		resp.Topics = append(resp.Topics, kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: outcomes})
	}

	c.RaiseCharge(c.Charged() + footprint(reflect.ValueOf(req))) // for the response and the records
	version := req.Version
	pending := ifAllowed(c.caller(), auth.Read, req.Group, s.config.Groups.Commit, commit)
	replyWhenStored(s, c, pending, func(errs []error, err error) kmsg.Response {
		if errors.Is(err, kerr.GroupIDNotFound) && version < groupNotFoundVersion {
			err = kerr.IllegalGeneration
		}
		for i, code := range codes {
			if *code = groupCode(err); err == nil {
				*code = groupCode(errs[i])
			}
		}
		return resp
	})
}
