package main

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/cli"
)

const positionHelp = `A position is one of:
  start, end              also earliest or beginning, and latest
  1234                    that offset
  -10                     ten events before the end
  @2027-01-31T09:00:00Z   the first event from that time on; also @2027-01-31 (UTC) and @UNIX_MILLIS
  @-1h30m                 the first event from that long ago on`

// A position names a place in every partition. It is a flag's value.
type position struct {
	text    string
	offset  int64 // from the end if fromEnd, and then never above zero
	fromEnd bool
	time    time.Time // counts instead if it is set
}

func (p *position) String() string { return p.text }
func (p *position) Type() string   { return "position" }

func (p *position) Set(text string) (err error) {
	*p = position{text: text}
	switch {
	case text == "start" || text == "earliest" || text == "beginning":
	case text == "end" || text == "latest":
		p.fromEnd = true
	case strings.HasPrefix(text, "@"):
		p.time, err = parseMoment(text[1:])
	default:
		p.offset, err = strconv.ParseInt(text, 10, 64)
		p.fromEnd = p.offset < 0
	}
	if err != nil {
		return errors.New("want start, end, an offset, -N or @TIME")
	}
	return nil
}

func parseMoment(text string) (time.Time, error) {
	if millis, err := strconv.ParseUint(text, 10, 63); err == nil {
		return time.UnixMilli(int64(millis)), nil
	}
	if ago, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(-ago.Abs()), nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return day, nil
	}
	return time.Parse(time.RFC3339, text)
}

// forConsumer is the position for a client to resolve as it gets each partition.
func (p *position) forConsumer() kgo.Offset {
	switch {
	case !p.time.IsZero():
		return kgo.NewOffset().AfterMilli(p.time.UnixMilli())
	case p.fromEnd:
		return kgo.NewOffset().AtEnd().Relative(p.offset)
	case p.offset == 0:
		return kgo.NewOffset().AtStart()
	}
	return kgo.NewOffset().At(p.offset)
}

// A place is a position in one partition, with the offsets between which it lies.
type place struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	Offset    int64  `json:"offset"`

	start, end int64
}

// resolve finds the position in the given partitions of a topic, or in all. One that lies
// outside a partition becomes its start or end.
func (p *position) resolve(ctx context.Context, admin *kadm.Client, topic string, partitions []int32) ([]place, error) {
	detail, err := findTopic(ctx, admin, topic, partitions...)
	if err != nil {
		return nil, err
	}
	starts, startErr := admin.ListStartOffsets(ctx, topic)
	ends, endErr := admin.ListEndOffsets(ctx, topic)
	var timed kadm.ListedOffsets
	if !p.time.IsZero() {
		timed, err = admin.ListOffsetsAfterMilli(ctx, p.time.UnixMilli(), topic)
	}
	for _, err := range []error{startErr, endErr, err, starts.Error(), ends.Error(), timed.Error()} {
		if err != nil {
			return nil, topicError(topic, err, "")
		}
	}
	var places []place
	for _, partition := range detail.Partitions.Sorted() {
		index := partition.Partition
		if len(partitions) > 0 && !slices.Contains(partitions, index) {
			continue
		}
		start, end, offset := starts[topic][index].Offset, ends[topic][index].Offset, p.offset
		if p.fromEnd {
			offset += end
		} else if !p.time.IsZero() {
			offset = timed[topic][index].Offset
		}
		places = append(places, place{topic, index, min(max(offset, start), end), start, end})
	}
	return places, nil
}

func offsetsOf(places []place) kadm.Offsets {
	var offsets kadm.Offsets
	for _, p := range places {
		offsets.AddOffset(p.Topic, p.Partition, p.Offset, -1)
	}
	return offsets
}

func (a adminCall) printPlaces(heading string, places []place) error {
	return cli.PrintTable(a.Printer, "TOPIC\tPARTITION\t"+heading, places, func(p place) []any { return []any{p.Topic, p.Partition, p.Offset} })
}
