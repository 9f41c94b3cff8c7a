package localstore

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	maxKeysPerCall   = 1000 // as on S3, for a listing and for a delete
	maxDocumentBytes = 4 << 20
	// parallelDeletes lets a file system commit many of one call's deletes together.
	parallelDeletes = 64
)

var calls = map[Kind]func(*Server, *request) (*answer, error){
	Put:            (*Server).putObject,
	Get:            (*Server).getObject,
	Head:           (*Server).headObject,
	Delete:         (*Server).deleteObject,
	DeleteMany:     (*Server).deleteObjects,
	List:           (*Server).listObjects,
	HeadBucket:     (*Server).headBucket,
	CreateBucket:   (*Server).createBucket,
	CreateUpload:   (*Server).createUpload,
	UploadPart:     (*Server).uploadPart,
	CompleteUpload: (*Server).completeUpload,
	AbortUpload:    (*Server).abortUpload,
}

// apply is the instant at which a request takes effect.
func (s *Server) apply(req *request) *answer {
	if err := s.admit(req); err != nil {
		return errorAnswer(err)
	}
	a, err := calls[req.kind](s, req)
	if err != nil {
		return errorAnswer(err)
	}
	return a
}

func (s *Server) admit(req *request) error {
	if !strings.HasPrefix(req.client, s.config.AccessKey) {
		return errInvalidAccessKey
	}
	if err := req.validate(); err != nil {
		return err
	}
	if req.kind != CreateBucket && !s.bucketExists(req.bucket) {
		return errNoSuchBucket
	}
	return nil
}

func (s *Server) bucketExists(bucket string) bool {
	return !s.config.StrictBuckets || slices.Contains(s.config.Buckets, bucket) || s.objects.head(bucket) != nil
}

func (s *Server) headBucket(*request) (*answer, error) { return emptyAnswer(http.StatusOK), nil }

func (s *Server) createBucket(req *request) (*answer, error) {
	if s.bucketExists(req.bucket) {
		return emptyAnswer(http.StatusOK), nil
	}
	_, err := s.objects.put(req.bucket, &payload{}, s.now(), condition{})
	return emptyAnswer(http.StatusOK), err
}

func (s *Server) putObject(req *request) (*answer, error) {
	o, err := s.objects.put(req.name(), req.body, s.now(), req.condition())
	if err != nil {
		return nil, err
	}
	a := emptyAnswer(http.StatusOK)
	a.header.Set("ETag", o.etag())
	return a, nil
}

func (s *Server) headObject(req *request) (*answer, error) {
	o := s.objects.head(req.name())
	if o == nil {
		return nil, errNoSuchKey
	}
	a := describe(o, req)
	a.length = 0
	return a, nil
}

func (s *Server) getObject(req *request) (*answer, error) {
	o, bytes, err := s.objects.get(req.name())
	if err != nil {
		return nil, err
	}
	a := describe(o, req)
	if a.length == 0 {
		bytes.free()
	} else {
		a.content = bytes
	}
	return a, nil
}

// describe answers a read in everything but its bytes.
func describe(o *object, req *request) *answer {
	when := req.condition()
	if err := (condition{match: when.match}).check(o); err != nil {
		return errorAnswer(err)
	}
	a := emptyAnswer(http.StatusOK)
	a.header.Set("ETag", o.etag())
	a.header.Set("Last-Modified", o.modified().Format(http.TimeFormat))
	if matches(when.noneMatch, o) {
		a.status = http.StatusNotModified
		return a
	}
	first, end, ranged := parseRange(req.header.Get("Range"), o.size)
	if ranged && first >= end {
		a = errorAnswer(errInvalidRange)
		a.header.Set("Content-Range", fmt.Sprintf("bytes */%d", o.size))
		return a
	}
	if ranged {
		a.status = http.StatusPartialContent
		a.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, end-1, o.size))
	}
	a.offset, a.length = first, end-first
	a.header.Set("Accept-Ranges", "bytes")
	a.header.Set("Content-Type", "binary/octet-stream")
	a.header.Set("Content-Length", strconv.FormatInt(a.length, 10))
	return a
}

// parseRange ignores a header that is malformed or names several ranges, as S3 does.
func parseRange(header string, size int64) (first, end int64, ranged bool) {
	span, isBytes := strings.CutPrefix(header, "bytes=")
	left, right, hasDash := strings.Cut(span, "-")
	from, badFrom := strconv.ParseUint(left, 10, 63)
	to, badTo := strconv.ParseUint(right, 10, 63)
	switch {
	case !isBytes || !hasDash:
	case left == "" && badTo == nil:
		return max(0, size-int64(to)), size, true
	case badFrom == nil && right == "":
		return int64(from), size, true
	case badFrom == nil && badTo == nil && from <= to:
		return int64(from), min(int64(to), size-1) + 1, true
	}
	return 0, size, false
}

func (s *Server) deleteObject(req *request) (*answer, error) {
	return emptyAnswer(http.StatusNoContent), s.objects.delete(req.name())
}

func (s *Server) deleteObjects(req *request) (*answer, error) {
	type entry struct{ Key string }
	var asked struct {
		Object []entry
		Quiet  bool
	}
	if !decodeXML(req.body, &asked) || len(asked.Object) == 0 || len(asked.Object) > maxKeysPerCall {
		return nil, errMalformedXML
	}
	var deletes errgroup.Group
	deletes.SetLimit(parallelDeletes)
	type refusal struct{ Key, Code, Message string }
	var deleted []entry
	var refused []refusal
	for _, o := range asked.Object {
		if !s.injector.mayDelete(req, o.Key) {
			refused = append(refused, refusal{o.Key, errKeyBusy.code, errKeyBusy.message})
			continue
		}
		deleted = append(deleted, o)
		deletes.Go(func() error { return s.objects.delete(req.bucket + "/" + o.Key) })
	}
	type DeleteResult struct {
		Namespace string `xml:"xmlns,attr"`
		Deleted   []entry
		Error     []refusal
	}
	result := DeleteResult{Namespace: s3Namespace, Error: refused}
	if !asked.Quiet {
		result.Deleted = deleted
	}
	return xmlAnswer(http.StatusOK, result), deletes.Wait()
}

func decodeXML(body *payload, into any) bool {
	return xml.NewDecoder(io.LimitReader(body.reader(), maxDocumentBytes)).Decode(into) == nil
}
