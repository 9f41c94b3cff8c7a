package bench

import (
	"sync/atomic"

	"driftlog/internal/format"
)

// A sketch is an invertible Bloom lookup table. Each share puts in the events that it had acks for, and takes out those
// that it read. Over all shares nearly everything cancels, however long the run, and what is left can be listed: up to about
// 80,000 events. That finds the failed appends that are in the log, and are older than the excerpts.
type sketch []cell

// An event is in one cell of each row.
const sketchRows, rowCells = 3, 1 << 15

// A cell has sums. Check shows whether they are of just one event.
type cell struct{ Place, Event, Check uint64 }

// A placed event is one at an offset of a partition.
type placed struct {
	place uint64
	event fingerprint
}

const offsetBits = 40

func placeOf(partition int32, offset int64, event fingerprint) placed {
	return placed{uint64(partition)<<offsetBits | uint64(offset), event}
}

func (p placed) partition() int32 { return int32(p.place >> offsetBits) }
func (p placed) offset() int64    { return int64(p.place & (1<<offsetBits - 1)) }
func (p placed) check() uint64    { return format.Mix(format.Mix(p.place, int32(0)), p.event) }

func (p placed) cell(row int) int { return row*rowCells + int(p.check()>>(16*row)%rowCells) }

// These are how many times an event is added.
const putIn, takeOut uint64 = 1, 1<<64 - 1

func newSketch() sketch { return make(sketch, sketchRows*rowCells) }

func (s sketch) add(p placed, times uint64) {
	for row := range sketchRows {
		c := &s[p.cell(row)]
		atomic.AddUint64(&c.Place, times*p.place)
		atomic.AddUint64(&c.Event, times*uint64(p.event))
		atomic.AddUint64(&c.Check, times*p.check())
	}
}

func (s sketch) join(other sketch) {
	for i, c := range other {
		s[i] = cell{s[i].Place + c.Place, s[i].Event + c.Event, s[i].Check + c.Check}
	}
}

// empty returns the events that were taken out once more than they were put in. If it could not list
// all that is left, because that is too much or an event is there twice, it reports false.
func (s sketch) empty() (surplus []placed, all bool) {
	for progress := true; progress; {
		progress, all = false, true
		for i := range s {
			for _, times := range []uint64{putIn, takeOut} {
				p := placed{times * s[i].Place, fingerprint(times * s[i].Event)}
				if p.event == 0 || p.check() != times*s[i].Check || p.cell(i/rowCells) != i {
					continue
				}
				s.add(p, -times)
				if progress = true; times == takeOut {
					surplus = append(surplus, p)
				}
			}
			all = all && s[i] == cell{}
		}
	}
	return surplus, all
}
