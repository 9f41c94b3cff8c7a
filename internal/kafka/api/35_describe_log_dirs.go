// DescribeLogDirs, v0 to v4. It is how tools learn a topic's size. A node has no disk, so it shows
// one folder of unknown capacity, with the partitions that it owns.
// A door's broker shows those that it leads.

package api

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/auth"
	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

const (
	logDirName = "/store"
	// catchingUp is how long a node that has stalled takes to hear which of its lanes have been taken over.
	catchingUp = time.Second
)

func (s *Server) weighLogDirs(_ *call, req *kmsg.DescribeLogDirsRequest) (bytes int) {
	if req.Topics == nil {
		for _, topic := range s.backend.Topics.AllTopics() {
			bytes += weightOf(int(topic.Partitions()), len(topic.Name))
		}
	}
	return bytes
}

func (s *Server) describeLogDirs(ctx context.Context, req *kmsg.DescribeLogDirsRequest) kmsg.Response {
	finder, denied := s.newClusterFinder(ctx, auth.Describe)
	if denied != nil {
		return &kmsg.DescribeLogDirsResponse{ErrorCode: errClusterDenied.Code}
	}
	caughtUp := s.config.Pauses.StalledAt().Add(catchingUp)
	tries := logDirTries{awaited: map[format.Partition]bool{}, foreign: map[format.Partition]bool{}, stalled: time.Now().Before(caughtUp)}
	dir := s.logDir(ctx, finder, req, tries)
	if tries.stalled {
		sleep(ctx, time.Until(caughtUp))
		dir = s.logDir(ctx, finder, req, tries)
	}
	for dir.ErrorCode != 0 { // a partition may be changing hands, or its topic be new or just deleted
		if sleep(ctx, timing.Brief); ctx.Err() != nil {
			break
		}
		dir = s.logDir(ctx, finder, req, tries)
	}
	if s.config.Pauses.PausedSince(callOf(ctx).Age().NotBefore) { // the other nodes' answers are from long ago
		dir.ErrorCode = kerr.KafkaStorageError.Code
	}
	return &kmsg.DescribeLogDirsResponse{Dirs: []kmsg.DescribeLogDirsResponseDir{dir}}
}

// logDirTries is what one request has seen so far.
type logDirTries struct {
	// awaited may be in no other node's answer, and foreign may be in one.
	awaited, foreign map[format.Partition]bool
	// stalled says that this node's view may have missed a change of owner, and the other nodes have answered long before it.
	stalled bool
}

// logDir has an error if a partition would be in no node's answer, or the sum of the others would pass for the total.
// That holds too for one that was just now here, or that an earlier try awaited, and that has gone to another node, which may have answered already.
// It has one too if a partition has come from such a node meanwhile, and so would be counted twice.
func (s *Server) logDir(ctx context.Context, finder *topicFinder, req *kmsg.DescribeLogDirsRequest, tries logDirTries) kmsg.DescribeLogDirsResponseDir {
	dir := kmsg.NewDescribeLogDirsResponseDir()
	dir.Dir = logDirName
	questions := lookups{finder: finder}
	size := lane.Lookup{Question: lane.Size, LeaderEpoch: lane.AnyLeaderEpoch}
	wanted, share := askedPartitions(req), connOf(ctx).route.Share()
	for _, topic := range s.backend.Topics.AllTopics() {
		for index := range topic.Partitions() {
			_, asked := slices.BinarySearch(wanted[topic.Name], index)
			if req.Topics != nil && !asked {
				continue
			}
			p := format.Partition{Topic: topic.ID, Index: index}
			if share != nil {
				if !share.Has(p) {
					continue
				}
			} else if owner, _, owned := s.backend.Routes.Leader(p); !owned || owner.ID != s.backend.Routes.Self().ID {
				if !owned || tries.awaited[p] || s.backend.Routes.JustLeft(p) {
					dir.ErrorCode, tries.awaited[p] = kerr.KafkaStorageError.Code, true
				}
				if owned || tries.stalled {
					tries.foreign[p] = true
				}
				continue
			} else if tries.foreign[p] || tries.stalled && s.backend.Routes.JustLeft(p) {
				dir.ErrorCode = kerr.KafkaStorageError.Code
				continue
			}
			questions.ask(topic.Name, index, size, func(answer lane.Lookup, code int16) {
				if code != 0 || share == nil && !s.owns(p) { // a replica answers for a lane that has been lost
					dir.ErrorCode, tries.awaited[p] = kerr.KafkaStorageError.Code, true
					return
				}
				addSize(&dir, topic.Name, index, answer.Bytes)
			})
		}
	}
	questions.answerAll(ctx)
	return dir
}

// askedPartitions are sorted. A request with null for its topics asks for all.
func askedPartitions(req *kmsg.DescribeLogDirsRequest) map[string][]int32 {
	asked := make(map[string][]int32)
	for _, topic := range req.Topics {
		asked[topic.Topic] = append(asked[topic.Topic], topic.Partitions...)
	}
	for _, indexes := range asked {
		slices.Sort(indexes)
	}
	return asked
}

func (s *Server) owns(p format.Partition) bool {
	owner, _, ok := s.backend.Routes.Leader(p)
	return ok && owner.ID == s.backend.Routes.Self().ID
}

func addSize(dir *kmsg.DescribeLogDirsResponseDir, topic string, index int32, bytes int64) {
	if len(dir.Topics) == 0 || dir.Topics[len(dir.Topics)-1].Topic != topic {
		dir.Topics = append(dir.Topics, kmsg.DescribeLogDirsResponseDirTopic{Topic: topic})
	}
	last := &dir.Topics[len(dir.Topics)-1]
	last.Partitions = append(last.Partitions, kmsg.DescribeLogDirsResponseDirTopicPartition{Partition: index, Size: bytes})
}
