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

	"driftlog/internal/store/remote"
)

func (b *Bucket) Versioning(ctx context.Context) (remote.Versioning, error) {
	out, err := b.api.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &b.name})
	if err != nil {
		return "", refusalIn(err)
	}
	return remote.Versioning(out.Status), nil
}

func (b *Bucket) LifecycleRules(ctx context.Context) (rules []remote.LifecycleRule, err error) {
	out, err := b.api.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &b.name})
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == "NoSuchLifecycleConfiguration" {
		return nil, nil
	} else if err != nil {
		return nil, refusalIn(err)
	}
	for _, rule := range out.Rules {
		if rule.Status == types.ExpirationStatusEnabled && b.reachedBy(rule) {
			expires := rule.Expiration != nil && (aws.ToInt32(rule.Expiration.Days) > 0 || rule.Expiration.Date != nil)
			rules = append(rules, remote.LifecycleRule{Name: aws.ToString(rule.ID), Expires: expires, Moves: len(rule.Transitions) > 0, Archives: slices.ContainsFunc(rule.Transitions, archives)})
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
	return remote.ReachesLog(rulePrefix(rule), b.prefix)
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
