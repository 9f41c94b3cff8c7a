package s3

import (
	"context"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"driftlog/internal/store"
)

// GetVersion is that of [store.Versions].
func (b *Bucket) GetVersion(ctx context.Context, key, id string, r store.Range) ([]byte, error) {
	return b.get(ctx, key, &id, r)
}

// ListVersions relies on S3's order: by key, and each key's newest version first. A page may end within a key, which is then left to the next call.
func (b *Bucket) ListVersions(ctx context.Context, prefix, after string) (keys []store.KeyHistory, more bool, err error) {
	in, deleted := s3.ListObjectVersionsInput{Bucket: &b.name, Prefix: b.key(prefix)}, map[string]time.Time{}
	if after != "" {
		in.KeyMarker = b.key(after)
	}
	for more = true; more && len(keys) < 2; {
		page, err := b.api.ListObjectVersions(ctx, &in)
		if err != nil {
			return nil, false, b.explain(err)
		}
		for _, marker := range page.DeleteMarkers {
			if aws.ToBool(marker.IsLatest) {
				deleted[aws.ToString(marker.Key)] = aws.ToTime(marker.LastModified)
			}
		}
		for _, v := range page.Versions {
			key := strings.TrimPrefix(aws.ToString(v.Key), b.prefix)
			if key > after {
				after, keys = key, append(keys, store.KeyHistory{Deleted: deleted[aws.ToString(v.Key)]})
			}
			if len(keys) > 0 && key == after {
				last, object := &keys[len(keys)-1], store.Object{Key: key, Size: aws.ToInt64(v.Size), Modified: aws.ToTime(v.LastModified)}
				if len(last.Versions) == 0 && !last.Deleted.IsZero() && last.Deleted.Before(object.Modified) { // versitygw gives each the other's date
					last.Deleted, object.Modified = object.Modified, last.Deleted
				}
				last.Versions = append(last.Versions, store.Version{Object: object, ID: aws.ToString(v.VersionId)})
			}
		}
		more, in.KeyMarker, in.VersionIdMarker = aws.ToBool(page.IsTruncated), page.NextKeyMarker, page.NextVersionIdMarker
	}
	if more {
		keys = keys[:len(keys)-1]
	}
	return keys, more, nil
}
