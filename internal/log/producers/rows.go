package producers

import (
	"iter"

	"driftlog/internal/format"
)

// blockRows is small enough that copying a block leaves little garbage, and large enough that most tables have one.
const blockRows = 1 << 11

// rows are a table's entries, in blocks that are all full but the last. So a large table grows and shrinks
// without being copied, which would outrun a collector that is short of processor.
type rows struct {
	blocks [][]format.Producer
	len    int
}

func (r *rows) at(i int) *format.Producer { return &r.blocks[i/blockRows][i%blockRows] }

// from gives the rows from a position on, with their positions.
func (r *rows) from(first int) iter.Seq2[int, *format.Producer] {
	return func(yield func(int, *format.Producer) bool) {
		for i := first; i < r.len && yield(i, r.at(i)); i++ {
		}
	}
}

func (r *rows) add(entry format.Producer) {
	if r.len == len(r.blocks)*blockRows {
		r.blocks = append(r.blocks, nil)
	}
	last := &r.blocks[len(r.blocks)-1]
	if len(*last) == cap(*last) { // append would leave a quarter spare, and in a wide cluster most tables have one entry
		*last = append(make([]format.Producer, 0, min(blockRows, len(*last)+r.len/10+min(r.len+1, 4))), *last...)
	}
	*last, r.len = append(*last, entry), r.len+1
}

// drop keeps the others in their order, and frees the rest. It reports whether it dropped any.
func (r *rows) drop(unwanted func(*format.Producer) bool) bool {
	kept := 0
	for _, entry := range r.from(0) {
		if !unwanted(entry) {
			*r.at(kept) = *entry
			kept++
		}
	}
	if kept == r.len {
		return false
	}
	blocks := append([][]format.Producer(nil), r.blocks[:kept/blockRows]...)
	if rest := kept % blockRows; rest > 0 {
		blocks = append(blocks, append(make([]format.Producer, 0, rest), r.blocks[kept/blockRows][:rest]...))
	}
	r.blocks, r.len = blocks, kept
	return true
}
