package gcs

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"driftlog/internal/store/remote"
)

type settings struct {
	Versioning       struct{ Enabled bool }
	Lifecycle        struct{ Rule []rule }
	SoftDeletePolicy struct {
		RetentionDurationSeconds int64 `json:",string"`
	}
}

type rule struct {
	Action    struct{ Type string }
	Condition struct {
		MatchesPrefix []string
		IsLive        *bool
		// No current object meets any of these: Driftlog sets no custom time.
		NumNewerVersions                             int
		DaysSinceNoncurrentTime, DaysSinceCustomTime *int
		NoncurrentTimeBefore, CustomTimeBefore       string
	}
}

func (b *Bucket) settings(ctx context.Context) (s settings, _ error) {
	answer, err := remote.ReadDocument(b.send(ctx, http.MethodGet, b.bucketPath(), http.Header{}, nil))
	if err != nil {
		return s, err
	} else if answer.Status == http.StatusForbidden {
		return s, errors.New("that takes storage.buckets.get")
	}
	err = b.describe(answer, "storage#bucket", &s)
	return s, err
}

func (b *Bucket) Versioning(ctx context.Context) (remote.Versioning, error) {
	s, err := b.settings(ctx)
	if s.Versioning.Enabled {
		return remote.VersioningOn, err
	}
	return "", err
}

// SoftDelete makes a [remote.SoftDeleter].
func (b *Bucket) SoftDelete(ctx context.Context) (time.Duration, error) {
	s, err := b.settings(ctx)
	return time.Duration(s.SoftDeletePolicy.RetentionDurationSeconds) * time.Second, err
}

// LifecycleRules has none that archives, since each of Google's classes can be read at once.
func (b *Bucket) LifecycleRules(ctx context.Context) (rules []remote.LifecycleRule, err error) {
	s, err := b.settings(ctx)
	for i, r := range s.Lifecycle.Rule {
		if b.reachedBy(r) {
			rules = append(rules, remote.LifecycleRule{Name: fmt.Sprint("rule ", i+1), Expires: r.Action.Type == "Delete", Moves: r.Action.Type == "SetStorageClass"})
		}
	}
	return rules, err
}

func (b *Bucket) reachedBy(r rule) bool {
	c := r.Condition
	if c.IsLive != nil && !*c.IsLive || c.NumNewerVersions > 0 || c.DaysSinceNoncurrentTime != nil || c.DaysSinceCustomTime != nil ||
		c.NoncurrentTimeBefore != "" || c.CustomTimeBefore != "" {
		return false
	}
	return len(c.MatchesPrefix) == 0 || slices.ContainsFunc(c.MatchesPrefix, func(prefix string) bool { return remote.ReachesLog(prefix, b.prefix) })
}
