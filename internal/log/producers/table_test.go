package producers

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"driftlog/internal/format"
)

func TestAProducerCostsUnderAHundredBytes(t *testing.T) {
	var table Table
	for id := range int64(100_000) {
		table.Record(format.Sequence{Producer: id * 7919, Count: 1, Offset: id}, 0)
		bytes := 4*cap(table.index) + cap(table.entries.blocks)*int(unsafe.Sizeof([]format.Producer{}))
		for _, block := range table.entries.blocks {
			bytes += cap(block) * int(unsafe.Sizeof(format.Producer{}))
		}
		if id > 5000 && bytes > 100*table.Len() {
			t.Fatalf("%d producers take %d bytes", table.Len(), bytes)
		}
	}
	for id := range int64(100_000) {
		if p := table.Find(id * 7919); p == nil || p.Offset != id {
			t.Fatalf("producer %d is %+v", id, p)
		}
	}
}

func TestALargeTableGrowsWithoutBeingCopied(t *testing.T) {
	var table Table
	var first *format.Producer
	for id := range int64(100_000) {
		if table.Record(format.Sequence{Producer: id, Count: 1, Offset: id}, 0); id == 10_000 {
			first = table.Find(0)
		}
	}
	if table.Find(0) != first {
		t.Error("its first entry has moved")
	}
}

func TestRowsKeepTheirOrderAcrossBlocks(t *testing.T) {
	var r rows
	var want []int64
	next := int64(0)
	for _, keep := range []int{3*blockRows + 1, 2 * blockRows, blockRows + 1, blockRows, blockRows - 1, 1, 0, blockRows} {
		for ; len(want) < 4*blockRows; next++ {
			r.add(format.Producer{ID: next})
			want = append(want, next)
		}
		first := keep / 3
		from, to := want[first], want[first+len(want)-keep-1]
		r.drop(func(p *format.Producer) bool { return from <= p.ID && p.ID <= to })
		want = slices.DeleteFunc(want, func(id int64) bool { return from <= id && id <= to })
		var got []int64
		for _, p := range r.from(0) {
			got = append(got, p.ID)
		}
		if len(want) != keep || !slices.Equal(got, want) || len(r.blocks) != (keep+blockRows-1)/blockRows {
			t.Fatalf("%d rows in %d blocks are not the %d that were kept", len(got), len(r.blocks), keep)
		}
	}
}

func TestProducerIDsCannotBeChosenToCollide(t *testing.T) {
	// A multiplicative hash by the golden ratio sends every multiple of its inverse to one cell.
	const inverse, count = 0xf1de83e19937733d, 10_000
	var table Table
	for i := range uint64(count) {
		table.Record(format.Sequence{Producer: int64(i * inverse & math.MaxInt64), Count: 1}, 0)
	}
	run := 0
	for _, position := range table.index {
		if run++; position == 0 {
			run = 0
		} else if run > count/10 {
			t.Fatalf("a lookup may visit %d cells", run)
		}
	}
}

func TestAMatchingTagIsNotTakenForTheProducer(t *testing.T) {
	// With so many, a tag has 12 bits, and some hundreds of the strangers meet their own.
	const count = 700_000
	var table Table
	for id := range int64(count) {
		table.Record(format.Sequence{Producer: id, Count: 1}, 0)
	}
	for id := range int64(count) {
		if known := table.Find(id); known == nil || known.ID != id {
			t.Fatalf("producer %d is found as %v", id, known)
		}
		if stranger := table.Find(count + id); stranger != nil {
			t.Fatalf("unknown producer %d is found as %v", count+id, stranger)
		}
	}
}

// BenchmarkRecord is one lane of 32 partitions, as it comes to know 40,000 producers.
func BenchmarkRecord(b *testing.B) {
	var tables [32]Table
	for offset := int64(0); b.Loop(); offset++ {
		tables[rand.N(len(tables))].Record(format.Sequence{Producer: rand.Int64N(40_000), Count: 1, Offset: offset}, 0)
	}
}
