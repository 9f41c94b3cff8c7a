package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

// audit reads back all that the cluster holds. Nothing may be writing.
func (s *session) audit(ctx context.Context) {
	together([]func(context.Context) error{s.auditEvents, s.auditCommits, s.auditExpiry, s.auditFeatures}, func(part func(context.Context) error) {
		if err := part(ctx); err != nil {
			s.Record(history.Entry{Kind: history.Stuck, Text: "the audit: " + err.Error()})
		}
	})
}

// listEnds asks for one end of each partition, until all have answered.
func (s *session) listEnds(ctx context.Context, topic string, list func(*kadm.Client, context.Context, ...string) (kadm.ListedOffsets, error)) (ends map[int32]int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	admin := kadm.NewClient(s.newClient(ctx, ownClientPrefix+"audit", dialDirectly, patiently))
	defer admin.Close()
	err = until(ctx, func() error {
		listed, err := list(admin, ctx, s.nameOf(topic))
		ends = map[int32]int64{}
		listed.Each(func(o kadm.ListedOffset) { ends[o.Partition] = o.Offset })
		return errors.Join(err, listed.Error())
	})
	return ends, err
}

// auditEvents may take any time, as long as it gets on.
func (s *session) auditEvents(ctx context.Context) error {
	ends, err := s.listEnds(ctx, history.Main, (*kadm.Client).ListEndOffsets)
	if err != nil {
		return err
	}
	unfinished := map[int32]int64{}
	for p, end := range ends {
		if end > 0 {
			unfinished[p] = end
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(patience, cancel)
	defer stalled.Stop()
	read := history.Entry{Kind: history.Audited, Client: fmt.Sprintf("%saudit-%v", ownClientPrefix, s.Now()), Topic: history.Main}
	client := s.newClient(ctx, read.Client, dialDirectly, append([]kgo.Opt{kgo.ConsumeTopics(s.nameOf(history.Main)), patiently}, fromTheStart...)...)
	defer client.Close()
	var peaks peaks
	merged := false
	for len(unfinished) > 0 && ctx.Err() == nil {
		s.poll(ctx, client, read, func(last *kgo.Record) {
			stalled.Reset(patience)
			if last.Offset+1 >= ends[last.Partition] {
				delete(unfinished, last.Partition)
			}
		}).EachRecord(func(record *kgo.Record) {
			peaks.add(record)
			merged = merged || showsMerging(record)
		})
	}
	for p, end := range ends {
		s.Record(history.Entry{Kind: history.AuditEnd, Topic: history.Main, Partition: p, Offset: end})
	}
	if len(unfinished) > 0 {
		return fmt.Errorf("these partitions cannot be read to their ends: %v", unfinished)
	}
	if s.merges.Load() && !merged {
		return errors.New("the main topic names a codec, and none of its batches was merged")
	}
	stalled.Stop()
	return s.auditSeeks(ctx, &peaks)
}

// peaks has each partition's events that are later than all before them. Only those can be the answer to a seek.
type peaks [mainPartitions][]*kgo.Record

func (p *peaks) add(record *kgo.Record) {
	if known := p[record.Partition]; len(known) == 0 || record.Timestamp.After(known[len(known)-1].Timestamp) {
		p[record.Partition] = append(known, &kgo.Record{Offset: record.Offset, Timestamp: record.Timestamp})
	}
}

// auditSeeks seeks ever nearer to the last of all timestamps, so that the answers lie ever deeper in the log.
func (s *session) auditSeeks(ctx context.Context, peaks *peaks) error {
	for short := timestampSpan / 2; short > time.Hour; short /= 4 {
		millis := (timestampSpan - short).Milliseconds()
		found, err := s.listEnds(ctx, history.Main, func(admin *kadm.Client, ctx context.Context, topics ...string) (kadm.ListedOffsets, error) {
			return admin.ListOffsetsAfterMilli(ctx, millis, topics...)
		})
		if err != nil {
			return fmt.Errorf("seeking by time: %w", err)
		}
		for p, offset := range found {
			if i := slices.IndexFunc(peaks[p], func(peak *kgo.Record) bool { return peak.Timestamp.UnixMilli() >= millis }); i >= 0 {
				s.Record(history.Entry{Kind: history.Sought, Topic: history.Main, Partition: p, Offset: offset, Value: peaks[p][i].Offset, Text: fmt.Sprint(millis)})
			}
		}
	}
	return nil
}

// auditCommits asks for every group's offsets, and the tap records them.
func (s *session) auditCommits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	groups := append([]string{history.SteadyPrefix, serverSideGroup, restlessGroup, crashingGroup, laggardGroup}, clerks...)
	for _, client := range foreignClients {
		groups = append(groups, client.group())
	}
	for _, group := range groups {
		err := until(ctx, func() error {
			var refusal error
			err := s.askCoordinator(ctx, s.healthyTargets()[0], group, func(response kmsg.Response) {
				refusal = kerr.ErrorForCode(response.(*kmsg.OffsetFetchResponse).ErrorCode)
			}, s.offsetFetchRequest(group, mainPartitions))
			return errors.Join(err, refusal)
		})
		if err != nil {
			return fmt.Errorf("the commits of %s: %w", group, err)
		}
	}
	return nil
}

// auditExpiry waits for the brief topic to expire altogether, and asks where it ends then.
func (s *session) auditExpiry(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, history.BriefRetention+history.ExpiryBound)
	defer cancel()
	return until(ctx, func() error {
		asked := s.Now()
		starts, startsErr := s.listEnds(ctx, history.Brief, (*kadm.Client).ListStartOffsets)
		ends, endsErr := s.listEnds(ctx, history.Brief, (*kadm.Client).ListEndOffsets)
		if err := errors.Join(startsErr, endsErr); err != nil {
			return fmt.Errorf("waiting for the brief topic to expire: %w", err)
		}
		for p, end := range ends {
			if starts[p] < end {
				return fmt.Errorf("%s/%d still holds %d to %d, %v after they were due to expire", history.Brief, p, starts[p], end, history.ExpiryBound)
			}
			s.Record(history.Entry{Kind: history.Latest, Asked: asked, Topic: history.Brief, Partition: p, Offset: end})
		}
		return nil
	})
}
