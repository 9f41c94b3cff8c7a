package compat

import (
	"hash/maphash"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// unstableVersion is the first of OffsetFetch that can call a commit unstable.
	unstableVersion = 7
	// StoredOffset is librdkafka's word for "ask the coordinator".
	StoredOffset = -1000
)

// BeginOffsetFetch is called before the coordinator is asked.
func (c *Conn) BeginOffsetFetch(now instant) { c.offsetFetches.begin(now) }

// EndOffsetFetch is told whether the client must ask again, because it is refused or because a commit is unstable.
func (c *Conn) EndOffsetFetch(now instant, refused, unstable bool) {
	if c.offsetFetches.end(now, refused); unstable {
		c.offsetFetches.noteUnstable(now)
	}
}

// AwaitsCommits reports whether the client is waiting for its commits, or is about to ask for them again.
func (c *Conn) AwaitsCommits(now instant) bool { return c.offsetFetches.mayBeRepeated(now) }

// WithholdsAssignment reports whether a member under KIP-848 must not hear of a new assignment just now.
func (c *Conn) WithholdsAssignment(now instant) bool {
	return c.Gets(RepeatOffsetFetch) && c.offsetFetches.keptWaiting(now)
}

// AmendCommits makes one group's part of a reply to OffsetFetch safe for the client.
func (c *Conn) AmendCommits(req *kmsg.OffsetFetchRequest, asked kmsg.OffsetFetchRequestGroup, outcome *kmsg.OffsetFetchResponseGroup) {
	if asked.MemberID != nil && asked.MemberEpoch >= 0 && kerr.IsRetriable(kerr.ErrorForCode(outcome.ErrorCode)) {
		c.registry.refusedGroups.add(asked.Group)
	}
	if req.Version >= unstableVersion && c.Gets(RepeatOffsetFetch) {
		askAgain(outcome, asked)
	}
	hidesEpochs := asked.Topics != nil && c.hidesCommittedEpochs(req.RequireStable)
	needsText := c.Gets(TextInCommits) || c.unnamed.Load()
	for _, topic := range outcome.Topics {
		for i := range topic.Partitions {
			p := &topic.Partitions[i]
			if hidesEpochs {
				p.LeaderEpoch = NoLeaderEpoch
			}
			if needsText && p.Metadata != nil && *p.Metadata != "" {
				p.Metadata = new(strings.ToValidUTF8(*p.Metadata, "\uFFFD"))
			}
		}
	}
}

// askAgain is for librdkafka, which repeats no request if its assignment has changed meanwhile. It then takes up only the partitions
// that are called unstable, and starts them at the offset beside that error, where -1 would mean auto.offset.reset.
// Any other partition of a failed request stays in its list of open questions, which holds up all later ones.
func askAgain(outcome *kmsg.OffsetFetchResponseGroup, asked kmsg.OffsetFetchRequestGroup) {
	if code := outcome.ErrorCode; code == kerr.KafkaStorageError.Code || code == kerr.CoordinatorLoadInProgress.Code {
		for _, topic := range asked.Topics {
			unanswered := kmsg.OffsetFetchResponseGroupTopic{Topic: topic.Topic, TopicID: topic.TopicID}
			for _, index := range topic.Partitions {
				unanswered.Partitions = append(unanswered.Partitions, kmsg.OffsetFetchResponseGroupTopicPartition{
					Partition: index, LeaderEpoch: NoLeaderEpoch, Metadata: new(""), ErrorCode: kerr.UnstableOffsetCommit.Code,
				})
			}
			outcome.Topics = append(outcome.Topics, unanswered)
		}
	}
	for _, topic := range outcome.Topics {
		for i, p := range topic.Partitions {
			if p.ErrorCode == kerr.UnstableOffsetCommit.Code {
				topic.Partitions[i].Offset = StoredOffset
			}
		}
	}
}

// RefusedCommitsOf reports whether a member under KIP-848 has asked this node for the group's commits in vain.
func (r *Registry) RefusedCommitsOf(group string) bool { return r.refusedGroups.has(group) }

// ForgetRefusedCommits is for a group that has an owner again.
func (r *Registry) ForgetRefusedCommits(group string) { r.refusedGroups.remove(group) }

// maxRefusedGroups bounds their memory. One that is forgotten comes back with its next refusal.
const maxRefusedGroups = 4096

// refusedGroups are those in which a member under KIP-848 has asked this node for its commits in vain.
type refusedGroups struct {
	mu     sync.Mutex
	hashes map[uint64]bool
}

var groupSeed = maphash.MakeSeed()

func (r *refusedGroups) add(group string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hashes == nil || len(r.hashes) == maxRefusedGroups {
		r.hashes = map[uint64]bool{}
	}
	r.hashes[maphash.String(groupSeed, group)] = true
}

func (r *refusedGroups) remove(group string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.hashes, maphash.String(groupSeed, group))
}

func (r *refusedGroups) has(group string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.hashes[maphash.String(groupSeed, group)]
}

const (
	// slowOffsetFetch is several trips to a store that is well.
	slowOffsetFetch = 500 * time.Millisecond
	// OffsetFetchBackoff is longer than librdkafka waits before it repeats a refused OffsetFetch.
	OffsetFetchBackoff = 2 * time.Second
)

// offsetFetches tell whether a connection's client is being kept waiting for its commits. If librdkafka's assignment changes
// meanwhile, and the connection then breaks, it never asks again, and holds its partitions without reading them.
type offsetFetches struct {
	mu         sync.Mutex
	unanswered int
	// One of them has been unanswered since before slowAt, or will be repeated by repeatedBy.
	slowAt, repeatedBy instant
	// unstableUntil is repeatedBy for one that met a transaction.
	unstableUntil instant
}

func (f *offsetFetches) begin(now instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unanswered++; f.unanswered == 1 {
		f.slowAt = now + instant(slowOffsetFetch)
	}
}

func (f *offsetFetches) end(now instant, refused bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unanswered--
	if f.slowAt, f.repeatedBy = now+instant(slowOffsetFetch), 0; refused {
		f.repeatedBy = now + instant(OffsetFetchBackoff)
	}
}

func (f *offsetFetches) keptWaiting(now instant) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return now < f.repeatedBy || f.unanswered > 0 && now > f.slowAt
}

func (f *offsetFetches) noteUnstable(now instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unstableUntil = now + instant(OffsetFetchBackoff)
}

// mayBeRepeated is for the coordinator, whose wait has a limit. So unlike keptWaiting it counts a transaction, which could outlast a rebalance timeout.
func (f *offsetFetches) mayBeRepeated(now instant) bool {
	f.mu.Lock()
	unstable := now < f.unstableUntil
	f.mu.Unlock()
	return unstable || f.keptWaiting(now)
}
