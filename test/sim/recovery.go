package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/internal/store/driver"
	"driftlog/internal/tools/recovery"
)

// CopiesPerSeed is how many lagging copies are made of each run's bucket.
const CopiesPerSeed = 8

// A replication is every change to the bucket, in order.
type replication struct{ changes []objectChange }

// An objectChange with no data is a delete.
type objectChange struct {
	at   time.Duration
	key  string
	data []byte
}

func (r *replication) note(at time.Duration, key string, data []byte) {
	if r != nil {
		r.changes = append(r.changes, objectChange{at, key, data})
	}
}

// RecoveryCoverage counts what the copies have needed.
type RecoveryCoverage map[string]int

// RecoveryPaths are its keys, but for copyRefused, which is too rare to count on.
var RecoveryPaths = []string{
	copiesMade, eventsLost, cutForTransactions, markersAdded, commitsMovedBack, catalogCut, packsUndeleted, recoveryKilled, groupsErased,
	drillDeleted, bucketForked, packsTaken, rivalRuns, nodeWakes,
}

const (
	copiesMade         = "a copy is recovered"
	eventsLost         = "events are known to be lost"
	cutForTransactions = "a log is cut for a transaction"
	markersAdded       = "markers are added"
	commitsMovedBack   = "a commit is moved back"
	groupsErased       = "a group loses its commits"
	copyRefused        = "a copy is refused"
	catalogCut         = "the catalog is known to be short"
	packsUndeleted     = "deleted packs are brought back"
	recoveryKilled     = "a recovery is killed and run again"
)

// RunRecovery simulates a cluster with faults, and then recovers copies of its bucket that lag in different ways.
func RunRecovery(seed uint64, withTrash bool) (RecoveryCoverage, error) {
	w, reached := drawTransactions(seed, nil), RecoveryCoverage{}
	if seed%3 == 0 {
		w, _ = drawCompaction(seed/3, nil)
	}
	w.copies, w.scenario.faults[badClocks] = &replication{}, false
	_, err := w.run(seed, func() {
		w.startNodes()
		if w.startClients(); w.transactions != nil {
			w.startJobs()
		}
		if w.startFaults(); withTrash {
			w.startTrashing()
		}
		w.runFor(w.scenario.faultyFor)
		for i := range uint64(CopiesPerSeed) {
			c := &laggingCopy{world: w, random: rand.New(rand.NewPCG(seed, i)), mishaps: rand.New(rand.NewPCG(seed, CopiesPerSeed+i)), reached: reached, seed: seed, number: i}
			c.draw()
			c.recoverAndJudge()
		}
	})
	return reached, err
}

// A laggingCopy is the bucket as another region had it at the moment of a disaster.
type laggingCopy struct {
	*world
	random, mishaps *rand.Rand
	reached         RecoveryCoverage
	seed, number    uint64

	// Of the objects whose keys contain slowKeys a share takes up to lag to arrive, and any other a fiftieth of that.
	disaster, lag time.Duration
	share         float64
	slowKeys      string
	// deletes says that those are replicated too, and versioned that what they delete can still be read.
	deletes, versioned bool
	mark               format.Mark
	// maxLag is what the operator says.
	maxLag time.Duration

	// current dates each change by clock.
	current *driver.VersionedMemory
	clock   time.Time
	// before is what the copy held when the recovery began to write.
	before map[string]string
	// late are the puts that had not arrived.
	late            []objectChange
	report          *recovery.Report
	refused, forked bool
}

func (c *laggingCopy) failf(text string, args ...any) {
	c.world.failf("recovery: %s\n\tin copy %d, made at %v, in which %v of %q lags by %v; deletes %v, versions %v, --max-lag %v",
		fmt.Sprintf(text, args...), c.number, c.disaster, c.share, c.slowKeys, c.lag, c.deletes, c.versioned, c.maxLag)
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (c *laggingCopy) draw() {
	r := c.random
	c.disaster, c.lag = c.now/4+time.Duration(r.Int64N(int64(c.now*3/4))), pick(r, 0, 300*ms, time.Second, 3*time.Second, 10*time.Second, 30*time.Second)
	c.share, c.slowKeys = pick(r, 0.01, 0.1, 1, 1), pick(r, "", "", "", "", "packs/", "checkpoints/", "catalog/", "epochs/", "segments/00000", "segments/00001", "/00000/", "/00001/")
	c.deletes, c.current = r.IntN(2) == 0, driver.NewVersionedMemory(func() time.Time { return c.clock })
	c.versioned = c.deletes && r.IntN(2) == 0
	var founding []objectChange
	if r.IntN(4) > 0 {
		marker := format.EncodeMark(format.Nonce{byte(c.number), 1})
		c.mark, founding = format.MarkIn(marker), []objectChange{{key: format.MarkKey, data: marker}}
	}
	founding = append(founding, objectChange{key: format.ClusterKey, data: format.Cluster{ID: c.mark.NewID()}.Encode()})
	if c.maxLag = recovery.DefaultMaxLag; c.lag == 0 && r.IntN(2) == 0 {
		c.maxLag = 0
	}
	dating := r.IntN(3) // an object has the original's date, that of its arrival, or that of a later copy
	c.drawPast(founding, dating < 2)
	for _, o := range founding {
		c.arrive(o.key, o.data)
	}
	for _, change := range c.copies.changes {
		delay := time.Duration(r.Float64() * float64(c.lag))
		if !strings.Contains(change.key, c.slowKeys) || r.Float64() >= c.share {
			delay /= 50
		}
		switch key := c.mark.Stored(change.key); {
		case change.at > c.disaster || change.key == format.ClusterKey || change.data == nil && !c.deletes:
		case change.at+delay <= c.disaster || change.key == format.CatalogKey(0):
			c.clock = clockZero.Add([]time.Duration{change.at, change.at + delay, c.disaster + time.Hour}[dating]).Truncate(time.Second)
			c.arrive(key, change.data)
		case change.data != nil:
			c.late = append(c.late, objectChange{key: key, data: change.data})
		}
	}
	c.late = append(c.late, objectChange{key: format.ClusterKey, data: format.Cluster{ID: c.mark.NewID()}.Encode()})
	c.clock = clockZero.Add([]time.Duration{c.disaster, c.disaster, c.disaster + time.Hour}[dating] + time.Second)
	if c.versioned && r.IntN(2) == 0 {
		c.deleteByMistake(pick(r, 0.05, 0.5, 1), r)
	}
}

func (c *laggingCopy) arrive(key string, data []byte) {
	if data == nil {
		_ = c.current.Delete(background, []string{key})
		return
	}
	_ = c.current.Put(background, key, [][]byte{data})
}

func contents(bucket store.Bucket) map[string]string {
	all := map[string]string{}
	for _, object := range must(bucket.List(background, "", "", 1<<30)) {
		all[object.Key] = string(must(bucket.Get(background, object.Key, store.Range{})))
	}
	return all
}

func (c *laggingCopy) reusesOffsets() bool { return c.number%4 == 3 }

// hasHistory reports whether the copy surely has the lanes from their beginning.
func (c *laggingCopy) hasHistory() bool { return (!c.deletes || c.versioned) && c.lag <= time.Second }

// A mortal bucket ends its user after so many writes. It refuses to delete.
type mortal struct {
	store.Bucket
	writesLeft atomic.Int64
	kill       context.CancelFunc
	deleted    atomic.Bool
}

func (m *mortal) Put(ctx context.Context, key string, body [][]byte) error {
	if m.writesLeft.Add(-1) < 0 {
		m.kill()
		return context.Canceled
	}
	return m.Bucket.Put(ctx, key, body)
}

func (m *mortal) Delete(context.Context, []string) error { m.deleted.Store(true); return nil }

func (c *laggingCopy) options() recovery.Options {
	options := recovery.Options{MaxLag: c.maxLag, ReuseOffsets: c.reusesOffsets()}
	if c.versioned {
		options.Versions = c.current
	}
	return options
}

// run returns nil if it was killed, or has refused the copy.
func (c *laggingCopy) run(writes int64, apply bool) *recovery.Report {
	ctx, kill := context.WithCancel(background)
	defer kill()
	bucket := &mortal{Bucket: c.current, kill: kill}
	bucket.writesLeft.Store(writes)
	plan, err := recovery.Examine(ctx, bucket, c.options())
	if err == nil && apply {
		err = plan.Apply(ctx)
	}
	switch {
	case bucket.deleted.Load():
		c.failf("it has deleted something")
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, recovery.ErrUnproven) && !c.hasHistory() && !apply:
		c.refused = true
		return nil
	case err != nil:
		c.failf("it fails: %v", err)
	}
	return &plan.Report
}

func (c *laggingCopy) note(path string, happened bool) {
	if happened {
		c.reached[path]++
	}
}

func (c *laggingCopy) recoverAndJudge() {
	if !slices.ContainsFunc(c.copies.changes, func(o objectChange) bool { return o.key == format.CatalogKey(0) && o.at <= c.disaster }) {
		return
	}
	c.before = contents(c.current)
	if c.report = c.run(0, false); c.report == nil && !c.refused || !maps.Equal(c.before, contents(c.current)) {
		c.failf("a dry run has written to the bucket")
	}
	if !c.refused {
		c.judgeFork()
		c.expirePacks()
		c.before = contents(c.current)
	}
	if c.note(copyRefused, c.refused); c.refused {
		return
	}
	if !c.recoverBesideOthers() {
		if c.random.IntN(3) == 0 {
			c.note(recoveryKilled, c.run(c.random.Int64N(24)+24*c.mishaps.Int64N(3), true) == nil)
		}
		if c.judgeReport(c.run(1<<62, true)); c.random.IntN(4) == 0 {
			c.judgeReport(c.run(1<<62, true)) // by mistake, which must cost nothing
		}
	}
	after := contents(c.current)
	for key, data := range c.before {
		if after[key] != data && key != format.ClusterKey {
			c.failf("%s has changed", key)
		}
	}
	answers := c.judge()
	for _, o := range c.late {
		c.arrive(o.key, o.data)
	}
	if c.judge() != answers {
		c.failf("late objects have changed an answer")
	}
	r := c.report
	c.note(copiesMade, true)
	c.note(eventsLost, slices.ContainsFunc(r.Partitions, func(p recovery.Partition) bool { return p.KnownEnd > p.End }))
	c.note(cutForTransactions, slices.ContainsFunc(r.Partitions, func(p recovery.Partition) bool { return p.ForTransactions > 0 }))
	c.note(markersAdded, slices.ContainsFunc(r.Partitions, func(p recovery.Partition) bool { return p.Markers > 0 }))
	c.note(commitsMovedBack, len(r.Commits) > 0)
	if c.note(groupsErased, len(r.ErasedGroups) > 0); len(r.ErasedGroups) > 0 && c.hasHistory() {
		c.failf("%q lose their commits, though their history is there", r.ErasedGroups)
	}
	c.note(catalogCut, r.CatalogShort)
	c.note(packsUndeleted, r.UndeletedPacks > 0)
}
