package localstore

import (
	"crypto/rand"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
)

// As on S3.
const (
	minPartBytes  = 5 << 20
	maxPartNumber = 10_000
)

// uploads are the multipart uploads under way. Their parts are in memory, also for a store on disk:
// a restart forgets them, and their clients get NoSuchUpload.
type uploads struct {
	mu   sync.Mutex
	open map[uploadKey]map[int]part
}

type uploadKey struct{ name, id string }

func (r *request) upload() uploadKey { return uploadKey{r.name(), r.query.Get("uploadId")} }

type part struct {
	etag  string
	bytes *payload
}

type namedPart struct {
	PartNumber int
	ETag       string
}

func (u *uploads) begin(key uploadKey) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.open[key] = map[int]part{}
}

func (u *uploads) add(key uploadKey, number int, p part) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	parts := u.open[key]
	if parts == nil {
		return errNoSuchUpload
	}
	if old, found := parts[number]; found {
		old.bytes.free()
	}
	p.bytes.retain()
	parts[number] = p
	return nil
}

// choose returns the named parts' bytes, which the caller must release.
func (u *uploads) choose(key uploadKey, named []namedPart) ([]*payload, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	parts := u.open[key]
	if parts == nil {
		return nil, errNoSuchUpload
	}
	var chosen []*payload
	for i, name := range named {
		p, found := parts[name.PartNumber]
		switch {
		case i > 0 && name.PartNumber <= named[i-1].PartNumber:
			return nil, errInvalidPartOrder
		case !found || p.etag != strings.Trim(name.ETag, `"`):
			return nil, errInvalidPart
		case i > 0 && chosen[i-1].size() < minPartBytes:
			return nil, errEntityTooSmall
		}
		chosen = append(chosen, p.bytes)
	}
	for _, bytes := range chosen {
		bytes.retain()
	}
	return chosen, nil
}

func (u *uploads) end(key uploadKey) (wasOpen bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	parts, wasOpen := u.open[key]
	for _, p := range parts {
		p.bytes.free()
	}
	delete(u.open, key)
	return wasOpen
}

func (s *Server) createUpload(req *request) (*answer, error) {
	id := rand.Text()
	s.uploads.begin(uploadKey{req.name(), id})
	type InitiateMultipartUploadResult struct{ Bucket, Key, UploadId string }
	return xmlAnswer(http.StatusOK, InitiateMultipartUploadResult{req.bucket, req.key, id}), nil
}

func (s *Server) uploadPart(req *request) (*answer, error) {
	number, err := strconv.Atoi(req.query.Get("partNumber"))
	if err != nil || number < 1 || number > maxPartNumber {
		return nil, errInvalidArgument.saying("A partNumber runs from 1 to 10,000.")
	}
	p := part{etag: rand.Text(), bytes: req.body}
	a := emptyAnswer(http.StatusOK)
	a.header.Set("ETag", `"`+p.etag+`"`)
	return a, s.uploads.add(req.upload(), number, p)
}

func (s *Server) completeUpload(req *request) (*answer, error) {
	var asked struct{ Part []namedPart }
	if !decodeXML(req.body, &asked) || len(asked.Part) == 0 {
		return nil, errMalformedXML
	}
	parts, err := s.uploads.choose(req.upload(), asked.Part)
	if err != nil {
		return nil, err
	}
	readers := make([]io.Reader, len(parts))
	for i, p := range parts {
		defer p.free()
		readers[i] = p.reader()
	}
	whole, err := readPayload(io.MultiReader(readers...))
	if err != nil {
		return nil, err
	}
	defer whole.free()
	o, err := s.objects.put(req.name(), whole, s.now(), req.condition())
	if err != nil {
		return nil, err
	}
	s.uploads.end(req.upload())
	type CompleteMultipartUploadResult struct{ Bucket, Key, ETag string }
	return xmlAnswer(http.StatusOK, CompleteMultipartUploadResult{req.bucket, req.key, o.etag()}), nil
}

func (s *Server) abortUpload(req *request) (*answer, error) {
	if !s.uploads.end(req.upload()) {
		return nil, errNoSuchUpload
	}
	return emptyAnswer(http.StatusNoContent), nil
}
