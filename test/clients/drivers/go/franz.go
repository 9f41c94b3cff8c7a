package main

import (
	"context"
	"errors"
	"os"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func init() { libraries["franz-go"] = modes{"produce": produceWithFranz, "consume": consumeWithFranz} }

// consumerProtocol is nil in an old release.
var consumerProtocol kgo.Opt

var franzCodecs = map[string]kgo.CompressionCodec{
	"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
}

func newFranzClient(j job, options ...kgo.Opt) (*kgo.Client, error) {
	options = append(options, kgo.SeedBrokers(j.brokers...), kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, nil)))
	if codec, ok := franzCodecs[j.settings["compression.type"]]; ok {
		options = append(options, kgo.ProducerBatchCompression(codec))
	}
	if id, ok := j.settings["group.instance.id"]; ok {
		options = append(options, kgo.InstanceID(id))
	}
	if j.settings["group.protocol"] == "consumer" {
		options = append(options, consumerProtocol)
	}
	if j.settings["enable.idempotence"] == "false" {
		options = append(options, kgo.DisableIdempotentWrite())
	}
	if id, ok := j.settings["transactional.id"]; ok {
		options = append(options, kgo.TransactionalID(id))
	}
	if j.settings["allow.auto.create.topics"] == "true" {
		options = append(options, kgo.AllowAutoTopicCreation())
	}
	return kgo.NewClient(options...)
}

func produceWithFranz(j job) error {
	client, err := newFranzClient(j, kgo.DefaultProduceTopic(j.topic))
	if err != nil {
		return err
	}
	defer client.Close()
	transactional := j.settings["transactional.id"] != ""
	if transactional {
		if err := client.BeginTransaction(); err != nil {
			return err
		}
	}
	for key, value := range input() {
		if ctx := context.Background(); transactional && string(key) == "end" {
			if err := errors.Join(client.Flush(ctx), client.EndTransaction(ctx, string(value) == "commit"), client.BeginTransaction()); err != nil {
				return err
			}
			continue
		}
		ctx, cancel := deliveryContext(j)
		client.Produce(ctx, kgo.KeySliceRecord(key, value), func(r *kgo.Record, err error) {
			cancel()
			reportDelivery(r.Key, r.Partition, r.Offset, err)
		})
	}
	return client.Flush(context.Background())
}

// deliveryContext is how an application usually bounds its wait for one event.
func deliveryContext(j job) (context.Context, context.CancelFunc) {
	if millis, err := strconv.Atoi(j.settings["delivery.timeout.ms"]); err == nil {
		return context.WithTimeout(context.Background(), time.Duration(millis)*time.Millisecond)
	}
	return context.Background(), func() {}
}

func consumeWithFranz(j job) error {
	reportAs := func(kind string) func(context.Context, *kgo.Client, map[string][]int32) {
		return func(_ context.Context, _ *kgo.Client, changed map[string][]int32) {
			report(kind, fields{"partitions": changed[j.topic]})
		}
	}
	client, err := newFranzClient(j, kgo.ConsumeTopics(j.topic), kgo.Rack(j.settings["client.rack"]), kgo.ConsumerGroup(j.settings["group.id"]),
		kgo.AutoCommitCallback(reportFranzCommit), kgo.BlockRebalanceOnPoll(),
		kgo.OnPartitionsAssigned(reportAs("assigned")), kgo.OnPartitionsLost(reportAs("revoked")),
		kgo.OnPartitionsRevoked(func(ctx context.Context, client *kgo.Client, changed map[string][]int32) {
			// Setting this callback replaces the one that commits.
			client.CommitOffsetsSync(ctx, client.UncommittedOffsets(), reportFranzCommit)
			reportAs("revoked")(ctx, client, changed)
		}))
	if err != nil {
		return err
	}
	defer client.Close()
	for ctx := whileInputIsOpen(); ctx.Err() == nil; client.AllowRebalance() {
		fetches := client.PollFetches(ctx)
		fetches.EachRecord(func(r *kgo.Record) { reportEvent(r.Key, r.Value, r.Partition, r.Offset) })
		if err := fetches.Err(); err != nil && ctx.Err() == nil {
			report("error", fields{"error": err.Error()})
		}
	}
	return nil
}

func reportFranzCommit(_ *kgo.Client, request *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, err error) {
	if err != nil || len(response.Topics) == 0 {
		return
	}
	offsets := map[int32]int64{}
	for _, asked := range request.Topics[0].Partitions {
		offsets[asked.Partition] = asked.Offset
	}
	for _, answer := range response.Topics[0].Partitions {
		if answer.ErrorCode == 0 {
			report("commit", fields{"partition": answer.Partition, "offset": offsets[answer.Partition]})
		}
	}
}
