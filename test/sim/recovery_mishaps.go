package sim

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"driftlog/internal/catalog"
	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/recovery"
)

// What befalls a copy besides its lag. All of it is drawn from [laggingCopy.mishaps], so a seed's lags do not depend on it.

const (
	drillDeleted = "a drill was deleted"
	bucketForked = "a history was given up"
	packsTaken   = "a lifecycle rule takes packs"
	rivalRuns    = "two runs race"
	nodeWakes    = "nodes write between the plan and its use"
)

// drawPast gives a copy with versioning an earlier content, which has all been deleted.
func (c *laggingCopy) drawPast(founding []objectChange, hasDates bool) {
	if !c.versioned || c.mishaps == nil {
		return
	}
	c.clock = clockZero.Add(-time.Hour)
	switch past := c.mishaps.IntN(2); {
	case past == 0:
		c.fill(founding, 0, c.disaster/4, nil)
		bucket := &closable{Bucket: c.current}
		if plan, err := recovery.Examine(background, bucket, c.options()); err == nil {
			c.note(drillDeleted, plan.Apply(background) == nil)
		}
		bucket.close()
	case hasDates && c.hasHistory():
		// The run's whole length stands for the history that was given up. It has the same keys, other owners, and goes further.
		c.forked = true
		c.fill(founding, 0, c.now, func(data []byte) []byte {
			if open, err := format.DecodeOpen(data); err == nil {
				open.Nonce[0]++
				return open.Encode()
			}
			return data
		})
	}
	c.clock = c.clock.Add(time.Minute)
	c.deleteByMistake(1, c.mishaps)
	c.clock = clockZero
}

// A closable bucket takes no write once it is closed. The twin of a put may get a core only after its run has ended.
type closable struct {
	store.Bucket
	mu     sync.Mutex
	closed bool
}

func (b *closable) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
}

func (b *closable) unlessClosed(write func() error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed {
		return context.Canceled
	}
	return write()
}

func (b *closable) Put(ctx context.Context, key string, body [][]byte) error {
	return b.unlessClosed(func() error { return b.Bucket.Put(ctx, key, body) })
}

func (b *closable) PutIfAbsent(ctx context.Context, key string, body [][]byte) error {
	if err := store.AwaitRelease(ctx); err != nil {
		return err
	}
	return b.unlessClosed(func() error { return b.Bucket.PutIfAbsent(ctx, key, body) })
}

// fill puts the objects from after one time up to another, with no lag and no deletes. It leaves out heartbeats, which would have a run refused.
func (c *laggingCopy) fill(founding []objectChange, after, until time.Duration, alter func([]byte) []byte) {
	for _, o := range founding {
		c.arrive(o.key, o.data)
	}
	for _, o := range c.copies.changes {
		if (o.at > after || after == 0) && o.at <= until && o.data != nil && o.key != format.ClusterKey && !strings.HasPrefix(o.key, format.HeartbeatsPrefix) {
			if alter != nil {
				o.data = alter(o.data)
			}
			c.arrive(c.mark.Stored(o.key), o.data)
		}
	}
}

// judgeFork holds the dry run against that of the same copy without its past.
func (c *laggingCopy) judgeFork() {
	if c.note(bucketForked, c.forked); !c.forked {
		return
	}
	plain := &laggingCopy{world: c.world, random: rand.New(rand.NewPCG(c.seed, c.number)), seed: c.seed, number: c.number}
	plain.draw()
	if want := plain.run(0, false); !slices.Equal(c.report.Partitions, want.Partitions) {
		c.failf("a history that was given up makes %+v of %+v", c.report.Partitions, want.Partitions)
	}
}

// expirePacks lets time pass, and takes some of the packs whose topics' retention has passed. That must cost no later event.
func (c *laggingCopy) expirePacks() {
	if c.versioned || c.lag > 0 && c.mishaps.IntN(3) > 0 {
		return
	}
	client := driver.NewDriver(c.current, driver.DriverOptions{})
	client.UseMark(c.mark, nil)
	topics := catalog.New(client, func() catalog.Layout { return catalog.Layout{} }, func() {})
	_ = topics.ReadToEnd(background) // it may be short
	was := c.clock
	c.clock = c.clock.Add(time.Duration(c.mishaps.IntN(20)) * time.Second)
	var expired []string
	for _, object := range must(c.current.List(background, "packs/", "", 1<<30)) {
		lives := func(s format.Section) bool {
			millis := topics.Snapshot().Retention(s.Partition.Topic).Millis
			return topics.Snapshot().Kept(s.Partition.Topic) == nil || millis < 0 || c.clock.Sub(object.Modified) < time.Duration(millis)*ms+time.Second
		}
		if pack := must(format.DecodePack(must(c.current.Get(background, object.Key, store.Range{})))); !slices.ContainsFunc(pack.Sections, lives) && c.mishaps.IntN(4) > 0 {
			expired = append(expired, object.Key)
		}
	}
	if c.note(packsTaken, len(expired) > 0); len(expired) == 0 {
		c.clock = was
		return
	}
	before := c.report
	_ = c.current.Delete(background, expired)
	// Under a lag, a pack may have arrived without the record that would say how old it was.
	if c.report = c.run(0, false); c.refused || c.lag > 0 {
		return
	}
	for i, p := range c.report.Partitions {
		if had := before.Partitions[i]; p.End+p.ForTransactions < had.End+had.ForTransactions && p.KnownEnd > p.End+p.ForTransactions {
			c.failf("the loss of expired packs makes %+v of %+v", p, had)
		}
	}
}

// recoverBesideOthers reports whether it has recovered the copy, beside a rival run or nodes that have woken.
func (c *laggingCopy) recoverBesideOthers() bool {
	switch examine := func() *recovery.Plan { return must(recovery.Examine(background, c.current, c.options())) }; {
	case c.lag == 0 && !c.deletes && c.mishaps.IntN(2) == 0:
		plan, until := examine(), min(c.disaster+time.Duration(c.mishaps.IntN(3000))*ms, c.now)
		c.clock = c.clock.Add(until - c.disaster)
		c.fill(nil, c.disaster, until, nil)
		c.before = contents(c.current)
		if err := plan.Apply(background); err != nil {
			c.failf("it fails beside nodes that write until %v: %v", until, err)
		}
		c.disaster, c.report = until, &plan.Report
		c.note(nodeWakes, true)
	case c.mishaps.IntN(8) == 0:
		var runs sync.WaitGroup
		var errs [2]error
		for i, plan := range []*recovery.Plan{examine(), examine()} {
			runs.Go(func() { errs[i] = plan.Apply(background) })
		}
		if runs.Wait(); errs[0] != nil && errs[1] != nil || !errors.Is(errors.Join(errs[:]...), recovery.ErrOvertaken) {
			c.failf("two runs give %v", errs)
		}
		c.note(rivalRuns, true)
	default:
		return false
	}
	return true
}

// judgeReport holds what the last run has said against the dry run, however many runs there have been.
func (c *laggingCopy) judgeReport(last *recovery.Report) {
	for i, p := range last.Partitions {
		if want := c.report.Partitions[i]; p.End != want.End || p.KnownEnd != want.KnownEnd {
			c.failf("the last run reports %+v, and the dry run %+v", p, want)
		}
	}
	if !slices.Equal(last.ErasedGroups, c.report.ErasedGroups) {
		c.failf("the last run names the groups %q, and the dry run %q", last.ErasedGroups, c.report.ErasedGroups)
	}
}

func (c *laggingCopy) deleteByMistake(share float64, r *rand.Rand) {
	for _, key := range slices.Sorted(maps.Keys(contents(c.current))) {
		if r.Float64() < share {
			c.arrive(key, nil)
		}
	}
}
