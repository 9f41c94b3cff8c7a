package catalog

import (
	"context"
	"maps"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/store"
)

const (
	// IDsPerBlock keeps a node to one claim in several minutes at 200 new producers a second.
	IDsPerBlock = 1 << 16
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
	// blocks are used only in a round.
	blocks map[format.IDOwner]*idBlock
	rounds rounds[*wantedID]
	owners idOwners
}

// An idBlock is what is left of one.
type idBlock struct {
	next, end int64
	claimed   time.Time
}

type wantedID struct {
	owner format.IDOwner
	id    int64
}

func NewProducerIDs(client store.Client) *ProducerIDs {
	p := &ProducerIDs{client: client, blocks: map[format.IDOwner]*idBlock{}}
	p.rounds.run, p.rounds.limit = p.handOut, IDsPerBlock
	return p
}

// NewProducerID returns an id that was never given out before, and that anybody may use.
func (p *ProducerIDs) NewProducerID(ctx context.Context) (int64, error) {
	return p.NewProducerIDFor(ctx, format.Anybody)
}

// NewProducerIDFor returns one from a block whose claim names an owner.
func (p *ProducerIDs) NewProducerIDFor(ctx context.Context, owner format.IDOwner) (int64, error) {
	wanted := &wantedID{owner: owner}
	if err := p.rounds.join(ctx, wanted); err != nil {
		return -1, err
	}
	return wanted.id, nil
}

func (p *ProducerIDs) handOut(ctx context.Context, wanted []*wantedID) []error {
	now, errs := p.client.Time(), make([]error, len(wanted))
	maps.DeleteFunc(p.blocks, func(_ format.IDOwner, b *idBlock) bool { return now.Sub(b.claimed) > blockLife })
	var failure error // the round asks a store that has failed it no more
	for i, w := range wanted {
		b := p.blocks[w.owner]
		if b == nil || b.next == b.end {
			var block int64
			if failure == nil {
				block, failure = claimBlock(ctx, p.client, w.owner)
			}
			if errs[i] = failure; failure != nil {
				continue
			}
			b = &idBlock{block * IDsPerBlock, (block + 1) * IDsPerBlock, p.client.Time()}
			p.blocks[w.owner] = b
			p.owners.note(block, w.owner)
		}
		w.id = b.next
		b.next++
	}
	return errs
}

// claimBlock takes a block after the newest. Nodes that lose spread out, so that many can start at once.
func claimBlock(ctx context.Context, client store.Client, owner format.IDOwner) (int64, error) {
	block, err := NewestBlock(ctx, client)
	if err != nil {
		return 0, err
	}
	block = max(block, BlockAt(client.Time()))
	for spread := int64(1); ; spread = min(4*spread, 256) {
		nonce := format.NewNonce()
		block += 1 + int64(nonce[0])%spread
		claim := store.Request{Op: store.Claim, Class: store.Flush, Key: format.IDBlockKey(block), Body: [][]byte{format.EncodeIDBlock(nonce, owner)}}
		result := store.Do(ctx, client, claim)
		if claim.Key = format.IDBlockCopyKey(block); result.Won {
			result = store.Do(ctx, client, claim)
		}
		if result.Won || result.Err != nil {
			return block, result.Err
		}
	}
}

// BlockAt is the least that is claimed at a time.
func BlockAt(now time.Time) int64 { return int64(now.Sub(firstBlockAt) / blockInterval) }

// NewestBlock is the highest that has a claim or the copy of one, or else 0.
func NewestBlock(ctx context.Context, client store.Client) (newest int64, err error) {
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
