package localstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// maxIdleConnsPerPart is above any burst, so that a request seldom waits for a handshake.
	maxIdleConnsPerPart = 256
	routerBufferBytes   = 256 << 10
)

// A Router makes several Servers, its parts, look like one. It holds nothing, so each client can
// have its own beside it, and no machine then carries every byte.
//
// A key lives in one part, so calls on one object are as linearizable as ever. Any other call goes
// to every part and takes as long as the slowest. A listing is then no snapshot, as on S3: it has
// each object that was there throughout. Counters are each part's own.
type Router struct {
	parts []*url.URL
	// Keys that begin with apartPrefix live in apartParts instead.
	apartPrefix string
	apartParts  []*url.URL
	transport   *http.Transport
	proxy       *httputil.ReverseProxy
}

// NewRouter takes the parts' endpoints. Every router of a store must be given them in the same order.
func NewRouter(endpoints []string) (*Router, error) {
	r := &Router{transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnsPerPart, DisableCompression: true}}
	var err error
	if r.parts, err = parseParts(endpoints); err != nil {
		return nil, err
	}
	r.proxy = &httputil.ReverseProxy{
		Transport:  r.transport,
		BufferPool: &routerBuffers{},
		ErrorLog:   log.New(io.Discard, "", 0),
		Rewrite: func(p *httputil.ProxyRequest) {
			parts := r.parts
			if _, key, _ := strings.Cut(p.In.URL.Path[1:], "/"); r.isApart(key) {
				parts = r.apartParts
			}
			p.SetURL(parts[xxhash.Sum64String(p.In.URL.Path)%uint64(len(parts))])
		},
		// A 502 would be a kind of failure that no part has.
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { resetConnection(w) },
	}
	return r, nil
}

func parseParts(endpoints []string) (parts []*url.URL, _ error) {
	for _, endpoint := range endpoints {
		part, err := url.Parse(endpoint)
		if err != nil || part.Scheme != "http" || part.Host == "" {
			return nil, fmt.Errorf("%q is not an endpoint such as http://HOST:PORT", endpoint)
		}
		parts = append(parts, part)
	}
	if len(parts) == 0 {
		return nil, errors.New("a router needs at least one part")
	}
	return parts, nil
}

// KeepApart gives the keys with a prefix parts of their own, which calls about other keys do not wait for.
// It must be called before Serve.
func (r *Router) KeepApart(prefix string, endpoints []string) (err error) {
	r.apartPrefix = prefix
	r.apartParts, err = parseParts(endpoints)
	return err
}

func (r *Router) isApart(key string) bool {
	return r.apartParts != nil && strings.HasPrefix(key, r.apartPrefix)
}

// partsFor are those that a call about many keys, or none, may concern.
func (r *Router) partsFor(req *request, body []byte) []*url.URL {
	switch prefix := req.query.Get("prefix"); {
	case req.kind == List && r.isApart(prefix):
		return r.apartParts
	case req.kind == List && !strings.HasPrefix(r.apartPrefix, prefix),
		req.query.Has("delete") && !bytes.Contains(body, []byte(r.apartPrefix)):
		return r.parts
	}
	return slices.Concat(r.parts, r.apartParts)
}

// Serve serves listener until ctx ends.
func (r *Router) Serve(ctx context.Context, listener net.Listener) error {
	defer r.transport.CloseIdleConnections()
	return serve(ctx, listener, r)
}

func (r *Router) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	req := parseRequest(in)
	switch {
	case in.URL.Path == adminPath+"stats":
		http.Error(w, "a router counts nothing: ask each part", http.StatusNotImplemented)
		return
	case req.key != "" && !strings.HasPrefix(in.URL.Path, adminPath):
		r.proxy.ServeHTTP(w, in)
		return
	}
	answers, err := r.askAll(req, in)
	if err != nil {
		resetConnection(w)
	}
	worst := slices.MaxFunc(answers, func(a, b *answer) int { return cmp.Compare(a.status, b.status) })
	if req.kind == List && worst.status == http.StatusOK {
		worst = joinListings(req, answers)
	}
	worst.send(w)
}

// askAll sends a request to every part. Deleting a key where it is not does no harm.
func (r *Router) askAll(req *request, in *http.Request) ([]*answer, error) {
	body, err := io.ReadAll(io.LimitReader(in.Body, maxDocumentBytes))
	if err != nil {
		return nil, err
	}
	query := in.URL.Query()
	query.Del("encoding-type") // listings are joined in the order of the true keys
	parts := r.partsFor(req, body)
	answers := make([]*answer, len(parts))
	asking, ctx := errgroup.WithContext(in.Context())
	for i, part := range parts {
		asking.Go(func() (err error) {
			target := url.URL{Scheme: part.Scheme, Host: part.Host, Path: in.URL.Path, RawQuery: query.Encode()}
			answers[i], err = r.ask(ctx, in, target, body)
			return err
		})
	}
	return answers, asking.Wait()
}

func (r *Router) ask(ctx context.Context, in *http.Request, target url.URL, body []byte) (*answer, error) {
	out, err := http.NewRequestWithContext(ctx, in.Method, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	out.Header = in.Header
	response, err := r.transport.RoundTrip(out)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	document, err := io.ReadAll(response.Body)
	return &answer{status: response.StatusCode, header: response.Header, document: document}, err
}

// joinListings makes one page of the parts' pages. A part that was cut short gave a whole page by
// itself, so nothing that it left out belongs on this one.
func joinListings(req *request, answers []*answer) *answer {
	var joined listResult
	for _, a := range answers {
		var part listResult
		if err := xml.Unmarshal(a.document, &part); err != nil {
			return errorAnswer(err)
		}
		joined.MaxKeys, joined.IsTruncated = part.MaxKeys, joined.IsTruncated || part.IsTruncated
		joined.Contents = append(joined.Contents, part.Contents...)
		joined.CommonPrefixes = append(joined.CommonPrefixes, part.CommonPrefixes...)
	}
	last := joined.cutToPage()
	joined.describe(req, last)
	a := xmlAnswer(http.StatusOK, joined)
	a.header.Set("Date", answers[0].header.Get("Date"))
	return a
}

// cutToPage puts the entries in order, keeps as many as were asked for, and returns the last.
func (l *listResult) cutToPage() (last string) {
	slices.SortFunc(l.Contents, func(a, b listedObject) int { return cmp.Compare(a.Key, b.Key) })
	slices.SortFunc(l.CommonPrefixes, func(a, b listedPrefix) int { return cmp.Compare(a.Prefix, b.Prefix) })
	l.CommonPrefixes = slices.Compact(l.CommonPrefixes)
	objects, prefixes := 0, 0
	for objects+prefixes < min(l.MaxKeys, maxKeysPerCall, len(l.Contents)+len(l.CommonPrefixes)) {
		if prefixes == len(l.CommonPrefixes) || objects < len(l.Contents) && l.Contents[objects].Key < l.CommonPrefixes[prefixes].Prefix {
			last, objects = l.Contents[objects].Key, objects+1
		} else {
			last, prefixes = l.CommonPrefixes[prefixes].Prefix, prefixes+1
		}
	}
	l.IsTruncated = l.IsTruncated || objects < len(l.Contents) || prefixes < len(l.CommonPrefixes)
	l.Contents, l.CommonPrefixes = l.Contents[:objects], l.CommonPrefixes[:prefixes]
	return last
}

type routerBuffers struct{ pool sync.Pool }

func (b *routerBuffers) Get() []byte {
	if buffer, ok := b.pool.Get().(*[routerBufferBytes]byte); ok {
		return buffer[:]
	}
	return make([]byte, routerBufferBytes)
}

func (b *routerBuffers) Put(buffer []byte) { b.pool.Put((*[routerBufferBytes]byte)(buffer)) }
