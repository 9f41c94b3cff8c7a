package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"driftlog/internal/store"
)

// A run may be interrupted after it has made the new cluster, and before it has printed anything. The next run cannot tell that bucket
// from a lagging copy of it, so it recovers the new cluster in turn. Its report must then have what the first one lost.

// recallReport adds the last recovery's losses to the report, if no event is known to have been appended since.
func (p *Plan) recallReport(ctx context.Context) error {
	if !p.mark.Recovered() {
		return nil
	}
	data, err := get(ctx, p.rawSource, reportKey(p.last.Epoch), store.Range{}).Bytes()
	var earlier Report
	if err != nil || json.Unmarshal(data, &earlier) != nil {
		return unlessUnusable(err)
	}
	p.Report.EarlierReport = reportKey(p.last.Epoch)
	p.Report.include(&earlier)
	return nil
}

func (r *Report) include(earlier *Report) {
	type name struct {
		topic     string
		partition int32
	}
	before := map[name]Partition{}
	for _, p := range earlier.Partitions {
		before[name{p.Topic, p.Partition}] = p
	}
	if slices.ContainsFunc(r.Partitions, func(p Partition) bool { return p.KnownEnd > before[name{p.Topic, p.Partition}].Next }) {
		return
	}
	for i := range r.Partitions {
		p := &r.Partitions[i]
		was := before[name{p.Topic, p.Partition}]
		if p.End >= was.End {
			p.End, p.ForTransactions, p.Markers = was.End, was.ForTransactions, was.Markers
		}
		if p.KnownEnd = was.KnownEnd; p.Start-p.Expired == was.Start {
			p.Expired += was.Expired
		}
	}
	r.IncludesEarlier, r.Commits = true, append(earlier.Commits, r.Commits...)
	r.LostPartitions, r.LostShards = max(r.LostPartitions, earlier.LostPartitions), max(r.LostShards, earlier.LostShards)
	r.DeletedTopics, r.ErasedGroups = union(r.DeletedTopics, earlier.DeletedTopics), union(r.ErasedGroups, earlier.ErasedGroups)
	r.LateBases, r.RaisedTo = union(r.LateBases, earlier.LateBases), cmp.Or(r.RaisedTo, earlier.RaisedTo)
	r.CatalogShort, r.Unproven, r.ReusesOffsets = r.CatalogShort || earlier.CatalogShort, r.Unproven || earlier.Unproven, r.ReusesOffsets || earlier.ReusesOffsets
	if earlier.CatalogAsOf.Before(r.CatalogAsOf) {
		r.CatalogAsOf = earlier.CatalogAsOf
	}
}

func union(names, others []string) []string {
	return append(names, slices.DeleteFunc(others, func(name string) bool { return slices.Contains(names, name) })...)
}
