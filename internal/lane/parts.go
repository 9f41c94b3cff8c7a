package lane

import (
	"context"
	"slices"
	"sync"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A checkpoint's parts hold the entries that have changed since its owner's last one, so they cost
// in proportion to the appends, however many producers there are. An owner's first has them all:
// a zombie could delete the parts of any before. Before [format.PartSeries] each has them all, and
// a table is never divided.

const (
	// producersPerPart keeps a part to a few megabytes.
	producersPerPart = 1 << 17
	// Parts are written and read so many at once, and up to maxSmallPartsInFlight if they are small.
	maxPartsInFlight, maxSmallPartsInFlight = 8, 64
	// All entries are written again once the parts hold maxPartsGrowth times as many, or are of maxEarlier checkpoints.
	maxPartsGrowth, maxEarlier = 3, 256
)

// A partSeries is the parts that a checkpoint needs, and what the next must add to them.
type partSeries struct {
	parts []format.CheckpointParts // the oldest first
	// ends has the offset before which they have all of a partition's entries.
	ends map[format.Partition]int64
}

func (s partSeries) producers() (entries int) {
	for _, p := range s.parts {
		entries += int(p.Producers)
	}
	return entries
}

// keysOf are those of the parts.
func keysOf(lane format.LaneID, all []format.CheckpointParts) (keys []string) {
	for _, p := range all {
		for number := range int(p.Parts) {
			keys = append(keys, format.CheckpointPartKey(lane, p.Next, number))
		}
	}
	return keys
}

// writeProducers puts the tables of a state that has so many entries into its root, or into parts that continue a series.
func writeProducers(ctx context.Context, client store.Client, bounds format.Bounds, lock sync.Locker,
	state *State, root *format.Checkpoint, entries int, last partSeries) (partSeries, error) {
	inRoot := entries <= bounds.RootProducers
	if inRoot || !root.Version.Has(format.PartSeries) || last.producers() >= maxPartsGrowth*entries || len(last.parts) >= maxEarlier {
		last = partSeries{}
	}
	w := partWriter{ctx: ctx, client: client, own: format.CheckpointParts{Next: root.Next}, lane: root.Lane, divides: root.Version.Has(format.PartSeries)}
	ends := map[format.Partition]int64{}
	for _, p := range root.Partitions {
		var changed format.ProducerTable
		lock.Lock()
		if current := state.partitions[p.Partition]; current != nil {
			changed, ends[p.Partition] = current.producers.table(p.Partition, last.ends[p.Partition]), p.End
		}
		lock.Unlock()
		w.add(changed)
	}
	if inRoot && w.own.Parts == 0 {
		root.Producers = w.tables
		return partSeries{}, nil
	}
	err := w.finish()
	root.Parts, root.Earlier = w.own.Parts, last.parts
	if w.own.Parts == 0 {
		return partSeries{last.parts, ends}, err
	}
	return partSeries{append(slices.Clip(last.parts), w.own), ends}, err
}

// A partWriter puts a part whenever it has been given enough for one.
type partWriter struct {
	ctx     context.Context
	client  store.Client
	lane    format.LaneID
	divides bool
	own     format.CheckpointParts
	tables  []format.ProducerTable
	entries int // in those
	puts    []store.Pending
}

func (w *partWriter) add(table format.ProducerTable) {
	if !w.divides {
		if len(table.Producers) > 0 || table.ForgottenBelow > 0 {
			w.take(table)
		}
		return
	}
	for entries := table.Producers; len(entries) > 0; {
		n := min(len(entries), producersPerPart-w.entries)
		w.take(format.ProducerTable{Partition: table.Partition, Producers: entries[:n]})
		entries = entries[n:]
	}
}

func (w *partWriter) take(table format.ProducerTable) {
	w.tables = append(w.tables, table)
	if w.entries += len(table.Producers); w.entries >= producersPerPart {
		w.put()
	}
}

func (w *partWriter) put() {
	if len(w.puts) >= maxPartsInFlight {
		w.puts[len(w.puts)-maxPartsInFlight].Wait()
	}
	part := format.CheckpointPart{Lane: w.lane, Next: w.own.Next, Number: w.own.Parts, Producers: w.tables}
	key := format.CheckpointPartKey(w.lane, w.own.Next, int(w.own.Parts))
	w.puts = append(w.puts, w.client.Start(w.ctx, store.Request{Op: store.Put, Class: store.Pack, Key: key, Body: [][]byte{part.Encode()}}))
	w.own.Parts, w.own.Producers = w.own.Parts+1, w.own.Producers+int64(w.entries)
	w.tables, w.entries = nil, 0
}

func (w *partWriter) finish() error {
	if len(w.tables) > 0 {
		w.put()
	}
	for _, put := range w.puts {
		if err := put.Wait().Err; err != nil {
			return err
		}
	}
	return nil
}

// loadParts gives a state that has been restored from a root the rest of its producers.
func (s *State) loadParts(ctx context.Context, client store.Client, root *format.Checkpoint) error {
	type part struct {
		next      format.Position
		number    int
		producers int64 // at most
		get       store.Pending
	}
	var parts []part
	own := format.CheckpointParts{Next: root.Next, Parts: root.Parts, Producers: producersPerPart}
	for _, of := range append(slices.Clip(root.Earlier), own) {
		for number := range int(of.Parts) {
			parts = append(parts, part{next: of.Next, number: number, producers: min(of.Producers, producersPerPart)})
		}
	}
	var producersInFlight int64
	for started := 0; len(parts) > 0; started-- {
		for ; started < min(len(parts), maxSmallPartsInFlight) && producersInFlight < maxPartsInFlight*producersPerPart; started++ {
			p := &parts[started]
			p.get = client.Start(ctx, store.Request{Op: store.Get, Class: store.Flush, Key: format.CheckpointPartKey(s.Lane, p.next, p.number)})
			producersInFlight += p.producers
		}
		want := parts[0]
		got, err := decodeResult(want.get.Wait(), format.DecodeCheckpointPart)
		if err == nil && (got.Lane != s.Lane || got.Next != want.next || int(got.Number) != want.number) {
			err = format.Damaged("is part %d of lane %d's checkpoint at %v", got.Number, got.Lane, got.Next)
		}
		if err != nil {
			return format.InObject(format.CheckpointPartKey(s.Lane, want.next, want.number), err)
		}
		s.restoreProducers(got.Producers)
		parts, producersInFlight = slices.Delete(parts, 0, 1), producersInFlight-want.producers
	}
	return nil
}

// restoreProducers passes over what has been spilled since an earlier checkpoint's part was written.
func (s *State) restoreProducers(tables []format.ProducerTable) {
	for _, table := range tables {
		p := s.partitions[table.Partition]
		if p == nil {
			continue
		}
		p.producers.forgottenBelow = table.ForgottenBelow
		for i := range table.Producers {
			if entry := &table.Producers[i]; !p.Spills.Replaces(entry) {
				p.producers.restore(*entry)
			}
		}
	}
}

// neededBy reports whether a checkpoint, or a later one, may need a part from before it.
func neededBy(root *format.Checkpoint, part listed) bool {
	return len(root.Earlier) > 0 && !part.at.Before(root.Earlier[0].Next)
}
