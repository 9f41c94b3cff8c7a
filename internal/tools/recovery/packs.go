package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
)

// A piece is consecutive batches of a partition: a section of a pack, or else a run of a segment.
type piece struct {
	format.Ref
	segment *format.LaneSlot
	// at is a time as of which the partition had no more, or 0.
	at int64
}

func (p piece) key() string {
	if p.segment != nil {
		return format.SlotKey(p.segment.Lane, p.segment.At)
	}
	return p.Pack.Key()
}

// packs reads the old cluster's packs, for many partitions at once. It asks about each only once.
type packs struct {
	client store.Client
	// firstEpoch is 0 unless the old cluster was itself recovered.
	firstEpoch format.Epoch
	// recent are those that were written within the lag, with their sections.
	recent   map[format.PackID][]format.PackEntry
	sections map[format.Partition][]format.Ref

	// old are the others that have been listed, which spares a get for each.
	old map[format.PackID]bool

	// merged says that a recent one has merged batches.
	merged atomic.Bool

	exist once[format.PackID, bool]
	pages once[format.Ref, []format.Ref]
}

func newPacks(client store.Client) *packs {
	return &packs{client: client, old: map[format.PackID]bool{}, recent: map[format.PackID][]format.PackEntry{}, sections: map[format.Partition][]format.Ref{}}
}

// once remembers the result of a read.
type once[K comparable, V any] struct{ results sync.Map }

func (o *once[K, V]) get(key K, read func() (V, error)) (V, error) {
	result, _ := o.results.LoadOrStore(key, sync.OnceValues(read))
	return result.(func() (V, error))()
}

// listRecent finds the packs that a lane has written since some pack. Any has only committed events, announced or not.
func (x *packs) listRecent(ctx context.Context, lane format.LaneID, first format.PackID, oldToo bool, trusts func(format.PackID) (bool, error)) error {
	if first.Epoch < x.firstEpoch {
		first = format.PackID{Epoch: x.firstEpoch} // earlier ones may have events that the last recovery cut
	}
	var mu sync.Mutex
	spreads := make([][]store.Object, format.PackPrefixes)
	err := each(spreads, len(spreads), func(i int, _ []store.Object) (err error) {
		prefix := fmt.Sprintf("%s%x/", format.PacksPrefix(lane), i)
		// A tenth of the number is one digit short, and so sorts just before the pack.
		recentFrom := fmt.Sprintf("%s%010d-%011d", prefix, first.Epoch, first.Number/10)
		if !oldToo {
			spreads[i], err = list(ctx, x.client, prefix, recentFrom)
			return err
		}
		all, err := list(ctx, x.client, prefix, "")
		mu.Lock()
		defer mu.Unlock()
		for _, object := range all {
			if id, ours := format.ParsePackKey(object.Key); object.Key > recentFrom {
				spreads[i] = append(spreads[i], object)
			} else if ours {
				x.old[id] = true
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	listed := slices.Concat(spreads...)
	notices := make([]*format.PackNotice, len(listed))
	err = each(listed, requestsAtOnce, func(i int, object store.Object) (err error) {
		id, ours := format.ParsePackKey(object.Key)
		if ours {
			ours, err = trusts(id)
		}
		if ours && err == nil {
			notices[i], err = x.describe(ctx, object)
		}
		return format.InObject(object.Key, unlessUnusable(err))
	})
	for _, notice := range notices {
		if notice != nil && x.recent[notice.Pack] == nil {
			x.recent[notice.Pack] = notice.Entries
			for _, entry := range notice.Entries {
				x.sections[entry.Partition] = append(x.sections[entry.Partition], entry.Ref)
			}
		}
	}
	return err
}

// describe returns refs to a pack's sections.
func (x *packs) describe(ctx context.Context, object store.Object) (*format.PackNotice, error) {
	got := getHead(ctx, x.client, object.Key)
	pack, err := store.Decode(got, format.DecodePack)
	if err != nil || pack.ID.Key() != object.Key || len(pack.Sections) == 0 {
		return nil, err
	}
	last := pack.Sections[len(pack.Sections)-1].Refs
	if chunk := last[len(last)-1]; chunk.At+chunk.Length > object.Size {
		_, _ = x.exist.get(pack.ID, func() (bool, error) { return false, nil })
		return nil, nil
	}
	if pack.Merged {
		x.merged.Store(true)
	}
	data, _ := got.Bytes()
	_, headBytes := got.Peek()
	notice, _ := new(archive.History).Index(pack, data[:headBytes], 0)
	return &notice, nil
}

func (x *packs) exists(ctx context.Context, id format.PackID) (bool, error) {
	return x.exist.get(id, func() (bool, error) {
		if x.recent[id] != nil || x.old[id] {
			return true, nil
		}
		got := get(ctx, x.client, id.Key(), store.Range{Length: 1})
		return !got.Absent(), got.Err
	})
}

func (x *packs) fetch(ctx context.Context, key string, ref format.Ref) ([]byte, error) {
	data, err := get(ctx, x.client, key, store.Range{Offset: ref.At, Length: ref.Length}).Bytes()
	if err == nil && (int64(len(data)) != ref.Length || format.Checksum(data) != ref.Checksum) {
		err = format.Damaged("wrong checksum for offsets %d to %d", ref.Base, ref.End-1)
	}
	return data, format.InObject(key, err)
}

// children returns nil for a page that is missing.
func (x *packs) children(ctx context.Context, page format.Ref) ([]format.Ref, error) {
	return x.pages.get(page, func() ([]format.Ref, error) {
		data, err := x.fetch(ctx, page.Pack.Key(), page)
		if err != nil {
			return nil, unlessUnusable(err)
		}
		section, err := format.DecodePage(data)
		return section.Refs, format.InObject(page.Pack.Key(), err)
	})
}

// leaves shows a visitor the refs that end after an offset, in order. In place of a page that it is to enter it shows what is below, if that can be read.
func (x *packs) leaves(ctx context.Context, refs []format.Ref, from int64, enter func(format.Ref) bool, visit func(format.Ref) error) error {
	for _, ref := range refs {
		var children []format.Ref
		var err error
		if ref.End <= from {
			continue
		} else if ref.Level > format.SectionLevel && enter(ref) {
			children, err = x.children(ctx, ref)
		}
		if err == nil && children == nil {
			err = visit(ref)
		} else if err == nil {
			err = x.leaves(ctx, children, from, enter, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// chunks returns those of a section.
func (x *packs) chunks(ctx context.Context, p format.Partition, section format.Ref) ([]format.Ref, error) {
	head, err := x.fetch(ctx, section.Pack.Key(), section)
	if err != nil {
		return nil, err
	}
	pack, err := format.DecodePack(head)
	if err != nil {
		return nil, format.InObject(section.Pack.Key(), err)
	}
	if i := slices.IndexFunc(pack.Sections, func(s format.Section) bool { return s.Partition == p }); i >= 0 {
		return pack.Sections[i].Refs, nil
	}
	return nil, format.InObject(section.Pack.Key(), format.Damaged("has no section of partition %v", p))
}

// batches returns those of a run or a chunk, through a stand-in if need be.
func (x *packs) batches(ctx context.Context, chunk piece) (data []byte, stoodIn bool, err error) {
	if data, err = x.fetch(ctx, chunk.key(), chunk.Ref); err != nil || !format.IsStandIn(data) {
		return data, false, err
	}
	standIn, err := format.DecodeStandIn(data)
	if err == nil {
		data, err = get(ctx, x.client, standIn.Key(), store.Range{}).Bytes()
	}
	if err == nil {
		var aside format.Aside
		if aside, err = format.OpenAside(data, standIn.Segment); err == nil {
			data, err = aside.BatchesOf(standIn)
		}
	}
	return data, true, format.InObject(standIn.Key(), err)
}

// standIns reports whether a section has any, and the offset up to which it can be read.
func (x *packs) standIns(ctx context.Context, p format.Partition, section format.Ref, from int64) (found bool, end int64, err error) {
	const standInBytes = 128
	chunks, err := x.chunks(ctx, p, section)
	if err != nil {
		return true, section.Base, unlessUnusable(err)
	}
	for _, chunk := range chunks {
		if chunk.Length <= standInBytes && chunk.End > from {
			_, stoodIn, err := x.batches(ctx, piece{Ref: chunk})
			if found = found || stoodIn; err != nil {
				return true, chunk.Base, unlessUnusable(err)
			}
		}
	}
	return found, section.End, nil
}

// read shows a visitor the batches of consecutive pieces that hold offsets from one up to another, each once.
func (x *packs) read(ctx context.Context, p format.Partition, pieces []piece, from, to int64, visit func([]byte) error) error {
	const chunksAtOnce = 16
	pieces = slices.DeleteFunc(slices.Clone(pieces), func(s piece) bool { return s.End <= from || s.Base >= to })
	for some := range slices.Chunk(pieces, chunksAtOnce) {
		chunks, err := x.chunksOf(ctx, p, some, from, to)
		if err != nil {
			return err
		}
		for some := range slices.Chunk(chunks, chunksAtOnce) {
			read := make([][]byte, len(some))
			if err := each(some, chunksAtOnce, func(i int, chunk piece) (err error) { read[i], _, err = x.batches(ctx, chunk); return err }); err != nil {
				return err
			}
			for _, data := range read {
				if data = batch.Before(batch.From(data, from), to); len(data) > 0 {
					if from, err = batch.Next([][]byte{data}, from), visit(data); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

func (x *packs) chunksOf(ctx context.Context, p format.Partition, pieces []piece, from, to int64) ([]piece, error) {
	chunks := make([][]piece, len(pieces))
	err := each(pieces, len(pieces), func(i int, s piece) error {
		if s.segment != nil {
			chunks[i] = []piece{s}
			return nil
		}
		if i > 0 {
			s.Base = pieces[i-1].End
		}
		refs, err := x.chunks(ctx, p, s.Ref)
		for _, ref := range refs {
			if ref.End > max(from, s.Base) && ref.Base < min(to, s.End) {
				chunks[i] = append(chunks[i], piece{Ref: ref})
			}
		}
		return err
	})
	return slices.Concat(chunks...), err
}
