package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/keyed"
	"driftlog/internal/tools/cli"
	"driftlog/internal/tools/schemas"
)

// Producers stamp events by their own clocks, so a partition is only roughly in order of time.
// Its reading ends once so many events in a row are so long after --until.
const pastUntilEvents, pastUntil = 1000, 10 * time.Minute

// A filter says which events to print.
type filter struct {
	key           string
	headers       []string
	until         moment
	allPartitions bool
}

// A moment is a flag's value.
type moment struct {
	text string
	time.Time
}

func (m *moment) String() string { return m.text }
func (m *moment) Type() string   { return "time" }

func (m *moment) Set(text string) (err error) {
	m.text = text
	m.Time, err = parseMoment(strings.TrimPrefix(text, "@"))
	return err
}

func (f *filter) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.key, "key", "", "print only events with this key, and read only the partitions where stock producers put it")
	flags.BoolVar(&f.allPartitions, "all-partitions", false, "look for --key in every partition")
	flags.StringArrayVar(&f.headers, "header", nil, "print only events with this header, as NAME=VALUE; may be repeated, and all must match")
	flags.Var(&f.until, "until", "print only events from before this time, which is written as for --offset; implies --exit")
	cli.NeverEmpty(flags, "key", "header")
	cli.NoVariable(flags, "key", "header") // produce's would hide events
}

func (f *consumeFlags) checkFilter() error {
	for _, header := range f.headers {
		if !strings.Contains(header, "=") {
			return fmt.Errorf("--header %q is not NAME=VALUE", header)
		}
	}
	switch {
	case f.group != "" && (f.key != "" || f.headers != nil || !f.until.IsZero()):
		return errors.New("--key, --header and --until do not go with --group, which would commit past the events that they leave out")
	case f.allPartitions && len(f.partitions) > 0:
		return errors.New("use either --all-partitions or --partitions")
	case !f.until.IsZero() && !f.from.time.Before(f.until.Time):
		return errors.New("--until must be later than --offset")
	}
	return nil
}

func (f *filter) passes(r *kgo.Record) bool {
	for _, header := range f.headers {
		name, value, _ := strings.Cut(header, "=")
		if !slices.ContainsFunc(r.Headers, func(h kgo.RecordHeader) bool { return h.Key == name && string(h.Value) == value }) {
			return false
		}
	}
	return (f.key == "" || string(r.Key) == f.key) && (f.until.IsZero() || r.Timestamp.Before(f.until.Time))
}

// choosePartitions says which it has chosen for a key, since the key may be in others too.
func (c *consumer) choosePartitions(ctx context.Context) error {
	for _, topic := range c.topics {
		if c.chosen[topic] = c.partitions; c.key == "" || c.allPartitions || len(c.partitions) > 0 {
			continue
		}
		detail, err := findTopic(ctx, c.admin, topic)
		if err != nil {
			return err
		}
		if chosen := keyed.Partitions([]byte(c.key), int32(len(detail.Partitions))); len(chosen) < len(detail.Partitions) {
			c.chosen[topic] = chosen
			c.Warn("searching only partitions %v of the %d in topic %q; if it has grown, or its producers choose partitions themselves, add --all-partitions",
				chosen, len(detail.Partitions), topic)
		}
	}
	return nil
}

// endIfPastUntil stops the reading of a partition in which no more events are expected to pass.
func (c *consumer) endIfPastUntil(client *kgo.Client, at topicPartition, r *kgo.Record) {
	if c.until.IsZero() {
		return
	}
	if c.late[at]++; r.Timestamp.Sub(c.until.Time) < pastUntil {
		c.late[at] = 0
	} else if c.late[at] == pastUntilEvents {
		delete(c.ends, at)
		client.PauseFetchPartitions(map[string][]int32{at.topic: {at.partition}})
	}
}

// decode replaces a value that names a schema with its JSON. One that does not decode stays as it is.
func (c *consumer) decode(ctx context.Context, r *kgo.Record) error {
	if c.schemas == nil || !schemas.Names(r.Value) {
		return nil
	}
	decoded, err := c.schemas.JSON(ctx, r.Value)
	switch {
	case errors.Is(err, schemas.ErrRegistry):
		return err
	case err != nil:
		c.Warn("the value at offset %d in partition %d of topic %q is printed as it is: %v", r.Offset, r.Partition, r.Topic, err)
	default:
		r.Value = decoded
	}
	return nil
}
