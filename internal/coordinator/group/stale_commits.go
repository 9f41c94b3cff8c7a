package group

import (
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/format"
	"driftlog/internal/log/part"
	"driftlog/internal/timing"
)

// This file refuses two kinds of commit that would undo a later one, and one that is for an earlier topic.

// A deputy may hold a commit whose client has given up on it, and has committed again through another node.
// So a commit is refused if one of its partitions has since had another, which reached its node later.
// The network may have held an unawaited commit for any time. So that may not follow another connection's, nor go back from one that is forgotten.

// recentCommits has how each partition's last commit came, for longer than a deputy holds a request. The older half is forgotten at once.
type recentCommits struct {
	recent, older map[groupPartition]part.Connection
	turnedAt      time.Duration
}

type groupPartition struct {
	group     string
	partition format.Partition
}

// overtaken allows for the error in a time that has come from another node.
func (g *group) overtaken(r datedCommit) bool {
	return r.arrival.ID != 0 && slices.ContainsFunc(r.Commits, func(commit Commit) bool {
		if last, known := g.machine.recentCommits.last(groupPartition{r.Group, commit.Partition}); known {
			return last.ID != r.arrival.ID && (r.Unawaited || last.Since.Sub(r.arrival.Since) > timing.Tick)
		}
		return r.Unawaited && commit.Offset < g.commits[commit.Partition].Offset
	})
}

func (rc *recentCommits) last(key groupPartition) (last part.Connection, known bool) {
	if last, known = rc.recent[key]; !known {
		last, known = rc.older[key]
	}
	return last, known
}

func (rc *recentCommits) note(r datedCommit, p format.Partition, now time.Duration) {
	if r.arrival.ID == 0 {
		return
	}
	if rc.recent == nil || now-rc.turnedAt > 2*timing.Request {
		rc.recent, rc.older, rc.turnedAt = map[groupPartition]part.Connection{}, rc.recent, now
	}
	rc.recent[groupPartition{r.Group, p}] = r.arrival
}

// A member whose partitions are revoked before it has settled may go on fetching them (settling.go). When one comes back to it, its application
// can be given those old events. So that member may move back only its own commits, until it leaves or the shard has another owner.

// errStray is one at which librdkafka neither retries nor leaves its group. It aborts a transaction.
var errStray = kerr.OffsetOutOfRange

// noteRevocation is for when the member is told to give partitions up.
func (w *watch) noteRevocation() {
	if w.wantedUntil > w.giveUpAt && w.group.machine.now < w.wantedUntil+maxSettlingTime && w.ownCommits == nil {
		w.ownCommits = map[format.Partition]int64{}
	}
}

// admitOffset returns errStray for an offset that may be of such events.
func (g *group) admitOffset(from Identity, commit Commit) error {
	if c, ok := g.membership.(*consumer); ok && c.mayBeOfNamesake(from, commit) {
		return kerr.UnknownTopicOrPartition
	}
	w := g.watches[from.Member]
	if w == nil || w.ownCommits == nil {
		return nil
	}
	if old, has := g.commits[commit.Partition]; has && commit.Offset < old.Offset && w.ownCommits[commit.Partition] != old.Offset {
		return errStray
	}
	w.ownCommits[commit.Partition] = commit.Offset
	return nil
}

// mayBeOfNamesake is true of a commit by name for a partition that its member does not hold, while that still holds one
// of a deleted topic. A client commits as it gives that up, and the name may be another topic's by then.
func (c *consumer) mayBeOfNamesake(from Identity, commit Commit) bool {
	member, topic := c.members[from.Member], c.machine.topics.TopicByID(commit.Partition.Topic)
	if !commit.ByName || member == nil || topic == nil {
		return false
	}
	named := TopicPartition{topic.UUID, commit.Partition.Index}
	deleted := func(p TopicPartition) bool { return p.Index == named.Index && c.inUnknownTopic(p) }
	return !member.assigned.has(named) && !member.revoking.has(named) &&
		(slices.ContainsFunc(member.assigned, deleted) || slices.ContainsFunc(member.revoking, deleted))
}
