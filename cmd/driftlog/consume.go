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
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/schemas"
)

// quietPoll is how long --exit waits for events before it asks whether they are still to come.
const quietPoll = 2 * time.Second

const consumeHelp = `Print the events of topics, and wait for more.

` + positionHelp + `

A format is text with these in it:
  %v value   %k key   %t topic   %p partition   %o offset   %d timestamp in milliseconds
  %h{%k=%v } each header   %v{hex}, %v{base64}   %d{go[2006-01-02T15:04:05Z07:00]}   \n, \t

--key and --header are never taken from the environment, where they are for "driftlog produce".

With --json each event is one line, and bytes that are not UTF-8 appear as {"base64": "..."}.`

type consumeFlags struct {
	*clientFlags
	filter
	registry      registryFlag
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
  driftlog consume payments --key card-4711 -o @2027-01-31 --until @2027-02-01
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
	f.filter.add(flags)
	f.registry.add(flags)
	cli.NeverEmpty(flags, "group")
	cli.Together(flags, "group", "partitions")
	cli.Together(cmd.LocalFlags(), "format", "json")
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
	kafka  *kgo.Client // admin's
	admin  *kadm.Client
	topics []string
	// chosen are the partitions to read of each topic. None means all.
	chosen  map[string][]int32
	schemas *schemas.Registry
	out     *bufio.Writer
	encode  func(*kgo.Record) []byte
	printed int
	stamps  stamps
	// ends are where --exit stops, for the partitions that have not got there.
	ends map[topicPartition]int64
	// late counts the latest events in a row that are long after --until.
	late map[topicPartition]int
	// advanced says that events have come since the last check, and assigned counts the partitions that the group has given.
	advanced atomic.Bool
	assigned atomic.Int64

	mu sync.Mutex
	// starts are where reading begins without a commit. That is the end of a partition that is short of the position,
	// so nothing is printed from a partition until it has begun: at the position, or at a commit.
	starts map[topicPartition]int64
	begun  map[topicPartition]bool

	progress map[topicPartition]*progress
}

func (f *consumeFlags) run(ctx context.Context, topics []string, out io.Writer) (err error) {
	if f.group != "" && len(f.partitions) > 0 {
		return errors.New("a group chooses its members' partitions: use either --group or --partitions")
	}
	if f.count < 0 {
		return errors.New("--num must not be negative; --offset -10 begins ten events before the end")
	}
	if err := f.checkFilter(); err != nil {
		return err
	}
	f.exitAtEnd = f.exitAtEnd || !f.until.IsZero()
	c := &consumer{
		consumeFlags: f, topics: topics, out: bufio.NewWriter(out), encode: eventJSON,
		starts: map[topicPartition]int64{}, ends: map[topicPartition]int64{}, begun: map[topicPartition]bool{},
		progress: map[topicPartition]*progress{}, chosen: map[string][]int32{}, late: map[topicPartition]int{},
	}
	if c.schemas, err = f.registry.open(); err != nil {
		return err
	}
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
	c.kafka, c.admin = adminClient, kadm.NewClient(adminClient)
	if err := c.choosePartitions(ctx); err != nil {
		return err
	}
	if err := c.plan(ctx); err != nil || c.finished() {
		return err
	}
	client, err := f.connect(ctx, c.options()...)
	if err != nil {
		return err
	}
	defer client.Close()
	reading, stop := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { stop(c.watch(reading, client)) })
	for err == nil && !c.finished() {
		err = c.poll(reading, client)
	}
	if ctx.Err() != nil {
		err = ctx.Err()
	} else if err != nil {
		err = cmp.Or(context.Cause(reading), err)
	}
	stop(nil)
	watching.Wait()
	return cmp.Or(c.commit(ctx, client), err)
}

func (c *consumer) options() []kgo.Opt {
	// A partition may end in a transaction's marker, which --exit has to see.
	options := []kgo.Opt{kgo.KeepControlRecords()}
	if c.committed {
		options = append(options, kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	}
	if c.group != "" {
		return append(options, kgo.ConsumerGroup(c.group), kgo.ConsumeTopics(c.topics...), kgo.AutoCommitMarks(), kgo.AdjustFetchOffsetsFn(c.startUncommitted),
			kgo.OnPartitionsAssigned(c.countAssigned(1)), kgo.OnPartitionsLost(c.countAssigned(-1)), kgo.OnPartitionsRevoked(c.revoke))
	}
	var offsets kadm.Offsets
	for at, start := range c.starts {
		offsets.AddOffset(at.topic, at.partition, start, -1)
	}
	return append(options, kgo.ConsumePartitions(offsets.KOffsets()))
}

// revoke commits before partitions go to another member.
func (c *consumer) revoke(ctx context.Context, client *kgo.Client, topics map[string][]int32) {
	c.countAssigned(-1)(ctx, client, topics)
	if err := client.CommitMarkedOffsets(ctx); err != nil {
		c.Warn("group %q may get some events again, because a commit failed: %v", c.group, err)
	}
}

// startUncommitted is given the group's commits for each new assignment.
func (c *consumer) startUncommitted(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for topic, partitions := range offsets {
		for partition, commit := range partitions {
			at := topicPartition{topic, partition}
			c.begun[at] = commit.EpochOffset().Offset >= 0
			if start, known := c.starts[at]; known && !c.begun[at] {
				partitions[partition] = kgo.NewOffset().At(start)
			}
			c.advanceTo(at, commit.EpochOffset().Offset).elsewhere = false
		}
	}
	return offsets, nil
}

// hasBegun reports whether an event, or an earlier one of its partition, is at the position.
func (c *consumer) hasBegun(at topicPartition, r *kgo.Record) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.begun[at] && !c.from.follows(r) {
		c.begun[at] = true
	}
	return c.begun[at]
}

// survey finds a position in every partition that is to be read, and the group's commits there.
func (c *consumer) survey(ctx context.Context, from *position) (places []place, commits map[topicPartition]int64, err error) {
	for _, topic := range c.topics {
		more, err := from.locate(ctx, c.kafka, topic, c.chosen[topic], c.committed)
		if err != nil {
			return nil, nil, err
		}
		places = append(places, more...)
	}
	if c.group == "" {
		return places, nil, nil
	}
	fetched, err := fetchCommits(ctx, c.admin, c.group)
	commits = map[topicPartition]int64{}
	fetched.Each(func(commit kadm.OffsetResponse) {
		if commit.At >= 0 {
			commits[topicPartition{commit.Topic, commit.Partition}] = commit.At
		}
	})
	return places, commits, err
}

// plan notes where each partition's reading starts and ends, and warns if that is not where it was asked to.
func (c *consumer) plan(ctx context.Context) error {
	places, commits, err := c.survey(ctx, &c.from)
	if err != nil {
		return err
	}
	var uncommitted []place
	for _, p := range places {
		next, committed := commits[p.in()]
		if !committed {
			next, uncommitted = p.Offset, append(uncommitted, p)
		} else if next < p.start {
			c.Warn("offsets %d to %d in partition %d of topic %q were deleted before group %q read them", next, p.start-1, p.Partition, p.Topic, c.group)
		} else if next > p.end {
			c.Warn("group %q has committed offset %d in partition %d of topic %q, which ends at %d", c.group, next, p.Partition, p.Topic, p.end)
		}
		if c.starts[p.in()] = p.Offset; max(next, p.start) < p.end {
			c.ends[p.in()] = p.end
		}
		if !committed {
			next = max(next, c.from.offset) // which may be past the end
		}
		c.advanceTo(p.in(), max(next, p.start)).elsewhere = c.group != ""
	}
	if err := c.from.checkReached(uncommitted); err != nil && uncommitted != nil {
		c.Warn("%v; no earlier event is printed", err)
	}
	if err := c.from.checkRetained(uncommitted); err != nil {
		c.Warn("%v; the events between have been deleted", err)
	}
	return nil
}

// dropEnds stops waiting for the events that will never come, because they have expired or gone to another member of the group.
func (c *consumer) dropEnds(ctx context.Context) error {
	places, commits, err := c.survey(ctx, new(position))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range places {
		if end, waiting := c.ends[p.in()]; waiting && max(p.start, commits[p.in()]) >= end {
			c.advanceTo(p.in(), commits[p.in()])
			c.skipTo(p.in(), end)
			delete(c.ends, p.in())
		}
	}
	return err
}

func (c *consumer) finished() bool {
	return c.count > 0 && c.printed >= c.count || c.exitAtEnd && len(c.ends) == 0
}

func (c *consumer) poll(ctx context.Context, client *kgo.Client) error {
	quiet, cancel := context.WithTimeout(ctx, quietPoll)
	defer cancel()
	fetches := client.PollFetches(quiet)
	wasQuiet := errors.Is(quiet.Err(), context.DeadlineExceeded) // asked now, since a slow output is not a quiet topic
	if c.noteFetches(fetches); wasQuiet {
		c.noteQuiet()
	}
	var printed []*kgo.Record
	var undecided error
	for r := range fetches.RecordsAll() {
		at := topicPartition{r.Topic, r.Partition}
		end := c.ends[at]
		if c.advanced.Store(true); c.finished() {
			break
		}
		if undecided = c.restamp(ctx, r); undecided != nil {
			break
		}
		if r.Offset+1 >= end {
			delete(c.ends, at)
		}
		if c.exitAtEnd && r.Offset >= end || !c.hasBegun(at, r) {
			continue
		}
		if c.endIfPastUntil(client, at, r); !r.Attrs.IsControl() && c.passes(r) {
			if undecided = c.decode(ctx, r); undecided != nil {
				break
			}
			c.out.Write(c.encode(r)) // Flush has the error
			c.printed++
		}
		printed = append(printed, r)
	}
	if err := c.out.Flush(); err != nil {
		return err
	}
	if client.MarkCommitRecords(printed...); undecided != nil {
		return undecided
	}

	for _, failure := range fetches.Errors() {
		if err := c.judge(failure); err != nil {
			return err
		}
	}
	if c.exitAtEnd && wasQuiet && !c.finished() {
		return c.dropEnds(ctx)
	}
	return ctx.Err()
}

func (c *consumer) commit(ctx context.Context, client *kgo.Client) error {
	if c.group == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clientPatience)
	defer cancel()
	if err := client.CommitMarkedOffsets(ctx); err != nil {
		return fmt.Errorf("group %q will get some events again, because its last commit failed: %w", c.group, explainNoRoom(err))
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
