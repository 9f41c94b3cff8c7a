package recovery

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A Report says what a recovery keeps, and what is known to be lost. More may be, of which the bucket has no trace.
type Report struct {
	// Recovered is false until the plan has been applied.
	Recovered  bool        `json:"recovered"`
	ClusterID  string      `json:"cluster_id,omitempty"`
	Partitions []Partition `json:"partitions"`
	// LostPartitions counts those that lanes speak of and the catalog does not. Their names are lost with it.
	LostPartitions int `json:"lost_partitions"`
	// DeletedTopics are those whose deletion a lane has seen, and the catalog has not.
	DeletedTopics []string `json:"deleted_topics"`
	// TrashedTopics are in the trash, and stay there for a day at least.
	TrashedTopics []string `json:"trashed_topics"`
	// Commits are those that were past their partition's end, and ErasedGroups have lost all of theirs.
	Commits      []Commit `json:"commits_moved_back"`
	ErasedGroups []string `json:"erased_groups"`
	// LostShards counts the shares of the groups of which no state is left.
	LostShards int `json:"lost_shards"`
	// CatalogAsOf is the time after which changes to users, ACLs, topics and settings may be missing. CatalogShort says that some are.
	CatalogAsOf  time.Time `json:"catalog_as_of"`
	CatalogShort bool      `json:"catalog_short"`
	Secured      bool      `json:"secured"`
	// RaisedTo is the new cluster's write version, if its security or its merged batches need a higher one than the copy's catalog has.
	RaisedTo format.Version `json:"raised_to,omitempty"`
	// Unproven says that a transaction may be half visible, by the operator's choice.
	Unproven bool `json:"transactions_unproven"`
	// ReusesOffsets says that new events may get the offsets of lost ones, also by the operator's choice.
	ReusesOffsets bool `json:"reuses_offsets"`
	// LateBases are partitions that were compacted after the rest of the copy ends, in a cluster with no sign of transactions.
	LateBases []string `json:"compacted_late,omitempty"`

	// EarlierReport is the key of that of the recovery which made the old cluster. IncludesEarlier says that this one has its losses too.
	EarlierReport   string `json:"earlier_report,omitempty"`
	IncludesEarlier bool   `json:"includes_earlier,omitempty"`
	// ForkedBy is a time by which the bucket had been put back to a backup, if it was. Nothing that was deleted before that is used.
	ForkedBy time.Time `json:"put_back_by,omitzero"`
	// Drills counts the recoveries that were deleted from the bucket, and are passed over.
	Drills int `json:"deleted_recoveries,omitempty"`

	UndeletedPacks int    `json:"undeleted_packs"`
	SetAsidePacks  int    `json:"set_aside_packs"`
	SetAsideIn     string `json:"set_aside_in,omitempty"`
}

// A Partition keeps the offsets from Start up to End, and loses those from there up to KnownEnd at least.
type Partition struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	Start     int64  `json:"start"`
	End       int64  `json:"end"`
	KnownEnd  int64  `json:"known_end"`
	// Expired is how many offsets before Start the old cluster may still have had. They are past their retention, and the copy lacks some.
	Expired int64 `json:"expired"`
	// ForTransactions is how many of the lost offsets are in the bucket, and are cut so that no transaction is half visible.
	ForTransactions int64 `json:"cut_for_transactions"`
	// Markers follow End, and close the transactions that are open there.
	Markers int `json:"markers_added"`
	// Next is the offset that its first new event gets.
	Next int64 `json:"next"`
}

// A Commit is moved From one offset back To another.
type Commit struct {
	Group     string `json:"group"`
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	From      int64  `json:"from"`
	To        int64  `json:"to"`
}

func (r *Report) encode() ([]byte, error) { return json.MarshalIndent(r, "", "  ") }

// describe completes the plan, now that the cuts are known.
func (p *Plan) describe(ctx context.Context) error {
	if err := p.findDeleted(ctx); err != nil {
		return err
	}
	p.skipLostOffsets()
	p.Report = Report{
		Partitions: []Partition{}, DeletedTopics: []string{}, TrashedTopics: []string{}, Commits: []Commit{}, ErasedGroups: []string{},
		CatalogAsOf: p.catalogTime.UTC(), CatalogShort: p.catalogShort, Secured: p.access.Security != nil && p.access.Security.Authenticates(),
		UndeletedPacks: len(p.deletedPacks), SetAsidePacks: len(p.cutPacks()), LostPartitions: p.lostPartitions(),
		Unproven: p.KeepUnproven, ReusesOffsets: p.ReuseOffsets, LateBases: p.unprovenBases, ForkedBy: p.forkedBy.UTC(), Drills: len(slices.Compact(slices.Sorted(maps.Values(p.drills)))),
	}
	if p.writeVersion() > p.catalog.WriteVersion() {
		p.Report.RaisedTo = p.writeVersion()
	}
	for _, l := range p.order {
		p.Report.Partitions = append(p.Report.Partitions, Partition{
			Topic: l.topic.Label(), Partition: l.name.Index, Start: l.start, End: l.cut, KnownEnd: l.known, Expired: l.start - l.trimmedTo,
			ForTransactions: l.whole - l.cut, Markers: len(l.openAtCut()), Next: l.end,
		})
	}
	for _, topic := range p.catalog.AllKept() {
		if p.logs[format.Partition{Topic: topic.ID}] == nil {
			p.Report.DeletedTopics = append(p.Report.DeletedTopics, topic.Label())
		}
	}
	for _, id := range p.trash() {
		p.Report.TrashedTopics = append(p.Report.TrashedTopics, p.catalog.Kept(id).Name)
	}
	for shard := range p.shards {
		p.settleCommits(&p.shards[shard])
	}
	return nil
}

func (p *Plan) lostPartitions() int {
	names := slices.Collect(maps.Keys(p.packs.sections))
	for _, l := range p.lanes {
		names = slices.AppendSeq(names, maps.Keys(l.partitions))
	}
	slices.SortFunc(names, format.Partition.Compare)
	return len(slices.DeleteFunc(slices.Compact(names), func(name format.Partition) bool {
		return p.logs[name] != nil || p.catalog.Deleted(name.Topic) || p.isDropped(name.Topic)
	}))
}

func (p *Plan) settleCommits(h *shardHistory) {
	if h.commits = map[string][]group.Commit{}; len(h.eras) == 0 {
		p.Report.LostShards++
	}
	for _, name := range slices.Sorted(maps.Keys(h.chosen.groups)) {
		g := h.chosen.groups[name]
		if g.erased {
			p.Report.ErasedGroups = append(p.Report.ErasedGroups, name)
		}
		commits := g.final()
		for _, partition := range slices.SortedFunc(maps.Keys(commits), format.Partition.Compare) {
			commit, topic, end := commits[partition], format.AuditTopic, p.auditEnd
			if l := p.logs[partition]; l != nil {
				topic, end = l.topic.Label(), l.cut
			} else if partition != format.AuditPartition {
				continue
			}
			if commit.Offset > end {
				p.Report.Commits = append(p.Report.Commits, Commit{name, topic, partition.Index, commit.Offset, end})
				commit.Offset = end
			}
			commit.LeaderEpoch = -1 // the old cluster's epochs mean nothing to the new one's clients
			h.commits[name] = append(h.commits[name], commit)
		}
	}
}

// findDeleted finds the packs that the new indexes lead to, and of which the bucket has only earlier versions.
func (p *Plan) findDeleted(ctx context.Context) error {
	if p.Versions == nil {
		return nil
	}
	var mu sync.Mutex
	needed := map[format.PackID]bool{}
	need := func(ref format.Ref) error {
		mu.Lock()
		defer mu.Unlock()
		needed[ref.Pack] = true
		return nil
	}
	err := each(p.order, logsAtOnce, func(_ int, l *log) error {
		enter := func(page format.Ref) bool { _ = need(page); return p.doubts(page) }
		return p.packs.leaves(ctx, slices.Concat(l.kept.Base.Refs, l.kept.Refs), l.start, enter, need)
	})
	if err != nil {
		return err
	}
	ids := slices.SortedFunc(maps.Keys(needed), format.PackID.Compare)
	err = each(ids, requestsAtOnce, func(_ int, id format.PackID) error {
		got := get(ctx, p.current, id.Key(), store.Range{Length: 1})
		mu.Lock()
		defer mu.Unlock()
		needed[id] = got.Absent()
		return got.Err
	})
	p.deletedPacks = slices.DeleteFunc(ids, func(id format.PackID) bool { return !needed[id] })
	return err
}
