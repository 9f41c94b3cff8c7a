package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"

	"driftlog/internal/store"
)

// A Bucket is what the store held as the load ended, against the bytes that the topic retained.
// Segments are apart because they are the last half minute's, however long the log is.
type Bucket struct {
	RetainedGB float64 `json:"retained_gb"`
	Segments   Objects `json:"segments"`
	Others     Objects `json:"others"`
}

// Objects are some of a bucket's.
type Objects struct {
	Count int     `json:"count"`
	GB    float64 `json:"gb"`
}

func (r *run) measureBucket(ctx context.Context, admin *kadm.Client) (*Bucket, error) {
	dirs, err := admin.DescribeAllLogDirs(ctx, nil)
	if err != nil {
		return nil, fmt.Errorf("asking for the topic's size: %w", err)
	}
	var b Bucket
	dirs.Each(func(dir kadm.DescribedLogDir) { b.RetainedGB += float64(dir.Size()) / gigabyte })
	for after := ""; ; {
		page, err := r.Store.List(ctx, "", after, store.MaxListKeys)
		short, isShort := errors.AsType[*store.ShortPage](err)
		if err != nil && !isShort {
			return nil, fmt.Errorf("listing the bucket: %w", err)
		}
		for _, object := range page {
			kind := &b.Others
			if after = object.Key; strings.HasPrefix(object.Key, "segments/") {
				kind = &b.Segments
			}
			kind.Count, kind.GB = kind.Count+1, kind.GB+float64(object.Size)/gigabyte
		}
		if isShort {
			after = short.Cursor
		} else if len(page) < store.MaxListKeys {
			return &b, nil
		}
	}
}

func (b *Bucket) print(row func(name, format string, args ...any)) {
	row("bucket", "%.2f times the %.1f GB retained, of which %d segments are %.2f",
		ratio(b.Segments.GB+b.Others.GB, b.RetainedGB), b.RetainedGB, b.Segments.Count, ratio(b.Segments.GB, b.RetainedGB))
	row("", "%d other objects: %.1f per GB", b.Others.Count, ratio(float64(b.Others.Count), b.RetainedGB))
}
