package recovery

import (
	"context"
	"time"

	"driftlog/internal/batch"
	"driftlog/internal/format"
	"driftlog/internal/log/producers"
)

// A producer that outlives the disaster sends again what it has no ack for, and some of that is kept. So a partition
// remembers its last producers. Their entries are made from the log, since a checkpoint's are not as of the cut.

// retriedWithin is how long before a lane's end a batch can have been stored that is still being retried: the longest of the stock clients' delivery timeouts.
const retriedWithin = 5 * time.Minute

func (p *Plan) findProducers(ctx context.Context) error {
	return each(p.order, logsAtOnce, func(_ int, l *log) (err error) {
		l.producers, err = p.lastProducers(ctx, l)
		return unlessUnusable(err) // damage in a pack that stays where it is costs only its own events
	})
}

// lastProducers leaves out transactional ones, whose ids the new cluster does not know. An entry has no digests, so a node compares a retry with the log.
func (p *Plan) lastProducers(ctx context.Context, l *log) (format.ProducerTable, error) {
	since := p.newest
	if ended := p.lanes[l.lane].now(); ended > 0 {
		since = ended
	}
	from, err := p.firstPackedSince(ctx, l, since-retriedWithin.Milliseconds())
	from = max(from, l.logFrom())
	if err != nil || from >= l.cut {
		return format.ProducerTable{}, err
	}
	pieces, err := p.piecesFrom(ctx, l, from)
	if err != nil {
		return format.ProducerTable{}, err
	}
	var table producers.Table
	err = p.packs.read(ctx, l.name, pieces, from, l.cut, func(data []byte) error {
		sent, err := batch.AsSent(data)
		for b := range batch.All(sent) {
			if b.Idempotent() && !b.Transactional() && !b.Imported() {
				last := table.Find(b.ProducerID())
				entry := producers.After(last, producers.SequenceOf(b, 0, b.BaseOffset()))
				entry.Overflowed = entry.Overflowed || last == nil && b.BaseSequence() > 0
				table.Restore(entry)
			}
		}
		return err
	})
	return table.Since(l.name, 0), err
}
