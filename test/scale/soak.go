package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/auth/localca"
	"driftlog/internal/tools/localcluster"
)

const (
	// elders live through the whole soak. Under "driftlog-chaos" no node lives long enough to show a leak.
	elders         = 2
	soakPartitions = 64
	// soakCycle is how long the other nodes take to come and go. Its second half lets lanes merge.
	soakCycle = 3 * time.Minute
)

// soak has nodes, producers, groups and topics come and go, and fails unless what the elders hold,
// and the bucket, level off.
func soak(ctx context.Context, r *rig) error {
	if err := r.startWithTLS(ctx, elders, "--memory", "256MiB", "--producer-expiry", "2m", "--pprof"); err != nil {
		return err
	}
	if err := r.createTopic(ctx, soakPartitions); err != nil {
		return err
	}
	if err := r.administer(func(admin *kadm.Client) error { // or deleted topics would level off only after a day
		_, err := admin.AlterBrokerConfigs(ctx, []kadm.AlterConfig{{Name: "trash.retention.ms", Value: new("60000")}})
		return err
	}); err != nil {
		return err
	}
	soaking, stop := context.WithTimeout(ctx, r.soakTime)
	defer stop()
	errands := []*errand{
		{name: "node cycles", every: soakCycle, run: r.cycleNodes},
		{name: "steady appends", every: 20 * time.Millisecond, run: r.appendSteadily},
		{name: "producers", every: 200 * time.Millisecond, run: r.produceOnce},
		{name: "groups", every: 5 * time.Second, run: r.readAndDisband},
		{name: "topics", every: 10 * time.Second, run: r.useTopicOnce},
	}
	var running sync.WaitGroup
	for _, e := range errands {
		running.Go(func() { e.repeat(ctx, soaking, r) })
	}
	samples, err := r.sampleLevels(soaking)
	stop()
	running.Wait()
	for _, e := range errands {
		r.printf("%d %s, of which %d failed", e.runs.Load(), e.name, e.failures.Load())
	}
	r.printf("%d takeovers and hand-overs, %d moves", r.logged(takeoverLogged), r.logged(moveLogged))
	return errors.Join(err, r.judgeLevels(samples), ctx.Err())
}

func (r *rig) startWithTLS(ctx context.Context, nodes int, flags ...string) error {
	if err := os.MkdirAll(r.logDir, 0o755); err != nil {
		return err
	}
	ca, err := localca.New(r.logDir)
	if err != nil {
		return err
	}
	node, err := ca.Issue("node")
	if err != nil {
		return err
	}
	r.tls = ca.ClientConfig()
	return r.start(ctx, nodes, append(flags, "--tls-cert", node.File, "--tls-key", node.File)...)
}

// An errand is begun at a steady rate, whether or not the last one has ended.
type errand struct {
	name           string
	every          time.Duration
	run            func(context.Context) error
	runs, failures atomic.Int64
}

func (e *errand) repeat(ctx, soaking context.Context, r *rig) {
	var running sync.WaitGroup
	defer running.Wait()
	for more := true; more; more = sleep(soaking, e.every) {
		running.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			e.runs.Add(1)
			if err := e.run(ctx); err != nil {
				e.failures.Add(1)
				r.printf("%s: %v", e.name, err)
			}
		})
	}
}

// cycleNodes adds three nodes, so that partitions move to them, and ends each in another way.
func (r *rig) cycleNodes(ctx context.Context) error {
	const step, pause = soakCycle / 6, 5 * time.Second
	nodes, err := r.AddNodes(ctx, 3)
	if err != nil {
		return err
	}
	sleep(ctx, step)
	nodes[0].Pause()
	sleep(ctx, pause)
	nodes[0].Resume()
	err = nodes[1].Restart(ctx)
	sleep(ctx, step)
	nodes[2].Kill()
	sleep(ctx, step/2)
	return errors.Join(err, nodes[0].Terminate(), nodes[1].Terminate())
}

func (r *rig) appendSteadily(ctx context.Context) error {
	return r.client.ProduceSync(ctx, scattered(40)...).FirstErr()
}

func (r *rig) produceOnce(ctx context.Context) error { return r.produceAndExit(ctx, scattered(3)) }

func scattered(count int) (records []*kgo.Record) {
	for range count {
		records = append(records, &kgo.Record{Partition: rand.Int32N(soakPartitions), Value: make([]byte, 1000)})
	}
	return records
}

// readAndDisband deletes its group, whose commits would otherwise be kept for 30 days.
func (r *rig) readAndDisband(ctx context.Context) error {
	group := newName("group")
	if err := r.readInGroup(ctx, group, topic, 30_000); err != nil {
		return err
	}
	return r.administer(func(admin *kadm.Client) error {
		_, err := admin.DeleteGroup(ctx, group)
		return err
	})
}

// useTopicOnce abandons its group, which has no commits once the topic is gone.
func (r *rig) useTopicOnce(ctx context.Context) error {
	const partitions = 4
	name, records := newName("topic"), onePerPartition(partitions)
	for _, record := range records {
		record.Topic = name
	}
	return r.administer(func(admin *kadm.Client) error {
		_, err := admin.CreateTopic(ctx, partitions, -1, nil, name)
		if err == nil {
			err = errors.Join(r.produceAndExit(ctx, records), r.readInGroup(ctx, name, name, partitions))
		}
		_, deleteErr := admin.DeleteTopic(ctx, name)
		return errors.Join(err, deleteErr)
	})
}

// readInGroup reads so many events from a topic's start, with either group protocol.
func (r *rig) readInGroup(ctx context.Context, group, topic string, events int) error {
	options := []kgo.Opt{kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic)}
	if rand.N(2) == 0 {
		options = append(options, kgo.ServerSideBalancer())
	}
	client, err := r.newClient(options...)
	if err != nil {
		return err
	}
	defer client.Close()
	for events > 0 && ctx.Err() == nil {
		events -= client.PollFetches(ctx).NumRecords()
	}
	return errors.Join(ctx.Err(), client.CommitUncommittedOffsets(ctx))
}

func newName(kind string) string { return fmt.Sprintf("%s-%x", kind, rand.Uint64()) }

func (r *rig) elders() []*localcluster.Node { return r.Nodes()[:elders] }
