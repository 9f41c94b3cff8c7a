// Package doctor examines a store before a cluster is trusted to it, at more length than a node
// does at its start. It writes only below probe/, and removes that again, so it is safe beside
// running nodes.
package doctor

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/store/race"
	"driftlog/internal/store/remote"
)

const (
	races, racers = 50, 8
	// heldPuts show a store that lets one in a thousand through, 19 times in 20.
	heldPuts = 3000
	// Latency is measured on objects about the size of a busy lane's segments.
	samples, sampleBytes = 100, 256 << 10
	// atOnce is how many keys are worked on side by side.
	atOnce = 10
	// With slower puts, a takeover's few round trips no longer fit in two seconds.
	slowPut      = 400 * time.Millisecond
	checkTimeout = 30 * time.Second
)

// A Verdict is Failed only if no cluster should run on the store as it is.
type Verdict string

const (
	OK      Verdict = "ok"
	Warning Verdict = "warning"
	Failed  Verdict = "failed"
)

// A Finding is the outcome of one check.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

type exam struct {
	bucket store.Bucket
	// client retries, for the checks that are not about single attempts.
	client store.Client
	dir    string
	keys   []string
	// unsafe is set if the store has failed the races that a node makes at its start.
	unsafe   *race.Unsafe
	mended   bool
	findings []Finding
}

// Run makes every check, unless the first shows that the store cannot be used at all.
// If the operator says that the store is mended, and it passes, Run removes what nodes have recorded against it.
func Run(ctx context.Context, bucket store.Bucket, mended bool) []Finding {
	e := &exam{mended: mended, bucket: bucket, client: driver.NewDriver(bucket, driver.DriverOptions{Twins: store.TwinsNone}), dir: format.ProbePrefix + strings.ToLower(rand.Text()) + "/"}
	defer e.tidy(context.WithoutCancel(ctx))
	for i, check := range []struct {
		name string
		run  func(context.Context) (Verdict, string)
	}{
		{"access", e.access}, {"put-if-absent", e.race}, {"consistency", e.consistency},
		{"checksums", e.checksums}, {"encryption", e.encryption}, {"latency", e.latency},
		{"lifecycle rules", e.lifecycle}, {"versioning", e.versioning}, {"soft delete", e.softDelete}, {"nodes' findings", e.records},
	} {
		checkCtx, cancel := context.WithTimeout(ctx, checkTimeout)
		verdict, detail := check.run(checkCtx)
		cancel()
		if e.findings = append(e.findings, Finding{check.name, verdict, detail}); i == 0 && verdict == Failed || ctx.Err() != nil {
			break
		}
	}
	return e.findings
}

func (e *exam) tidy(ctx context.Context) {
	if len(e.keys) > 0 {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		store.Do(ctx, e.client, store.Request{Op: store.Delete, Keys: e.keys})
	}
}

// onNewKeys calls do for each of so many unused keys, and returns the first error.
func (e *exam) onNewKeys(count int, do func(i int, key string) error) error {
	var work errgroup.Group
	work.SetLimit(atOnce)
	for i := range count {
		key := fmt.Sprintf("%s%04d", e.dir, len(e.keys))
		e.keys = append(e.keys, key)
		work.Go(func() error { return do(i, key) })
	}
	return work.Wait()
}

func (e *exam) access(ctx context.Context) (Verdict, string) {
	err := driver.Prove(ctx, e.bucket)
	if errors.As(err, &e.unsafe) {
		return OK, "may put"
	} else if err != nil {
		return Failed, err.Error()
	}
	return OK, "may put, get, list and delete"
}

func (e *exam) checksums(context.Context) (Verdict, string) {
	switch checker, has := e.bucket.(remote.Checker); {
	case !has:
		return OK, "this kind of store needs none"
	case !checker.ChecksBodies():
		return Warning, "the store does not check a put's checksum, so a body that is damaged on the way is found out only when it is read"
	}
	return OK, "a put that does not match its checksum is refused"
}

func (e *exam) race(ctx context.Context) (Verdict, string) {
	if e.unsafe != nil {
		return Failed, e.unsafe.Error()
	}
	var run, decided atomic.Int32
	began := time.Now()
	err := e.onNewKeys(races, func(_ int, key string) error {
		if time.Since(began) > checkTimeout/3 {
			return nil // a sound store may have each loser wait a second for the key's lock
		}
		run.Add(1)
		winners := make(chan string, racers)
		var racing sync.WaitGroup
		for range racers {
			racing.Go(func() {
				if body := rand.Text(); e.bucket.PutIfAbsent(ctx, key, [][]byte{[]byte(body)}) == nil {
					winners <- body
				}
			})
		}
		switch racing.Wait(); len(winners) {
		case 0:
			return nil // errors may hide a winner
		case 1:
			decided.Add(1)
			return e.wantObject(ctx, key, store.Range{}, <-winners, "the winner of a race")
		}
		return fmt.Errorf("%d of %d racers were told that they had won one key: this store would lose events", len(winners), racers)
	})
	if err != nil {
		return Failed, err.Error()
	} else if decided.Load() < run.Load()/2 {
		return Failed, fmt.Sprintf("only %d of %d races had a winner", decided.Load(), run.Load())
	}
	keys, refusals, err := race.AtLength(ctx, e.bucket, heldPuts, checkTimeout/6)
	if e.keys = append(e.keys, keys...); err != nil {
		return Failed, err.Error()
	}
	return OK, fmt.Sprintf("atomic through this address: one winner in each of %d races of %d writers, and among over %d puts whose last byte was held back. "+
		"One address cannot prove that other gateways to the store share its locks, so nodes also race each other when they join", decided.Load(), racers, refusals)
}

// wantObject takes an empty want to mean that there is none.
func (e *exam) wantObject(ctx context.Context, key string, part store.Range, want, what string) error {
	got := store.Do(ctx, e.client, store.Request{Op: store.Get, Key: key, Range: part})
	if data, _ := got.Bytes(); got.Err == nil && (got.Absent() != (want == "") || string(data) != want) {
		return fmt.Errorf("a read did not show %s: use a strongly consistent store", what)
	}
	return got.Err
}

func (e *exam) consistency(ctx context.Context) (Verdict, string) {
	err := e.onNewKeys(atOnce, func(_ int, key string) error {
		for _, step := range []struct {
			change     store.Op
			body, what string
		}{{store.Get, "", "a missing object as missing"}, {store.Put, "first", "a new object"}, {store.Put, "second", "an overwrite"}, {store.Delete, "", "a deletion"}} {
			request := store.Request{Op: step.change, Key: key, Keys: []string{key}, Body: [][]byte{[]byte(step.body)}}
			if err := cmp.Or(store.Do(ctx, e.client, request).Err, e.wantVisible(ctx, key, step.body, step.what)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return Failed, err.Error()
	}
	return OK, "reads, ranges and listings show writes and deletions at once"
}

func (e *exam) wantVisible(ctx context.Context, key, body, what string) error {
	listing := e.client.Start(ctx, store.Request{Op: store.List, Key: key, Limit: 1})
	err := e.wantObject(ctx, key, store.Range{}, body, what)
	if err == nil && body != "" {
		err = e.wantObject(ctx, key, store.Range{Offset: 1, Length: 2}, body[1:3], "the range that was asked for")
	}
	listed := listing.Wait()
	if objects, err := listed.Listing(); err == nil && (len(objects) > 0) != (body != "") {
		return fmt.Errorf("a listing did not show %s: use a strongly consistent store", what)
	}
	return cmp.Or(err, listed.Err)
}

func (e *exam) latency(ctx context.Context) (Verdict, string) {
	body := [][]byte{bytes.Repeat([]byte{'x'}, sampleBytes)}
	puts, gets := make([]time.Duration, samples), make([]time.Duration, samples)
	err := e.onNewKeys(samples, func(i int, key string) error {
		began := time.Now()
		put := store.Do(ctx, e.client, store.Request{Op: store.Claim, Key: key, Body: body})
		puts[i] = time.Since(began)
		get := store.Do(ctx, e.client, store.Request{Op: store.Get, Key: key})
		gets[i] = time.Since(began) - puts[i]
		return cmp.Or(put.Err, get.Err)
	})
	if err != nil {
		return Failed, err.Error()
	}
	detail := fmt.Sprintf("put %s; get %s; of %s", spread(puts), spread(gets), humanize.IBytes(sampleBytes))
	if p99(puts) > slowPut {
		return Warning, detail + ". Acks and takeovers will be slow: run the nodes in the store's region"
	}
	return OK, detail
}

func p99(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[(len(times)-1)*99/100]
}

func spread(times []time.Duration) string {
	median := slices.Sorted(slices.Values(times))[len(times)/2]
	return fmt.Sprintf("median %d ms, p99 %d ms", median.Milliseconds(), p99(times).Milliseconds())
}
