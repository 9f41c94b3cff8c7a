// Package sim runs a whole cluster, its store, its clients and their faults from one seed, in
// virtual time and on one thread. README.md says how to use it.
//
// What decides anything is production code: the chain, the lane's step, reads and lookups, its chores and
// budget, the store's Call, the cluster's core, successor, ownership and roster, the feeds, the catalog, the archive
// and the groups. The simulator stands in for their shells: goroutines, timers, sockets and retry timing.
//
// The judge is [truth], which watches the bucket and shares none of that code.
package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"driftlog/internal/format"
)

// A world is one run.
type world struct {
	// copies is nil unless the bucket is being replicated.
	copies *replication
	// trash is nil unless deleted topics are kept.
	trash TrashCoverage

	*rand.Rand
	scenario scenario
	now      time.Duration
	agenda   agenda
	// scheduled counts events, to keep those of one instant in order.
	scheduled uint64
	running   *task
	tracer    io.Writer
	reached   Coverage

	bucket *bucket
	truth  *truth
	// nodes has the newest process at each address, and processes all that there have been.
	nodes     []*node
	processes []*process
	// size is how many nodes there are once those that have failed are replaced.
	size       int
	cuts       [maxAddresses][maxAddresses]int // by sender, then receiver
	blights    blightList
	clientCuts [maxFleet]clientCut
	producers  []*producer
	groups     []*committer
	auditor    *node // the one that is running verify, if any
	// transactions is nil unless the run has them.
	transactions *transactions
	// compaction is nil unless the run has compacted topics.
	compaction *compaction
	// fleet is nil unless the run is of a large cluster.
	fleet *fleet
	// plainBatches counts those made without idempotence.
	plainBatches int32
	// spared are nodes whose idempotent producers are to see no error for a while, though another node fails.
	spared      []*node
	sparedUntil time.Duration

	// faulty is true for as long as faults may begin, and loaded until the clients stop.
	faulty, loaded bool
	faultsOverAt   time.Duration
}

// An address is a machine, and the broker id of every node that runs there.
type address = int32

// A violation is a broken promise. It ends the run as a panic.
type violation string

func (w *world) failf(text string, args ...any) { panic(violation(fmt.Sprintf(text, args...))) }

func (w *world) tracef(text string, args ...any) {
	if w.tracer != nil {
		fmt.Fprintf(w.tracer, "%11.6f %s\n", w.now.Seconds(), fmt.Sprintf(text, args...))
	}
}

func (w *world) chance(probability float64) bool { return w.Float64() < probability }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)+1))
}

// upTo makes short times as likely as long ones, by orders of magnitude.
func (w *world) upTo(most time.Duration) time.Duration {
	const orders = 8
	most >>= w.IntN(orders)
	return w.between(most/2, most)
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *world) nonce() (n format.Nonce) {
	for i := range n {
		n[i] = byte(w.Uint32())
	}
	return n
}

func (w *world) seed() (seed [32]byte) {
	binary.LittleEndian.PutUint32(seed[:], w.Uint32())
	return seed
}

// after schedules something that happens outside any node.
func (w *world) after(d time.Duration, do func()) { w.schedule(d, nil, do) }

func (w *world) schedule(d time.Duration, in *process, do func()) { w.scheduleIn(shortTurn, d, in, do) }

func (w *world) scheduleIn(turn turn, d time.Duration, in *process, do func()) {
	w.scheduled++
	w.agenda.push(event{at: w.now + d, order: w.scheduled, in: in, do: do, turn: turn})
}

// every repeats an action, at random gaps of about the given one, for as long as a flag is set.
func (w *world) every(gap time.Duration, while *bool, do func()) {
	w.after(w.between(0, 2*gap), func() {
		if *while {
			do()
			w.every(gap, while, do)
		}
	})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		e := w.agenda.pop()
		switch w.now = e.at; {
		case e.in == nil:
			e.do()
		case e.in.dead:
		case e.in.paused:
			e.in.held = append(e.in.held, e.do)
		case e.in.busyUntil > w.now && e.turn != hadTurn:
			if e.at = e.in.busyUntil; e.turn == shortTurn {
				e.at, e.turn = min(e.at, w.now+runQueue), hadTurn
			}
			w.agenda.push(e)
		default:
			e.do()
		}
	}
	w.now = end
}

// runUntil fails unless there comes a time within the bound at which nothing is lacking.
func (w *world) runUntil(bound, step time.Duration, lacking func() string) {
	for deadline := w.now + bound; ; w.runFor(step) {
		lack := lacking()
		if lack == "" {
			return
		} else if w.now >= deadline {
			w.failf("no progress: after %v, %s", bound, lack)
		}
	}
}

type event struct {
	at    time.Duration
	order uint64
	in    *process // or nil
	do    func()
	turn  turn
}

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// An agenda is a heap of events. With container/heap, each would be allocated twice.
type agenda []event

func (a *agenda) push(e event) {
	*a = append(*a, e)
	heap := *a
	for i := len(heap) - 1; i > 0 && heap[i].before(&heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i], heap[(i-1)/2] = heap[(i-1)/2], heap[i]
	}
}

func (a *agenda) pop() event {
	heap := *a
	first, last := heap[0], len(heap)-1
	heap[0], *a = heap[last], heap[:last]
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && heap[child+1].before(&heap[child]) {
			child++
		}
		if !heap[child].before(&heap[i]) {
			break
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
	return first
}
