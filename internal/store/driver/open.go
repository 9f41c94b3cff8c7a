package driver

import (
	"context"
	"log/slog"
	"net/url"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"driftlog/internal/store"
	"driftlog/internal/store/file"
	"driftlog/internal/store/s3"
)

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
	case err == nil && u.User != nil:
		return nil, store.Misconfigured("a store URL takes no user or password: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case strings.ContainsAny(storeURL, "?#"): // what follows would be dropped, and two prefixes taken for one
		return nil, store.Misconfigured("a store URL takes no ? or #: leave out all from there on, or write %%3F or %%23 if it is part of the name")
	case err == nil && u.Scheme == "s3" && u.Host != "":
		return s3.Open(ctx, u.Host, keyPrefix(u.Path), s3.Options{Endpoint: opts.S3Endpoint, Logger: opts.Logger, Metrics: opts.Metrics})
	case err == nil && u.Scheme == "file" && u.Host == "" && u.Path != "":
		if opts.MustExist {
			return file.OpenExisting(u.Path)
		}
		return file.Open(u.Path)
	}
	return nil, store.Misconfigured("%q is no store URL: pass --store s3://BUCKET/PREFIX or --store file:///DIR", storeURL)
}

// keyPrefix ends in a slash, so that the clusters at /a and /ab never see each other's keys.
func keyPrefix(urlPath string) string {
	if trimmed := strings.Trim(urlPath, "/"); trimmed != "" {
		return trimmed + "/"
	}
	return ""
}
