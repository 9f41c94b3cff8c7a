package group

import (
	"maps"
	"slices"
	"time"
	"unicode/utf16"

	"github.com/twmb/franz-go/pkg/kerr"

	"driftlog/internal/coordinator/shard"
	"driftlog/internal/format"
	"driftlog/internal/log/part"
)

const (
	expiryInterval = time.Minute
	// minExpiryGap is between two expiry passes that count as two. Each new owner makes one at once.
	minExpiryGap = expiryInterval / 2
	// CommitRetention is how long an empty group keeps its commits. Kafka's 7 days would lose
	// the place of a group whose events, kept for 14, are all still there.
	CommitRetention = 30 * 24 * time.Hour
	// bareGroupRetention is how long a group with no members and no commits is still listed.
	bareGroupRetention = 10 * time.Minute
	// SerialPeriod is the longest from one commit to the next, for a member that waits on them. Those that commit
	// by a timer do so less often, and so does any member of a cluster that is overloaded.
	SerialPeriod = 400 * time.Millisecond
)

// A Commit is a group's position in a partition. Topic ids are never used again, so a topic
// does not inherit the commits of an earlier one with its name.
type Commit struct {
	Partition   format.Partition
	Offset      int64
	LeaderEpoch int32
	Metadata    string
	// Unstable takes the place of the offset, in the answer to a fetch that asks for stable ones.
	Unstable bool `cbor:",omitempty"`
	// ByName says, in a request, that the client gave the topic's name and a node looked up its id. It is not kept.
	ByName bool `cbor:",omitempty"`
	// OnlyForward has its request refused if it would move the offset back: see rewind.go. It is not kept.
	OnlyForward bool `cbor:",omitempty"`
}

// A CommitRequest stores commits. Its answer is an []error, one for each.
type CommitRequest struct {
	Group   string
	From    Identity
	Commits []Commit
	// Replaces has, for each of an import's commits, the offset that it expects to find. Earlier builds ignore it.
	Replaces []int64 `cbor:",omitzero"`
	// AsksIfOutdated adds one more to the answer: REBALANCE_IN_PROGRESS if a classic member's assignment is out of date, or nil. Earlier builds ignore it.
	AsksIfOutdated bool `cbor:",omitempty"`
	// Unawaited says that the client had hung up when its node read this.
	Unawaited bool `cbor:",omitempty"`
	// Unproved is how old its connection may have been when this came. The earliest builds leave it out.
	Unproved time.Duration `cbor:",omitempty"`
	// SentOnce says that its client may not repeat it, and that its node knows [ErrMayBeSeek].
	SentOnce bool `cbor:",omitempty"`
	// Audited is how long it has waited for its record in the audit log. Earlier builds ignore it.
	Audited time.Duration `cbor:",omitempty"`
	// Serial says that it came within [SerialPeriod] of its connection's last, and yet after that was answered.
	Serial bool `cbor:",omitempty"`
}

func (r CommitRequest) apply(m *machine, ticket shard.Ticket) error {
	return datedCommit{CommitRequest: r}.apply(m, ticket)
}

// A datedCommit has its connection, and when it reached that one's node. Those are zero if they are not known.
type datedCommit struct {
	CommitRequest
	arrival part.Connection
}

func (r datedCommit) apply(m *machine, ticket shard.Ticket) error {
	if anyTooLong(r.Group) { // Kafka lets old clients commit under the empty name
		return kerr.InvalidGroupID
	}
	if m.hear(r.Group, r.From.Member); m.state.Swamped() || m.behind() {
		return kerr.CoordinatorLoadInProgress
	}
	g := m.group(r.Group)
	if err := g.admitCommits(plainCommit, r.From, r.Commits); err != nil {
		return err
	}
	origin := r.origin()
	if err := g.refuseIfLate(r, origin); err != nil {
		return err
	}
	if g.forbidsRewind(r.Commits) {
		return kerr.CoordinatorLoadInProgress
	}
	errs := make([]error, len(r.Commits))
	for i, commit := range r.Commits {
		if errs[i] = g.admitOffset(r.From, commit); errs[i] == nil && commit.LeaderEpoch == format.ImportedCommit {
			errs[i] = g.takeImported(r, i, origin)
		} else if errs[i] == nil {
			errs[i] = g.takeCommit(r, commit, origin)
		}
	}
	if slices.Contains(errs, nil) && g.membership.empty() {
		g.committedAt = m.storeTime
		g.noteUse()
		g.save()
	}
	if m.state.PutOff() {
		return kerr.CoordinatorLoadInProgress // those that fitted are kept, as if the answer had been lost
	}
	if r.AsksIfOutdated {
		errs = append(errs, g.checkAssignment(r.From))
	}
	m.answer(ticket, errs)
	return nil
}

// admit makes a request's commit fit to keep, or refuses it. The node that looked up its topic may have been
// behind this one, and the name be another topic's by now.
func (m *machine) admit(commit *Commit) error {
	byName := commit.ByName
	switch commit.ByName, commit.OnlyForward = false, false; {
	case javaLength(commit.Metadata) > maxMetadataChars:
		return kerr.OffsetMetadataTooLarge
	case byName && m.deleted(commit.Partition.Topic):
		return kerr.UnknownTopicOrPartition
	}
	return nil
}

// javaLength counts characters as Kafka does, in units of UTF-16. None takes more than three bytes.
func javaLength(text string) (length int) {
	for _, r := range text {
		length += utf16.RuneLen(r)
	}
	return length
}

// A keptCommit has the origin of its partition's last plain commit, if that is known.
type keptCommit struct {
	Commit
	origin *commitOrigin
}

func (g *group) commit(commit keptCommit) error {
	if err := g.machine.admit(&commit.Commit); err != nil {
		return err
	}
	key, value := commitKey(g.name, commit.Partition), g.machine.encodeKept(commit)
	// An offset's encoding grows as it rises, which must not stop a group in a full shard.
	old, replaces := g.commits[commit.Partition]
	grows := !replaces || len(commit.Metadata) > len(old.Metadata)
	if grows && !g.hasRoomToKeep(g.machine.state.Growth(key, value)) {
		return kerr.InvalidCommitOffsetSize
	}
	g.commits[commit.Partition] = commit
	g.machine.state.Put(key, value)
	g.supersede(commit.Partition, len(g.pending[commit.Partition]))
	return nil
}

// A FetchRequest reads commits. Its answer is a []Commit of those that exist: in the order of
// Partitions, or with All in the order of topic ids and indexes.
type FetchRequest struct {
	Group      string
	From       Identity
	All        bool
	Partitions []format.Partition
	// Stable asks to be told of the partitions in which a transaction has an offset pending.
	Stable bool
	// Furthest asks for offsets alone, pending ones included, and for an answer that does not wait for the store. It is only a hint.
	Furthest bool `cbor:",omitempty"`
	// Serial is as in a [CommitRequest], and only for a member.
	Serial bool `cbor:",omitempty"`
}

func (r FetchRequest) apply(m *machine, ticket shard.Ticket) error {
	g := m.group(r.Group)
	if err := g.membership.admitFetch(r.From); err != nil {
		return err
	}
	if r.Furthest {
		m.state.ReplySoftly(shard.Reply{Ticket: ticket, Answer: g.furthestIn(r.Partitions)})
		return nil
	}
	partitions := r.Partitions
	if r.All {
		partitions = slices.AppendSeq(slices.Collect(maps.Keys(g.commits)), maps.Keys(g.pending))
		slices.SortFunc(partitions, format.Partition.Compare)
		partitions = slices.Compact(partitions)
	}
	commits := slices.Grow([]Commit(nil), min(len(partitions), len(g.commits)))
	for _, p := range partitions {
		if r.Stable && len(g.pending[p]) > 0 {
			commits = append(commits, Commit{Partition: p, Offset: -1, LeaderEpoch: -1, Unstable: true})
		} else if commit, ok := g.commits[p]; ok {
			commits = append(commits, commit.Commit)
		}
	}
	m.answer(ticket, commits)
	return nil
}

// A DeleteCommitsRequest deletes commits in topics that no member subscribes to. Its answer is
// an []error, one for each partition.
type DeleteCommitsRequest struct {
	Group      string
	Partitions []format.Partition
}

func (r DeleteCommitsRequest) apply(m *machine, ticket shard.Ticket) error {
	g, err := m.existingGroup(r.Group)
	if err != nil {
		return err
	}
	subscribed, err := g.membership.subscribedTopics()
	if err != nil {
		return err
	}
	errs := make([]error, len(r.Partitions))
	for i, p := range r.Partitions {
		if topic := m.topics.TopicByID(p.Topic); topic != nil && subscribed[topic.Name] {
			errs[i] = kerr.GroupSubscribedToTopic
		} else {
			g.dropCommit(p)
			g.supersede(p, len(g.pending[p]))
		}
	}
	m.answer(ticket, errs)
	return nil
}

func (g *group) dropCommit(p format.Partition) {
	delete(g.commits, p)
	g.machine.state.Put(commitKey(g.name, p), nil)
}

func (g *group) dropCommits(unwanted func(format.Partition) bool) {
	var partitions []format.Partition
	for p := range g.commits {
		if unwanted(p) {
			partitions = append(partitions, p)
		}
	}
	slices.SortFunc(partitions, format.Partition.Compare)
	for _, p := range partitions {
		g.dropCommit(p)
	}
}

// expireOld drops the commits of deleted topics, and groups that have long been unused. That takes the
// word of two expiry passes some time apart, so that one answer with a wrong date drops no commits.
func (m *machine) expireOld() {
	inDeletedTopic := func(p format.Partition) bool { return m.topics.TopicDeleted(p.Topic) }
	since := m.storeTime.Sub(m.expiredAt)
	m.awaitsExpiry = false
	for _, g := range sortedValues(m.groups) {
		g.dropCommits(inDeletedTopic)
		g.save() // starts the idle time of a group that emptied while the store's time was unknown
		if since >= minExpiryGap && g.abandonedBy(m.expiredAt) {
			g.drop()
		} else if g.abandonedBy(m.storeTime) {
			m.awaitsExpiry = true
		}
	}
	if since >= minExpiryGap || since < 0 {
		m.expiredAt = m.storeTime
	}
	if m.awaitsExpiry {
		m.saveClock()
	}
}

func (g *group) abandonedBy(storeTime time.Time) bool {
	retention := CommitRetention
	if len(g.commits) == 0 {
		retention = bareGroupRetention
	}
	return g.idleSince != 0 && len(g.parts) == 0 && g.machine.skew.Earliest(storeTime).After(time.Unix(g.idleSince, 0).Add(retention))
}
