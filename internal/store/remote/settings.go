package remote

import (
	"context"
	"slices"
	"strings"
	"time"

	"driftlog/internal/format"
)

// A Checker is a Bucket that a network lies in front of, so that a body may be damaged on its way.
type Checker interface {
	// PutDamaged sends a body that does not match its checksum. It returns nil once it is known what the store does then.
	PutDamaged(ctx context.Context, key string, body [][]byte) error
	// ChecksBodies reports whether the store has refused that put.
	ChecksBodies() bool
}

// Settings is a Bucket that has any. Only tools ask for them: a node has no need of the permission.
type Settings interface {
	Versioning(ctx context.Context) (Versioning, error)
	// LifecycleRules are those that are in force and may apply to the objects of the log.
	LifecycleRules(ctx context.Context) ([]LifecycleRule, error)
}

// A SoftDeleter is a Bucket that may keep, and bill, what has been deleted.
type SoftDeleter interface {
	// SoftDelete is for how long, or zero.
	SoftDelete(ctx context.Context) (time.Duration, error)
}

// Versioning is neither of these in a bucket that has never had it. The words are S3's.
type Versioning string

const (
	VersioningOn        Versioning = "Enabled"
	VersioningSuspended Versioning = "Suspended"
)

// A LifecycleRule Expires current objects, or Moves them to another storage class, or neither.
// It Archives them if that class must be restored before it can be read.
type LifecycleRule struct {
	Name                     string
	Expires, Moves, Archives bool
}

// ReachesLog reports whether a rule for some prefix applies to lasting objects of the log that is below another.
func ReachesLog(rulePrefix, logPrefix string) bool {
	return slices.ContainsFunc(format.LastingPrefixes[:], func(lasting string) bool {
		return strings.HasPrefix(rulePrefix, logPrefix+lasting) || strings.HasPrefix(logPrefix+lasting, rulePrefix)
	})
}
