package fold

import (
	"context"
	"slices"
	"sync"

	"driftlog/internal/format"
	"driftlog/internal/log/chain"
	"driftlog/internal/store"
)

// A checkpoint's parts hold the entries that have changed since its owner's last one, so they cost
// in proportion to the appends, however many producers there are. An owner's first has them all:
// a zombie could delete the parts of any before.

const (
	// ProducersPerPart keeps a part to a few megabytes.
	ProducersPerPart = 1 << 17
	// Parts are written and read so many at once, and up to maxSmallPartsInFlight if they are small.
	maxPartsInFlight, maxSmallPartsInFlight = 8, 64
	// All entries are written again once the parts hold maxPartsGrowth times as many, or are of maxEarlier checkpoints.
	maxPartsGrowth, maxEarlier = 3, 256
)

// A PartSeries is the parts that a checkpoint needs, and what the next must add to them.
type PartSeries struct {
	parts []format.CheckpointParts // the oldest first
	// ends has the offset before which they have all of a partition's entries.
	ends map[format.Partition]int64
}

func (s PartSeries) entries() (entries int) {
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
	state *State, root *format.Checkpoint, entries int, last PartSeries) (PartSeries, error) {
	inRoot := entries <= bounds.RootProducers
	if inRoot || last.entries() >= maxPartsGrowth*entries || len(last.parts) >= maxEarlier {
		last = PartSeries{}
	}
	w := partWriter{ctx: ctx, client: client, own: format.CheckpointParts{Next: root.Next}, lane: root.Lane}
	ends := make(map[format.Partition]int64, len(last.ends))
	// Appends wait for the lock, and fresh memory is slow. So tables are copied into one buffer, and from there once the lock is free.
	var buffer []format.Producer
	for _, p := range root.Partitions {
		var changed format.ProducerTable
		lock.Lock()
		if current := state.partitions[p.Partition]; current != nil && current.Producers.Len() > 0 {
			changed, ends[p.Partition] = current.Producers.SinceInto(buffer, p.Partition, last.ends[p.Partition]), p.End
		}
		lock.Unlock()
		if buffer = changed.Producers; 2*len(buffer) > entries { // a second copy would double what the checkpoint takes
			buffer = nil
		} else {
			changed.Producers = append([]format.Producer(nil), buffer...)
		}
		w.add(changed)
	}
	if inRoot && w.own.Parts == 0 {
		root.Producers = w.tables
		return PartSeries{}, nil
	}
	err := w.finish()
	root.Parts, root.Earlier = w.own.Parts, last.parts
	if w.own.Parts == 0 {
		return PartSeries{last.parts, ends}, err
	}
	return PartSeries{append(slices.Clip(last.parts), w.own), ends}, err
}

// A partWriter puts a part whenever it has been given enough for one.
type partWriter struct {
	ctx     context.Context
	client  store.Client
	lane    format.LaneID
	own     format.CheckpointParts
	tables  []format.ProducerTable
	entries int // in those
	puts    []store.Pending
}

func (w *partWriter) add(table format.ProducerTable) {
	for entries := table.Producers; len(entries) > 0; {
		n := min(len(entries), ProducersPerPart-w.entries)
		w.take(format.ProducerTable{Partition: table.Partition, Producers: entries[:n]})
		entries = entries[n:]
	}
}

func (w *partWriter) take(table format.ProducerTable) {
	w.tables = append(w.tables, table)
	if w.entries += len(table.Producers); w.entries >= ProducersPerPart {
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
func (s *State) loadParts(ctx context.Context, client store.Client, class store.Class, root *format.Checkpoint) error {
	type part struct {
		next      format.Position
		number    int
		producers int64 // at most
		get       store.Pending
	}
	var parts []part
	own := format.CheckpointParts{Next: root.Next, Parts: root.Parts, Producers: ProducersPerPart}
	for _, of := range append(slices.Clip(root.Earlier), own) {
		for number := range int(of.Parts) {
			parts = append(parts, part{next: of.Next, number: number, producers: min(of.Producers, ProducersPerPart)})
		}
	}
	var producersInFlight int64
	for started := 0; len(parts) > 0; started-- {
		for ; started < min(len(parts), maxSmallPartsInFlight) && producersInFlight < maxPartsInFlight*ProducersPerPart; started++ {
			p := &parts[started]
			p.get = client.Start(ctx, store.Request{Op: store.Get, Class: class, Key: format.CheckpointPartKey(s.Lane, p.next, p.number)})
			producersInFlight += p.producers
		}
		want := parts[0]
		got, err := chain.Decode(want.get.Wait(), format.DecodeCheckpointPart)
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

func (s *State) restoreProducers(tables []format.ProducerTable) {
	for _, table := range tables {
		if p := s.partitions[table.Partition]; p != nil {
			s.changeProducers(p, func() { p.Producers.RestoreAll(table, p.Spills) })
		}
	}
}

// NeedsPart reports whether a checkpoint, or a later one, may need a part from before it.
func NeedsPart(root *format.Checkpoint, part format.Position) bool {
	return len(root.Earlier) > 0 && !part.Before(root.Earlier[0].Next)
}

// GuardParts must succeed before the write version is raised to one with [format.PartSeries].
//
// An owner of release 0.1 that wakes after the raise may sweep its lane once more. It knows of no series, so it would delete
// all parts from before the older checkpoint. It lists them only up to the first that is later, and the guard passes for one.
func GuardParts(ctx context.Context, client store.Client, lanes int) error {
	var puts []store.Pending
	for lane := range format.LaneID(lanes) {
		guard := format.CheckpointPart{Lane: lane}
		puts = append(puts, client.Start(ctx, store.Request{Op: store.Put, Class: store.Live, Key: format.PartsGuardKey(lane), Body: [][]byte{guard.Encode()}}))
	}
	for _, put := range puts {
		if err := put.Wait().Err; err != nil {
			return err
		}
	}
	return nil
}
