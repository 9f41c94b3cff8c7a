package compat

import (
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// When a partition changes leaders, librdkafka may send a batch to the new one an instant before it has put the batch before back
// in its queue. It would take the ack for that one's too, report it with no offset, and perhaps abort. So a connection begins a run
// of sequences only with a batch that has been refused once: by its retry the client has its queue in order.
// That makes it rare, and keeps the client's reports in order. Only [CodeLoneAck] rules it out.
//
// The refusal comes before the batch is stored, since one that is stored and unanswered comes again in the client's next epoch.
// Its code uses none of the client's retries: an orderly restart can move a partition several times under one batch.
//
// librdkafka cannot abort a transaction while such a refusal is on its way, and each abort ends its connections. So a transaction begins
// its runs unrefused: a report out of order does less harm than an abort that blocks. Its batch behind an error is left to the owner,
// which takes it only if it is the transaction's first in that partition: see [lane.Append.OnlyFirst].

var (
	ErrBeginsRun     = Refuse(CodeRetry, "this batch follows none that its connection has stored: send it again")
	errBehindRefusal = Refuse(CodeRetry, "the batch before this one got an error: send both again")
)

const (
	// maxRuns bounds a connection's memory of them. Further partitions are refused nothing.
	maxRuns    = 4096
	noSequence = -1
)

// runs are what a connection has sent for each partition.
type runs struct {
	mu   sync.Mutex
	of   map[format.Partition]run
	most atomic.Int32 // that the map has held
}

type run struct {
	producer int64
	epoch    int16
	// beginning says that no batch has been let in since begun was refused.
	beginning bool
	// due follows an ack, or a batch that may yet get one. next follows the last batch, whatever became of that.
	due, next int32
	// begun is the last batch that followed neither.
	begun int32
}

func (all *runs) bytes() int {
	const runBytes = 72
	return int(all.most.Load()) * runBytes
}

// checkRun returns the batch's refusal, if any. It must be asked in the connection's order.
func (c *Conn) checkRun(p format.Partition, b batch.Batch) error {
	all, sequence := &c.runs, b.BaseSequence()
	all.mu.Lock()
	defer all.mu.Unlock()
	r, known := all.of[p]
	if !known && len(all.of) == maxRuns {
		return nil
	}
	if !known || r.producer != b.ProducerID() || r.epoch != b.ProducerEpoch() {
		r = run{b.ProducerID(), b.ProducerEpoch(), false, noSequence, noSequence, noSequence}
	}
	var err error
	switch sequence {
	case 0, r.due:
	case r.next:
		if err = errBehindRefusal; r.beginning {
			err = ErrBeginsRun
		}
	default:
		if begun := c.registry.beginnings.swap(sequenceStream{p, r.producer, r.epoch}, sequence); begun != noSequence {
			r.begun = begun
		}
		if r.begun == noSequence || precedes(r.begun, sequence) { // an earlier batch is the one that had been overtaken
			err = ErrBeginsRun
		}
		r.begun = sequence
	}
	mayBeTaken := err == nil || err == ErrBeginsRun && b.Transactional()
	r.beginning = err == ErrBeginsRun && !mayBeTaken
	if r.next = (sequence + b.Count()) & math.MaxInt32; mayBeTaken {
		r.due = r.next
	}
	if all.of == nil {
		all.of = map[format.Partition]run{}
	}
	all.of[p] = r
	all.most.Store(int32(len(all.of)))
	return err
}

// failed makes a batch that was let in the one that is due again.
func (all *runs) failed(p format.Partition, b batch.Batch) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r, known := all.of[p]
	if known && r.producer == b.ProducerID() && r.epoch == b.ProducerEpoch() && r.due != noSequence && precedes(b.BaseSequence(), r.due) {
		r.due = b.BaseSequence()
		all.of[p] = r
	}
}

// beginnings has [run.begun] for all of a node's connections, so that a client gets on even if none of its own outlives a backoff.
// A slot has part of a stream's hash above the sequence. Streams that share one push each other out, and then each connection goes by its own.
type beginnings [1 << 13]atomic.Uint64

func (all *beginnings) swap(s sequenceStream, sequence int32) (before int32) {
	hash := maphash.Comparable(streamSeed, s)
	tag := hash&^math.MaxUint32 | 1<<31
	if old := all[hash%uint64(len(all))].Swap(tag | uint64(sequence&math.MaxInt32)); old&^math.MaxInt32 == tag {
		return int32(old & math.MaxInt32)
	}
	return noSequence
}
