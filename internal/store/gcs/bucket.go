// Package gcs is a [store.Bucket] on Google Cloud Storage, by its JSON API. No call is retried, and each turns
// the answer into one of package store's errors. journal/clouds.md says why Google's library is not used.
package gcs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

const (
	googlesEndpoint = "https://storage.googleapis.com"
	maxBatchKeys    = 100
	loginAdvice     = "set GOOGLE_APPLICATION_CREDENTIALS, or run on a machine or in a pod that has a service account"
)

// A Bucket is a prefix of a bucket on Google Cloud Storage.
type Bucket struct {
	*remote.Transport
	tokens                 *remote.Renewer[remote.Token] // nil if requests carry none
	endpoint, name, prefix string
	checksBodies           atomic.Bool
}

// Open sends requests without a token only to what must be an emulator, and only if no credentials are named.
func Open(ctx context.Context, name, prefix string, opts remote.Options) (store.Bucket, error) {
	emulator := os.Getenv("STORAGE_EMULATOR_HOST")
	if emulator != "" && !strings.Contains(emulator, "://") {
		emulator = "http://" + emulator
	}
	endpoint, err := remote.ParseEndpoint(cmp.Or(opts.Endpoint, emulator, googlesEndpoint))
	if err != nil {
		return nil, err
	}
	b := &Bucket{Transport: remote.NewTransport(nil, opts.Logger), endpoint: endpoint.String(), name: name, prefix: prefix}
	if os.Getenv("GOOGLE_APPLICATION_CREDENTIALS") != "" || endpoint.Scheme == "https" && !remote.IsLocal(endpoint) {
		if b.tokens, err = opts.Tokens(ctx, endpoint, loginAdvice); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *Bucket) bucketPath() string { return "/storage/v1/b/" + url.PathEscape(b.name) }

func (b *Bucket) objectPath(key string) string {
	return b.bucketPath() + "/o/" + url.PathEscape(b.prefix+key)
}

// send takes a path with its query.
func (b *Bucket) send(ctx context.Context, method, path string, header http.Header, body [][]byte) (*http.Response, error) {
	req, err := http.NewRequestWithContext(remote.WithBody(ctx, body), method, b.endpoint+path, nil)
	if err != nil {
		return nil, err
	}
	if req.Header = header; b.tokens != nil {
		header.Set("Authorization", "Bearer "+b.tokens.Current().Text)
	}
	return b.Do(req)
}

// describe decodes a success that says it is of some kind, as each of Google's does and no proxy's page.
func (b *Bucket) describe(answer remote.Document, kind string, into any) error {
	if answer.Status != http.StatusOK {
		return b.explain(answer)
	}
	var said struct{ Kind string }
	if json.Unmarshal(answer.Body, &said) != nil || said.Kind != kind {
		return fmt.Errorf("%w: the answer is no %s", remote.ErrNotTheStore, kind)
	}
	return json.Unmarshal(answer.Body, into)
}

func (b *Bucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	header := http.Header{"Range": {remote.RangeHeader(r)}}
	resp, err := b.send(ctx, http.MethodGet, b.objectPath(key)+"?alt=media", header, nil)
	if err == nil && remote.HasObject(resp) {
		return remote.ReadObject(resp, r)
	}
	answer, err := remote.ReadDocument(resp, err)
	switch refused := refusalIn(answer); {
	case err != nil:
		return nil, err
	case answer.Status == http.StatusNotFound && strings.HasPrefix(refused.message, "No such object"):
		return nil, store.ErrNotFound
	case answer.Status == http.StatusNotFound && !refused.lacksBucket(), answer.Status == http.StatusRequestedRangeNotSatisfiable:
		return nil, b.confirmNothingAt(ctx, key, r.Offset)
	}
	return nil, b.explain(answer)
}

// confirmNothingAt is for a bare status which says that there is no such object, or that it ends before an offset. That may be about
// the bucket, or be a proxy's. Google has no code that tells those apart, so a listing decides. It returns what the get is to.
func (b *Bucket) confirmNothingAt(ctx context.Context, key string, offset int64) error {
	first, err := b.List(ctx, key, "", 1)
	_, short := errors.AsType[*store.ShortPage](err)
	switch found := len(first) > 0 && first[0].Key == key; {
	case short || found && first[0].Size > offset:
		return fmt.Errorf("a get of %s has found nothing, which a listing does not bear out", key)
	case err == nil && !found:
		return store.ErrNotFound
	}
	return err
}

// List asks for one page.
func (b *Bucket) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	if limit <= 0 {
		return nil, nil
	}
	page := remote.NewPage(b.prefix, prefix, after, limit)
	query := url.Values{"prefix": {page.Prefix}, "maxResults": {strconv.Itoa(page.Size)}, "fields": {"kind,nextPageToken,items(name,size,timeCreated)"}}
	if page.From != "" {
		query.Set("startOffset", page.From)
	}
	if page.Token != "" {
		query.Set("pageToken", page.Token)
	}
	answer, err := remote.ReadDocument(b.send(ctx, http.MethodGet, b.bucketPath()+"/o?"+query.Encode(), http.Header{}, nil))
	if err != nil {
		return nil, err
	}
	var listing struct {
		NextPageToken string
		Items         []struct {
			Name        string
			Size        int64     `json:",string"`
			TimeCreated time.Time // of this content; "updated" also moves with its metadata
		}
	}
	if err := b.describe(answer, "storage#objects", &listing); err != nil {
		return nil, err
	}
	objects := make([]store.Object, len(listing.Items))
	for i, item := range listing.Items {
		objects[i] = store.Object{Key: item.Name, Size: item.Size, Modified: item.TimeCreated}
	}
	return page.Result(objects, listing.NextPageToken)
}

func (b *Bucket) Delete(ctx context.Context, keys []string) error {
	return remote.DeleteInBatches(keys, maxBatchKeys, func(keys []string) ([]error, error) { return b.deleteBatch(ctx, keys) })
}

func (b *Bucket) deleteBatch(ctx context.Context, keys []string) (_ []error, err error) {
	requests := make([]*http.Request, len(keys))
	for i, key := range keys {
		if requests[i], err = http.NewRequest(http.MethodDelete, b.objectPath(key), nil); err != nil {
			return nil, err
		}
	}
	kind, body := remote.EncodeBatch(requests, "<%d>")
	answer, err := remote.ReadDocument(b.send(ctx, http.MethodPost, "/batch/storage/v1", http.Header{"Content-Type": {kind}}, [][]byte{body}))
	if err != nil {
		return nil, err
	} else if answer.Status != http.StatusOK {
		return nil, b.explain(answer)
	}
	return remote.DecodeBatch(answer, len(keys), func(one remote.Document) error {
		if one.Status == http.StatusOK || one.Status == http.StatusNoContent || one.Status == http.StatusNotFound && !refusalIn(one).lacksBucket() {
			return nil
		}
		return b.explain(one)
	})
}
