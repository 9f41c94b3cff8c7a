package producers

import (
	"math"
	"testing"
	"unsafe"

	"driftlog/internal/format"
)

func TestAProducerCostsUnderAHundredBytes(t *testing.T) {
	var table Table
	for id := range int64(100_000) {
		table.Record(format.Sequence{Producer: id * 7919, Count: 1, Offset: id}, 0)
		bytes := cap(table.entries)*int(unsafe.Sizeof(format.Producer{})) + 4*cap(table.index)
		if id > 5000 && bytes > 100*len(table.entries) {
			t.Fatalf("%d producers take %d bytes", len(table.entries), bytes)
		}
	}
	for id := range int64(100_000) {
		if p := table.Find(id * 7919); p == nil || p.Offset != id {
			t.Fatalf("producer %d is %+v", id, p)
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
