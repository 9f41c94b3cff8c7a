// CreatePartitions, v0 to v3. An assignment is accepted and ignored.

package api

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/kafka/wire"
)

func (s *Server) createPartitions(ctx context.Context, req *kmsg.CreatePartitionsRequest) kmsg.Response {
	resp := kmsg.NewPtrCreatePartitionsResponse()
	finder := s.newTopicFinder(ctx, auth.Alter)
	repeated := repeats(req.Topics, func(t kmsg.CreatePartitionsRequestTopic) string { return t.Topic })
	resp.Topics = sideBySide(req.Topics, func(asked kmsg.CreatePartitionsRequestTopic) kmsg.CreatePartitionsResponseTopic {
		topic, err := finder.newest(wire.TopicRef{Name: asked.Topic})
		if repeated[asked.Topic] {
			err = errRepeated
		} else if err == nil {
			err = s.backend.Admin.GrowTopic(ctx, topic.ID, asked.Count, req.ValidateOnly)
		}
		outcome := kmsg.CreatePartitionsResponseTopic{Topic: asked.Topic}
		outcome.ErrorCode, outcome.ErrorMessage = adminOutcome(err)
		return outcome
	})
	return resp
}
