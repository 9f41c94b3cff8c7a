package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/catalog"
)

var compressionCodecs = map[string]kgo.CompressionCodec{
	"none":   kgo.NoCompression(),
	"gzip":   kgo.GzipCompression(),
	"snappy": kgo.SnappyCompression(),
	"lz4":    kgo.Lz4Compression(),
	"zstd":   kgo.ZstdCompression(),
}

type produceFlags struct {
	*clientFlags
	key, keyDelimiter, compression string
	headers                        []string
	partition, maxBatchBytes       int32
	quiet                          bool
}

func produceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "produce TOPIC",
		Short: "Append each line of standard input as an event",
		Example: `  echo hello | driftlog produce payments
  printf 'alice:10\nbob:20\n' | driftlog produce payments -K : -H source=till`,
		Args: cobra.ExactArgs(1),
	}
	f := produceFlags{clientFlags: addClientFlags(cmd)}
	defer f.completeNames(cmd)
	flags := cmd.Flags()
	flags.StringVarP(&f.key, "key", "k", "", "the key of every event")
	flags.StringVarP(&f.keyDelimiter, "key-delimiter", "K", "", `take each event's key from its line, up to this text (\t is a tab)`)
	flags.StringArrayVarP(&f.headers, "header", "H", nil, "a header as NAME=VALUE or NAME:VALUE (repeatable)")
	flags.Int32VarP(&f.partition, "partition", "p", -1, "the partition; -1 chooses by the key")
	flags.StringVarP(&f.compression, "compression", "z", "none", "none, gzip, snappy, lz4 or zstd")
	flags.Int32Var(&f.maxBatchBytes, "max-message-bytes", 1_000_000, "the largest batch to send")
	flags.BoolVarP(&f.quiet, "quiet", "q", false, "do not print each event's offset")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.run(cmd.Context(), args[0], cmd.InOrStdin())
	}
	return cmd
}

func (f *produceFlags) run(ctx context.Context, topic string, in io.Reader) error {
	template, err := f.template(topic)
	if err != nil {
		return err
	}
	client, err := f.connectProducer(ctx, topic)
	if err != nil {
		return err
	}
	defer client.Close()

	// The first failure stops the input, so that later lines do not pile up behind a hole.
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	readAll := make(chan error, 1)
	go func() { // a read from a terminal cannot be interrupted, so it is left behind
		lines := bufio.NewScanner(in)
		lines.Buffer(nil, catalog.MaxBatchBytes)
		for number := 1; ctx.Err() == nil && lines.Scan(); number++ {
			client.Produce(ctx, f.record(template, lines.Bytes()), func(r *kgo.Record, err error) {
				if err == nil {
					err = f.printAck(r)
				}
				if err != nil {
					fail(fmt.Errorf("line %d: %w", number, topicError(topic, err, "")))
				}
			})
		}
		readAll <- errors.Join(lines.Err(), client.Flush(ctx))
	}()
	select {
	case err = <-readAll:
	case <-ctx.Done():
	}
	if cause := context.Cause(ctx); errors.Is(cause, context.Canceled) {
		return interruptedProduce(client)
	} else if cause != nil {
		return cause
	}
	return err
}

func interruptedProduce(client *kgo.Client) error {
	if waiting := client.BufferedProduceRecords(); waiting > 0 {
		return fmt.Errorf("interrupted with %d events unacknowledged", waiting)
	}
	return nil
}

func (f *produceFlags) connectProducer(ctx context.Context, topic string) (*kgo.Client, error) {
	codec, ok := compressionCodecs[f.compression]
	if !ok {
		return nil, fmt.Errorf("--compression %s: want none, gzip, snappy, lz4 or zstd", f.compression)
	}
	options := []kgo.Opt{
		kgo.ProducerBatchCompression(codec),
		kgo.ProducerBatchMaxBytes(f.maxBatchBytes),
		kgo.RecordDeliveryTimeout(clientPatience),
		// Otherwise an append that was sent is retried for as long as the cluster is away.
		kgo.AllowIdempotentProduceCancellation(),
	}
	var partitions []int32
	if f.partition >= 0 {
		partitions = append(partitions, f.partition)
		options = append(options, kgo.RecordPartitioner(kgo.ManualPartitioner()))
	}
	client, err := f.connect(ctx, options...)
	if err != nil {
		return nil, err
	}
	if _, err := findTopic(ctx, kadm.NewClient(client), topic, partitions...); err != nil {
		client.Close()
		return nil, err
	}
	return client, nil
}

// template is what all events have in common.
func (f *produceFlags) template(topic string) (kgo.Record, error) {
	r := kgo.Record{Topic: topic, Partition: f.partition}
	if f.key != "" {
		r.Key = []byte(f.key)
	}
	for _, header := range f.headers {
		at := strings.IndexAny(header, "=:")
		if at < 0 {
			return r, fmt.Errorf("--header %s: want NAME=VALUE", header)
		}
		r.Headers = append(r.Headers, kgo.RecordHeader{Key: header[:at], Value: []byte(header[at+1:])})
	}
	return r, nil
}

func (f *produceFlags) record(r kgo.Record, line []byte) *kgo.Record {
	r.Value = append([]byte{}, line...) // an empty line is an empty value, not a null one
	if f.keyDelimiter != "" {
		delimiter := strings.ReplaceAll(f.keyDelimiter, `\t`, "\t")
		if key, value, found := bytes.Cut(r.Value, []byte(delimiter)); found {
			r.Key, r.Value = key, value
		}
	}
	return &r
}

func (f *produceFlags) printAck(r *kgo.Record) error {
	if f.quiet {
		return nil
	}
	return f.Done(place{Topic: r.Topic, Partition: r.Partition, Offset: r.Offset}, "Appended to partition %d at offset %d.", r.Partition, r.Offset)
}
