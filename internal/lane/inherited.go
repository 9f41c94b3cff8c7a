package lane

import (
	"context"
	"errors"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A new owner reads back the segments that it has inherited, to pack them. If one is missing or
// damaged it cannot wait, since appends would soon wait for it in turn. Nor can it tell a loss from
// a passing fault of the store, or from its being a zombie whose successor has collected the segment.
//
// It need not tell. It packs a [format.StandIn] for each of the segment's runs, and sets the
// segment aside, which keeps it from ever being collected. Readers are sent there, so whatever the
// store has or gets back is served, and the rest is an error. A zombie cannot commit either record.

const (
	// maxBodiesLoading bounds the segments that are read back at once. Another lane's pack may have
	// to queue behind so many.
	maxBodiesLoading = 32
	// firstReadBack bounds those of an owner's first pack, and doubles with each. So even owners that
	// last only a few seconds pack more than they write.
	firstReadBack = 128
	// maxSetAside bounds the segments that one pack sets aside. More look like trouble with the
	// whole store, which is waited out.
	maxSetAside = 16
)

// bodies reads back those that are not in memory. It has nil for those that are to be set aside.
func (c *Chores) bodies(ctx context.Context, segments []format.Position) (bodies [][]byte, setAside []format.Position, err error) {
	var damage error
	bodies, gets, started := make([][]byte, len(segments)), make([]store.Pending, len(segments)), 0
	for i, at := range segments {
		for ; started < min(len(segments), i+maxBodiesLoading); started++ {
			if bodies[started] = c.host.Body(segments[started]); bodies[started] == nil {
				gets[started] = c.client.Start(ctx, segmentID{c.lane, segments[started]}.request(store.Pack))
			}
		}
		if gets[i] == nil {
			continue
		}
		switch bodies[i], err = (segmentID{c.lane, at}).bodyIn(gets[i].Wait()); {
		case err == nil:
			c.host.Loaded(at, bodies[i])
		case errors.Is(err, format.ErrDamaged) && len(setAside) < maxSetAside:
			setAside, damage = append(setAside, at), errors.Join(damage, err)
		default:
			return nil, nil, err
		}
	}
	// One failure is not enough: DeleteRecords may have freed the segment since the snapshot.
	before := c.unreadable
	c.unreadable = setAside
	if slices.ContainsFunc(setAside, func(at format.Position) bool { return !slices.Contains(before, at) }) {
		return nil, nil, damage
	}
	return bodies, setAside, nil
}

// packable returns a run's batches, or a stand-in for them if there is no body.
func (c *Chores) packable(run unpackedRun, body []byte) []byte {
	if body != nil {
		return batchesIn(body, run.StoredRun)
	}
	return format.StandIn{
		Segment:   format.LaneSlot{Lane: c.lane, At: run.Segment},
		Partition: run.partition, Base: run.Base, End: run.End, MaxTimestamp: run.MaxTimestamp,
	}.Encode()
}

// isSetAside must be asked after the horizon, since a segment is set aside as that passes it.
func (c *Chores) isSetAside(at format.Position) (aside bool) {
	c.inspect(func(s *State) { aside = slices.Contains(s.setAside, at) })
	return aside
}
