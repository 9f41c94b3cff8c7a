// OffsetCommit, v0 to v10. The retention time of v2 to v4 is ignored: commits are kept longer.

package api

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
	"driftlog/internal/log/part"
)

const (
	commitEpochVersion   = 6
	groupNotFoundVersion = 9
	// commitsByIDVersion names topics by id, in OffsetFetch too.
	commitsByIDVersion = 10

	// commitBytes is for a commit's part of the response, and for its record, which also has the group's name.
	commitBytes = 192
)

// offsetCommit holds the connection back while it looks for an unknown topic, so that a later
// commit cannot overtake it.
func (s *Server) offsetCommit(c *call, req *kmsg.OffsetCommitRequest) {
	c.noteMember()
	ctx, cancel := c.conn.storeContext()
	defer cancel()
	finder := s.newTopicFinder(ctx, auth.Read)

	commit := group.CommitRequest{Group: req.Group, From: identity(req.MemberID, req.InstanceID, req.Generation)}
	resp := kmsg.NewPtrOffsetCommitResponse()
	var codes []*int16   // of each of commit.Commits
	var missing []*int16 // of the partitions whose code depends on the member's assignment
	for _, topic := range req.Topics {
		ref := wire.TopicRef{Name: topic.Topic, ID: topic.TopicID, ByID: req.Version >= commitsByIDVersion}
		outcomes := make([]kmsg.OffsetCommitResponseTopicPartition, len(topic.Partitions))
		for i, asked := range topic.Partitions {
			p, code := finder.partition(ref, asked.Partition)
			told, unlessOutdated := c.conn.client.CommitTopicCode(groupTopicCode(code), req.Generation)
			if outcomes[i].Partition, outcomes[i].ErrorCode = asked.Partition, told; unlessOutdated {
				missing, commit.AsksIfOutdated = append(missing, &outcomes[i].ErrorCode), true
			}
			if asked.LeaderEpoch > compat.NoLeaderEpoch && req.Version >= commitEpochVersion {
				c.conn.client.NoteCommittedEpoch()
			}
			if code == 0 {
				codes = append(codes, &outcomes[i].ErrorCode)
				commit.Commits = append(commit.Commits, group.Commit{
					Partition: p, Offset: asked.Offset, LeaderEpoch: asked.LeaderEpoch, Metadata: orEmpty(asked.Metadata), ByName: !ref.ByID,
				})
			}
		}
		resp.Topics = append(resp.Topics, kmsg.OffsetCommitResponseTopic{Topic: topic.Topic, TopicID: topic.TopicID, Partitions: outcomes})
	}

	// This is within what the request was admitted with.
	c.RaiseCharge(c.Charged() + footprintOf(req).bytes() + len(commit.Commits)*(commitBytes+len(req.Group)))
	version, permit, rejoins := req.Version, c.permit, c.conn.client.RejoinsIfRedirected()
	serial := c.conn.committing.begin(s.now())
	c.shardOrigin().Connection = part.Connection{ID: c.conn.id | 1, Since: s.transport.TimeOf(c.Arrived())}
	commit.Unawaited = c.conn.Gone()
	pending := ifAllowed(c.caller(), auth.Read, req.Group, c.groups().Commit, commit)
	replyWhenStored(s, c, pending, func(errs []error, err error) kmsg.Response {
		if c.conn.committing.end(); serial && err == nil {
			s.hurry(commit.Group)
		}
		if errors.Is(err, kerr.GroupIDNotFound) && version < groupNotFoundVersion {
			err = kerr.IllegalGeneration
		}
		if errors.Is(err, kerr.NotCoordinator) && rejoins && permit.Check() != nil {
			err = kerr.CoordinatorLoadInProgress // or it would give up its partitions over a pause
		}
		err = c.conn.coordinatorError(err)
		for i, code := range codes {
			if *code = compat.GroupCode(err); err == nil {
				*code = compat.GroupCode(errs[i])
			}
		}
		if len(errs) > len(codes) && errs[len(codes)] != nil {
			for _, code := range missing {
				*code = compat.GroupCode(errs[len(codes)])
			}
		}
		return resp
	})
}

// serialCommitPeriod is the longest from one commit to the next, for a member that waits on them. Those that commit
// by a timer do so less often, and so does any member of a cluster that is overloaded.
const serialCommitPeriod = 400 * time.Millisecond

// committing is what one connection's commits, and a member's questions about them, have shown.
type committing struct {
	lastAt     atomic.Int64
	unanswered atomic.Int32
}

// begin reports whether a commit came soon after the last, and yet after that was answered.
func (c *committing) begin(now instant) (serial bool) {
	last := instant(c.lastAt.Swap(int64(now)))
	return c.unanswered.Add(1) == 1 && last > 0 && now-last < serialCommitPeriod
}

func (c *committing) end() { c.unanswered.Add(-1) }

// hurry does nothing at a deputy, whose own flushes nobody is waiting on.
func (s *Server) hurry(group string) {
	if owner, _ := s.backend.Coordinators.Home(group); s.config.Hurry != nil && owner.ID == s.backend.Routes.Self().ID {
		s.config.Hurry(time.Now().Add(serialCommitPeriod))
	}
}
