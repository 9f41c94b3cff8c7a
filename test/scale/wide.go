package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/tools/localcluster"
)

const (
	widePartitions, wideNodes, wideRate = 5120, 3, 2000
	// A crowd's clients ask for Metadata as the recommended settings do: this often as a rule, and
	// this often for a while after a failure.
	crowdSize                                = 600
	calmAsking, anxiousAsking, anxiousPeriod = 500 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second

	readableBound, readablePatience = 2 * time.Second, 15 * time.Second
)

// wideTopic fails a node the instant after it has acknowledged an event, in a cluster of one-core
// nodes with thousands of partitions and hundreds of clients, and times until that can be read.
func wideTopic(ctx context.Context, r *rig) error {
	allowed, cores := localcluster.AllowedCores(), make([][]int, wideNodes)
	for i := range min(wideNodes, len(allowed)) {
		cores[i] = []int{allowed[len(allowed)-1-i]}
	}
	if err := r.startOn(ctx, nil, cores, localcluster.Options{Flags: []string{"--pprof"}, Env: []string{"GOMAXPROCS=1"}}); err != nil {
		return err
	}
	if err := r.createTopic(ctx, widePartitions); err != nil {
		return err
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	crowd := &crowd{brokers: r.Brokers()}
	for range crowdSize {
		clients.Go(func() { crowd.keepAsking(ctx) })
	}
	clients.Go(func() {
		atRate(ctx, wideRate, func() {
			r.client.TryProduce(ctx, &kgo.Record{Partition: rand.N[int32](widePartitions), Value: make([]byte, 200)}, nil)
		})
	})
	for _, kind := range []victim{anOwner, aMember, anOwner} {
		for _, fault := range []string{"kill", "pause"} {
			if err := r.failAndRead(ctx, crowd, kind, fault); err != nil {
				return err
			}
		}
	}
	return nil
}

// failAndRead fails the partition's owner, or else the node that readers are sent to. With a lane a node those are the same.
func (r *rig) failAndRead(ctx context.Context, crowd *crowd, kind victim, fault string) error {
	const settling = 6 * time.Second
	cpu, answers := r.sum("process_cpu_seconds_total"), crowd.answers.Load()
	sleep(ctx, settling)
	cpu, answers = r.sum("process_cpu_seconds_total")-cpu, crowd.answers.Load()-answers
	event := &kgo.Record{Partition: rand.N[int32](widePartitions)}
	writer, err := leaderBy(ctx, r.Brokers()[0], event.Partition)
	if kind == anOwner {
		var owners map[int32]string
		owners, err = r.owners(ctx)
		writer = owners[event.Partition]
	}
	if err == nil && r.nodeAt(writer) == nil {
		err = fmt.Errorf("no node is named for partition %d", event.Partition)
	}
	if err = errors.Join(err, r.client.ProduceSync(ctx, event).FirstErr()); err != nil {
		return err
	}
	acked, victim := time.Now(), r.Running()[slices.Index(r.Brokers(), writer)]
	others := slices.DeleteFunc(r.Brokers(), func(address string) bool { return address == writer })
	if crowd.failedAt.Store(&acked); fault == "kill" {
		victim.Kill()
	} else {
		victim.Pause()
	}
	readEvent(ctx, others[rand.N(len(others))], event)
	took := time.Since(acked).Round(time.Millisecond)
	r.target(took <= readableBound, "2 s", "readable %v after a %s; before it, a node used %.2f cores and answered %.0f Metadata requests a second",
		took, fault, cpu/settling.Seconds()/wideNodes, float64(answers)/settling.Seconds()/wideNodes)
	if sleep(ctx, anxiousPeriod); fault == "kill" {
		return victim.Restart(ctx)
	}
	victim.Resume()
	return nil
}

// A crowd is clients that only ask for Metadata. They do not decode it, which would take more cores than the nodes have.
type crowd struct {
	brokers  []string
	failedAt atomic.Pointer[time.Time]
	answers  atomic.Int64
}

// keepAsking is one client. It moves to another node when a request fails, or takes a second.
func (c *crowd) keepAsking(ctx context.Context) {
	for sleep(ctx, rand.N(calmAsking)) {
		conn, err := net.Dial("tcp", c.brokers[rand.N(len(c.brokers))])
		if err != nil {
			continue
		}
		const requestsBeforeMoving = 10
		for range requestsBeforeMoving {
			timeout := time.AfterFunc(time.Second, func() { conn.Close() })
			if err := ask(conn, wideMetadata()); !timeout.Stop() || err != nil || !sleep(ctx, c.interval()) {
				break
			}
			c.answers.Add(1)
		}
		hangUp([]net.Conn{conn})
	}
}

func (c *crowd) interval() time.Duration {
	if at := c.failedAt.Load(); at != nil && time.Since(*at) < anxiousPeriod {
		return anxiousAsking
	}
	return calmAsking
}

func wideMetadata() *kmsg.MetadataRequest {
	return &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: new(topic)}}}
}

// readEvent starts a new reader every 100 ms, by way of one node, and returns when one has the event.
func readEvent(ctx context.Context, entry string, event *kgo.Record) {
	ctx, served := context.WithTimeout(ctx, readablePatience)
	defer served()
	request, at := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	at.Partition, at.FetchOffset, at.PartitionMaxBytes = event.Partition, event.Offset, 1<<16
	request.Version, request.Topics = 12, []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{at}}}
	for more := true; more; more = sleep(ctx, 100*time.Millisecond) {
		go func() {
			response := &kmsg.FetchResponse{Version: request.Version}
			leader, err := leaderBy(ctx, entry, event.Partition)
			if err == nil && exchange(ctx, leader, request, response) == nil && len(response.Topics[0].Partitions[0].RecordBatches) > 0 {
				served()
			}
		}()
	}
}

func leaderBy(ctx context.Context, entry string, partition int32) (address string, err error) {
	response := &kmsg.MetadataResponse{Version: wideMetadata().Version}
	if err := exchange(ctx, entry, wideMetadata(), response); err != nil {
		return "", err
	}
	for _, broker := range response.Brokers {
		if partitions := response.Topics[0].Partitions; len(partitions) > 0 && broker.NodeID == partitions[partition].Leader {
			return net.JoinHostPort(broker.Host, strconv.Itoa(int(broker.Port))), nil
		}
	}
	return "", errors.New("no leader is named")
}

// exchange makes one request, on a connection of its own.
func exchange(ctx context.Context, address string, request kmsg.Request, response kmsg.Response) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return converse(conn, request, response)
}
