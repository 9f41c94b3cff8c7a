//go:build clouds

package emulators

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A Front stands before an emulator, and adds what that lacks: latency, faults, and Google's one upload a second for a key.
type Front struct {
	// Server is the way to the emulator through the front.
	Server
	// While Unwell is set, one request in mishapEvery has a mishap, of each kind in turn. While Down is, none gets through.
	Unwell, Down atomic.Bool
	// BusyKeys counts the uploads that came too soon.
	BusyKeys atomic.Int64

	target    *url.URL
	transport http.Transport
	requests  atomic.Int64
	mu        sync.Mutex
	uploaded  map[string]time.Time
}

const mishapEvery = 8

// Each mishap is given a function that has the request take effect.
var mishaps = []func(w http.ResponseWriter, apply func()){
	func(w http.ResponseWriter, _ func()) { w.WriteHeader(http.StatusInternalServerError) },
	func(w http.ResponseWriter, _ func()) { w.WriteHeader(http.StatusServiceUnavailable) },
	func(w http.ResponseWriter, _ func()) { http.Error(w, "Not Found", http.StatusNotFound) },
	func(w http.ResponseWriter, _ func()) { fmt.Fprint(w, "<html>Back soon</html>") },
	func(w http.ResponseWriter, apply func()) { apply(); w.WriteHeader(http.StatusInternalServerError) },
	func(_ http.ResponseWriter, apply func()) { apply(); panic(http.ErrAbortHandler) },
	func(_ http.ResponseWriter, apply func()) {
		time.AfterFunc(time.Second, apply)
		panic(http.ErrAbortHandler)
	},
}

// Rounds counts how often every kind of mishap has happened.
func (f *Front) Rounds() int64 { return f.requests.Load() / mishapEvery / int64(len(mishaps)) }

// NewFront serves until the test ends.
func NewFront(t *testing.T, s Server) *Front {
	target, err := url.Parse(s.Options.S3Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	f := &Front{Server: s, target: target, uploaded: map[string]time.Time{}}
	f.transport.MaxIdleConnsPerHost, f.transport.IdleConnTimeout, f.transport.DisableCompression = 256, time.Second, true
	web := httptest.NewServer(f)
	t.Cleanup(web.Close)
	f.Options.S3Endpoint = web.URL + target.Path
	return f
}

func (f *Front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil || f.Down.Load() {
		panic(http.ErrAbortHandler)
	}
	// As at a real store, a request that has arrived takes effect even if its sender has died.
	out := r.Clone(context.Background())
	out.RequestURI, out.URL.Scheme, out.URL.Host, out.Body = "", f.target.Scheme, f.target.Host, nil
	if len(body) > 0 {
		out.Body = io.NopCloser(bytes.NewReader(body))
	}
	time.Sleep(rand.N(10 * time.Millisecond)) // so that puts land out of order
	if f.Unwell.Load() {
		if n := int(f.requests.Add(1)); n%mishapEvery == 0 {
			mishaps[n/mishapEvery%len(mishaps)](w, func() { f.pass(httptest.NewRecorder(), out) })
			return
		}
	}
	if r.URL.Query().Has("uploadType") && f.tooSoon(body) {
		f.BusyKeys.Add(1)
		http.Error(w, `{"error": {"message": "The key is over the rate limit for object mutation."}}`, http.StatusTooManyRequests)
		return
	}
	f.pass(w, out)
}

func (f *Front) pass(w http.ResponseWriter, out *http.Request) {
	resp, err := f.transport.RoundTrip(out)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer resp.Body.Close()
	maps.Copy(w.Header(), resp.Header)
	w.WriteHeader(resp.StatusCode)
	_, _ = io.Copy(w, resp.Body) // a body that is cut short is shorter than it has said
}

var uploadsName = regexp.MustCompile(`"name":"[^"]*"`)

func (f *Front) tooSoon(upload []byte) bool {
	name := string(uploadsName.Find(upload))
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.uploaded[name]) < time.Second {
		return true
	}
	f.uploaded[name] = time.Now()
	return false
}
