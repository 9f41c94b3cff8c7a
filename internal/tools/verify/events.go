package verify

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math"
	"slices"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/archive"
	"driftlog/internal/store"
)

// A pack is what is remembered of one that has been read. A lane may have a million.
type pack struct {
	// headErr says that nothing in it can be found.
	headErr      error
	headChecksum uint32
	sections     []uint64 // the hash of each one's extent
	badChunks    []extent
	standIns     []format.StandIn
	// reaches has the [format.Ref.AbortReach] of each section that has aborts.
	reaches        map[format.Partition]int64
	unlistedAborts []extent
	// spacers cover offsets that no event has had.
	spacers []extent
	// cleaned says that some batch has more offsets than events and was not imported, and produced that some has a producer.
	cleaned, produced bool
	hasRows           bool
	needed            bool
}

// An extent is some offsets of a partition.
type extent struct {
	partition format.Partition
	base, end int64
}

var extentSeed = maphash.MakeSeed()

func (e extent) hash() uint64 { return maphash.Comparable(extentSeed, e) }

func (a *audit) readPacks(objects []store.Object) {
	for key, data := range a.read(objects) {
		if id, ours := format.ParsePackKey(key); ours {
			a.packs[id] = a.checkPack(key, data)
		}
	}
}

// checkPack checks every byte: the head, the chunks, and the pages after them.
func (a *audit) checkPack(key string, object []byte) *pack {
	head, err := format.DecodePack(object)
	if err == nil && head.ID.Key() != key {
		err = format.Damaged("calls itself %s", head.ID.Key())
	}
	if a.problem(key, err); err != nil {
		return &pack{headErr: err}
	}
	_, end, _ := format.Peek(object)
	p := &pack{headChecksum: format.Checksum(object[:end])}
	for _, section := range head.Sections {
		chunks := section.Refs
		p.sections = append(p.sections, extent{section.Partition, chunks[0].Base, chunks[len(chunks)-1].End}.hash())
		aborts := head.Aborts[section.Partition]
		if len(aborts) > 0 {
			if p.reaches == nil {
				p.reaches = map[format.Partition]int64{}
			}
			p.reaches[section.Partition] = archive.ReachOf(aborts, chunks[len(chunks)-1].End)
		}
		for _, chunk := range chunks {
			if err := p.checkChunk(object, section.Partition, chunk, format.AbortsIn(aborts, chunk.Base, chunk.End), head.Merged); err != nil {
				a.problem(key, err)
				p.badChunks = append(p.badChunks, extent{section.Partition, chunk.Base, chunk.End})
			}
			end += int(chunk.Length)
		}
	}
	if head.Merged && !p.hasRows && len(p.badChunks) == 0 {
		a.problem(key, format.Damaged("says that it has merged batches, and none has its rows"))
	}
	for pages := object[min(end, len(object)):]; len(pages) > 0; {
		if _, err := format.DecodePage(pages); err != nil {
			a.problem(key, err)
			break
		}
		_, pageBytes, _ := format.Peek(pages)
		pages = pages[pageBytes:]
	}
	return p
}

// checkChunk notes a stand-in, which is followed only if a partition still needs it.
func (p *pack) checkChunk(object []byte, partition format.Partition, chunk format.Ref, aborts []format.Abort, merged bool) error {
	size := int64(len(object))
	data := object[min(chunk.At, size):min(chunk.At+chunk.Length, size)]
	s, err := format.DecodeStandIn(data)
	if err != nil || chunk.Check(data) != nil || (extent{s.Partition, s.Base, s.End}) != (extent{partition, chunk.Base, chunk.End}) {
		if err := checkBatches(object, partition, chunk); err != nil {
			return err
		}
		if _, err := checkMerged(partition, data, merged); err != nil {
			return err
		}
		for b, rows := range batch.All(data) {
			p.cleaned = p.cleaned || b.Span() != int64(b.Count()) && !b.Imported()
			if b.Control() && b.Imported() {
				p.spacers = append(p.spacers, extent{partition, b.BaseOffset(), b.NextOffset()})
			}
			p.hasRows = p.hasRows || rows != nil
			p.produced = p.produced || rows != nil || (b.Idempotent() || b.Transactional()) && !b.Control()
		}
		return p.checkAborts(partition, aborts, data)
	}
	p.standIns = append(p.standIns, s)
	return nil
}

// checkBatches checks that the part of an object that ref points at holds what ref says.
func checkBatches(object []byte, p format.Partition, ref format.Ref) error {
	wrong := func(what string) error {
		return format.Damaged("%s for offsets %d to %d of partition %v", what, ref.Base, ref.End-1, p)
	}
	if ref.At < 0 || ref.At+ref.Length > int64(len(object)) {
		return wrong("cut short")
	}
	data := object[ref.At:][:ref.Length]
	if format.Checksum(data) != ref.Checksum {
		return wrong("wrong checksum")
	}
	next, greatest := ref.Base, int64(math.MinInt64)
	for b, _, rest := batch.Cut(data); b != nil && b.BaseOffset() == next; b, _, rest = batch.Cut(rest) {
		data, next, greatest = rest, b.NextOffset(), max(greatest, b.MaxTimestamp())
	}
	if len(data) > 0 || next != ref.End || greatest != ref.MaxTimestamp {
		return wrong("the wrong batches")
	}
	return nil
}

// A trail is the check of one partition's events.
type trail struct {
	*laneAudit
	p          *format.PartitionState
	cleanTo    int64
	suspicions []suspicion
	// skipped counts the offsets that spacers cover.
	skipped int64
}

// suspect notes that an object, which should hold the offsets from base up to end, does not.
func (t *trail) suspect(key string, err error, base, end int64) {
	t.suspicions = append(t.suspicions, suspicion{key, err, extent{t.p.Partition, max(base, t.p.Start), end}, end})
}

// checkEvents follows a partition from its start to its end, or up to an offset: through packs, then segments.
func (c *laneAudit) checkEvents(p *format.PartitionState, root *format.Root, upTo int64) *trail {
	t, next := &trail{laneAudit: c, p: p, cleanTo: root.CleanTo()}, p.Start
	if topic := c.catalog.Kept(p.Partition.Topic); t.cleanTo > 0 && (topic == nil || !topic.EverCompacted) {
		t.suspect(format.CheckpointsPrefix(c.id), format.Damaged("has a base for a topic that was never compacted"), 0, t.cleanTo)
	}
	follows := func(base, end int64) {
		if base > next {
			t.suspect(format.CheckpointsPrefix(c.id), format.Damaged("leads to no object for some offsets"), next, base)
		}
		next = max(next, end)
	}
	if root != nil {
		shorter := *root
		shorter.Refs = slices.DeleteFunc(slices.Clone(root.Refs), func(ref format.Ref) bool { return ref.Base >= upTo })
		root = &shorter
	}
	c.eachSection(root, func(ref format.Ref, err error) {
		from := ref.Base
		if ref.End > t.cleanTo {
			from = max(from, t.cleanTo)
		}
		switch {
		case from >= upTo:
		case err == nil && ref.Level > format.SectionLevel:
			c.need(ref.Pack)
		default:
			follows(from, ref.End)
			t.checkSection(ref, err)
		}
	})
	runs := slices.DeleteFunc(slices.Clone(p.Runs), func(run format.StoredRun) bool { return run.Base >= upTo })
	var segments []format.Position
	for _, run := range runs {
		segments = append(segments, run.Segment)
	}
	c.fetchSlots(segments...)
	for _, run := range runs {
		follows(run.Base, run.End)
		if s := c.slots[run.Segment]; s.segment == nil || s.err != nil && (s.badRuns == nil || slices.Contains(s.badRuns, run.From)) {
			t.suspect(format.SlotKey(c.id, run.Segment), errMissing, run.Base, run.End)
		}
	}
	follows(min(p.End, upTo), p.End)
	return t
}

// spare notes the packs that a root keeps alive, although no client reads through it.
func (c *laneAudit) spare(root *format.Root) {
	c.eachSection(root, func(ref format.Ref, _ error) {
		if ref.Pack.Lane == c.id {
			c.need(ref.Pack)
		}
	})
}

func (a *audit) need(id format.PackID) {
	if found := a.packs[id]; found != nil {
		found.needed = true
	}
}

func (a *audit) eachSection(root *format.Root, visitor func(format.Ref, error)) {
	if root != nil {
		archive.Index{Client: a.client, Cache: cmp.Or(a.pages, archive.NewIndexCache(0))}.EachSection(a.ctx, root, visitor)
	}
}

// withPages yields partitions, having read the pages of many together. Short roots have pages after a few packs,
// and each partition would wait for its own in turn.
func (a *audit) withPages(h *archive.History, partitions []format.Partition) iter.Seq[format.Partition] {
	const together, cacheBytes = 128, 64 << 20
	return func(yield func(format.Partition) bool) {
		defer func() { a.pages = nil }()
		for some := range slices.Chunk(partitions, together) {
			var roots []*format.Root
			for _, p := range some {
				roots = append(roots, h.Root(p))
			}
			a.pages = archive.NewIndexCache(cacheBytes)
			archive.Index{Client: a.client, Cache: a.pages}.LoadPages(a.ctx, roots, cacheBytes/int64(len(some)))
			for _, p := range some {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// checkSection is given a section, or else a page and why it cannot be read.
func (t *trail) checkSection(ref format.Ref, err error) {
	p, lose := t.p, func(err error, base, end int64) { t.suspect(ref.Pack.Key(), err, base, end) }
	if t.packs[ref.Pack] == nil {
		t.readPacks(t.unlisted(ref.Pack.Key())) // it may be newer than the listing
	}
	found := t.packs[ref.Pack]
	if found == nil {
		lose(errMissing, ref.Base, ref.End)
		return
	}
	found.needed = true
	err = cmp.Or(err, found.headErr)
	if err == nil && (found.headChecksum != ref.Checksum || !slices.Contains(found.sections, extent{p.Partition, ref.Base, ref.End}.hash())) {
		err = format.Damaged("not the pack that the index of partition %v describes", p.Partition)
	}
	if inBase := ref.End <= t.cleanTo; err == nil && inBase && found.produced {
		err = format.Damaged("is in the base of partition %v, and has producers' batches", p.Partition)
	} else if err == nil && !inBase && found.cleaned {
		err = format.Damaged("is in the log of partition %v, and has gaps", p.Partition)
	}
	if err != nil {
		lose(err, ref.Base, ref.End)
		return
	}
	t.checkListedAborts(found, ref)
	for _, spacer := range found.spacers {
		if spacer.partition == p.Partition {
			t.skipped += max(spacer.end-max(spacer.base, p.Start, t.cleanTo), 0)
		}
	}
	for _, chunk := range found.badChunks {
		if chunk.partition == p.Partition {
			lose(format.ErrDamaged, chunk.base, chunk.end)
		}
	}
	for _, s := range found.standIns {
		if s.Partition != p.Partition || s.End <= max(p.Start, t.cleanTo) {
			continue
		}
		if _, err := t.resolver.Follow(t.ctx, s); err != nil {
			t.suspect(s.Key(), err, s.Base, s.End)
		}
	}
}
