package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"driftlog/internal/tools/trash"
)

const (
	setupTimeout   = 2 * time.Minute
	cleanUpTimeout = 10 * time.Second
	// drainPatience is how long nothing may move, once the load is over, before what is still
	// unacknowledged has failed and what is still unread is missing.
	drainPatience = 30 * time.Second
	// shareQuiet is how long a share's members must get nothing before it trusts that the other
	// shares have had their last acks.
	shareQuiet   = 10 * time.Second
	pollInterval = 100 * time.Millisecond
	// beforeLoad is the due time of the events that are sent while setting up.
	beforeLoad = time.Duration(-1)
	// maxErrorKinds bounds the distinct messages in a report.
	maxErrorKinds = 10
)

// A Target is the cluster to measure. Only Brokers is required.
type Target struct {
	Brokers  []string
	Security []kgo.Opt // TLS and SASL, for every client
	Meters   []Meter   // one for each node
	Store    Store     // the nodes' store, to measure R
	// ProbeBrokers are where new readers begin. By default that is at any broker which the cluster has at the start.
	ProbeBrokers []string
	// ProducerDoors and ReaderDoors, if given, are where those clients begin in place of Brokers. The clients are dealt out among them.
	ProducerDoors, ReaderDoors []string
	// NewProducer makes a producer of another library, in place of each franz-go one.
	NewProducer func(topic, clientID string) (Appender, error)
	// Disturb runs beside the measured window, from its start, and its context ends with it.
	Disturb func(context.Context) error
	// Progress gets a line a second.
	Progress io.Writer
	// EachSecond is called for each in the measured window.
	EachSecond func(Second)
	// EachAck is called, from many goroutines, for each append that was due in that window and did not fail.
	EachAck func(partition int32, took time.Duration)
	Share   Share
}

// A Second is the appends that were answered in one, and how many were unanswered at its end.
type Second struct {
	Ack            Percentiles
	AckedPerSecond float64
	Waiting        int64
	// ReadPerSecond is by all groups together.
	ReadPerSecond float64
}

type run struct {
	Workload
	Target
	topic  string
	start  atomic.Pointer[time.Time]
	keys   zipf
	dialer dialer

	producers   []*producer
	groups      []*group // the live ones, the late ones, and then those that lag
	polling     sync.WaitGroup
	pollCtx     context.Context
	stopPolling context.CancelFunc

	checker checker
	usage   *usageLog
	latencies
	commit, ending histogram // see [Commits]
	// These two are since the last line of progress.
	recentAck      histogram
	recentLateness atomic.Int64
	// These count from the first event.
	waiting, acked, failed, repeats atomic.Int64
	longestAckGap, barePutBytes     atomic.Int64
	clientErrors                    errorCounts
	setbacks                        setbackCounts

	owners    atomic.Int64 // of the topic's partitions, lately; only the first share asks
	probeNext atomic.Bool
	probing   sync.WaitGroup
}

// Run makes a topic, puts the workload on it, and deletes it, unless the run is a share. An error means that there is no
// measurement: wrong answers and failed appends are in the report.
func Run(ctx context.Context, w Workload, target Target) (*Report, error) {
	if others := w.ReadingShares + w.sharesThatWatch(); !target.Share.whole() && target.Share.Of <= others {
		return nil, fmt.Errorf("%d shares only read or watch, which leaves none of %d to produce", others, target.Share.Of)
	}
	if w.Transactions.Events > 0 && (!target.Share.whole() || target.NewProducer != nil) {
		return nil, errors.New("a workload with transactions runs whole, and with franz-go's producers")
	}
	r := newRun(w, target)
	client, err := kgo.NewClient(append(slices.Clip(r.Security), kgo.SeedBrokers(r.Brokers...), kgo.MetadataMinAge(pollInterval))...)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	r.dialer = dialerOf(client)
	admin := kadm.NewClient(client)
	brokers, err := admin.ListBrokers(ctx)
	if err != nil {
		return nil, err
	}
	if len(target.ProbeBrokers) == 0 {
		for _, broker := range brokers {
			r.ProbeBrokers = append(r.ProbeBrokers, addressOf(broker.Host, broker.Port))
		}
	}
	report := &Report{Workload: w.Name, Brokers: len(brokers)}
	if report.CreateTopicMillis, err = r.createTopic(ctx, admin); err != nil {
		return nil, err
	}
	if r.Share.whole() {
		defer r.cleanUp(ctx, client)
	}

	err = r.drive(ctx, admin, report)
	r.stopClients()
	if err != nil {
		return nil, err
	}
	if r.fill(report); r.Share.whole() {
		return report, nil
	}
	return report, r.writeOutcome(report)
}

func newRun(w Workload, target Target) *run {
	r := &run{
		Workload: w,
		Target:   target,
		topic:    fmt.Sprintf("bench-%08x", rand.Uint32()),
		keys:     newZipf(w.Keys, w.ZipfExponent),
		usage:    newUsageLog(target.Meters),
	}
	if r.Share.whole() {
		r.checker = newLedger(w.Partitions, w.Producers, w.allGroups())
	} else {
		r.checker, r.topic = newTally(w.Partitions, w.Producers, w.Groups), fmt.Sprintf("bench-%08x", r.Share.Start.Unix())
	}
	r.startClock()
	r.pollCtx, r.stopPolling = context.WithCancel(context.Background())
	for i := range w.allGroups() {
		r.groups = append(r.groups, &group{index: i, name: fmt.Sprintf("%s-%d", r.topic, i), live: i < w.Groups})
	}
	for i, g := range r.lateGroups() {
		g.due = w.Warmup + w.LateGroups[i]
	}
	for i, g := range r.groups[w.Groups+len(w.LateGroups):] {
		g.due, g.lag = max(w.Warmup, w.LaggingGroups[i]), w.LaggingGroups[i]
	}
	return r
}

func (r *run) startClock() { r.start.Store(new(time.Now())) }

func (r *run) now() time.Duration { return time.Since(*r.start.Load()) }

func (r *run) createTopic(ctx context.Context, admin *kadm.Client) (Figure, error) {
	if r.Share.Index > 0 {
		return 0, r.awaitTopic(ctx, admin)
	}
	config := map[string]*string{}
	for name, value := range r.TopicConfig {
		config[name] = &value
	}
	const defaultReplicas = -1
	began := time.Now()
	if _, err := admin.CreateTopic(ctx, r.Partitions, defaultReplicas, config, r.topic); err != nil {
		return 0, fmt.Errorf("creating topic %s: %w", r.topic, err)
	}
	return millis(time.Since(began)), nil
}

func (r *run) awaitTopic(ctx context.Context, admin *kadm.Client) error {
	ctx, cancel := context.WithDeadline(ctx, r.Share.Start)
	defer cancel()
	for sleep(ctx, time.Second/2) {
		if topics, err := admin.ListTopics(ctx); err == nil && topics.Has(r.topic) {
			return nil
		}
	}
	return fmt.Errorf("share 0 did not create topic %s before the start: %w", r.topic, ctx.Err())
}

func (r *run) drive(ctx context.Context, admin *kadm.Client, report *Report) (err error) {
	brokers := report.Brokers
	r.logf("%s: connecting %d producers and %d groups to %d brokers", r.Name, r.Producers, r.Groups, brokers)
	setupCtx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := r.usage.sample(setupCtx); err != nil {
		return err
	}
	if err := r.joinLiveGroups(setupCtx); err != nil {
		return err
	}
	if err := r.connectProducers(setupCtx, brokers); err != nil {
		return err
	}
	if err := r.load(ctx, admin, report); err != nil {
		return err
	}
	if r.ListBucket && r.Store != nil {
		if report.Bucket, err = r.measureBucket(ctx, admin); err != nil {
			return err
		}
	}
	err = r.drain(ctx)
	_ = r.usage.sample(ctx) // a workload may kill a node
	return err
}

// load runs the warm-up and the measured window.
func (r *run) load(ctx context.Context, admin *kadm.Client, report *Report) error {
	tasks, ctx := errgroup.WithContext(ctx)
	runtime.GC() // so that the next one is as far off as it can be
	if !r.Share.whole() {
		if late := time.Since(r.Share.Start); late > 0 {
			return fmt.Errorf("this share was ready %v after the start; give a later one", late.Round(time.Millisecond))
		}
		sleep(ctx, time.Until(r.Share.Start))
	}
	r.startClock()
	window, cancel := context.WithTimeout(ctx, r.end())
	defer cancel()
	for _, p := range r.producers {
		tasks.Go(func() error { p.generate(ctx); return nil })
	}
	tasks.Go(func() error { r.collectBeforeTiming(window); return nil })
	tasks.Go(func() error { r.meter(ctx); return nil })
	tasks.Go(func() error { r.showProgress(window); return nil })
	tasks.Go(func() (err error) {
		for err == nil && sleep(window, pollInterval) {
			err = r.runLateGroups(false)
		}
		return err
	})
	if r.Store != nil && r.Cluster.Throttle == 0 { // or bare puts would take what is being shared out
		tasks.Go(func() error { r.measureR(window, report.Brokers); return nil })
	}
	if r.Share.Index == 0 {
		tasks.Go(func() error { report.Owners = r.countOwners(window, admin); return nil })
	}
	if r.Probes > 0 {
		tasks.Go(func() error { r.sampleAcks(window); return nil })
	}
	if r.Disturb != nil {
		tasks.Go(func() error {
			if !sleep(window, r.Warmup) {
				return nil
			}
			return r.Disturb(window)
		})
	}
	return tasks.Wait()
}

// drain waits for the last acks, and for every group to read them, as long as anything moves.
func (r *run) drain(ctx context.Context) error {
	var last [2]int64
	movedAt, shownAt := r.now(), r.now()
	for {
		waiting, unread := r.waiting.Load(), int64(0)
		for _, g := range r.groups {
			unread += r.unread(g)
		}
		if err := errors.Join(ctx.Err(), r.runLateGroups(true)); err != nil {
			return err
		}
		if now := [2]int64{waiting, r.eventsRead()}; now != last {
			last, movedAt = now, r.now()
		}
		still := r.now() - movedAt
		if waiting+unread == 0 && (r.Share.whole() || still > shareQuiet || r.onlyProduces()) || still > drainPatience {
			return nil
		}
		if r.MaxDrain > 0 && r.now() > r.end()+r.MaxDrain {
			r.logf("max_drain is over: %d appends unanswered, %d events unread", waiting, unread)
			return nil
		}
		if r.now()-shownAt >= time.Second {
			shownAt = r.now()
			r.logf("draining: %d appends unanswered, %d events unread", waiting, unread)
		}
		sleep(ctx, pollInterval)
	}
}

// stopClients returns once every append has its outcome and no member is checking a read.
func (r *run) stopClients() {
	r.stopPolling()
	var closing errgroup.Group
	closing.SetLimit(connectsAtOnce)
	for _, p := range r.producers {
		closing.Go(func() error { p.client.Close(); return nil })
	}
	_ = closing.Wait()
	r.polling.Wait()
	for r.waiting.Load() > 0 { // a closed client fails its appends in the background
		time.Sleep(time.Millisecond)
	}
	r.probing.Wait()
}

func (r *run) cleanUp(ctx context.Context, client *kgo.Client) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpTimeout)
	defer cancel()
	admin := kadm.NewClient(client)
	if deleted, err := admin.DeleteTopic(ctx, r.topic); err != nil {
		r.logf("topic %s is left behind: %v", r.topic, err)
	} else if kept, _ := trash.Find(ctx, client, r.topic, deleted.ID); kept != nil { // other brokers have no trash
		if err := trash.Purge(ctx, client, kept.ID); err != nil {
			r.logf("topic %s is left in the trash: %v", r.topic, err)
		}
	}
	var names []string
	for _, g := range r.groups {
		names = append(names, g.name)
	}
	_, _ = admin.DeleteGroups(ctx, names...) // an empty group that stays costs next to nothing
}

func (r *run) showProgress(ctx context.Context) {
	last := r.totals()
	for sleep(ctx, time.Second) {
		now := r.totals()
		seconds := (now.at - last.at).Seconds()
		recent, timely := r.recentAck.percentiles(), r.recentAck.shareWithin(time.Second)
		r.recentAck.reset()
		phase := fmt.Sprintf("ack p50 %.0f  p99 %.0f  max %.0f ms", recent.P50, recent.P99, recent.Max)
		if recent.Count > 0 && timely < 1 {
			phase += fmt.Sprintf("  over 1 s %.1f%%", 100*(1-timely))
		}
		if owners := r.owners.Load(); owners > 0 {
			phase += fmt.Sprint("  owners ", owners)
		}
		if since := now.setbacks.plus(last.setbacks, -1); since.Refusals+since.BrokenConnections > 0 {
			phase += fmt.Sprint("  ", since)
		}
		if late := millis(time.Duration(r.recentLateness.Swap(0))); late > millis(maxOwnLateness) {
			phase += fmt.Sprintf("  generator %.0f ms late", late)
		}
		if !r.measures(last.at) {
			phase += "  warming up"
		} else if r.EachSecond != nil {
			r.EachSecond(Second{recent, float64(now.acked-last.acked) / seconds, r.waiting.Load(), float64(now.read-last.read) / seconds})
		}
		r.logf("%3.0f of %.0f s  acked %7.0f/s  read %8.0f/s  waiting %6d  failed %d  %s",
			now.at.Seconds(), r.end().Seconds(), float64(now.acked-last.acked)/seconds,
			float64(now.read-last.read)/seconds, r.waiting.Load(), r.failed.Load(), phase)
		last = now
	}
}

func (r *run) logf(format string, args ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, format+"\n", args...)
	}
}

func noteLongest(longest *atomic.Int64, d time.Duration) {
	for {
		old := longest.Load()
		if int64(d) <= old || longest.CompareAndSwap(old, int64(d)) {
			return
		}
	}
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// errorCounts counts the errors that clients returned, by message.
type errorCounts struct {
	mu     sync.Mutex
	counts map[string]int64
}

func (e *errorCounts) add(doing string, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.counts == nil {
		e.counts = map[string]int64{}
	}
	message := doing + ": " + err.Error()
	if e.counts[message] == 0 && len(e.counts) >= maxErrorKinds {
		message = "others"
	}
	e.counts[message]++
}
