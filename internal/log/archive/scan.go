package archive

import (
	"cmp"
	"context"
	"sort"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// getsAhead is how many gets share a pass's room for reading.
	getsAhead = 4
	// sectionsAhead is how many it looks up at once, and how many gets it may have on their way, if they are small.
	sectionsAhead = 64
	// A scan that may soon end begins with one chunk, and reads so many times further ahead with each get.
	aheadGrowth = 4
)

// A scan reads some of a partition's offsets for a pass, in order. It looks at the state anew for
// each few gets, since the log's packs are merged and rewritten while a pass lasts.
type scan struct {
	*Pass
	// next is the first offset that has not been shown.
	next, to int64
	// The gets hold about aheadBytes at most. The chunks that are found follow theirs, up to foundTo.
	gets                  []chunksGet
	heldBytes, aheadBytes int64
	found                 []datedChunk
	foundTo               int64
	aborts                map[int64][]format.Abort
}

// A datedChunk has the ages that cover it.
type datedChunk struct {
	format.Ref
	ages []format.Age
}

// A chunksGet is neighbouring chunks on their way, and by producer the aborts that concern them.
type chunksGet struct {
	span    format.Ref
	chunks  []datedChunk
	aborts  map[int64][]format.Abort
	pending store.Pending
}

// A shown batch counts from one offset up to another.
type shown struct {
	batch.Batch
	from, to int64
	ages     []format.Age
	// void says that no read_committed consumer is given its events: it is a marker, or was aborted.
	void bool
}

// each is [batch.Batch.Each] for the records that count.
func (b shown) each(visit func(*batch.Record) bool) error {
	if b.void {
		return nil
	}
	return b.Each(b.from, func(r *batch.Record) bool { return r.Offset < b.to && visit(r) })
}

// scan shows batches until show returns false or an error. It passes over what the start has passed meanwhile.
func (p *Pass) scan(ctx context.Context, from, to, aheadBytes int64, show func(shown) (more bool, err error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &scan{Pass: p, next: from, to: to, aheadBytes: aheadBytes}
	return p.Afresh(func() error {
		s.foundTo, s.found, s.gets, s.heldBytes = s.next, nil, nil, 0
		for more := true; more; {
			if err := s.readAhead(ctx); err != nil && len(s.gets) == 0 {
				return err
			} else if len(s.gets) == 0 {
				break
			}
			var err error
			if more, err = s.showNext(ctx, show); err != nil {
				return err
			}
		}
		return nil
	})
}

// readAhead starts gets while there is room, and enough of it for a large one.
func (s *scan) readAhead(ctx context.Context) error {
	for len(s.gets) < sectionsAhead && s.heldBytes <= s.aheadBytes-s.aheadBytes/getsAhead {
		if len(s.found) == 0 {
			if err := s.find(ctx); err != nil || len(s.found) == 0 {
				return err
			}
		}
		get, n := chunksGet{span: s.found[0].Ref, aborts: s.aborts}, 1
		for ; n < len(s.found) && placeOf(s.found[n].Ref) == (place{get.span.Pack, get.span.At + get.span.Length}) && get.span.Length < s.aheadBytes/getsAhead; n++ {
			get.span.Length += s.found[n].Length
		}
		get.chunks, s.found = s.found[:n], s.found[n:]
		get.pending = s.Index.Client.Start(ctx, getRequest(get.span, store.CatchUp))
		s.gets, s.heldBytes = append(s.gets, get), s.heldBytes+get.span.Length
	}
	return nil
}

// find looks up the next chunks, and their aborts in the same root.
func (s *scan) find(ctx context.Context) error {
	subject, err := s.look()
	if err != nil {
		return err
	}
	if s.foundTo = max(s.foundTo, subject.Start); len(s.gets) == 0 {
		s.next = s.foundTo
	}
	if s.foundTo >= s.to {
		return nil
	}
	var chunks []datedChunk
	err = s.Index.run(ctx, store.CatchUp, func(w *walk) { chunks = w.chunks(subject.Root, s.foundTo, s.to, maxBasePackBytes) })
	if len(chunks) == 0 {
		return cmp.Or(err, format.Damaged("partition %v has no pack for offset %d", s.Partition, s.foundTo))
	}
	end, byProducer := min(s.to, chunks[len(chunks)-1].End), map[int64][]format.Abort{}
	if from := max(s.foundTo, subject.Root.CleanTo()); from < end {
		aborts, err := s.Index.Aborts(ctx, store.CatchUp, subject.Root, subject.Parts, from, end)
		if err != nil {
			return err
		}
		for _, abort := range aborts {
			byProducer[abort.Producer] = append(byProducer[abort.Producer], abort)
		}
	}
	s.found, s.foundTo, s.aborts = chunks, end, byProducer
	return nil
}

// chunks returns about so many bytes of those that hold the offsets from one up to another, as far as they can be found.
func (w *walk) chunks(root *format.Root, from, to, maxBytes int64) (chunks []datedChunk) {
	sections, _ := w.sections(root, from, sectionsAhead)
	whole := true
	for _, section := range sections {
		if from >= to || maxBytes <= 0 || section.Base > from {
			break
		}
		children, done := w.children(root.Partition, section)
		if whole = whole && done; !whole { // the later heads are asked for with this one
			from, maxBytes = section.End, maxBytes-bytesIn(section, from, section.End)
			continue
		}
		for _, chunk := range after(children, from) {
			if from < to && maxBytes > 0 {
				chunks = append(chunks, datedChunk{chunk, w.open(section).agesOf(root.Partition, chunk)})
				from, maxBytes = chunk.End, maxBytes-chunk.Length
			}
		}
	}
	return chunks
}

func (s *scan) showNext(ctx context.Context, show func(shown) (bool, error)) (more bool, err error) {
	get := s.gets[0]
	got := get.pending.Wait()
	s.gets[0], s.gets = chunksGet{}, s.gets[1:]
	s.heldBytes, s.aheadBytes = s.heldBytes-get.span.Length, min(s.Room.ReadBytes, s.aheadBytes*aheadGrowth)
	s.Work.ReadBytes += get.span.Length
	for _, chunk := range get.chunks {
		s.GiveWay()
		data, err := NewResolver(s.Index.Client, store.CatchUp).open(ctx, chunk.Ref, got.Cut(chunk.At-get.span.At, chunk.Length))
		if err != nil {
			return false, err
		}
		for b, _, rest := batch.Cut(batch.From(data, s.next)); b != nil && s.next < s.to; b, _, rest = batch.Cut(rest) {
			end := min(s.to, b.NextOffset())
			if more, err = show(shown{b, s.next, end, chunk.ages, b.Control() || get.aborted(b)}); !more || err != nil {
				return false, err
			}
			s.next = end
		}
	}
	return true, ctx.Err()
}

func (g *chunksGet) aborted(b batch.Batch) bool {
	if !b.Transactional() {
		return false
	}
	aborts := g.aborts[b.ProducerID()]
	i := sort.Search(len(aborts), func(i int) bool { return aborts[i].Marker > b.BaseOffset() })
	return i < len(aborts) && aborts[i].First <= b.BaseOffset()
}
