package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/test/chaos/history"
	"driftlog/test/chaos/network"
	"driftlog/test/clients"
)

// checkoutInterval is between the events of one of Kestrel's producers.
const checkoutInterval = time.Second / 15

const clockTime = "15:04:05.000"

// A Crowd is many small producers with stock settings, and the failures that they are to meet.
type Crowd struct {
	Benchmark
	// Franz is how many use franz-go, and Foreign how many use each other client.
	Franz, Foreign int
	// Lasting is how long a node stays failed. If Every is set, the next fails so long after the last, and a trial is of all Repeats.
	Lasting, Every time.Duration
	// Rest comes before each trial. After 5 s franz-go may ask for Metadata again, and after 50 s every producer is at its own map's nodes.
	Rest time.Duration
	// Logs keeps each client's own log beside the history.
	Logs bool
}

// A CrowdReport has a row for each failure and kind of client.
type CrowdReport []CrowdRow

// A CrowdRow has one figure for each trial and client: a producer's longest ack, or a consumer's longest pause in one partition.
type CrowdRow struct {
	Failure, Client string
	// Struck are of producers whose map named the node, and Spared of the rest. Reads are of the consumer.
	Struck, Spared, Reads []time.Duration
	// Late is how long after the last fault's end some event from before that end was still unanswered.
	Late time.Duration
}

// A checkout is one producer of a crowd.
type checkout struct {
	id, client string

	mu           sync.Mutex
	waiting      map[int]time.Duration
	longest      time.Duration
	longestEnded time.Time
}

// A till is a crowd's consumer.
type till struct {
	client string

	mu      sync.Mutex
	readAt  [mainPartitions]time.Duration
	longest time.Duration
}

type crowdRun struct {
	*rig
	Crowd
	ctx          context.Context
	random       *rand.Rand
	dir          string
	progress     io.Writer
	checkouts    []*checkout
	tills        []*till
	report       CrowdReport
	nudgesBefore int
	isolated     sync.Map // by name
}

// FailoverOfCrowd measures what failures cost each producer of a crowd. If ctx ends, it reports on the trials so far.
func FailoverOfCrowd(ctx context.Context, load Load, cluster Cluster, crowd Crowd, progress io.Writer) (report CrowdReport, err error) {
	chosen := slices.DeleteFunc(slices.Clone(failures), func(f failure) bool { return !crowd.includes(f.name) })
	if len(chosen) < len(crowd.Only) {
		return nil, fmt.Errorf("choose trials from %v", TrialNames()[:len(failures)])
	}
	cluster.forSpeed, cluster.NodeFlags = true, append(cluster.NodeFlags, "--healthy-bootstrap")
	err = withRig(ctx, load, cluster, func(r *rig) error {
		c := &crowdRun{rig: r, Crowd: crowd, ctx: ctx, random: r.random(scheduleStream), dir: load.Dir, progress: progress}
		life, end := context.WithCancel(r.life)
		defer end()
		if err := errors.Join(r.createTopics(ctx, load.Compression), c.gather(life, load.Foreign)); err != nil {
			return err
		}
		sleep(ctx, 2*settle) // in which the clients start
		if crowd.Every > 0 {
			c.storm(chosen)
		} else {
			for _, f := range chosen {
				for range crowd.Repeats {
					c.trial(f)
				}
			}
		}
		report = c.report
		return nil
	})
	return report, err
}

func (c *crowdRun) gather(ctx context.Context, foreign []string) error {
	sleep(ctx, settle) // in which the crews form
	counts, drivers := map[string]int{"franz-go": c.Franz}, map[string]clients.Client{"franz-go": clients.FranzGo}
	for _, name := range foreign {
		client, err := findForeign(name)
		if err != nil {
			return err
		}
		counts[name], drivers[name] = c.Foreign, client.Client
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		for i := range counts[name] {
			p := &checkout{id: fmt.Sprint(name, "-", i), client: name, waiting: map[int]time.Duration{}}
			send, err := c.open(ctx, p, drivers[name])
			if err != nil {
				return err
			}
			c.checkouts = append(c.checkouts, p)
			go func() {
				for number := rand.N(1 << 30); sleep(ctx, rand.N(2*checkoutInterval)); number++ {
					p.sent(number, c.Now())
					send(number)
				}
			}()
		}
		t := &till{client: name}
		config := clients.Config{Brokers: []string{c.guardedSeed}, Topic: c.nameOf(history.Main), Log: c.logOf(ctx, name+"-consumer")}
		config.OnReport = func(r clients.Report) {
			if r.Kind == clients.Event {
				t.read(r.Partition, c.Now())
			}
		}
		if _, err := drivers[name].StartConsumer(ctx, c.nameOf(name), config); err != nil {
			return err
		}
		c.tills = append(c.tills, t)
	}
	return nil
}

// logOf is nil unless logs are kept.
func (c *crowdRun) logOf(ctx context.Context, name string) io.Writer {
	if !c.Logs {
		return nil
	}
	log, err := os.Create(filepath.Join(c.dir, name+".log"))
	if c.must(err) {
		context.AfterFunc(ctx, func() { log.Close() })
	}
	return log
}

// open starts a producer. Only Java bootstraps from a name that leaves out silent nodes.
func (c *crowdRun) open(ctx context.Context, p *checkout, driver clients.Client) (sender, error) {
	topic, log := c.nameOf(history.Main), c.logOf(ctx, p.id)
	if driver.Name == clients.FranzGo.Name {
		options := []kgo.Opt{kgo.SeedBrokers(c.brokers()...), kgo.ClientID(p.id), kgo.WithContext(ctx), kgo.DefaultProduceTopic(topic)}
		options = append(options, kgo.AlwaysRetryEOF()) // since the rig's proxies hide resets
		if log != nil {
			options = append(options, kgo.WithLogger(kgo.BasicLogger(log, kgo.LogLevelDebug, func() string { return time.Now().Format(clockTime) + " " })))
		}
		client, err := kgo.NewClient(options...)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, client.Close)
		return func(number int) {
			client.Produce(ctx, kgo.KeyStringRecord(strconv.Itoa(number), p.id), func(_ *kgo.Record, err error) {
				if ctx.Err() == nil && c.must(err) {
					p.acked(number, c.Now())
				}
			})
		}, nil
	}
	config := clients.Config{Brokers: c.brokers(), Topic: topic, Settings: clients.Settings{"client.id": p.id}, Log: log}
	if driver.Name == clients.Java.Name {
		config.Brokers = []string{c.guardedSeed}
	}
	config.OnReport = func(report clients.Report) {
		if number, err := strconv.Atoi(report.Key); err == nil && report.Kind == clients.Ack {
			p.acked(number, c.Now())
		} else {
			c.fail(fmt.Errorf("%s: %s", p.id, report.Error))
		}
	}
	producer, err := driver.StartProducer(ctx, config)
	return func(number int) { _ = producer.Send(strconv.Itoa(number), p.id) }, err // after an exit its events stay unanswered
}

func (p *checkout) sent(number int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting[number] = now
}

func (p *checkout) acked(number int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if took := now - p.waiting[number]; took > p.longest {
		p.longest, p.longestEnded = took, time.Now()
	}
	delete(p.waiting, number)
}

// oldest is when the first event that is still unanswered was sent, or now.
func (p *checkout) oldest(now time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Min(append(slices.Collect(maps.Values(p.waiting)), now))
}

// take returns the longest ack since the last call, or the wait of an unanswered event if that is longer.
func (p *checkout) take(now time.Duration) (longest time.Duration) {
	longest = now - p.oldest(now)
	p.mu.Lock()
	defer p.mu.Unlock()
	longest, p.longest = max(longest, p.longest), 0
	return longest
}

func (t *till) read(partition int32, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.longest, t.readAt[partition] = max(t.longest, now-t.readAt[partition]), now
}

func (t *till) take(now time.Duration) (longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	longest, t.longest = max(t.longest, now-slices.Min(t.readAt[:])), 0
	return longest
}

// rest waits until the next trial may begin, and forgets the figures so far.
func (c *crowdRun) rest() bool {
	c.awaitAnswers()
	rested := sleep(c.ctx, c.Rest+between(c.random, 0, time.Second)) && c.life.Err() == nil
	for _, p := range c.checkouts {
		p.take(c.Now())
	}
	for _, t := range c.tills {
		t.take(c.Now())
	}
	c.nudgesBefore = c.nudges()
	return rested
}

// nudges leaves out those of nodes that have since been started again.
func (c *crowdRun) nudges() (count int) {
	for _, m := range c.running() {
		for _, metric := range c.metricsOf(c.life, m.target())["driftlog_nudged_appends_total"].GetMetric() {
			count += int(metric.GetCounter().GetValue())
		}
	}
	return count
}

// awaitAnswers returns how long it took, for each kind of client, until all that was sent before the call had its ack.
func (c *crowdRun) awaitAnswers() map[string]time.Duration {
	began, took := c.Now(), map[string]time.Duration{}
	for waits := true; waits && c.life.Err() == nil && c.Now() < began+mostFailure && sleep(c.ctx, meterInterval); {
		waits = false
		for _, p := range c.checkouts {
			if p.oldest(c.Now()) < began {
				waits, took[p.client] = true, c.Now()-began
			}
		}
	}
	return took
}

// victim is nil if no node is healthy.
func (c *crowdRun) victim(f failure) *member {
	owner, healthy := c.routeOf(history.Main, c.random.Int32N(mainPartitions)).owner, c.healthy()
	fit := slices.DeleteFunc(slices.Clone(healthy), func(m *member) bool {
		return strings.HasSuffix(f.name, memberSuffix) == (m.kafkaProxy.Address == owner)
	})
	if len(fit) == 0 {
		fit = healthy
	}
	if len(fit) == 0 {
		return nil
	}
	return oneOf(c.random, fit...)
}

func (c *crowdRun) trial(f failure) {
	if !c.rest() {
		return
	}
	victim, struck := c.victim(f), map[*checkout]bool{}
	if victim == nil {
		return
	}
	for _, p := range c.checkouts {
		routes, err := c.routes(c.life, p.id, victim.KafkaAddr, history.Main)
		struck[p] = c.must(err) && slices.ContainsFunc(routes, func(r route) bool { return r.leader == victim.kafkaProxy.Address })
	}
	fmt.Fprintln(c.progress, time.Now().Format(clockTime), f.name, victim.Name, victim.kafkaProxy.Address)
	end := f.strike(c.rig, victim)
	sleep(c.ctx, c.Lasting)
	end()
	c.tally(f.name, func(p *checkout) bool { return struck[p] })
}

// storm has failures overlap, each of a kind that is drawn from those given.
func (c *crowdRun) storm(kinds []failure) {
	var faults sync.WaitGroup
	for going, dealt := c.rest(), 0; going && dealt < c.Repeats; dealt++ {
		next, f := time.Now().Add(c.Every), oneOf(c.random, kinds...)
		if victim := c.victim(f); victim != nil {
			fmt.Fprintln(c.progress, time.Now().Format(clockTime), f.name, victim.Name, victim.kafkaProxy.Address)
			end := c.strikeAmongOthers(f, victim)
			faults.Go(func() {
				sleep(c.ctx, c.Lasting)
				end()
			})
		}
		going = sleep(c.ctx, time.Until(next))
	}
	faults.Wait()
	c.tally(fmt.Sprint("one every ", c.Every), func(*checkout) bool { return true })
}

// strikeAmongOthers sees to it that the end of one node's isolation does not mend its paths to another that is still isolated.
func (c *crowdRun) strikeAmongOthers(f failure, victim *member) (end func()) {
	if f.name != "isolation" {
		return f.strike(c.rig, victim)
	}
	paths := func() []network.Path {
		others := []string{network.Clients}
		for _, node := range c.Nodes() {
			if _, cut := c.isolated.Load(node.Name); !cut {
				others = append(others, node.Name)
			}
		}
		return bothWays([]string{victim.Name}, others)
	}
	heal := c.inflict(f.name, history.Isolated, victim, func() {
		c.network.Cut(network.Blackhole, paths()...)
		c.isolated.Store(victim.Name, true)
	})
	return func() {
		heal(func() {
			c.isolated.Delete(victim.Name)
			c.network.Heal(paths()...)
		})
	}
}

func (c *crowdRun) tally(failure string, struck func(*checkout) bool) {
	row := func(client string) *CrowdRow {
		i := slices.IndexFunc(c.report, func(r CrowdRow) bool { return r.Failure == failure && r.Client == client })
		if i < 0 {
			i, c.report = len(c.report), append(c.report, CrowdRow{Failure: failure, Client: client})
		}
		return &c.report[i]
	}
	late := c.awaitAnswers()
	if c.life.Err() != nil {
		return
	}
	fmt.Fprintln(c.progress, " ", c.nudges()-c.nudgesBefore, "batches were refused as nudges")
	for _, p := range c.checkouts {
		r, longest := row(p.client), p.take(c.Now())
		if r.Late = max(r.Late, late[p.client]); struck(p) {
			r.Struck = append(r.Struck, longest)
		} else {
			r.Spared = append(r.Spared, longest)
		}
		if longest > leastFailure {
			p.mu.Lock()
			fmt.Fprintln(c.progress, " ", p.id, "waited", seconds(longest), "until", p.longestEnded.Format(clockTime))
			p.mu.Unlock()
		}
	}
	for _, t := range c.tills {
		r := row(t.client)
		r.Reads = append(r.Reads, t.take(c.Now()))
	}
}

// Write prints the report for people.
func (report CrowdReport) Write(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "WORST (MEDIAN)\tCLIENT\tACK, AT THAT NODE\tOVER 3 S\tACK, ELSEWHERE\tPAUSE IN READING\tANSWERED AFTER THE END")
	spread := func(all []time.Duration) string {
		return fmt.Sprintf("%s (%s)", seconds(quantile(all, 1)), seconds(quantile(all, 0.5)))
	}
	for _, r := range report {
		all := slices.Concat(r.Struck, r.Spared)
		over := len(slices.DeleteFunc(slices.Clone(all), func(d time.Duration) bool { return d <= leastFailure }))
		fmt.Fprintf(table, "%s\t%s\t%s\t%d of %d\t%s\t%s\t%s\n", r.Failure, r.Client, spread(r.Struck), over, len(all), spread(r.Spared), spread(r.Reads), seconds(cmp.Or(r.Late, time.Millisecond)))
	}
}
