package monitor

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"driftlog/internal/cluster"
	"driftlog/internal/cluster/mesh"
	"driftlog/internal/coordinator/group"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
)

// A group's lag in seconds is how long its oldest event past a commit has waited. That goes by the stamps from which retention counts, so
// producers' clocks play no part and no event is read. A stamp is never before its event's append, so the figure is never too high. See journal/lag-in-seconds.md.

// Waits has that figure for each commit whose partition's owner has given one.
type Waits map[group.Position]int64

// Longest has it for each of a group's topics. A partition whose wait is not known is left out, which can only lower that.
func (w Waits) Longest(g group.Summary) map[format.TopicID]int64 {
	longest := map[format.TopicID]int64{}
	for _, commit := range g.Commits {
		if seconds, known := w[commit]; known {
			longest[commit.Partition.Topic] = max(longest[commit.Partition.Topic], seconds)
		}
	}
	return longest
}

// A SpansQuestion asks for all of a node's spans, and for the waits of some commits. An earlier build gives only the spans.
type SpansQuestion struct {
	Commits []group.Position `json:",omitempty"`
	// OnlyDated leaves out the spans that have no wait.
	OnlyDated bool `json:",omitempty"`
}

// A DatedSpan has the seconds for each offset that was asked about.
type DatedSpan struct {
	lane.Span
	Waits map[int64]int64 `json:",omitempty"`
}

// DatedSpans answers [mesh.Spans]. It leaves most of the asker's time for the answer's way.
func (m *Monitor) DatedSpans(ctx context.Context, q SpansQuestion) (all []DatedSpan, _ error) {
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer/4)
	defer cancel()
	waits := m.date(ctx, q.Commits)
	for _, span := range m.ownSpans() {
		if own := waits[span.Partition]; own != nil || !q.OnlyDated {
			all = append(all, DatedSpan{span, own})
		}
	}
	return all, nil
}

func (m *Monitor) date(ctx context.Context, commits []group.Position) map[format.Partition]map[int64]int64 {
	var owned []group.Position
	var offsets []archive.Dated
	for _, commit := range commits {
		if l := m.Reads.Owner(commit.Partition); l != nil {
			if p, err := l.Sight(commit.Partition, lane.AnyLeaderEpoch); err == nil {
				owned, offsets = append(owned, commit), append(offsets, archive.Dated{Root: p.Root, Offset: firstUnread(&p.PartitionState, commit.Offset)})
			}
		}
	}
	m.Index.Date(ctx, offsets)
	waits, now := map[format.Partition]map[int64]int64{}, m.StoreTime()
	if now.IsZero() {
		return nil // the store's clock is in doubt
	}
	for i, commit := range owned {
		if waits[commit.Partition] == nil {
			waits[commit.Partition] = map[int64]int64{}
		}
		stamp := time.UnixMilli(cmp.Or(offsets[i].Stamp, now.UnixMilli()))
		waits[commit.Partition][commit.Offset] = max(0, int64(now.Sub(stamp).Seconds()))
	}
	return waits
}

// firstUnread allows for the clients that commit just past their last event, and so leave its transaction's marker.
// If an event is there instead, the offset after it is about as old, since its own marker follows it.
func firstUnread(p *format.PartitionState, committed int64) int64 {
	if committed < p.Parts.MarkedTo {
		committed++
	}
	return max(committed, p.Start)
}

// Waits asks the owners of some commits' partitions.
func (m *Monitor) Waits(ctx context.Context, commits []group.Position) map[group.Position]int64 {
	_, waits := m.askOwners(ctx, commits, len(commits), true)
	return waits
}

// askOwners gets the spans of all the commits' partitions, and the waits of the first so many, as far as a question has room.
func (m *Monitor) askOwners(ctx context.Context, commits []group.Position, dated int, onlyDated bool) (Spans, Waits) {
	view, asked := m.Cluster.View(), map[*format.Statement]map[group.Position]bool{}
	for i, commit := range commits {
		owner, _ := view.Leader(commit.Partition)
		if owner != nil && asked[owner] == nil {
			asked[owner] = map[group.Position]bool{}
		}
		if owner != nil && i < dated && commit.Offset >= 0 && len(asked[owner]) < format.MaxLagCommits {
			asked[owner][commit] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timing.PeerAnswer)
	defer cancel()
	spans, waits := Spans{}, Waits{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for owner, commits := range asked {
		asking.Go(func() {
			answer, err := cluster.Ask(ctx, m.Cluster, owner, mesh.Spans, m.DatedSpans, SpansQuestion{slices.Collect(maps.Keys(commits)), onlyDated})
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for _, span := range answer {
				spans.Add([]lane.Span{span.Span})
				for offset, seconds := range span.Waits {
					waits[group.Position{Partition: span.Partition, Offset: offset}] = seconds
				}
			}
		})
	}
	asking.Wait()
	return spans, waits
}
