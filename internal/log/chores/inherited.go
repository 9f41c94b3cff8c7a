package chores

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/log/fold"
	"driftlog/internal/store"
)

// A new owner reads back the segments that it has inherited, to pack them. If one is missing, damaged
// or never served it cannot wait, since appends would soon wait for it in turn. Nor can it tell a loss from
// a passing fault of the store, or from its being a zombie whose successor has collected the segment.
//
// It need not tell. It packs a [format.StandIn] for each of the segment's runs, and sets the
// segment aside, which keeps it until retention has passed it. Readers are sent there, so whatever the
// store has or gets back is served, and the rest is an error. A zombie cannot commit either record.

const (
	// maxBodiesLoading bounds the segments that are read back at once. Another lane's pack may have
	// to queue behind so many.
	maxBodiesLoading = 32
	// firstReadBack bounds those of an owner's first pack, and doubles with each. So even owners that
	// last only a few seconds pack more than they write.
	firstReadBack = 128
	// Up to maxSetAside segments that are missing or damaged are set aside at once. More of them, and
	// errors, look like trouble with the store. That is waited out for troubleTime, or until appends wait too.
	maxSetAside = 16
	troubleTime = 30 * time.Second
)

// errFreed means that a segment has been collected since the snapshot, as it may be after DeleteRecords.
var errFreed = errors.New("a segment is no longer needed")

// readBack is how the reading of inherited segments has gone.
type readBack struct {
	// limit is how many the next Pack may take.
	limit int
	// unreadable are those that the last attempt could not read.
	unreadable []format.Position
	// troubledSince is the store's time at the first of the attempts in a row that had any.
	troubledSince time.Time
}

// bodies reads back those that are not in memory. It has nil for those that are to be set aside.
func (c *Chores) bodies(ctx context.Context, segments []format.Position) (bodies [][]byte, setAside []format.Position, err error) {
	bodies, unreadable, failure := c.load(ctx, segments)
	r := &c.readBack
	if len(unreadable) == 0 {
		r.unreadable, r.troubledSince = nil, time.Time{}
		return bodies, nil, nil
	}
	var freed bool
	if c.inspect(func(s *fold.State) { freed = unreadable[0].Before(s.OldestUnpacked()) }); freed {
		return nil, nil, errFreed
	}
	// A store that answers no read at all says nothing of these segments.
	if err := c.host.Topics.RefreshTopics(ctx); err != nil {
		return nil, nil, errors.Join(failure, err)
	}
	if r.troubledSince.IsZero() {
		r.troubledSince = c.client.Time()
	}
	// An attempt that is the first to fail, or that has read some of what the last could not, is worth another.
	before := slices.DeleteFunc(r.unreadable, func(at format.Position) bool { return !slices.Contains(segments, at) })
	again := len(before) > 0 && !slices.ContainsFunc(before, func(at format.Position) bool { return !slices.Contains(unreadable, at) })
	if r.unreadable = slices.Clone(unreadable); len(unreadable) > maxSetAside {
		r.limit = math.MaxInt32 // the rest may be no better, and are not to be found out a few at a time
	}
	lost := errors.Is(failure, format.ErrDamaged) && len(unreadable) <= maxSetAside
	if again && (lost || c.client.Time().Sub(r.troubledSince) >= troubleTime || c.host.HeldUp != nil && c.host.HeldUp()) {
		return bodies, unreadable, nil
	}
	return nil, nil, readBackError{failure}
}

// A readBackError is a failure that packing gets past by itself, since it sets those segments aside in the end.
type readBackError struct{ error }

func (e readBackError) Unwrap() error { return e.error }

// Passes reports whether a Pack has failed only for segments that it will set aside.
func Passes(err error) bool { return errors.As(err, new(readBackError)) }

// load returns one of its failures: one that is not damage, if there is any.
func (c *Chores) load(ctx context.Context, segments []format.Position) (bodies [][]byte, unreadable []format.Position, failure error) {
	bodies, gets, started, ahead := make([][]byte, len(segments)), make([]store.Pending, len(segments)), 0, maxBodiesLoading
	if len(c.readBack.unreadable) >= maxBodiesLoading {
		ahead = len(segments)
	}
	for i, at := range segments {
		for ; started < min(len(segments), i+ahead); started++ {
			if bodies[started] = c.host.Body(segments[started]); bodies[started] == nil {
				gets[started] = c.client.Start(ctx, fold.SegmentRequest(format.LaneSlot{Lane: c.lane, At: segments[started]}, store.Pack))
			}
		}
		if gets[i] == nil {
			continue
		}
		var err error
		if bodies[i], err = fold.SegmentBody(format.LaneSlot{Lane: c.lane, At: at}, gets[i].Wait()); err == nil {
			c.host.Loaded(at, bodies[i])
			continue
		}
		if unreadable = append(unreadable, at); failure == nil || errors.Is(failure, format.ErrDamaged) && !errors.Is(err, format.ErrDamaged) {
			failure = err
		}
		if errors.Is(err, store.ErrGivenUp) {
			ahead = len(segments) // or each few would take as long to fail
		}
	}
	return bodies, unreadable, failure
}

// packable returns a run's batches, or a stand-in for them if there is no body.
func (c *Chores) packable(run unpackedRun, body []byte) []byte {
	if body != nil {
		return format.BatchesIn(body, run.StoredRun)
	}
	return format.StandIn{
		Segment:   format.LaneSlot{Lane: c.lane, At: run.Segment},
		Partition: run.partition, Base: run.Base, End: run.End, MaxTimestamp: run.MaxTimestamp,
	}.Encode()
}

// isSetAside must be asked after the horizon, since a segment is set aside as that passes it.
func (c *Chores) isSetAside(at format.Position) (aside bool) {
	c.inspect(func(s *fold.State) { aside = slices.Contains(s.SetAside(), at) })
	return aside
}

// outlived returns the keys of those segments, set aside and behind the horizon, whose events have all
// been given up. Only a segment's own header says which those are, so one that cannot be read stays.
func (c *Chores) outlived(ctx context.Context, segments []chain.Listed) (keys []string, failure error) {
	for some := range slices.Chunk(segments, maxBodiesLoading) {
		var slots []format.Position
		for _, s := range some {
			slots = append(slots, s.At)
		}
		for i, got := range c.heads(ctx, store.Collect, slots) {
			s := some[i]
			failure = cmp.Or(failure, got.Err)
			if segment, err := store.Decode(got, format.DecodeSegment); err == nil && segment.Lane == c.lane && segment.At == s.At {
				c.inspect(func(state *fold.State) {
					if !slices.ContainsFunc(segment.Runs, state.Retains) {
						keys = append(keys, s.Key)
					}
				})
			} else if seal, err := store.Decode(got, format.DecodeSeal); err == nil && seal.Lane == c.lane && seal.At == s.At {
				keys = append(keys, s.Key) // the segment has gone already, and a node that was paused has sealed its slot since
			}
		}
	}
	return keys, failure
}
