package archive

import (
	"context"
	"slices"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// Under retention.bytes or DeleteRecords, a pack's sections die at different times, and one quiet
// partition could keep the rest in the bucket for ever. So what is left of a sparse pack is copied
// to a new one. A section keeps its offsets and its ages, and the pages above it are copied too,
// up to the root's ref, which the notice replaces. The old pack is then dead by the usual rule.
// Chunks that have been released give way to one [format.StandIn] with no segment, which nobody has cause to follow.

// These bound the memory of a rewrite, which holds the pages above each section too. A pack with more takes several.
const maxRewriteBytes, maxRewriteSections = 32 << 20, 512

// isSparse reports whether more than half of a pack has been released. It needs no pages.
func (h *History) isSparse(pack *format.Pack) bool {
	var all, released int64
	for _, section := range pack.Sections {
		bytes := summarize(section.Refs).Bytes
		if all += bytes; !h.mayNeed(pack.ID, section) {
			released += bytes
		} else if dead, kept := h.cut(section); len(dead) > 0 && len(kept) > 0 { // a base is left to its passes
			released += summarize(dead).Bytes
		}
	}
	return 2*released > all
}

// mayNeed is false if all of a section has been released.
func (h *History) mayNeed(pack format.PackID, s format.Section) bool {
	root, end := h.Root(s.Partition), s.Refs[len(s.Refs)-1].End
	return root != nil && end > root.LogFrom() || inBase(root, pack, end)
}

// cut divides a section's chunks where the log begins, unless there is next to nothing before that.
func (h *History) cut(s format.Section) (dead, kept []format.Ref) {
	dead = before(s.Refs, h.Root(s.Partition).LogFrom())
	if len(dead) == 0 || summarize(dead).Bytes < chunkBytes {
		return nil, s.Refs
	}
	return dead, s.Refs[len(dead):]
}

// strands reports whether a pack would keep for ever the bytes of a topic that has been deleted, or whose events there have been.
// Those that only retention.bytes has passed wait until the pack is sparse, or it would be copied for each of its topics.
func (k Keeper) strands(h *History, pack *format.Pack) bool {
	var lasts, deleted bool
	for _, sections := range groupBy(pack.Sections, func(s format.Section) format.TopicID { return s.Partition.Topic }) {
		p := sections[0].Partition
		if slices.ContainsFunc(sections, func(s format.Section) bool { return h.mayNeed(pack.ID, s) }) {
			lasts = lasts || k.Retention(p).forEver()
		} else {
			deleted = deleted || h.Root(p) == nil || k.Retention(p).Bytes < 0
		}
	}
	return lasts && deleted
}

// Salvage reads, up to about maxRewriteBytes, the sections of a pack that h still points at.
// Pinned says that one of them may not be replaced. That one is left to the lane which has its partition.
func (k Keeper) Salvage(ctx context.Context, h *History, pack *format.Pack, replaceable func(format.Partition) bool) (runs []Run, pinned bool, err error) {
	found := map[format.Partition]bool{}
	err = k.runEach(ctx, len(pack.Sections), func(w *walk, i int) {
		found[pack.Sections[i].Partition] = w.pointsAt(h, pack.ID, pack.Sections[i])
	})
	needed := slices.DeleteFunc(slices.Clone(pack.Sections), func(s format.Section) bool { return !found[s.Partition] })
	all := len(needed)
	needed = slices.DeleteFunc(needed, func(s format.Section) bool { return !replaceable(s.Partition) })
	if pinned = len(needed) < all; err != nil {
		return nil, pinned, err
	}
	var chunks []format.Ref
	var places []int
	var bytes int64
	for i := 0; i < min(len(needed), maxRewriteSections) && bytes < maxRewriteBytes; i++ {
		dead, kept := h.cut(needed[i])
		if len(dead) > 0 {
			sum := summarize(dead)
			gone := format.StandIn{Partition: needed[i].Partition, Base: sum.Base, End: sum.End, MaxTimestamp: sum.MaxTimestamp}
			runs = append(runs, Run{Partition: gone.Partition, Batches: gone.Encode()})
		}
		for _, chunk := range kept {
			places = append(places, len(runs))
			run := Run{Partition: needed[i].Partition, Aborts: format.AbortsIn(pack.Aborts[needed[i].Partition], chunk.Base, chunk.End)}
			chunks, runs, bytes = append(chunks, chunk), append(runs, run), bytes+chunk.Length
		}
	}
	for i, got := range k.getChunks(ctx, chunks) {
		if runs[places[i]].Batches, err = checked(chunks[i], got); err != nil {
			return nil, pinned, err
		}
	}
	return runs, pinned, nil
}

// getChunks reads chunks of one pack, in order, with one get for those that touch.
func (k Keeper) getChunks(ctx context.Context, chunks []format.Ref) (results []store.Result) {
	var spans []format.Ref
	for _, chunk := range chunks {
		if n := len(spans); n > 0 && spans[n-1].At+spans[n-1].Length == chunk.At {
			spans[n-1].Length += chunk.Length
		} else {
			spans = append(spans, chunk)
		}
	}
	gets := make([]store.Pending, len(spans))
	for i, span := range spans {
		gets[i] = k.Client.Start(ctx, getRequest(span, store.Collect))
	}
	for i, span := range spans {
		got := gets[i].Wait()
		for ; len(chunks) > 0 && chunks[0].At < span.At+span.Length; chunks = chunks[1:] {
			results = append(results, got.Cut(chunks[0].At-span.At, chunks[0].Length))
		}
	}
	return results
}

// pointsAt reports whether a section of a pack is the one that h has for its offsets.
func (w *walk) pointsAt(h *History, pack format.PackID, s format.Section) bool {
	_, found := w.pathTo(h.Root(s.Partition), summarize(s.Refs).End-1, pack)
	return found
}

// pathTo returns the pages from the root down to the section that holds offset, and whether that
// section is in the given pack.
func (w *walk) pathTo(root *format.Root, offset int64, pack format.PackID) (pages [][]format.Ref, found bool) {
	w.visitLog(root, offset, func(ref format.Ref) step {
		if ref.Base > offset || offset < root.LogFrom() {
			return stop
		}
		if ref.Level == format.SectionLevel {
			found = ref.Pack == pack
			return stop
		}
		children, _ := w.children(root.Partition, ref) // entering finds out if they are missing
		pages = append(pages, children)
		return enter
	})
	return pages, found
}

// Rewrite stores those of the salvaged runs that h still finds in the old pack. The notice has no
// entries if there are none. Once it is committed, the old pack can be given to [Keeper.Bury].
func (p *Packer) Rewrite(ctx context.Context, h *History, old *format.Pack, runs []Run) (notice format.PackNotice, err error) {
	pack, _ := layOut(runs)
	paths := map[format.Partition][][]format.Ref{}
	err = p.index.run(ctx, store.Pack, func(w *walk) {
		for _, s := range pack.Sections {
			if pages, found := w.pathTo(h.Root(s.Partition), summarize(s.Refs).End-1, old.ID); found {
				paths[s.Partition] = pages
			}
		}
	})
	if err != nil || len(paths) == 0 {
		return notice, err
	}
	runs = slices.DeleteFunc(runs, func(r Run) bool { _, found := paths[r.Partition]; return !found })

	// It is out of order among its neighbours, so it is marked as one that no merge may take.
	notice, put := p.start(ctx, runs, p.redated(old), func(pack *format.Pack, head []byte) (format.PackNotice, [][]byte) {
		return index(pack, head, maxMerges, func(pages *pageWriter, partition format.Partition, ref format.Ref) format.Ref {
			for _, children := range slices.Backward(paths[partition]) {
				ref = pages.add(partition, replace(children, ref))
			}
			return ref
		})
	})
	return notice, put.Wait().Err
}
