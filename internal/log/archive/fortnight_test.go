package archive

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// A fortnight is one of eight lanes after 14 days at 600,000 events a second: 90 TB in 64
// partitions. Its roots and pages are real. Heads are made again whenever they are read, and a
// chunk is a sample of one small batch, which is only there in every probedPacks-th pack.
type fortnight struct {
	*testStore
	history History
	pages   map[place][]byte
	chunks  []int64 // a pack's, by partition
}

const (
	fortnightPacks = 14 * 24 * 3600 * 600_000_000 / 8 / PackBytes
	millisPerPack  = 14 * 24 * 3600 * 1000 / fortnightPacks
	eventsPerChunk = chunkBytes / 1000
	probedPacks    = 1001
)

func newFortnight(packs int64) *fortnight {
	f := &fortnight{testStore: newTestStore(), pages: map[place][]byte{}}
	shares, sum := zipfShares()[:64], 0.0
	for _, share := range shares {
		sum += share
	}
	for _, share := range shares {
		f.chunks = append(f.chunks, 1+int64(share/sum*PackBytes/chunkBytes))
	}
	for number := range packs {
		pack := f.pack(number)
		head := pack.Head()
		notice, pages := f.history.Index(pack, head, 0)
		f.history.AddPack(notice, func(format.Partition) bool { return true })
		at := int64(len(head))
		for _, section := range pack.Sections {
			at += summarize(section.Refs).Bytes
		}
		for _, page := range pages {
			f.pages[place{pack.ID, at}], at = page, at+int64(len(page))
		}
	}
	return f
}

func sample(chunk format.Ref) []byte { return appendBatch(nil, chunk.End-1, 0, chunk.MaxTimestamp) }

func (f *fortnight) pack(number int64) *format.Pack {
	pack := &format.Pack{ID: format.PackID{Number: number}, Stamp: 1.8e12 + number*millisPerPack}
	length := int64(len(sample(format.Ref{})))
	for i, count := range f.chunks {
		chunks := make([]format.Ref, count)
		for j := range chunks {
			base := (number*count + int64(j)) * eventsPerChunk
			chunks[j] = format.Ref{Base: base, End: base + eventsPerChunk, Length: length, Bytes: length, MaxTimestamp: pack.Stamp + int64(j)}
			if number%probedPacks == 0 {
				chunks[j].Checksum = format.Checksum(sample(chunks[j]))
			}
		}
		pack.Sections = append(pack.Sections, format.Section{Partition: part(i), Refs: chunks})
	}
	return pack
}

// Start stores what is asked for just in time.
func (f *fortnight) Start(ctx context.Context, r store.Request) store.Pending {
	id, _ := format.ParsePackKey(r.Key)
	data := f.pages[place{id, r.Range.Offset}]
	if data == nil {
		pack := f.pack(id.Number)
		data = pack.Head()
		for _, section := range pack.Sections {
			for _, chunk := range section.Refs {
				data = append(data, sample(chunk)...)
			}
		}
		data = data[r.Range.Offset:][:r.Range.Length]
	}
	_ = f.Put(ctx, r.Key, [][]byte{data})
	r.Range = store.Range{}
	return f.testStore.Start(ctx, r)
}

// seek finds an event at random, by time and by offset, each with an empty cache, and returns
// the most round trips that either took.
func (f *fortnight) seek(t testing.TB, random *rand.Rand, packs int64) (trips int) {
	section := f.pack(random.Int64N(packs/probedPacks+1) * probedPacks).Sections[random.IntN(len(f.chunks))]
	want := section.Refs[random.IntN(len(section.Refs))]
	root := f.history.Root(section.Partition)
	for _, search := range []Search{{Root: root, Timestamp: want.MaxTimestamp}, {Root: root, Start: want.End - 1}} {
		f.trips = 0
		searches := []Search{search}
		Index{Client: f, Cache: NewIndexCache(IndexCacheBytes)}.Search(t.Context(), searches)
		if got := searches[0]; got.Err != nil || got.Event.Offset != want.End-1 {
			t.Fatalf("found %+v, %v; want offset %d", got.Event, got.Err, want.End-1)
		}
		trips = max(trips, f.trips)
	}
	if f.requests[store.List] > 0 {
		t.Fatal("a seek listed objects")
	}
	return trips
}

func TestAColdSeekThroughTwoLevelsOfPagesTakesFourRoundTrips(t *testing.T) {
	t.Parallel()
	const packs = fanOut*fanOut + 2*fanOut + 2
	f, random, most := newFortnight(packs), rand.New(rand.NewPCG(1, 0)), 0
	for range 100 {
		most = max(most, f.seek(t, random, packs))
	}
	if most != 4 {
		t.Fatalf("%d round trips", most)
	}
}

// BenchmarkFortnight builds 14 days of index, which takes a minute and 2 GB, and seeks in it.
func BenchmarkFortnight(b *testing.B) {
	start := time.Now()
	f, random, most := newFortnight(fortnightPacks), rand.New(rand.NewPCG(1, 0)), 0
	built := time.Since(start)
	for b.Loop() {
		most = max(most, f.seek(b, random, fortnightPacks))
	}
	var saved format.Encoder
	saved.History(f.history.Save())
	var rootBytes, end, pageBytes int64
	for _, root := range f.history.Roots() {
		rootBytes += (&piece{sections: []format.Section{{Refs: root.Refs}}}).memoryBytes()
		end = max(end, root.End())
	}
	for _, page := range f.pages {
		pageBytes += int64(len(page))
	}
	b.ReportMetric(fortnightPacks, "packs")
	b.ReportMetric(float64(end), "greatest-offset")
	b.ReportMetric(float64(most), "round-trips")
	b.ReportMetric(float64(len(saved.Buf))/1e3, "checkpoint-KB")
	b.ReportMetric(float64(rootBytes)/1e6, "root-memory-MB")
	b.ReportMetric(float64(pageBytes)/1e6, "stored-pages-MB")
	b.ReportMetric(float64(built.Microseconds())/fortnightPacks, "index-µs/pack")
}
