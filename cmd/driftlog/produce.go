package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/batch"
	"driftlog/internal/catalog"
	"driftlog/internal/tools/cli"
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
	quiet, binary                  bool
}

func produceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "produce TOPIC",
		Short: "Append each line of standard input as an event",
		Long: `Append each line of standard input as an event.

It stops at the first line that it cannot store, and says which lines are stored and which are not.
Lines end in LF or CRLF. Their bytes are stored as they are, unless the input begins with a byte
order mark: that is dropped, and UTF-16 after it becomes UTF-8.`,
		Example: `  echo hello | driftlog produce payments
  printf 'alice:10\nbob:20\n' | driftlog produce payments -K : -H source=till`,
		Args: cobra.ExactArgs(1),
	}
	f := produceFlags{clientFlags: addClientFlags(cmd)}
	defer f.completeNames(cmd)
	flags := cmd.Flags()
	flags.StringVarP(&f.key, "key", "k", "", "the key of every event")
	flags.StringVarP(&f.keyDelimiter, "key-delimiter", "K", "", `take each event's key from its line, up to this text (\t is a tab)`)
	cli.Together(flags, "key", "key-delimiter")
	flags.StringArrayVarP(&f.headers, "header", "H", nil, "a header as NAME=VALUE or NAME:VALUE (repeatable)")
	flags.Int32VarP(&f.partition, "partition", "p", -1, "the partition; -1 chooses by the key")
	flags.StringVarP(&f.compression, "compression", "z", "none", "none, gzip, snappy, lz4 or zstd")
	flags.Int32Var(&f.maxBatchBytes, "max-message-bytes", 0, "the largest batch to send, before compression (default: what the topic takes)")
	flags.BoolVar(&f.binary, "binary", false, "the input is not text: keep every byte but the LF after each event")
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
	producer, safeBytes, err := f.connectProducer(ctx, topic)
	if err != nil {
		return err
	}
	defer producer.close()
	signal.Ignore(syscall.SIGPIPE) // or a closed output would end the command without its account

	reading, stop := context.WithCancel(ctx)
	defer stop()
	input := readLines(reading, in, f.binary, func(number int, text []byte) *line { return f.parse(template, number, text) })
	var done account
	err = f.storeAll(ctx, input, &lineSender{send: producer.send, safeBytes: safeBytes, roundLines: maxRoundLines}, &done)
	if err == nil || err == errInterrupted && isTerminal(in) { // there Ctrl-C is a usual way to end the input
		return nil
	} else if ctx.Err() != nil {
		err = errInterrupted
	}
	return fmt.Errorf("%w\n%v", err, &done)
}

func isTerminal(in io.Reader) bool {
	file, ok := in.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

func (f *produceFlags) storeAll(ctx context.Context, input *lineReader, sender *lineSender, done *account) error {
	for {
		lines, err := input.next(ctx)
		if len(lines) == 0 {
			return err
		}
		failed := sender.store(ctx, lines)
		for _, l := range lines {
			if done.add(l); l.err == nil && err == nil {
				err = f.printAck(&l.record)
			}
		}
		if failed != nil {
			return failed.explain()
		} else if err != nil {
			return err
		}
	}
}

// explain adds the likely cause, since the client drops the cluster's own words.
func (l *line) explain() error {
	err := fmt.Errorf("line %d: %w", l.number, topicError(l.record.Topic, l.err, ""))
	switch {
	case errors.Is(err, kerr.MessageTooLarge):
		return fmt.Errorf("%w; the limit is the least of the topic's max.message.bytes, --max-message-bytes and %d MiB", err, catalog.MaxBatchBytes>>20)
	case errors.Is(err, kerr.InvalidRecord) && l.record.Key == nil:
		return fmt.Errorf("%w\nThe line has no key, which a compacted topic needs: see --key-delimiter. A topic that is being imported refuses every line", err)
	}
	return err
}

// connectProducer also returns the size up to which a line should be neither refused nor too large to share a batch.
func (f *produceFlags) connectProducer(ctx context.Context, topic string) (_ *roundProducer, safeBytes int, err error) {
	// The client takes no bound outside the first two. Every topic takes the third, unless it says otherwise.
	const leastBatchBytes, mostBatchBytes, usualBatchBytes = 512, batch.MaxInflatedBytes, 1_000_000
	codec, ok := compressionCodecs[f.compression]
	switch {
	case !ok:
		return nil, 0, fmt.Errorf("--compression %s: want none, gzip, snappy, lz4 or zstd", f.compression)
	case f.maxBatchBytes != 0 && f.maxBatchBytes < leastBatchBytes:
		return nil, 0, fmt.Errorf("--max-message-bytes must be %d or more", leastBatchBytes)
	}
	options := []kgo.Opt{
		kgo.ProducerBatchCompression(codec),
		kgo.ManualFlushing(),
		kgo.MaxBufferedRecords(maxRoundLines),
		// Otherwise an append that was sent is retried for as long as the cluster is away.
		kgo.AllowIdempotentProduceCancellation(),
	}
	var partitions []int32
	if f.partition != -1 {
		partitions = append(partitions, f.partition)
		options = append(options, kgo.RecordPartitioner(kgo.ManualPartitioner()))
	}
	client, err := f.connect(ctx)
	if err != nil {
		return nil, 0, err
	}
	defer client.Close()
	admin := kadm.NewClient(client)
	if _, err := findTopic(ctx, admin, topic, partitions...); err != nil {
		return nil, 0, err
	}
	loneBytes := min(cmp.Or(int(f.maxBatchBytes), mostBatchBytes), mostBatchBytes)
	batchBytes := min(cmp.Or(int(f.maxBatchBytes), usualBatchBytes), catalog.MaxBatchBytes)
	settings, _ := admin.DescribeTopicConfigs(ctx, topic) // a user who may only write learns the limits from refusals
	batchBytes = min(batchBytes, sizeSetting(settings, "max.message.bytes"))
	return &roundProducer{
		connect: func(more ...kgo.Opt) (*kgo.Client, error) {
			return f.newClient(append(more, options...)...)
		},
		batchBytes: max(batchBytes, leastBatchBytes), loneBytes: loneBytes, clients: map[int]*kgo.Client{},
	}, min(batchBytes, sizeSetting(settings, "max.decompressed.message.bytes")), nil
}

// sizeSetting is no limit if the topic does not show the setting.
func sizeSetting(topics kadm.ResourceConfigs, name string) int {
	for _, topic := range topics {
		for _, setting := range topic.Configs {
			if size, err := strconv.Atoi(setting.MaybeValue()); setting.Key == name && err == nil {
				return size
			}
		}
	}
	return math.MaxInt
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

func (f *produceFlags) parse(r kgo.Record, number int, text []byte) *line {
	r.Value = append([]byte{}, text...) // an empty line is an empty value, not a null one
	if f.keyDelimiter != "" {
		delimiter := strings.ReplaceAll(f.keyDelimiter, `\t`, "\t")
		if key, value, found := bytes.Cut(r.Value, []byte(delimiter)); found {
			r.Key, r.Value = key, value
		}
	}
	// At most five bytes for each length, and for the batch's own in its request.
	const recordFraming, headerFraming = 3 + 5*binary.MaxVarintLen32, 2 * binary.MaxVarintLen32
	size := batch.HeaderBytes + recordFraming + len(r.Key) + len(r.Value)
	for _, header := range r.Headers {
		size += headerFraming + len(header.Key) + len(header.Value)
	}
	return &line{number: number, record: r, bytes: size, err: errNotSent}
}

func (f *produceFlags) printAck(r *kgo.Record) error {
	if f.quiet {
		return nil
	}
	return f.Done(place{Topic: r.Topic, Partition: r.Partition, Offset: r.Offset}, "Appended to partition %d at offset %d.", r.Partition, r.Offset)
}
