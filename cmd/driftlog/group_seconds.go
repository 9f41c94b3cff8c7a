package main

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/format"
)

// addSeconds asks about all groups together, since each question goes on to every owner. It leaves -1 wherever the cluster
// does not say, as Kafka and earlier builds do not. A group's figure is its partitions' largest.
func addSeconds(ctx context.Context, client *kgo.Client, groups ...*groupDescription) {
	var behind []*partitionLag
	for _, d := range groups {
		for i := range d.Partitions {
			p := &d.Partitions[i]
			if p.LagSeconds = min(p.Lag, 0); p.Lag > 0 {
				p.LagSeconds, behind = -1, append(behind, p)
			}
		}
	}
	for some := range slices.Chunk(behind, format.MaxLagCommits) {
		var commits []format.LagCommit
		for _, p := range some {
			commits = append(commits, format.LagCommit{Topic: p.Topic, Partition: p.Partition, Offset: p.Committed})
		}
		if seconds, err := askByTag[[]int64](ctx, client, format.LagTag, commits); err == nil && seconds != nil && len(*seconds) == len(some) {
			for i, p := range some {
				p.LagSeconds = (*seconds)[i]
			}
		}
	}
	for _, d := range groups {
		for _, p := range d.Partitions {
			d.LagSeconds = max(d.LagSeconds, p.LagSeconds)
		}
		if d.Lag < 0 || slices.ContainsFunc(d.Partitions, func(p partitionLag) bool { return p.Lag > 0 && p.LagSeconds < 0 }) {
			d.LagSeconds = -1
		}
	}
}

func knownSeconds(seconds int64) string {
	if seconds < 0 {
		return "-"
	}
	return (time.Duration(seconds) * time.Second).String()
}
