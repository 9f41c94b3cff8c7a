// Package localstore imitates a cloud object store: an HTTP server that speaks enough of
// S3's path-style API for the AWS SDKs to use it unchanged, and that is slow and fails on request.
//
// Every call is linearizable, put-if-absent and listings included. On disk, a change is neither
// answered nor visible until it would survive a power cut. A request waits half of its latency, is
// applied, and waits the other half; once its body has arrived it is applied even if its client
// has gone, as the put of a paused or killed node would be.
//
// A client is known by its access key id. Signatures are not checked, and an object's content type
// and user metadata are not kept. This is a tool for development and tests, not a store for real data.
package localstore

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// DefaultBucket is the bucket that exists unless others are named.
const DefaultBucket = "driftlog"

// Config describes a Server. The zero value is an instant, healthy store in memory.
type Config struct {
	Dir     string // empty for a store in memory
	Latency Span
	Faults  Faults // Everyone's, to begin with
	Seed    uint64 // of every client's sequence of latencies and faults

	// Every bucket exists, unless StrictBuckets allows only Buckets and those made by CreateBucket.
	Buckets       []string
	StrictBuckets bool
	// AccessKey is what every access key id must begin with. The rest of an id tells clients apart.
	AccessKey string
	ClockSkew time.Duration

	// CopyDir, if set, gets a copy of each object that is stored under a key with CopyKeys in it. See [TakeCopies].
	CopyDir, CopyKeys string
}

// A Server is the store, as an http.Handler. It serves the admin API as well.
type Server struct {
	config    Config
	objects   *objects
	uploads   uploads
	injector  *injector
	counters  counters
	clockSkew atomic.Int64
	admin     http.Handler

	mu      sync.Mutex // orders additions to working before the wait for it
	closed  chan struct{}
	working sync.WaitGroup
}

// New opens a store, with the objects that config.Dir holds.
func New(config Config) (*Server, error) {
	s := &Server{
		config:   config,
		objects:  newObjects(memory{}, nil),
		uploads:  uploads{open: map[uploadKey]map[int]part{}},
		injector: newInjector(config.Seed, config.Latency),
		counters: counters{tallies: map[Class]Tally{}, listings: map[string]int64{}},
		closed:   make(chan struct{}),
	}
	s.admin = s.adminHandler()
	s.SetClockSkew(config.ClockSkew)
	if err := s.SetFaults(Everyone, config.Faults); err != nil {
		return nil, err
	}
	if config.Dir != "" {
		d, found, err := openDisk(config.Dir)
		if err != nil {
			return nil, err
		}
		s.objects = newObjects(d, found)
	}
	if config.CopyDir != "" {
		s.objects.medium = witness{s.objects.medium, config.CopyDir, config.CopyKeys}
	}
	return s, nil
}

// Close drops the requests that are waiting, lets the others finish, and frees the store.
// Call it once, and before closing an httptest.Server, which would wait for requests that hang.
func (s *Server) Close() error {
	s.mu.Lock()
	close(s.closed)
	s.mu.Unlock()
	s.working.Wait()
	for key := range s.uploads.open {
		s.uploads.end(key)
	}
	return s.objects.close()
}

// Serve serves listener until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	return serve(ctx, listener, s)
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	web := &http.Server{Handler: handler}
	defer context.AfterFunc(ctx, func() { web.Close() })()
	if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// SetFaults replaces the Faults of one client, or Everyone's.
func (s *Server) SetFaults(client string, f Faults) error {
	if err := f.validate(); err != nil {
		return err
	}
	s.injector.set(client, f)
	return nil
}

// Heal ends all Faults, of every client.
func (s *Server) Heal() { s.injector.heal() }

// SetLatency replaces the latency of a healthy request.
func (s *Server) SetLatency(latency Span) { s.injector.setLatency(latency) }

// SetClockSkew sets how far the store's clock, as seen in Date and Last-Modified, is ahead of the machine's.
func (s *Server) SetClockSkew(skew time.Duration) { s.clockSkew.Store(int64(skew)) }

// Stats returns the counters.
func (s *Server) Stats() Stats {
	stats := s.counters.snapshot()
	stats.Objects, stats.ObjectBytes = s.objects.held()
	return stats
}

func (s *Server) now() time.Time { return time.Now().Add(time.Duration(s.clockSkew.Load())) }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.Path, adminPath) {
		s.admin.ServeHTTP(w, r)
		return
	}
	if !s.enter() {
		resetConnection(w)
	}
	defer s.working.Done()
	a := s.exchange(r)
	if a == nil {
		resetConnection(w)
	}
	defer a.free()
	w.Header().Set("Date", s.now().UTC().Format(http.TimeFormat))
	a.send(w)
}

func (s *Server) enter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.closed:
		return false
	default:
		s.working.Add(1)
		return true
	}
}

// exchange takes a request from its arrival to its answer, which is nil if the client gets none.
func (s *Server) exchange(r *http.Request) *answer {
	req := parseRequest(r)
	var err error
	if req.body, err = readBody(r); err != nil {
		s.counters.count(req, Invalid, 0, 0)
		return errorAnswer(err)
	}
	defer req.body.free()
	gone := r.Context().Done()
	if !s.reachable(req, gone) {
		s.counters.count(req, Unreachable, 0, 0)
		return nil
	}
	drawn := s.injector.draw(req)
	if !s.wait(time.After(drawn.leg(req.body.size())), nil) {
		return nil
	}
	a, outcome := s.applyAsFated(req, drawn)
	s.injector.applied(req, drawn)
	s.counters.count(req, outcome, req.body.size(), a.length)
	if outcome == Silent {
		s.wait(nil, gone)
	} else if s.wait(time.After(drawn.leg(a.length)), gone) && s.reachable(req, gone) &&
		outcome != LostAnswer && outcome != LateWrite {
		return a
	}
	a.free()
	return nil
}

func (s *Server) applyAsFated(req *request, drawn fate) (*answer, Outcome) {
	switch drawn.mishap {
	case "":
		a := s.apply(req)
		return a, outcomeOf(a.status)
	case DamagedBody:
		req.body.from(drawn.damagedBit / 8)[0] ^= 1 << (drawn.damagedBit % 8) // nobody else has the body yet
		return s.apply(req), DamagedBody
	case Throttled:
		return errorAnswer(errSlowDown), Throttled
	case KeyBusy:
		return errorAnswer(errKeyBusy), KeyBusy
	case Conflict:
		return errorAnswer(errConflict), Conflict
	case ErrorAfter, LostAnswer, Silent:
		s.apply(req).free()
	case LateWrite:
		req.body.retain()
		s.working.Go(func() {
			defer req.body.free()
			if s.wait(time.After(drawn.lateBy), nil) {
				s.apply(req).free()
			}
		})
	}
	return errorAnswer(errInternal), drawn.mishap
}

// reachable waits out a Hang, and tells whether the client and the store can talk.
func (s *Server) reachable(req *request, gone <-chan struct{}) bool {
	for {
		outage, changed := s.injector.outage(req)
		if outage != Hang {
			return outage != Reset
		}
		select {
		case <-changed:
		case <-gone:
			return false
		case <-s.closed:
			return false
		}
	}
}

// wait tells whether the timer fired before the client went or the store closed.
func (s *Server) wait(timer <-chan time.Time, gone <-chan struct{}) bool {
	select {
	case <-timer:
		return true
	case <-gone:
	case <-s.closed:
	}
	return false
}

// resetConnection does not return.
func resetConnection(w http.ResponseWriter) {
	if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
		if tcp, isTCP := conn.(*net.TCPConn); isTCP {
			_ = tcp.SetLinger(0) // makes Close send RST
		}
		conn.Close()
	}
	panic(http.ErrAbortHandler)
}
