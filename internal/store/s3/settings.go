package s3

import (
	"context"
	"errors"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

// Settings is a Bucket that has any. Only tools ask for them: a node has no need of the permission.
type Settings interface {
	// Versioned reports whether the store keeps what is deleted.
	Versioned(ctx context.Context) (bool, error)
	// LifecycleRules are those that are in force and may apply below the prefix.
	LifecycleRules(ctx context.Context) ([]LifecycleRule, error)
}

// A LifecycleRule Expires current objects, or Moves them to another storage class, or neither.
type LifecycleRule struct {
	Name           string
	Expires, Moves bool
}

func (b *Bucket) Versioned(ctx context.Context) (bool, error) {
	out, err := b.api.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &b.name})
	if err != nil {
		return false, refusalIn(err)
	}
	return out.Status == types.BucketVersioningStatusEnabled, nil
}

func (b *Bucket) LifecycleRules(ctx context.Context) (rules []LifecycleRule, err error) {
	out, err := b.api.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &b.name})
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == "NoSuchLifecycleConfiguration" {
		return nil, nil
	} else if err != nil {
		return nil, refusalIn(err)
	}
	for _, rule := range out.Rules {
		prefix := rulePrefix(rule)
		if rule.Status == types.ExpirationStatusEnabled && (strings.HasPrefix(prefix, b.prefix) || strings.HasPrefix(b.prefix, prefix)) {
			expires := rule.Expiration != nil && (rule.Expiration.Days != nil || rule.Expiration.Date != nil)
			rules = append(rules, LifecycleRule{aws.ToString(rule.ID), expires, len(rule.Transitions) > 0})
		}
	}
	return rules, nil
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
