// Package demo sends payments through a local cluster, has two groups read them, and lets a
// newcomer kill and freeze nodes meanwhile. It checks every acknowledged payment against what the
// groups read. test/chaos is the thorough version of the same.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/bench"
	"driftlog/internal/tools/localcluster"
)

const (
	// Topic is where the payments go.
	Topic = "payments"
	// FreezeTime is long enough for a frozen node's lanes to have gone on without it.
	FreezeTime = 20 * time.Second

	partitions, merchants = 24, 400
	retentionMillis       = "3600000"
	// The rate swings around meanRate a second, once in each swingPeriod.
	meanRate, swingPeriod = 800, 40 * time.Second
	sendInterval          = 20 * time.Millisecond
)

// The groups commit at different paces, so that their lags differ.
var groups = [...]struct {
	name           string
	commitInterval time.Duration
}{{"fraud-scoring", 500 * time.Millisecond}, {"ledger", 3 * time.Second}}

// A Demo is safe for concurrent use.
type Demo struct {
	cluster *localcluster.Cluster
	tally   *tally
	// run begins the id of each payment, to tell them from those of an earlier demo.
	run     string
	clients []*kgo.Client
	tasks   sync.WaitGroup

	mu     sync.Mutex
	thawAt map[*localcluster.Node]time.Time
}

// Start begins the traffic, which lasts until the context ends. Call Wait then, even after an error.
func (d *Demo) Start(ctx context.Context) error {
	producer, err := d.connect(kgo.DefaultProduceTopic(Topic))
	if err != nil {
		return err
	}
	_, err = kadm.NewClient(producer).CreateTopic(ctx, partitions, -1, map[string]*string{"retention.ms": new(retentionMillis)}, Topic)
	if err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
		return err
	}
	for i, group := range groups {
		// As static members, they take the place of the last demo's at once.
		consumer, err := d.connect(kgo.ConsumerGroup(group.name), kgo.InstanceID("demo"), kgo.ConsumeTopics(Topic), kgo.AutoCommitInterval(group.commitInterval))
		if err != nil {
			return err
		}
		d.tasks.Go(func() { d.consume(ctx, consumer, i) })
	}
	d.tasks.Go(func() { d.produce(ctx, producer) })
	return nil
}

// New returns a demo that has not started.
func New(cluster *localcluster.Cluster) *Demo {
	return &Demo{cluster: cluster, tally: newTally(), run: fmt.Sprintf("pay_%06x_", rand.N(1<<24)), thawAt: map[*localcluster.Node]time.Time{}}
}

// Wait returns once the traffic has stopped.
func (d *Demo) Wait() {
	d.tasks.Wait()
	for _, client := range d.clients {
		client.Close()
	}
}

func (d *Demo) connect(options ...kgo.Opt) (*kgo.Client, error) {
	client, err := kgo.NewClient(append(append(bench.RecommendedOptions(), kgo.SeedBrokers(d.cluster.Seeds()...)), options...)...)
	if err == nil {
		d.clients = append(d.clients, client)
	}
	return client, err
}

type payment struct {
	ID       string `json:"id"`
	Merchant string `json:"merchant"`
	Cents    int    `json:"cents"`
	Currency string `json:"currency"`
	Card     string `json:"card"`
}

func (d *Demo) produce(ctx context.Context, client *kgo.Client) {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.2, 3, merchants)
	ticker := time.NewTicker(sendInterval)
	defer ticker.Stop()
	for began, sent := time.Now(), 0; ctx.Err() == nil; <-ticker.C {
		rate := meanRate * (1 + 0.3*math.Sin(2*math.Pi*time.Since(began).Seconds()/swingPeriod.Seconds()))
		for range int(rate * sendInterval.Seconds()) {
			sent++
			p := payment{
				ID: fmt.Sprint(d.run, sent), Merchant: fmt.Sprintf("merchant-%03d", popularity.Uint64()), Cents: 99 + rand.N(20_000),
				Currency: []string{"EUR", "GBP", "USD"}[rand.N(3)], Card: fmt.Sprintf("****%04d", rand.N(10_000)),
			}
			value, _ := json.Marshal(p)
			client.Produce(ctx, kgo.KeySliceRecord([]byte(p.Merchant), value), func(event *kgo.Record, err error) {
				if err == nil {
					d.tally.acknowledged(place{event.Partition, event.Offset}, string(value))
				}
			})
		}
	}
}

func (d *Demo) consume(ctx context.Context, client *kgo.Client, group int) {
	for ctx.Err() == nil {
		client.PollFetches(ctx).EachRecord(func(event *kgo.Record) {
			value := string(event.Value)
			if !strings.Contains(value, d.run) {
				value = ""
			}
			d.tally.read(group, place{event.Partition, event.Offset}, value)
		})
	}
}

// Counts is how things stand.
func (d *Demo) Counts() Counts {
	d.tally.mu.Lock()
	defer d.tally.mu.Unlock()
	return d.tally.counts
}

// Freeze stops a node's process for FreezeTime. It then wakes as a zombie.
func (d *Demo) Freeze(node *localcluster.Node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Now().After(d.thawAt[node]) {
		d.thawAt[node] = time.Now().Add(FreezeTime)
		node.Pause()
		time.AfterFunc(FreezeTime, node.Resume)
	}
}

// Awake returns the nodes that run and are not frozen.
func (d *Demo) Awake() (nodes []*localcluster.Node) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, node := range d.cluster.Running() {
		if time.Now().After(d.thawAt[node]) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
