// DeleteTopics, v0 to v6.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
)

func (s *Server) deleteTopics(ctx context.Context, req *kmsg.DeleteTopicsRequest) kmsg.Response {
	for _, name := range req.TopicNames {
		req.Topics = append(req.Topics, kmsg.DeleteTopicsRequestTopic{Topic: &name})
	}
	resp := kmsg.NewPtrDeleteTopicsResponse()
	finder := s.newTopicFinder(ctx, auth.Delete)
	resp.Topics = sideBySide(req.Topics, func(asked kmsg.DeleteTopicsRequestTopic) kmsg.DeleteTopicsResponseTopic {
		outcome := kmsg.DeleteTopicsResponseTopic{Topic: asked.Topic, TopicID: asked.TopicID}
		topic, err := finder.newest(nameOrID(asked.Topic, asked.TopicID))
		if err == nil {
			outcome.Topic, outcome.TopicID = &topic.Name, topic.UUID
			err = s.backend.Admin.DeleteTopic(ctx, topic.ID)
		}
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		return outcome
	})
	return resp
}
