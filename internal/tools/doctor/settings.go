package doctor

import (
	"context"
	"fmt"
	"strings"

	"driftlog/internal/store/remote"
	"driftlog/internal/store/s3"
)

const (
	expiryHarm = "that loses events, and the seals that stop a paused node from acknowledging. Remove the rule, and use retention.ms"
	// A bucket that has had versioning can only have it suspended, which still leaves delete markers.
	versioningAdvice = "use a bucket that has never had versioning, or add a lifecycle rule with only NoncurrentVersionExpiration and ExpiredObjectDeleteMarker"
)

func (e *exam) lifecycle(ctx context.Context) (Verdict, string) {
	settings, has := e.bucket.(remote.Settings)
	if !has {
		return OK, "this kind of store has none"
	}
	rules, err := settings.LifecycleRules(ctx)
	if b, isS3 := e.bucket.(*s3.Bucket); err != nil && isS3 && b.Expiry() != "" {
		return Failed, fmt.Sprintf("a rule expires new objects (%s): %s", b.Expiry(), expiryHarm)
	} else if err != nil {
		return Warning, fmt.Sprintf("cannot be read (%v): make sure that none expires or archives objects below the prefix", err)
	}
	verdict := Warning
	var harms []string
	for _, rule := range rules {
		switch {
		case rule.Expires:
			verdict, harms = Failed, append(harms, fmt.Sprintf("%q expires objects: %s", rule.Name, expiryHarm))
		case rule.Archives:
			verdict, harms = Failed, append(harms, fmt.Sprintf("%q archives objects, which nodes then cannot read: remove the rule", rule.Name))
		case rule.Moves:
			harms = append(harms, fmt.Sprintf("%q changes objects' storage class: they must stay readable at once", rule.Name))
		}
	}
	if len(harms) > 0 {
		return verdict, strings.Join(harms, "; ")
	}
	return OK, "none expires or moves objects of the log"
}

func (e *exam) versioning(ctx context.Context) (Verdict, string) {
	settings, has := e.bucket.(remote.Settings)
	if !has {
		return OK, "this kind of store has none"
	}
	_, isS3 := e.bucket.(*s3.Bucket)
	switch versioning, err := settings.Versioning(ctx); {
	case err != nil:
		return Warning, fmt.Sprintf("cannot be read (%v): make sure that it has never been on", err)
	case versioning == remote.VersioningOn && !isS3:
		return Warning, "is on, so deleting frees no space: turn it off, or add a lifecycle rule that deletes only old versions"
	case versioning == remote.VersioningOn:
		return Warning, "is on, so deleting frees no space: " + versioningAdvice
	case versioning == remote.VersioningSuspended:
		return Warning, "is suspended, so every delete still leaves a marker, millions a day for a busy lane, which slow listings: " + versioningAdvice
	}
	return OK, "off"
}

func (e *exam) softDelete(ctx context.Context) (Verdict, string) {
	deleter, has := e.bucket.(remote.SoftDeleter)
	if !has {
		return OK, "this kind of store has none"
	}
	switch kept, err := deleter.SoftDelete(ctx); {
	case err != nil:
		return Warning, fmt.Sprintf("cannot be read (%v): make sure that it is off", err)
	case kept > 0:
		return Warning, fmt.Sprintf("is on, so each segment, which is needed for seconds, is billed for %.0f days: turn it off", kept.Hours()/24)
	}
	return OK, "off"
}
