package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

// quietPoll is how long --exit waits for events before it asks whether they are still to come.
const quietPoll = 2 * time.Second

const consumeHelp = `Print the events of topics, and wait for more.

` + positionHelp + `

A format is text with these in it:
  %v value   %k key   %t topic   %p partition   %o offset   %d timestamp in milliseconds
  %h{%k=%v } each header   %v{hex}, %v{base64}   %d{go[2006-01-02T15:04:05Z07:00]}   \n, \t

With --json each event is one line, and bytes that are not UTF-8 appear as {"base64": "..."}.`

type consumeFlags struct {
	*clientFlags
	from          position
	partitions    []int32
	group, format string
	count         int
	exitAtEnd     bool
	committed     bool
}

func consumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "consume TOPIC...",
		Short: "Print the events of topics",
		Long:  consumeHelp,
		Example: `  driftlog consume payments -e
  driftlog consume payments -o @-10m -f '%p %o %k %v\n'
  driftlog consume payments -g ledger -n 100`,
		Args: cobra.MinimumNArgs(1),
	}
	f := consumeFlags{clientFlags: addClientFlags(cmd), from: position{text: "start"}}
	defer f.completeNames(cmd)
	flags := cmd.Flags()
	flags.VarP(&f.from, "offset", "o", "where to begin; a group begins there only where it has no commit")
	flags.Int32SliceVarP(&f.partitions, "partitions", "p", nil, "read only these partitions")
	flags.StringVarP(&f.group, "group", "g", "", "read as a member of this group, and commit what was printed")
	flags.IntVarP(&f.count, "num", "n", 0, "exit after this many events")
	flags.BoolVarP(&f.exitAtEnd, "exit", "e", false, "exit after the events that are there now")
	flags.BoolVar(&f.committed, "committed", false, "leave out transactions that have aborted, and wait for those that are open")
	flags.StringVarP(&f.format, "format", "f", `%v\n`, "how to print an event")
	cmd.RunE = func(cmd *cobra.Command, topics []string) error {
		err := f.run(cmd.Context(), topics, cmd.OutOrStdout())
		if errors.Is(err, context.Canceled) {
			return nil // Ctrl-C is the usual way out
		}
		return err
	}
	return cmd
}

type topicPartition struct {
	topic     string
	partition int32
}

// A consumer is one run of the command.
type consumer struct {
	*consumeFlags
	admin   *kadm.Client
	topics  []string
	out     *bufio.Writer
	encode  func(*kgo.Record) []byte
	printed int
	// ends are where --exit stops, for the partitions that have not got there.
	ends map[topicPartition]int64
}

func (f *consumeFlags) run(ctx context.Context, topics []string, out io.Writer) (err error) {
	if f.group != "" && len(f.partitions) > 0 {
		return errors.New("a group chooses its members' partitions: use either --group or --partitions")
	}
	c := &consumer{consumeFlags: f, topics: topics, out: bufio.NewWriter(out), encode: eventJSON}
	if !f.JSON {
		formatter, err := kgo.NewRecordFormatter(f.format)
		if err != nil {
			return fmt.Errorf(`--format: %w; see "driftlog consume --help"`, err)
		}
		c.encode = func(r *kgo.Record) []byte { return formatter.AppendRecord(nil, r) }
	}
	adminClient, err := f.connect(ctx)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	c.admin = kadm.NewClient(adminClient)
	if err := c.findEnds(ctx); err != nil || c.finished() {
		return err
	}
	client, err := f.connect(ctx, c.options()...)
	if err != nil {
		return err
	}
	defer client.Close()
	for err == nil && !c.finished() {
		err = c.poll(ctx, client)
	}
	return cmp.Or(c.commit(ctx, client), err)
}

func (c *consumer) options() []kgo.Opt {
	// A partition may end in a transaction's marker, which --exit has to see.
	options := []kgo.Opt{kgo.KeepControlRecords(), kgo.ConsumeStartOffset(c.from.forConsumer())}
	if c.committed {
		options = append(options, kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	}
	if c.group != "" {
		options = append(options, kgo.ConsumerGroup(c.group), kgo.AutoCommitMarks())
	}
	if len(c.partitions) == 0 {
		return append(options, kgo.ConsumeTopics(c.topics...))
	}
	offsets := map[string]map[int32]kgo.Offset{}
	for _, topic := range c.topics {
		offsets[topic] = map[int32]kgo.Offset{}
		for _, partition := range c.partitions {
			offsets[topic][partition] = c.from.forConsumer()
		}
	}
	return append(options, kgo.ConsumePartitions(offsets))
}

// findEnds checks the topics and notes their ends. Called again, it only drops the partitions whose
// events will never come, because they have expired or gone to another member of the group.
func (c *consumer) findEnds(ctx context.Context) (err error) {
	var commits kadm.OffsetResponses
	if c.group != "" && c.exitAtEnd {
		if commits, err = fetchCommits(ctx, c.admin, c.group); err != nil {
			return err
		}
	}
	first := c.ends == nil
	if first {
		c.ends = map[topicPartition]int64{}
	}
	for _, topic := range c.topics {
		places, err := c.from.resolve(ctx, c.admin, topic, c.partitions)
		if err != nil {
			return err
		}
		for _, p := range places {
			at, next := topicPartition{topic, p.Partition}, p.start
			if first {
				c.ends[at], next = p.end, p.Offset
			}
			if commit, ok := commits.Lookup(topic, p.Partition); ok && commit.At >= 0 {
				next = max(commit.At, p.start)
			}
			if next >= c.ends[at] {
				delete(c.ends, at)
			}
		}
	}
	return nil
}

func (c *consumer) finished() bool {
	return c.count > 0 && c.printed >= c.count || c.exitAtEnd && len(c.ends) == 0
}

func (c *consumer) poll(ctx context.Context, client *kgo.Client) error {
	quiet, cancel := context.WithTimeout(ctx, quietPoll)
	defer cancel()
	fetches := client.PollFetches(quiet)
	var printed []*kgo.Record
	for r := range fetches.RecordsAll() {
		at := topicPartition{r.Topic, r.Partition}
		if c.finished() || c.exitAtEnd && c.ends[at] == 0 {
			continue
		}
		if !r.Attrs.IsControl() {
			c.out.Write(c.encode(r)) // Flush has the error
			c.printed++
		}
		if r.Offset+1 >= c.ends[at] {
			delete(c.ends, at)
		}
		printed = append(printed, r)
	}
	if err := c.out.Flush(); err != nil {
		return err
	}
	client.MarkCommitRecords(printed...)

	switch err := fetches.Err(); {
	case !errors.Is(err, context.DeadlineExceeded):
		return readError(err)
	case c.exitAtEnd:
		return c.findEnds(ctx)
	}
	return nil
}

func readError(err error) error {
	if session := new(kgo.ErrGroupSession); err == nil || errors.As(err, &session) {
		return nil // the client joins its group again by itself
	}
	return fmt.Errorf("reading: %w", err)
}

func (c *consumer) commit(ctx context.Context, client *kgo.Client) error {
	if c.group == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clientPatience)
	defer cancel()
	if err := client.CommitMarkedOffsets(ctx); err != nil {
		return fmt.Errorf("group %q will get some events again, because its last commit failed: %w", c.group, err)
	}
	return nil
}

func eventJSON(r *kgo.Record) []byte {
	type header struct {
		Key   string `json:"key"`
		Value any    `json:"value"`
	}
	event := struct {
		place
		Timestamp int64    `json:"timestamp"`
		Key       any      `json:"key"`
		Value     any      `json:"value"`
		Headers   []header `json:"headers,omitempty"`
	}{
		place:     place{Topic: r.Topic, Partition: r.Partition, Offset: r.Offset},
		Timestamp: r.Timestamp.UnixMilli(),
		Key:       bytesForJSON(r.Key),
		Value:     bytesForJSON(r.Value),
	}
	for _, h := range r.Headers {
		event.Headers = append(event.Headers, header{h.Key, bytesForJSON(h.Value)})
	}
	line, _ := json.Marshal(event) // strings and numbers always encode
	return append(line, '\n')
}

func bytesForJSON(b []byte) any {
	switch {
	case b == nil:
		return nil
	case utf8.Valid(b):
		return string(b)
	}
	return map[string]string{"base64": base64.StdEncoding.EncodeToString(b)}
}
