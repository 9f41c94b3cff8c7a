package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/sleep"
	"driftlog/internal/tools/cli"
)

const positionHelp = `A position is one of:
  start, end              also earliest or beginning, and latest
  1234                    that offset
  -10                     ten events before the end; only "consume" without --committed counts aborted ones
  @2027-01-31T09:00:00Z   the first event from that time on; also @2027-01-31 (UTC) and @UNIX_MILLIS
  @-1h30m                 the first event from that long ago on`

// A position names a place in every partition. It is a flag's value.
type position struct {
	text    string
	offset  int64 // from the end if fromEnd, and then never above zero
	fromEnd bool
	exact   bool      // the offset was given as a number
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
		return err
	default:
		p.offset, err = strconv.ParseInt(text, 10, 64)
		p.fromEnd = strings.HasPrefix(text, "-")
		p.exact = !p.fromEnd
	}
	if err != nil {
		return errors.New("want start, end, an offset, -N or @TIME")
	}
	return nil
}

func parseMoment(text string) (time.Time, error) {
	if millis, err := strconv.ParseUint(text, 10, 63); err == nil {
		// Seconds and dates without dashes fall in the 1970s, and microseconds in the far future. Small numbers, such as 0, are meant as they are.
		const small = 10_000_000
		moment := time.UnixMilli(int64(millis)).UTC()
		if millis >= small && (moment.Year() < 1980 || moment.Year() > 2200) {
			return moment, fmt.Errorf("a number after @ counts milliseconds since 1970, and this one is in the year %d; check its unit, or give a date such as @2027-01-31", moment.Year())
		}
		return moment, nil
	}
	moment, err := time.Parse(time.RFC3339, text)
	if ago, notDuration := time.ParseDuration(text); notDuration == nil && !strings.HasPrefix(text, "+") {
		moment, err = time.Now().Add(-ago.Abs()), nil
	} else if err != nil {
		moment, err = time.Parse(time.DateOnly, text)
	}
	if err != nil {
		return moment, errors.New("want a time such as @2027-01-31T09:00:00Z, @2027-01-31, @-1h30m or @UNIX_MILLIS")
	}
	return time.UnixMilli(max(moment.UnixMilli(), 0)).UTC(), nil // to ListOffsets a negative time is a code, such as for the end
}

// follows reports whether an event comes before the position.
func (p *position) follows(r *kgo.Record) bool {
	return p.exact && r.Offset < p.offset || r.Timestamp.Before(p.time)
}

// checkReached says if the position is beyond the end of one of the places, which then stands in for it.
func (p *position) checkReached(places []place) error {
	if p.time.After(time.Now()) {
		return fmt.Errorf("%s is in the future", p.time.Format(time.RFC3339))
	}
	if first, others := findPlaces(places, func(at place) bool { return p.exact && p.offset > at.end }); first != nil {
		return fmt.Errorf("partition %d of topic %q ends at offset %d, before %d%s", first.Partition, first.Topic, first.end, p.offset, others)
	}
	return nil
}

// checkRetained says if the position is before the start of one of the places, which then stands in for it.
func (p *position) checkRetained(places []place) error {
	if first, others := findPlaces(places, func(at place) bool { return p.exact && p.offset < at.start }); first != nil {
		return fmt.Errorf("partition %d of topic %q starts at offset %d, after %d%s", first.Partition, first.Topic, first.start, p.offset, others)
	}
	return nil
}

// findPlaces returns the first that matches, and a remark on how many more do.
func findPlaces(places []place, matches func(place) bool) (first *place, others string) {
	found := slices.DeleteFunc(slices.Clone(places), func(p place) bool { return !matches(p) })
	if len(found) == 0 {
		return nil, ""
	} else if len(found) > 1 {
		others = fmt.Sprintf(" (one of %d such partitions)", len(found))
	}
	return &found[0], others
}

// A place is a position in one partition, with the offsets between which it lies.
type place struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	Offset    int64  `json:"offset"`

	start, end int64
}

func (p place) in() topicPartition { return topicPartition{p.Topic, p.Partition} }

// resolve finds the position in the given partitions of a topic, or in all. One that lies
// outside a partition becomes its start or end. It takes -N for offsets, and a time for the start: see [position.locate].
func (p *position) resolve(ctx context.Context, admin *kadm.Client, topic string, partitions []int32) ([]place, error) {
	return awaitLeaders(ctx, func() ([]place, error) { return p.resolveOnce(ctx, admin, topic, partitions) })
}

// awaitLeaders asks again while a partition has no leader, as just after a start or a failure.
// The client does not retry that by itself if its metadata is fresh.
func awaitLeaders(ctx context.Context, ask func() ([]place, error)) ([]place, error) {
	const pause = 200 * time.Millisecond
	for start := time.Now(); ; {
		places, err := ask()
		leaderless := errors.Is(err, kerr.NotLeaderForPartition) || errors.Is(err, kerr.LeaderNotAvailable)
		if !leaderless || time.Since(start) >= clientPatience || !sleep.For(ctx, pause) {
			return places, err
		}
	}
}

func (p *position) resolveOnce(ctx context.Context, admin *kadm.Client, topic string, partitions []int32) ([]place, error) {
	detail, err := findTopic(ctx, admin, topic, partitions...)
	if err != nil {
		return nil, err
	}
	starts, startErr := admin.ListStartOffsets(ctx, topic)
	ends, endErr := admin.ListEndOffsets(ctx, topic)
	lists, unlisted := []kadm.ListedOffsets{starts, ends}, cmp.Or[error](startErr, endErr, kerr.LeaderNotAvailable)
	var places []place
	for _, partition := range detail.Partitions.Sorted() {
		index := partition.Partition
		if len(partitions) > 0 && !slices.Contains(partitions, index) {
			continue
		}
		for _, list := range lists {
			if listed, found := list.Lookup(topic, index); !found || listed.Err != nil {
				return nil, topicError(topic, fmt.Errorf("partition %d: %w", index, cmp.Or(listed.Err, unlisted)), "")
			}
		}
		start, end, offset := starts[topic][index].Offset, ends[topic][index].Offset, p.offset
		if p.fromEnd {
			offset += end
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

// printChanged lists the places for which a request succeeded, and returns an error if it failed for any.
func (a adminCall) printChanged(heading string, places []place, outcome func(place) error) error {
	var failure error
	changed := slices.DeleteFunc(slices.Clone(places), func(p place) bool {
		err := outcome(p)
		failure = cmp.Or(failure, err)
		return err != nil
	})
	if len(changed) == 0 {
		return failure
	}
	if err := a.printPlaces(heading, changed); failure == nil {
		return err
	}
	return fmt.Errorf("only the partitions that are listed, %d of %d, are known to have changed: %w", len(changed), len(places), failure)
}
