package api

import (
	"context"
	"encoding/json"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
)

// Trash has the topics that are deleted and not yet purged. Its changes return as those of [Admin] do.
type Trash interface {
	// Snapshot has the trash and the other topics at one moment. It does not wait.
	Snapshot() *catalog.Snapshot
	ListTrash(wanted func(name string) bool) ([]format.TrashedTopic, error)
	RestoreTopic(ctx context.Context, id format.TopicID, name string) error
	PurgeTopic(ctx context.Context, id format.TopicID) error
}

var errBadTrashRequest = compat.Refuse(kerr.InvalidRequest.Code, "this is no request about the trash")

// trashQuestion returns what a request has under [format.TrashTag].
func (s *Server) trashQuestion(req *kmsg.DeleteTopicsRequest) (question []byte, found bool) {
	req.UnknownTags.Each(func(tag uint32, value []byte) {
		if tag == format.TrashTag && s.backend.Trash != nil {
			question, found = value, true
		}
	})
	return question, found
}

func (s *Server) weighTrash(_ *call, req *kmsg.DeleteTopicsRequest) (bytes int) {
	const listedBytes = 256 // beside its name
	var asked format.TrashRequest
	if question, found := s.trashQuestion(req); found && json.Unmarshal(question, &asked) == nil && asked.Action == "" {
		_, _ = s.backend.Trash.ListTrash(func(name string) bool {
			if asked.Name == "" || asked.Name == name {
				bytes += weightOf(1, listedBytes+len(name))
			}
			return false
		})
	}
	return s.upToRoom(bytes)
}

func (s *Server) answerAboutTrash(finder *topicFinder, question []byte) []byte {
	topics, err := s.useTrash(finder, question)
	code, message := adminOutcome(err)
	answer, _ := json.Marshal(format.TrashResponse{ErrorCode: code, ErrorMessage: orEmpty(message), Topics: topics}) // which always encode
	return answer
}

// useTrash takes the right to alter the cluster for a change. No right on the name will do, since that may be another's by now.
func (s *Server) useTrash(finder *topicFinder, question []byte) ([]format.TrashedTopic, error) {
	var asked format.TrashRequest
	if json.Unmarshal(question, &asked) != nil {
		return nil, errBadTrashRequest
	}
	if err := finder.catchUp(); err != nil {
		return nil, err
	}
	switch caller := finder.caller; {
	case asked.Action == "":
		seesAll := caller.Allows(auth.Alter, auth.Cluster)
		return s.backend.Trash.ListTrash(func(name string) bool {
			return (asked.Name == "" || asked.Name == name) && (seesAll || caller.Allows(auth.Describe, auth.Topic(name)))
		})
	case !caller.Authorize(auth.Alter, auth.Cluster):
		return nil, errClusterDenied
	case asked.Topic <= 0:
	case asked.Action == format.Restore:
		return nil, s.backend.Trash.RestoreTopic(finder.ctx, asked.Topic, asked.Name)
	case asked.Action == format.Purge:
		return nil, s.backend.Trash.PurgeTopic(finder.ctx, asked.Topic)
	}
	return nil, errBadTrashRequest
}
