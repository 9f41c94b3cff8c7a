package archive

import (
	"context"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A quiet lane writes a tiny pack twice a minute, 40,000 of them in 14 days. So the newest small
// packs are merged, eight at a time, and the results again, while their refs are still in the roots.
const (
	mergeFanIn = 8
	// maxMerges makes the largest merged pack 512 of the smallest: about three hours.
	maxMerges = 3
	// maxMergeBytes bounds the batches of a merge, on any node.
	maxMergeBytes = 32 << 20
	// sectionBytes is about what a merge holds for each section that it reads, beside the batches, and ageBytes for each age.
	sectionBytes, ageBytes = 256, 64
	// maxMergeAges bounds those in a head, which its readers have to load too, unless it has so many sections.
	maxMergeAges = 1 << 16
	// A merged pack is deleted with its newest event. It spans at most this fraction of its
	// retention, so the bytes of its oldest outstay by 2%.
	mergeSpansPerRetention = 64
	maxMergeSpan           = 6 * time.Hour
)

// A source is what one pack contributes to a merge.
type source struct {
	format.Ref // any one of its sections', with Bytes for them all
	partitions []format.Partition
}

// ages is about how many its head has at most. Each takes two bytes or more.
func (s source) ages() int64 { return min(int64(len(s.partitions))*(packsIn(s.Ref)-1), s.Length/2) }

// packsIn is about how many have been merged into a section's.
func packsIn(section format.Ref) int64 {
	packs := int64(1)
	for range section.Merges {
		packs *= mergeFanIn
	}
	return packs
}

// A Merger is some of the newest small packs, read and ready to be joined.
type Merger struct {
	sources []source
	runs    []Run
	dated   dating
}

// Gather reads the packs for one merge, or returns nil if there are not enough of them. It passes over those that do not fit its
// memory, and those that cannot be read, so it may return an error too. It may run beside the Packer's other calls.
func (p *Packer) Gather(ctx context.Context, h *History, retention func(format.Partition) Retention) (_ *Merger, failure error) {
	for _, chosen := range p.mergeable(h, retention) {
		if p.MergeBytes != nil && memoryOf(chosen) > p.MergeBytes() {
			continue
		}
		merger, err := p.readSources(ctx, chosen)
		if err == nil {
			return merger, failure
		}
		failure = err
	}
	return nil, failure
}

func memoryOf(sources []source) (bytes int64) {
	for _, s := range sources {
		bytes += s.Length + s.Bytes + int64(len(s.partitions))*sectionBytes + s.ages()*ageBytes
	}
	return bytes
}

// Merge writes what was gathered as one pack, unless those are no longer the ones to merge in h.
// Once the notice is committed, the sources can be given to [Keeper.Bury].
func (p *Packer) Merge(ctx context.Context, h *History, retention func(format.Partition) Retention, m *Merger) (notice format.PackNotice, sources []format.PackID, err error) {
	same := func(a, b source) bool { return a.Ref == b.Ref && slices.Equal(a.partitions, b.partitions) }
	if m == nil || !slices.ContainsFunc(p.mergeable(h, retention), func(chosen []source) bool { return slices.EqualFunc(chosen, m.sources, same) }) {
		return notice, nil, nil
	}
	var merges uint8
	for _, s := range m.sources {
		sources, merges = append(sources, s.Pack), max(merges, s.Merges+1)
	}
	notice, put := p.start(ctx, m.runs, m.dated, h.appending(merges))
	return notice, sources, put.Wait().Err
}

// mergeable has the sources of a merge for each kind that has enough.
func (p *Packer) mergeable(h *History, retention func(format.Partition) Retention) (merges [][]source) {
	for _, class := range groupBy(h.Partitions(), h.kinds(retention, nil)) {
		if chosen := chooseSources(h.newestSections(class, p.lane), retention(class[0])); len(chosen) > 0 {
			merges = append(merges, chosen)
		}
	}
	return merges
}

// newestSections returns, oldest first, the packs whose sections end some roots. Merging any
// number of the last ones replaces a suffix of each root.
func (h *History) newestSections(partitions []format.Partition, lane format.LaneID) []source {
	var sources []source
	places := map[format.PackID]int{}
	for _, p := range partitions {
		root := h.Root(p)
		for i, ref := range slices.Backward(root.Refs) {
			if ref.Level != format.SectionLevel || ref.Pack.Lane != lane {
				break
			}
			if place, seen := places[ref.Pack]; seen {
				s := &sources[place]
				s.Bytes, s.partitions = s.Bytes+ref.Bytes, append(s.partitions, root.Partition)
			} else {
				places[ref.Pack], sources = len(sources), append(sources, source{ref, []format.Partition{root.Partition}})
			}
			if i > 0 && (root.Refs[i-1].End != ref.Base || root.Refs[i-1].Pack.Compare(ref.Pack) > 0) {
				break // a section has no gaps, and a rewritten pack is out of order
			}
		}
	}
	slices.SortFunc(sources, func(a, b source) int { return a.Pack.Compare(b.Pack) })
	return sources
}

// chooseSources returns the shortest suffix that has mergeFanIn packs merged equally often, and
// none merged more often.
func chooseSources(sources []source, retention Retention) []source {
	span := maxMergeSpan.Milliseconds()
	if retention.Millis >= 0 {
		span = min(span, retention.Millis/mergeSpansPerRetention)
	}
	if retention.Cleaning.On {
		span = min(span, retention.Cleaning.Overdue().Milliseconds()/mergeSpansPerRetention)
	}
	var bytes, ages int64
	var merges uint8
	alike := 0
	for i, s := range slices.Backward(sources) {
		if s.Merges > merges {
			merges, alike = s.Merges, 0
		}
		if s.Merges == merges {
			alike++
		}
		bytes, ages = bytes+s.Bytes, ages+s.ages()
		if merges == maxMerges || bytes > maxMergeBytes || ages > maxMergeAges || sources[len(sources)-1].Stamp-s.Stamp > span {
			break
		}
		if alike == mergeFanIn {
			return sources[i:]
		}
	}
	return nil
}

// readSources returns the sources' chunks, checked, and their ages. A small pack is read whole; one that is
// large because of partitions that are not being merged is read in two steps.
func (p *Packer) readSources(ctx context.Context, sources []source) (*Merger, error) {
	m := &Merger{sources: sources}
	var gets []store.Pending
	for _, s := range sources {
		front := s.Ref
		front.Length += s.Bytes
		gets = append(gets, p.index.Client.Start(ctx, getRequest(front, store.Pack)))
	}
	for i, s := range sources {
		got := gets[i].Wait()
		head, err := openPiece(s.Ref, got.Cut(0, s.Length))
		if err != nil {
			return nil, err
		}
		m.dated.floor = max(m.dated.floor, head.floor)
		for _, partition := range s.partitions {
			for _, chunk := range head.of(partition) {
				for _, age := range head.agesOf(partition, chunk) {
					m.dated.add(partition, age)
				}
				own := got.Cut(chunk.At, chunk.Length)
				if data, _ := own.Bytes(); int64(len(data)) < chunk.Length {
					own = store.Do(ctx, p.index.Client, getRequest(chunk, store.Pack))
				}
				data, err := checked(chunk, own)
				if err != nil {
					return nil, err
				}
				m.runs = append(m.runs, Run{Partition: partition, Batches: data, Aborts: format.AbortsIn(head.aborts[partition], chunk.Base, chunk.End)})
			}
		}
	}
	return m, nil
}
