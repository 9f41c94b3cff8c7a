package driver

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/race"
	"driftlog/internal/store/remote"
	"driftlog/internal/store/s3"
	"driftlog/internal/timing"
)

const (
	// A store that lists in any other order shows five keys sorted once in 120 times.
	probeKeys   = 5
	probeRacers = 3
	// A store that fails this many attempts in a row is unreachable, as when nothing listens at the endpoint.
	maxProofFailures = 4 * probeKeys * probeRacers
)

// Prove checks, in three round trips, that the store honours put-if-absent, reads what was
// written, says so of what was not, and lists in key order. It also finds out whether the store
// takes a checksum with a put: see [remote.Checker]. It removes what it writes, if deletes work.
// Beside its own plain puts, [race.Alone] makes some overlap for certain.
//
// If the error is an ErrMisconfigured, the node must not run. Any other means that the store
// cannot be reached for now.
func Prove(ctx context.Context, bucket store.Bucket) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	name := format.ProbePrefix + strings.ToLower(rand.Text())
	p := proof{
		witness: &witness{Bucket: bucket, stop: stop, missing: name + "-missing", winners: map[string][][]byte{}},
		dir:     name + "/",
		damaged: name + "-damaged",
	}
	// No twins: one that landed after the last round would be left behind.
	p.client = NewDriver(p.witness, DriverOptions{Twins: store.TwinsNone})
	for i := range probeKeys {
		p.keys = append(p.keys, p.dir+strconv.Itoa(i))
	}

	racing, stopRacing := context.WithTimeout(ctx, 2*store.Patience)
	defer stopRacing()
	var raced []string
	var held errgroup.Group
	held.Go(func() (err error) {
		raced, err = race.Alone(racing, bucket)
		return err
	})
	err := p.race(ctx)
	if err == nil {
		err = p.inspect(ctx)
	}
	if err != nil {
		stopRacing()
	}
	if verdict := held.Wait(); err == nil || errors.Is(verdict, store.ErrMisconfigured) {
		err = verdict
	}
	// Deletes that fail must not keep the verdict waiting. A node's chores will report them.
	ctx, cancel := context.WithTimeout(ctx, lingerTime)
	defer cancel()
	_, tidyErr := p.round(ctx, []store.Request{{Op: store.Delete, Keys: slices.Concat(p.keys, raced, []string{p.damaged})}})
	if err == nil && errors.Is(tidyErr, store.ErrMisconfigured) {
		err = tidyErr
	}
	return err
}

type proof struct {
	witness *witness
	client  store.Client
	dir     string
	keys    []string // sorted
	damaged string   // gets a body that does not match its checksum
}

// round has the store decide all the requests at once.
func (p *proof) round(ctx context.Context, requests []store.Request) ([]store.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, store.Patience)
	defer cancel()
	var started []store.Pending
	for _, r := range requests {
		started = append(started, p.client.Start(ctx, r))
	}
	var results []store.Result
	for _, pending := range started {
		result := pending.Wait()
		if cause := context.Cause(ctx); errors.Is(cause, store.ErrMisconfigured) {
			return nil, cause
		}
		if result.Err != nil {
			return nil, fmt.Errorf("cannot reach the store: %w", result.Err)
		}
		results = append(results, result)
	}
	return results, nil
}

func probeClaim(key string) store.Request {
	e := format.Begin(format.KindProbe, 0)
	e.Text(rand.Text())
	return store.Request{Op: store.Claim, Key: key, Body: [][]byte{e.Object()}}
}

func (p *proof) race(ctx context.Context) error {
	var claims []store.Request
	for _, key := range slices.Backward(p.keys) {
		for range probeRacers {
			claims = append(claims, probeClaim(key))
		}
	}
	_, err := p.round(ctx, claims)
	return err
}

// inspect reads what the race left and what is not there, and claims a key that is certainly taken.
func (p *proof) inspect(ctx context.Context) error {
	taken := p.keys[0]
	results, err := p.round(ctx, []store.Request{
		{Op: store.Get, Key: taken},
		{Op: store.List, Key: p.dir, Limit: store.MaxListKeys},
		{Op: store.List, Key: p.dir, After: p.keys[0], Limit: 1},
		{Op: store.Get, Key: p.witness.missing},
		{Op: store.Put, Key: p.damaged, Body: probeClaim(p.damaged).Body},
		probeClaim(taken),
	})
	if err != nil {
		return err
	}
	read, unread := results[0].Bytes()
	all, second, missing := results[1], results[2], results[3]
	switch {
	case p.witness.mostWinners() > 1:
		return race.TwoWinners()
	case unread != nil || !p.witness.mayHold(taken, read):
		return store.Misconfigured("it did not return an object just written: use a strongly consistent store")
	case p.witness.deniedMissing.Load():
		return store.Misconfigured("it answers 403 for a missing object, and a node finds the end of a lane by 404s: " +
			"allow s3:ListBucket on the bucket, with no condition on the prefix (see deploy/iam-policy.json)")
	case !missing.Absent():
		return store.Misconfigured("it returned an object that was never written: check that --s3-endpoint is an S3 service")
	case !listsExactly(all, p.keys) || !listsExactly(second, p.keys[1:2]):
		return store.Misconfigured("it did not list the objects just written in key order: " +
			"use a strongly consistent store with sorted listings (not an S3 directory bucket)")
	}
	return nil
}

func listsExactly(listed store.Result, keys []string) bool {
	objects, err := listed.Listing()
	return err == nil && slices.EqualFunc(objects, keys, func(o store.Object, key string) bool { return o.Key == key })
}

// A witness sees the proof's attempts one by one. Faults can hide the winner of a key, but only
// an unsafe store can show two. It also stops the proof at a wrong setting or a dead endpoint,
// which the Driver would go on retrying.
type witness struct {
	store.Bucket
	stop context.CancelCauseFunc
	// missing is a key that is never written.
	missing       string
	deniedMissing atomic.Bool

	mu       sync.Mutex
	winners  map[string][][]byte
	failures int // in a row
}

// PutIfAbsent passes a 412 off as success, which saves the round trip of a read-back.
func (w *witness) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	put := w.Bucket.PutIfAbsent
	if b, isS3 := w.Bucket.(*s3.Bucket); isS3 {
		put = b.PutIfAbsentOnTrial
	}
	err := put(ctx, key, body)
	if err == nil {
		w.mu.Lock()
		w.winners[key] = append(w.winners[key], body[0])
		w.mu.Unlock()
	}
	if errors.Is(err, store.ErrKeyBusy) {
		// No read-back may end the claim. The limit would hide that a store ignores the condition, unless the put is repeated.
		return store.ErrThrottled
	}
	if errors.Is(err, store.ErrExists) {
		err = nil
	}
	return w.watch(err)
}

// Put damages the body, where there is a way for that to happen.
func (w *witness) Put(ctx context.Context, key string, body [][]byte) error {
	if b, has := w.Bucket.(remote.Checker); has {
		return w.watch(b.PutDamaged(ctx, key, body))
	}
	return nil
}

// Get leaves it to the rest of the round to show whether all reads are denied, or only the missing key's.
func (w *witness) Get(ctx context.Context, key string, r store.Range) ([]byte, error) {
	data, err := w.Bucket.Get(ctx, key, r)
	if key == w.missing && errors.Is(err, store.ErrMisconfigured) {
		w.deniedMissing.Store(true)
		err = store.ErrNotFound
	}
	return data, w.watch(err)
}

func (w *witness) List(ctx context.Context, prefix, after string, limit int) ([]store.Object, error) {
	objects, err := w.Bucket.List(ctx, prefix, after, limit)
	return objects, w.watch(err)
}

// Delete is the last step, and is retried only briefly, since a node is waiting to start.
func (w *witness) Delete(ctx context.Context, keys []string) error {
	err := w.watch(w.Bucket.Delete(ctx, keys))
	if err != nil && !errors.Is(err, store.ErrKeyBusy) {
		time.AfterFunc(timing.Brief, func() { w.stop(err) })
	}
	return err
}

func (w *witness) watch(err error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failures++; store.Decisive(err) || errors.Is(err, store.ErrOverlap) {
		w.failures = 0
	}
	if errors.Is(err, store.ErrMisconfigured) || w.failures >= maxProofFailures {
		w.stop(err)
	}
	return err
}

func (w *witness) mostWinners() (most int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, winners := range w.winners {
		most = max(most, len(winners))
	}
	return most
}

// mayHold reports whether data is the winner's, as far as a winner is known.
func (w *witness) mayHold(key string, data []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	winners := w.winners[key]
	return len(winners) == 0 || bytes.Equal(winners[0], data)
}
