// Old franz-go gives a batch up while Kafka's follower, whose process id is the argument, is frozen.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, topic, follower := context.Background(), fmt.Sprint("t", time.Now().UnixNano()), must(strconv.Atoi(os.Args[1]))
	seed := kgo.SeedBrokers("127.0.0.1:29871")
	producer := must(kgo.NewClient(seed, kgo.ClientID("checkout"), kgo.SoftwareNameAndVersion("checkout", "1"),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProduceRequestTimeout(time.Second), kgo.MetadataMinAge(100*time.Millisecond)))
	create := kmsg.NewPtrCreateTopicsRequest()
	create.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: topic, NumPartitions: -1, ReplicationFactor: -1,
		ReplicaAssignment: []kmsg.CreateTopicsRequestTopicReplicaAssignment{{Partition: 0, Replicas: []int32{1, 2}}, {Partition: 1, Replicas: []int32{1, 2}}}}}
	must(create.RequestWith(ctx, producer))
	time.Sleep(2 * time.Second)
	acked := map[string]bool{} // the client calls back on one goroutine at a time
	for i := range 700 {
		switch i {
		case 50:
			must(0, syscall.Kill(follower, syscall.SIGSTOP))
		case 550:
			must(0, syscall.Kill(follower, syscall.SIGCONT))
		}
		due, partition := ctx, int32(i%2)
		if partition == 0 {
			var cancel func()
			due, cancel = context.WithTimeout(ctx, time.Second)
			defer cancel()
		}
		producer.Produce(due, &kgo.Record{Topic: topic, Partition: partition, Value: fmt.Append(nil, i)}, func(r *kgo.Record, err error) { acked[string(r.Value)] = err == nil })
		time.Sleep(20 * time.Millisecond)
	}
	producer.Flush(ctx)
	consumer, copies := must(kgo.NewClient(seed, kgo.ConsumeTopics(topic))), map[string]int{}
	reading, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	for reading.Err() == nil {
		consumer.PollFetches(reading).EachRecord(func(r *kgo.Record) { copies[string(r.Value)]++ })
	}
	fates := map[string]int{}
	for event, ok := range acked {
		fates[fmt.Sprintf("acknowledged=%v copies=%d", ok, copies[event])]++
	}
	fmt.Println(fates)
}
