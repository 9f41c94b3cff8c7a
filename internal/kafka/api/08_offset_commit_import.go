package api

import (
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/wire"
)

// admitPremise is for a partition that is about to join a request's commits, and returns an error code if it may not.
// The node judges what an import has seen of the topic, and the shard what it has seen of the group.
func admitPremise(commit *group.CommitRequest, finder *topicFinder, ref wire.TopicRef, tags *kmsg.Tags) (code int16) {
	tags.Each(func(tag uint32, value []byte) {
		if tag != format.PremiseTag {
			return
		}
		premise, ok := format.DecodePremise(value)
		if !ok || len(commit.Replaces) != len(commit.Commits) { // all of a request's commits have one, or none
			code = kerr.InvalidRequest.Code
		} else if premise.Locked && finder.refresh() != nil { // the cutover may have been made through another node a moment ago
			code = compat.CodeRetry
		} else if topic, _ := finder.topic(ref); premise.Locked && (topic == nil || !topic.Settings.Importing) {
			code = kerr.PolicyViolation.Code
		} else {
			commit.Replaces = append(commit.Replaces, premise.Replaces)
		}
	})
	return code
}
