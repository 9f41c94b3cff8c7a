package catalog

import (
	"context"
	"errors"
	"sync"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

// maxIDOwners bounds a node's memory of blocks. One that is forgotten costs a get.
const maxIDOwners = 1 << 13

// idOwners has what blocks' claims say, which never changes.
type idOwners struct {
	mu      sync.RWMutex
	byBlock map[int64]format.IDOwner
}

func (o *idOwners) note(block int64, owner format.IDOwner) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byBlock == nil || len(o.byBlock) >= maxIDOwners {
		o.byBlock = map[int64]format.IDOwner{}
	}
	o.byBlock[block] = owner
}

// Owner says who may write with an id, if this node has given it out or has learnt that. It does not wait.
func (p *ProducerIDs) Owner(id int64) (_ format.IDOwner, known bool) {
	p.owners.mu.RLock()
	defer p.owners.mu.RUnlock()
	owner, known := p.owners.byBlock[id/IDsPerBlock]
	return owner, known
}

// LearnOwner reads the claim of an id's block. The owner stays unknown if the store fails, if the claim and its copy are both damaged, or if
// the block may yet be claimed. An older one with no claim is anybody's: its producers may have outlived a recovery, and nobody else will get it.
func (p *ProducerIDs) LearnOwner(ctx context.Context, id int64) {
	block := id / IDsPerBlock
	unclaimable := block < BlockAt(p.client.Time().Add(-2*store.LongPatience))
	for _, key := range []string{format.IDBlockKey(block), format.IDBlockCopyKey(block)} {
		claim, err := store.Do(ctx, p.client, store.Request{Op: store.Get, Class: store.Flush, Key: key}).Bytes()
		if err == nil {
			var owner format.IDOwner
			if owner, err = format.DecodeIDBlock(claim); err == nil {
				p.owners.note(block, owner)
				return
			}
		}
		unclaimable = unclaimable && errors.Is(err, store.ErrNotFound)
	}
	if unclaimable {
		p.owners.note(block, format.Anybody)
	}
}
