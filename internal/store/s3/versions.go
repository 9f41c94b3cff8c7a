package s3

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"driftlog/internal/store"
)

// WithDeleted returns a view of a bucket with versioning in which each deleted object is as it last was. It is only for reading.
func (b *Bucket) WithDeleted() store.Bucket { return withDeleted{b} }

type withDeleted struct{ *Bucket }

func (b withDeleted) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, key, r)
	if !errors.Is(err, store.ErrNotFound) {
		return data, err
	}
	objects, versions, err := b.lastVersions(ctx, key, "", 1)
	if err != nil {
		return nil, err
	} else if len(objects) == 0 || objects[0].Key != key {
		return nil, store.ErrNotFound
	}
	return b.get(ctx, key, versions[0], r)
}

func (b withDeleted) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	after, _, _ = store.ParseCursor(after)
	objects, _, err := b.lastVersions(ctx, prefix, after, limit)
	return objects, err
}

// lastVersions relies on S3's order: by key, and each key's newest version first.
func (b withDeleted) lastVersions(ctx context.Context, prefix, after string, limit int) (objects []store.Object, versions []*string, err error) {
	in := s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: b.key(prefix)}
	if after != "" {
		in.KeyMarker = b.key(after)
	}
	for len(objects) < limit {
		page, err := b.api.ListObjectVersions(ctx, &in)
		if err != nil {
			return nil, nil, b.explain(err)
		}
		for _, v := range page.Versions {
			if key := strings.TrimPrefix(aws.ToString(v.Key), b.prefix); key > after && len(objects) < limit {
				objects = append(objects, store.Object{Key: key, Size: aws.ToInt64(v.Size), Modified: aws.ToTime(v.LastModified)})
				after, versions = key, append(versions, v.VersionId)
			}
		}
		if !aws.ToBool(page.IsTruncated) {
			break
		}
		in.KeyMarker, in.VersionIdMarker = page.NextKeyMarker, page.NextVersionIdMarker
	}
	return slices.Clip(objects), versions, nil
}
