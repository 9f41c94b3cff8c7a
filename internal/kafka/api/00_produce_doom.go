package api

import (
	"errors"

	"driftlog/internal/auth"
	"driftlog/internal/batch"
	"driftlog/internal/coordinator/deputy"
	"driftlog/internal/coordinator/transaction"
	"driftlog/internal/log/part"
)

// doomTransaction waits until the coordinator has recorded that the transaction of a lost batch cannot commit.
// If it may be over, the refusal goes out even with no answer. Or else a cut between two nodes would keep a fenced producer retrying for good.
func (p *produce) doomTransaction(lost batch.Batch, mayBeOver bool) {
	ctx, cancel := p.conn.storeContext()
	defer cancel()
	origin := &deputy.Origin{Caller: auth.Unrestricted, Gone: p.conn.Ending()} // see [produce.forbidden]
	origin.Connection = part.Connection{ID: p.conn.id | 1, Since: p.connected}
	defer origin.Close()
	doom := transaction.DoomRequest{ID: p.transactionalID, From: transaction.Epoch{ProducerID: lost.ProducerID(), Number: lost.ProducerEpoch()}}
	switch _, err := p.conn.server.config.Transactions.For(origin).Doom(doom).Wait(ctx); {
	case errors.Is(err, deputy.ErrOldConnection):
		p.conn.Finish()
	case err == nil || mayBeOver:
		p.client.NoteDoomed()
	}
}
