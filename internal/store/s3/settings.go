package s3

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"driftlog/internal/format"
)

// Settings is a Bucket that has any. Only tools ask for them: a node has no need of the permission.
type Settings interface {
	Versioning(ctx context.Context) (Versioning, error)
	// LifecycleRules are those that are in force and may apply to the objects of the log.
	LifecycleRules(ctx context.Context) ([]LifecycleRule, error)
	// Expiry is the last x-amz-expiration that came with the answer to a put, if any has. It needs no permission.
	Expiry() string
}

// Versioning is neither of these in a bucket that has never had it.
type Versioning string

const (
	VersioningOn        = Versioning(types.BucketVersioningStatusEnabled)
	VersioningSuspended = Versioning(types.BucketVersioningStatusSuspended)
)

// A LifecycleRule Expires current objects, or Moves them to another storage class, or neither.
// It Archives them if that class must be restored before it can be read.
type LifecycleRule struct {
	Name                     string
	Expires, Moves, Archives bool
}

func (b *Bucket) Versioning(ctx context.Context) (Versioning, error) {
	out, err := b.api.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &b.name})
	if err != nil {
		return "", refusalIn(err)
	}
	return Versioning(out.Status), nil
}

func (b *Bucket) LifecycleRules(ctx context.Context) (rules []LifecycleRule, err error) {
	out, err := b.api.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &b.name})
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == "NoSuchLifecycleConfiguration" {
		return nil, nil
	} else if err != nil {
		return nil, refusalIn(err)
	}
	for _, rule := range out.Rules {
		if rule.Status == types.ExpirationStatusEnabled && b.reachedBy(rule) {
			expires := rule.Expiration != nil && (aws.ToInt32(rule.Expiration.Days) > 0 || rule.Expiration.Date != nil)
			rules = append(rules, LifecycleRule{aws.ToString(rule.ID), expires, len(rule.Transitions) > 0, slices.ContainsFunc(rule.Transitions, archives)})
		}
	}
	return rules, nil
}

func archives(t types.Transition) bool {
	class := strings.ToUpper(string(t.StorageClass))
	return class == string(types.TransitionStorageClassGlacier) || strings.Contains(class, "ARCHIVE")
}

func (b *Bucket) reachedBy(rule types.LifecycleRule) bool {
	if f := rule.Filter; f != nil && (f.Tag != nil && aws.ToString(f.Tag.Key) != "" || f.And != nil && len(f.And.Tags) > 0) {
		return false // Driftlog tags nothing
	}
	prefix := rulePrefix(rule)
	return slices.ContainsFunc(format.LastingPrefixes[:], func(lasting string) bool {
		return strings.HasPrefix(prefix, b.prefix+lasting) || strings.HasPrefix(b.prefix+lasting, prefix)
	})
}

func rulePrefix(rule types.LifecycleRule) string {
	switch {
	case rule.Filter == nil:
		//lint:ignore SA1019 rules that were written in the old form still apply
		return aws.ToString(rule.Prefix)
	case rule.Filter.And != nil:
		return aws.ToString(rule.Filter.And.Prefix)
	}
	return aws.ToString(rule.Filter.Prefix)
}

// refusalIn drops the SDK's wrapping.
func refusalIn(err error) error {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return errors.New(refusal.ErrorCode())
	}
	return err
}
