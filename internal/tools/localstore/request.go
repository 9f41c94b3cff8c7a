package localstore

import (
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"
)

const (
	maxBucketBytes = 63
	maxKeyBytes    = 1024
)

// A Kind is one of S3's calls.
type Kind string

const (
	Put            Kind = "put"
	Get            Kind = "get"
	Head           Kind = "head"
	Delete         Kind = "delete"
	DeleteMany     Kind = "delete-many"
	List           Kind = "list"
	HeadBucket     Kind = "head-bucket"
	CreateBucket   Kind = "create-bucket"
	CreateUpload   Kind = "create-upload"
	UploadPart     Kind = "upload-part"
	CompleteUpload Kind = "complete-upload"
	AbortUpload    Kind = "abort-upload"
	Unsupported    Kind = "unsupported"
)

// changesObjects tells whether a reader could notice that a call of this kind was applied.
func (k Kind) changesObjects() bool {
	return k == Put || k == CompleteUpload || k == Delete || k == DeleteMany
}

// A route is what tells calls apart in a path-style request.
type route struct {
	method      string
	hasKey      bool
	subresource string
}

var routes = map[route]Kind{
	{http.MethodPut, true, ""}:            Put,
	{http.MethodGet, true, ""}:            Get,
	{http.MethodHead, true, ""}:           Head,
	{http.MethodDelete, true, ""}:         Delete,
	{http.MethodPost, false, "delete"}:    DeleteMany,
	{http.MethodGet, false, ""}:           List,
	{http.MethodHead, false, ""}:          HeadBucket,
	{http.MethodPut, false, ""}:           CreateBucket,
	{http.MethodPost, true, "uploads"}:    CreateUpload,
	{http.MethodPut, true, "uploadId"}:    UploadPart,
	{http.MethodPost, true, "uploadId"}:   CompleteUpload,
	{http.MethodDelete, true, "uploadId"}: AbortUpload,
}

// subresources include some that no route serves, so that "PUT /bucket/key?tagging" is refused
// rather than taken for a put.
var subresources = []string{
	"delete", "uploads", "uploadId",
	"acl", "attributes", "cors", "encryption", "legal-hold", "lifecycle", "location", "object-lock",
	"policy", "retention", "tagging", "versionId", "versioning", "versions",
}

// A request is a call whose body has arrived whole. It does not depend on its connection.
type request struct {
	kind        Kind
	client      string // the access key id
	bucket, key string
	query       url.Values
	header      http.Header
	body        *payload
}

// parseRequest fills in everything but the body.
func parseRequest(r *http.Request) *request {
	req := &request{kind: Unsupported, query: r.URL.Query(), header: r.Header}
	req.bucket, req.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	credential := req.query.Get("X-Amz-Credential")
	if _, signed, found := strings.Cut(r.Header.Get("Authorization"), "Credential="); found {
		credential = signed
	}
	req.client, _, _ = strings.Cut(credential, "/")

	way := route{method: r.Method, hasKey: req.key != ""}
	for _, name := range subresources {
		if req.query.Has(name) {
			way.subresource = name
		}
	}
	if kind, found := routes[way]; found && req.bucket != "" && r.Header.Get("X-Amz-Copy-Source") == "" {
		req.kind = kind
	}
	return req
}

func (r *request) validate() error {
	switch {
	case r.kind == Unsupported:
		return errNotImplemented
	case len(r.bucket) > maxBucketBytes:
		return errInvalidBucketName
	case len(r.key) > maxKeyBytes:
		return errKeyTooLong
	case !utf8.ValidString(r.key):
		return errInvalidArgument.saying("A key must be UTF-8.")
	case r.kind == CompleteUpload:
		return nil // its checksums are of the object, not of the body
	}
	return verifyChecksums(r.header, r.body)
}

func (r *request) name() string { return r.bucket + "/" + r.key }

// subject is the key that a request names, or the prefix that it lists.
func (r *request) subject() string {
	if r.kind == List {
		return r.query.Get("prefix")
	}
	return r.key
}

// A condition is a request's If-Match and If-None-Match.
type condition struct{ match, noneMatch string }

func (r *request) condition() condition {
	return condition{r.header.Get("If-Match"), r.header.Get("If-None-Match")}
}

func (r *request) isConditionalWrite() bool {
	return (r.kind == Put || r.kind == CompleteUpload) && r.condition() != condition{}
}

// check takes nil for an object that does not exist.
func (c condition) check(o *object) error {
	switch {
	case c.match != "" && o == nil:
		return errNoSuchKey
	case c.match != "" && !matches(c.match, o), o != nil && matches(c.noneMatch, o):
		return errPreconditionFailed
	}
	return nil
}

func matches(etag string, o *object) bool {
	return etag == "*" || etag != "" && `"`+strings.Trim(etag, `"`)+`"` == o.etag()
}
