// DeleteTopics, v0 to v6. A tagged field of Driftlog's own lists, restores and purges the topics that it has deleted.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/kafka/wire"
)

func (s *Server) deleteTopics(ctx context.Context, req *kmsg.DeleteTopicsRequest) kmsg.Response {
	for _, name := range req.TopicNames {
		req.Topics = append(req.Topics, kmsg.DeleteTopicsRequestTopic{Topic: &name})
	}
	resp := kmsg.NewPtrDeleteTopicsResponse()
	finder := s.newTopicFinder(ctx, auth.Delete)
	refOf := func(asked kmsg.DeleteTopicsRequestTopic) wire.TopicRef { return nameOrID(asked.Topic, asked.TopicID) }
	resp.Topics = sideBySide(withoutRepeats(req.Topics, refOf), func(asked kmsg.DeleteTopicsRequestTopic) kmsg.DeleteTopicsResponseTopic {
		outcome := kmsg.DeleteTopicsResponseTopic{Topic: asked.Topic, TopicID: asked.TopicID}
		topic, err := finder.newest(refOf(asked))
		if err == nil {
			outcome.Topic, outcome.TopicID = &topic.Name, topic.UUID
			err = s.backend.Admin.DeleteTopic(ctx, topic.ID)
		}
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		return outcome
	})
	if question, found := s.trashQuestion(req); found {
		resp.UnknownTags.Set(format.TrashTag, s.answerAboutTrash(finder, question))
	}
	return resp
}
