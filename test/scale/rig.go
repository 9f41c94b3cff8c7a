package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/store/driver"
	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

const (
	// topic is for the scenarios that make their own load.
	topic = "scale"
	// aLaneEach is for the scenarios that are about many lanes, with a load that would need only one.
	aLaneEach = "--lane-load=0"
	// patience bounds each wait for a cluster to form or to answer.
	patience = 3 * time.Minute
)

// A rig is one cluster at a time, and a client of it that names its partitions itself.
type rig struct {
	binary, logDir, scenario string
	nodeBinary, oldBinary    string
	floods                   []float64
	best                     float64
	role, onlyLanes          string
	laneEach                 bool     // every cluster is started with aLaneEach
	env                      []string // for every node
	sizes                    []int
	seed                     uint64
	zones                    zones
	soakTime                 time.Duration
	overrides                []string
	verbose, door            bool
	struck                   trouble // by a fault, which the load is not blamed for
	misses                   *misses // which copies of a rig share

	*localcluster.Cluster
	tls     *tls.Config // nil for plain connections
	hasUser bool        // nodes ask for the password of loginUser
	client  *kgo.Client
	admin   *kadm.Client
	unpin   func() // gives this process its cores back
}

func (r *rig) sizesOr(usual ...int) []int {
	if len(r.sizes) == 0 {
		return usual
	}
	return r.sizes
}

func (r *rig) start(ctx context.Context, nodes int, flags ...string) error {
	return r.startOn(ctx, nil, make([][]int, nodes), localcluster.Options{Flags: flags, Env: []string{"GOMAXPROCS=2"}})
}

// startOn starts a node for each list of cores. An empty list pins nothing.
func (r *rig) startOn(ctx context.Context, storeCores []int, nodeCores [][]int, options localcluster.Options) error {
	if err := r.startStore(ctx, storeCores, options); err != nil {
		return err
	}
	for _, cores := range nodeCores {
		node, err := r.NewNode()
		if err != nil {
			return err
		}
		node.CPUs = cores
	}
	return r.startNodes(ctx)
}

// startStore makes a cluster whose nodes will have some options.
func (r *rig) startStore(ctx context.Context, storeCores []int, options localcluster.Options) error {
	if err := os.MkdirAll(r.logDir, 0o755); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(r.logDir, r.scenario+"-")
	if err != nil {
		return err
	}
	options.Env = slices.Concat(r.env, options.Env)
	if options.Binary = r.nodeBinary; r.laneEach {
		options.Flags = append(slices.Clip(options.Flags), aLaneEach)
	}
	r.Cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: r.binary, Dir: dir, InMemory: true, Latency: localstore.DefaultLatency, Door: r.door,
		Node: options, Store: localcluster.Options{CPUs: storeCores},
	})
	return err
}

// startNodes returns once all have met.
func (r *rig) startNodes(ctx context.Context) (err error) {
	if r.hasUser {
		if err := r.setUser(ctx); err != nil {
			return err
		}
	}
	if err := localcluster.StartNodes(ctx, r.Nodes()...); err != nil {
		return err
	}
	if r.client, err = r.newClient(); err != nil {
		return err
	}
	r.admin = kadm.NewClient(r.client)
	nodes := len(r.Nodes())
	_, err = await(ctx, patience, func() bool { return r.sum("driftlog_members") == float64(nodes*nodes) })
	if err != nil || !r.door {
		return err
	}
	door, err := r.NewDoor(0)
	if err != nil {
		return err
	}
	return door.Restart(ctx)
}

func (r *rig) stop() {
	if r.client != nil {
		r.client.Close()
	}
	if r.Cluster != nil {
		r.KillNodes()
		_ = r.Stop() // how a cluster stops is no part of the measurement
	}
	if r.unpin != nil {
		r.unpin()
	}
	r.Cluster, r.tls, r.client, r.unpin, r.hasUser = nil, nil, nil, nil, false
}

func (r *rig) newClient(more ...kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(slices.Concat(bench.RecommendedOptions(), []kgo.Opt{
		kgo.SeedBrokers(r.Brokers()...), kgo.DialTLSConfig(r.tls), kgo.DisableClientMetrics(),
		kgo.DefaultProduceTopic(topic), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.UnknownTopicRetries(-1),
		kgo.ProducerBatchCompression(kgo.NoCompression()),
	}, more)...)
}

// administer lends out a client with stock timeouts, since changing topics takes several round trips to the store.
func (r *rig) administer(use func(*kadm.Client) error) error {
	patient, err := kgo.NewClient(kgo.SeedBrokers(r.Brokers()...), kgo.DialTLSConfig(r.tls))
	if err != nil {
		return err
	}
	defer patient.Close()
	return use(kadm.NewClient(patient))
}

// createTopic returns once every partition has taken an event.
func (r *rig) createTopic(ctx context.Context, partitions int) error {
	config := map[string]*string{"retention.ms": new("10000")} // the store is in memory
	err := r.administer(func(admin *kadm.Client) error {
		_, err := admin.CreateTopic(ctx, int32(partitions), -1, config, topic)
		return err
	})
	if err != nil {
		return err
	}
	return r.client.ProduceSync(ctx, onePerPartition(partitions)...).FirstErr()
}

func onePerPartition(partitions int) (records []*kgo.Record) {
	for partition := range int32(partitions) {
		records = append(records, &kgo.Record{Partition: partition})
	}
	return records
}

// bench runs the baseline workload, with changes, and calls disturb as its measured window opens.
func (r *rig) bench(ctx context.Context, disturb func(context.Context) error, changes ...string) (*bench.Report, error) {
	w, err := loadWorkload("baseline", slices.Concat(shortTimeouts, changes, r.overrides)...)
	if err != nil {
		return nil, err
	}
	target := bench.Target{Brokers: r.Seeds(), Disturb: disturb}
	for _, node := range r.Running() {
		target.Meters = append(target.Meters, bench.MetricsMeter(node.HTTPAddr))
	}
	if target.Store, err = r.openStore(ctx); err != nil {
		return nil, err
	}
	if r.verbose {
		target.Progress = os.Stdout
	}
	report, err := bench.Run(ctx, w, target)
	if err != nil {
		return nil, err
	}
	if r.verbose {
		_ = report.Write(os.Stdout, false) // as with any other line
	}
	r.printf("%s; longest stall %.0f ms", report.Summary(), report.LongestAckGapMillis)
	return report, report.Err()
}

// openStore is for the bare puts that measure R.
func (r *rig) openStore(ctx context.Context) (bench.Store, error) {
	for _, entry := range r.Environment("bench") {
		if name, value, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			os.Setenv(name, value) // the S3 client takes credentials from nowhere else
		}
	}
	return driver.Open(ctx, r.StoreURL, driver.OpenOptions{S3Endpoint: r.StoreEndpoint})
}

func (r *rig) printf(format string, args ...any) { fmt.Printf(r.scenario+": "+format+"\n", args...) }

// sum adds up, over the running nodes, every series that starts with some text.
func (r *rig) sum(series string) (total float64) {
	for _, node := range r.Running() {
		total += scrape(node).sum(series)
	}
	return total
}

// metrics are a node's page of them.
type metrics string

// scrape finds nothing on a node that does not answer.
func scrape(node *localcluster.Node) metrics {
	response, err := http.Get("http://" + loginUser + ":" + loginPassword + "@" + node.HTTPAddr + "/metrics") // most nodes need neither
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	return metrics(page)
}

func (m metrics) sum(series string) (total float64) {
	for line := range strings.Lines(string(m)) {
		if strings.HasPrefix(line, series) {
			value, _ := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			total += value
		}
	}
	return total
}

// logged counts a message in every node's log. Unlike a metric, that outlives a restart.
func (r *rig) logged(message string) (count int) {
	for _, node := range r.Nodes() {
		log, _ := os.ReadFile(node.LogPath)
		count += bytes.Count(log, []byte(message))
	}
	return count
}

// owners gives the address of each partition's owner, in a cluster with one topic.
func (r *rig) owners(ctx context.Context) (map[int32]string, error) {
	metadata, err := r.admin.Metadata(ctx)
	addresses, owners := map[int32]string{}, map[int32]string{}
	for _, broker := range metadata.Brokers {
		addresses[broker.NodeID] = fmt.Sprintf("%s:%d", broker.Host, broker.Port)
	}
	metadata.Topics.EachPartition(func(p kadm.PartitionDetail) {
		if owners[p.Partition] = ""; p.Leader >= 0 {
			owners[p.Partition] = addresses[p.ISR[0]]
		}
	})
	return owners, err
}

// await returns how long a condition took to hold.
func await(ctx context.Context, limit time.Duration, holds func() bool) (time.Duration, error) {
	began := time.Now()
	for !holds() {
		if time.Since(began) > limit || !sleep(ctx, 100*time.Millisecond) {
			return 0, cmp.Or(ctx.Err(), fmt.Errorf("gave up waiting after %v", limit))
		}
	}
	return time.Since(began).Round(time.Millisecond), nil
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// atRate calls step so many times a second until the context ends. It skips none if it falls behind.
func atRate(ctx context.Context, perSecond int, step func()) {
	for began, done := time.Now(), 0; sleep(ctx, time.Millisecond); {
		for ; float64(done) < time.Since(began).Seconds()*float64(perSecond); done++ {
			step()
		}
	}
}

// loadWorkload has events that do not compress, so that a load's bytes are the same in every buffer, link and object.
func loadWorkload(name string, changes ...string) (bench.Workload, error) {
	return bench.LoadWorkload(name, append([]string{"events=random"}, changes...)...)
}
