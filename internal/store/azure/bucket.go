// Package azure is a [store.Bucket] on Azure Blob Storage, by its REST API. No call is retried, and each turns
// the answer into one of package store's errors. journal/clouds.md says why Microsoft's library is not used.
package azure

import (
	"context"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"driftlog/internal/store"
	"driftlog/internal/store/remote"
)

const (
	// apiVersion is the first in which a listing can start from a name.
	apiVersion   = "2026-02-06"
	maxBatchKeys = 256
	loginAdvice  = "set AZURE_STORAGE_KEY or AZURE_STORAGE_SAS_TOKEN, or give the machine or pod an identity"
)

// A Bucket is a prefix of a container.
type Bucket struct {
	*remote.Transport
	account           account
	tokens            *remote.Renewer[remote.Token] // nil if the account has a key or a signature
	container, prefix string
	// These are what the answers to puts have shown.
	checksBodies, keepsVersions atomic.Bool
}

// Open takes the account from the environment.
func Open(ctx context.Context, container, prefix string, opts remote.Options) (store.Bucket, error) {
	account, err := findAccount(opts.Endpoint)
	if err != nil {
		return nil, err
	}
	b := &Bucket{Transport: remote.NewTransport(nil, opts.Logger), account: account, container: container, prefix: prefix}
	if len(account.key) == 0 && account.signature == nil {
		if b.tokens, err = opts.Tokens(ctx, account.endpoint, loginAdvice); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// newRequest takes a path within the account.
func (b *Bucket) newRequest(method, path string, query url.Values) *http.Request {
	maps.Copy(query, b.account.signature)
	u := *b.account.endpoint
	u.Path, u.RawQuery = u.Path+"/"+path, strings.ReplaceAll(query.Encode(), "+", "%20")
	return &http.Request{Method: method, URL: &u, Header: http.Header{}}
}

func (b *Bucket) blobRequest(method, key string) *http.Request {
	return b.newRequest(method, b.container+"/"+b.prefix+key, url.Values{})
}

func (b *Bucket) send(ctx context.Context, req *http.Request, body [][]byte) (*http.Response, error) {
	req.ContentLength = store.BodyBytes(body)
	req.Header.Set("x-ms-version", apiVersion)
	b.authorize(req)
	resp, err := b.Do(req.WithContext(remote.WithBody(ctx, body)))
	if err == nil && refusedForDate(req, resp) {
		resp.Body.Close()
		return nil, remote.ErrSkewed
	}
	return resp, err
}

func (b *Bucket) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	req := b.blobRequest(http.MethodGet, key)
	req.Header.Set("Range", remote.RangeHeader(r))
	resp, err := b.send(ctx, req, nil)
	if err == nil && remote.HasObject(resp) {
		return remote.ReadObject(resp, r)
	}
	switch answer, err := remote.ReadDocument(resp, err); {
	case err != nil:
		return nil, err
	case says(answer, http.StatusNotFound, "BlobNotFound"):
		return nil, store.ErrNotFound
	case says(answer, http.StatusRequestedRangeNotSatisfiable, "InvalidRange"):
		return nil, nil
	default:
		return nil, b.explain(answer)
	}
}

type listing struct {
	XMLName    xml.Name `xml:"EnumerationResults"`
	NextMarker string
	Blobs      []struct {
		Name     string
		Size     int64  `xml:"Properties>Content-Length"`
		Modified string `xml:"Properties>Last-Modified"`
		// ResourceType is only given by an account with a hierarchical namespace.
		ResourceType string `xml:"Properties>ResourceType"`
	} `xml:"Blobs>Blob"`
}

// List asks for one page.
func (b *Bucket) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	if limit <= 0 {
		return nil, nil
	}
	page := remote.NewPage(b.prefix, prefix, after, limit)
	query := url.Values{"restype": {"container"}, "comp": {"list"}, "maxresults": {strconv.Itoa(page.Size)}}
	for name, value := range map[string]string{"prefix": page.Prefix, "startFrom": page.From, "marker": page.Token} {
		if value != "" {
			query.Set(name, value)
		}
	}
	var listed listing
	if err := b.describe(ctx, b.container, query, &listed); err != nil {
		return nil, err
	}
	objects := make([]store.Object, len(listed.Blobs))
	for i, blob := range listed.Blobs {
		if blob.ResourceType != "" {
			return nil, store.Misconfigured("the account has a hierarchical namespace, which lists folders, and not in key order: use an account without")
		}
		modified, _ := http.ParseTime(blob.Modified) // the page refuses the zero time
		objects[i] = store.Object{Key: blob.Name, Size: blob.Size, Modified: modified}
	}
	return page.Result(objects, listed.NextMarker)
}

// describe gets a document whose root must have the name that into asks for.
func (b *Bucket) describe(ctx context.Context, path string, query url.Values, into any) error {
	answer, err := remote.ReadDocument(b.send(ctx, b.newRequest(http.MethodGet, path, query), nil))
	if err != nil {
		return err
	} else if answer.Status != http.StatusOK {
		return b.explain(answer)
	} else if err := xml.Unmarshal(answer.Body, into); err != nil {
		return fmt.Errorf("%w: %v", remote.ErrNotTheStore, err)
	}
	return nil
}

func (b *Bucket) Delete(ctx context.Context, keys []string) error {
	return remote.DeleteInBatches(keys, maxBatchKeys, func(keys []string) ([]error, error) { return b.deleteBatch(ctx, keys) })
}

func (b *Bucket) deleteBatch(ctx context.Context, keys []string) ([]error, error) {
	requests := make([]*http.Request, len(keys))
	for i, key := range keys {
		requests[i] = b.blobRequest(http.MethodDelete, key)
		b.authorize(requests[i])
	}
	kind, body := remote.EncodeBatch(requests, "%d")
	req := b.newRequest(http.MethodPost, b.container, url.Values{"restype": {"container"}, "comp": {"batch"}})
	req.Header.Set("Content-Type", kind)
	answer, err := remote.ReadDocument(b.send(ctx, req, [][]byte{body}))
	if err != nil {
		return nil, err
	} else if answer.Status != http.StatusAccepted {
		return nil, b.explain(answer)
	}
	return remote.DecodeBatch(answer, len(keys), func(one remote.Document) error {
		if one.Status == http.StatusAccepted || says(one, http.StatusNotFound, "BlobNotFound") {
			return nil
		}
		return b.explain(one)
	})
}
