package catalog

import (
	"context"
	"slices"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// idsPerBlock keeps a node to one claim in several minutes at 200 new producers a second.
	idsPerBlock = 1 << 16
	// blockLife keeps ids in the order of their age. A new producer's is then above those that
	// partitions have spilled, and they need not ask the store whether they have met it.
	blockLife = 5 * time.Minute
	// A block's number is at least the time since firstBlockAt, in blockIntervals. So a cluster that is restored from
	// a copy does not give out the ids that the original has given since.
	blockInterval = 100 * time.Millisecond
)

var firstBlockAt = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// ProducerIDs hands out ids from blocks that it claims in the store. Claims are never deleted, and each has a copy,
// so no id is given out twice, whatever happens to the node or to any one object.
type ProducerIDs struct {
	client store.Client
	// These are used only in a round.
	next, end int64
	claimed   time.Time
	rounds    rounds[*int64]
}

func NewProducerIDs(client store.Client) *ProducerIDs {
	p := &ProducerIDs{client: client}
	p.rounds.run, p.rounds.limit = p.handOut, idsPerBlock
	return p
}

// NewProducerID returns an id that was never given out before.
func (p *ProducerIDs) NewProducerID(ctx context.Context) (int64, error) {
	id := new(int64)
	if err := p.rounds.join(ctx, id); err != nil {
		return -1, err
	}
	return *id, nil
}

func (p *ProducerIDs) handOut(ctx context.Context, ids []*int64) []error {
	if p.end-p.next < int64(len(ids)) || p.client.Time().Sub(p.claimed) > blockLife {
		block, err := claimBlock(ctx, p.client)
		if err != nil {
			return slices.Repeat([]error{err}, len(ids))
		}
		p.next, p.end, p.claimed = block*idsPerBlock, (block+1)*idsPerBlock, p.client.Time()
	}
	for _, id := range ids {
		*id = p.next
		p.next++
	}
	return make([]error, len(ids))
}

// claimBlock takes a block after the newest. Nodes that lose spread out, so that many can start at once.
func claimBlock(ctx context.Context, client store.Client) (int64, error) {
	block, err := newestBlock(ctx, client)
	if err != nil {
		return 0, err
	}
	block = max(block, int64(client.Time().Sub(firstBlockAt)/blockInterval))
	for spread := int64(1); ; spread = min(4*spread, 256) {
		nonce := format.NewNonce()
		block += 1 + int64(nonce[0])%spread
		claim := store.Request{Op: store.Claim, Class: store.Flush, Key: format.IDBlockKey(block), Body: [][]byte{format.EncodeIDBlock(nonce)}}
		result := store.Do(ctx, client, claim)
		if claim.Key = format.IDBlockCopyKey(block); result.Won {
			result = store.Do(ctx, client, claim)
		}
		if result.Won || result.Err != nil {
			return block, result.Err
		}
	}
}

// newestBlock is the highest that has a claim or the copy of one, or else 0.
func newestBlock(ctx context.Context, client store.Client) (newest int64, err error) {
	var requests []store.Request
	var listings []store.Pending
	for _, prefix := range []string{format.IDBlocksPrefix, format.IDBlockCopiesPrefix} {
		request := store.Request{Op: store.List, Class: store.Flush, Key: prefix, Limit: 1}
		requests, listings = append(requests, request), append(listings, client.Start(ctx, request))
	}
	for i, request := range requests {
		_, err := store.FirstWanted(ctx, client, request, listings[i].Wait(), func(key string) bool {
			block, stray := format.ParseIDBlockKey(format.OriginalOf(key))
			newest = max(newest, block)
			return stray == nil
		})
		if err != nil {
			return 0, err
		}
	}
	return newest, nil
}
