package driver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/store"
)

// ErrMisconfigured marks a failure that waiting will not mend: a wrong URL, bucket, region or
// credential, or a store that Driftlog cannot safely run on. Such an error is one line that says
// what to do. It ends a start-up; once a node runs, it is retried like any other.
var ErrMisconfigured = errors.New("cannot use the store")

func misconfigured(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMisconfigured, fmt.Sprintf(format, args...))
}

// OpenOptions say how to reach a store, beyond its URL.
type OpenOptions struct {
	// S3Endpoint replaces Amazon's, and implies path-style requests.
	S3Endpoint string
	// MustExist refuses a folder that is not there, and leaves one that is as it was found.
	MustExist bool
	// Logger and Metrics hear of the renewal of credentials. Either may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Open returns the bucket at s3://BUCKET/PREFIX or file:///DIR. It sends the store no request:
// see [Prove]. Every error is an ErrMisconfigured.
func Open(ctx context.Context, storeURL string, opts OpenOptions) (store.Bucket, error) {
	u, err := url.Parse(storeURL)
	switch {
	case err == nil && u.Scheme == "s3" && u.Host != "":
		return openS3(ctx, u.Host, keyPrefix(u.Path), opts)
	case err == nil && u.Scheme == "file" && u.Host == "" && u.Path != "":
		if opts.MustExist {
			return openExistingFile(u.Path)
		}
		return openFile(u.Path)
	}
	return nil, misconfigured("%q is no store URL: pass --store s3://BUCKET/PREFIX or --store file:///DIR", storeURL)
}

// keyPrefix ends in a slash, so that the clusters at /a and /ab never see each other's keys.
func keyPrefix(urlPath string) string {
	if trimmed := strings.Trim(urlPath, "/"); trimmed != "" {
		return trimmed + "/"
	}
	return ""
}

// within returns the offsets that r covers in an object of the given size.
// A Range without a Length runs to the object's end.
func within(r store.Range, size int64) (start, end int64) {
	start = min(r.Offset, size)
	if r.Length == 0 {
		return start, size
	}
	return start, start + min(r.Length, size-start)
}
