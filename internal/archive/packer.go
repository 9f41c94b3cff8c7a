package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// PackBytes is the size to aim for, when memory allows: 7.5 objects a GB.
	PackBytes = 128 << 20
	// chunkBytes is where a chunk is cut, at the end of a batch. It is the grain of a seek and
	// of retention.bytes, and costs 15 bytes of head.
	chunkBytes = 256 << 10
	// fanOut is the number of refs in a page. Two levels of pages reach two million packs.
	fanOut = 128
	// clockGrain is how far the store's clock, as a Date header shows it, may be behind.
	clockGrain = time.Second
)

// A Run is consecutive committed batches of one partition, in memory that never changes.
type Run struct {
	Partition format.Partition
	Batches   []byte
}

// Retention says how much of a partition to keep. A negative field sets no limit.
type Retention struct{ Millis, Bytes int64 }

// A Packer writes the packs of one epoch. The notices from one call must be committed, in
// order, before the next call.
type Packer struct {
	client store.Client
	next   format.PackID
}

func NewPacker(client store.Client, lane format.LaneID, epoch format.Epoch) *Packer {
	return &Packer{client: client, next: format.PackID{Lane: lane, Epoch: epoch}}
}

// Pack stores runs, which are in log order and follow what h holds, in packs of about
// targetBytes. Partitions share a pack only if they have the same retention.
//
// A backlog of several packs is written in parallel, so packing speeds up when it falls behind.
func (p *Packer) Pack(ctx context.Context, h *History, runs []Run, retention func(format.Partition) Retention, targetBytes int64) ([]format.PackNotice, error) {
	// The store's answers about these runs' segments have been seen, so its clock has passed
	// their appends, to within its grain. However stale it is, that stays true.
	now := p.client.Time()
	if now.IsZero() {
		return nil, errors.New("the store has not said what time it is")
	}
	stamp := now.Add(clockGrain).UnixMilli()

	h = h.Snapshot()
	var notices []format.PackNotice
	var puts []store.Pending
	for _, class := range groupBy(runs, func(r Run) Retention { return retention(r.Partition) }) {
		for _, share := range divide(class, targetBytes) {
			notice, put := p.start(ctx, h, share, stamp, 0)
			h.AddPack(notice, func(format.Partition) bool { return true })
			notices, puts = append(notices, notice), append(puts, put)
		}
	}
	for _, put := range puts {
		if err := put.Wait().Err; err != nil {
			return nil, err
		}
	}
	return notices, nil
}

// start begins to put one pack. The put is plain: no one else writes this key, and every
// attempt has the same bytes.
func (p *Packer) start(ctx context.Context, h *History, runs []Run, stamp int64, merges uint8) (format.PackNotice, store.Pending) {
	pack, batches := layOut(runs)
	pack.ID, pack.Stamp = p.next, stamp
	p.next.Number++
	head := pack.Head()
	notice, pages := h.Index(pack, head, merges)
	body := slices.Concat([][]byte{head}, batches, pages)
	return notice, p.client.Start(ctx, store.Request{Op: store.Put, Class: store.Pack, Key: pack.ID.Key(), Body: body})
}

// groupBy keeps the order of the items in each group, and of the groups' first items.
func groupBy[T any, K comparable](items []T, key func(T) K) (groups [][]T) {
	places := map[K]int{}
	for _, item := range items {
		k := key(item)
		place, seen := places[k]
		if !seen {
			place, places[k] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[place] = append(groups[place], item)
	}
	return groups
}

// divide cuts runs into equal shares of about targetBytes, leaving no small remainder.
func divide(runs []Run, targetBytes int64) (shares [][]Run) {
	var total, sum int64
	for _, run := range runs {
		total += int64(len(run.Batches))
	}
	count, first := max(1, (total+targetBytes/2)/targetBytes), 0
	for i, run := range runs {
		if sum += int64(len(run.Batches)); sum*count >= total*int64(len(shares)+1) {
			shares, first = append(shares, runs[first:i+1]), i+1
		}
	}
	return shares
}

// layOut sorts runs by partition and describes their chunks. No batch is copied.
func layOut(runs []Run) (pack *format.Pack, batches [][]byte) {
	partitions := groupBy(runs, func(r Run) format.Partition { return r.Partition })
	slices.SortFunc(partitions, func(a, b []Run) int { return a[0].Partition.Compare(b[0].Partition) })
	pack, batches = &format.Pack{}, make([][]byte, 0, len(runs))
	for _, runs := range partitions {
		var chunks []format.Ref
		for _, run := range runs {
			chunks, batches = appendChunks(chunks, run), append(batches, run.Batches)
		}
		pack.Sections = append(pack.Sections, format.Section{Partition: runs[0].Partition, Refs: chunks})
	}
	return pack, batches
}

// appendChunks fills the last chunk with a run's batches, and starts new ones as needed.
func appendChunks(chunks []format.Ref, run Run) []format.Ref {
	for rest := run.Batches; len(rest) > 0; {
		if n := len(chunks); n == 0 || chunks[n-1].Length >= chunkBytes {
			base := batch.Batch(rest).BaseOffset()
			if n > 0 {
				base = chunks[n-1].End
			}
			chunks = append(chunks, format.Ref{Base: base, End: base, MaxTimestamp: math.MinInt64})
		}
		chunk, size := &chunks[len(chunks)-1], 0
		for size < len(rest) && chunk.Length < chunkBytes {
			b := batch.First(rest[size:])
			if b == nil || b.BaseOffset() != chunk.End {
				panic(fmt.Sprintf("archive: no batch of partition %v at offset %d", run.Partition, chunk.End))
			}
			chunk.End, chunk.MaxTimestamp = b.NextOffset(), max(chunk.MaxTimestamp, b.MaxTimestamp())
			chunk.Length += int64(len(b))
			size += len(b)
		}
		chunk.Bytes, chunk.Checksum = chunk.Length, format.ExtendChecksum(chunk.Checksum, rest[:size])
		rest = rest[size:]
	}
	return chunks
}

// Index returns the notice that adds a pack to h, and the pages that must follow its sections.
func (h *History) Index(pack *format.Pack, head []byte, merges uint8) (notice format.PackNotice, pages [][]byte) {
	notice.Pack = pack.ID
	at, headChecksum := int64(len(head)), format.Checksum(head)
	for _, section := range pack.Sections {
		at += summarize(section.Refs).Bytes
	}
	for _, section := range pack.Sections {
		ref := summarize(section.Refs)
		ref.Level, ref.Merges, ref.Stamp = format.SectionLevel, merges, pack.Stamp
		ref.Pack, ref.Length, ref.Checksum = pack.ID, int64(len(head)), headChecksum

		// Like a carry in a counter: a full level becomes one ref of the next, which may fill that.
		older := before(h.edit(section.Partition).Refs, ref.Base)
		for len(older) >= fanOut-1 && older[len(older)-(fanOut-1)].Level == ref.Level {
			kept := len(older) - (fanOut - 1)
			children := slices.Concat(older[kept:], []format.Ref{ref})
			page := format.EncodePage(format.Section{Partition: section.Partition, Refs: children})
			older, ref = older[:kept], summarize(children)
			ref.Pack, ref.At, ref.Length, ref.Checksum = pack.ID, at, int64(len(page)), format.Checksum(page)
			pages, at = append(pages, page), at+int64(len(page))
		}
		notice.Entries = append(notice.Entries, format.PackEntry{Partition: section.Partition, Ref: ref})
	}
	return notice, pages
}

// summarize returns the parent of refs, without its place in a pack.
func summarize(refs []format.Ref) format.Ref {
	sum := format.Ref{Level: refs[0].Level + 1, Base: refs[0].Base, End: refs[len(refs)-1].End, MaxTimestamp: math.MinInt64}
	for _, ref := range refs {
		sum.Bytes += ref.Bytes
		sum.MaxTimestamp, sum.Stamp = max(sum.MaxTimestamp, ref.MaxTimestamp), max(sum.Stamp, ref.Stamp)
	}
	return sum
}
